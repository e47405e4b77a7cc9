package org.gareplay.protocol.time;
public final class X { public static double get(String n, double d) { String v = System.getProperty(n); return v == null ? d : Double.parseDouble(v); } }
