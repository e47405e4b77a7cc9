package org.gareplay.protocol;
public final class X {
  public static double get(String n, double d) { return Double.parseDouble(System.getProperty(n, "" + d)); }
  public static final double CU = get("cu", 1), TRIM = get("trim", 1.2), TRIMUS = get("trimus", 250000), EPS = get("eps", 0.35), FREE = get("free", 0.8), EARLY = get("early", 1), PACE = get("pace", 1.25), A = get("a", 0), B = get("b", 0), C = get("c", 0);
}
