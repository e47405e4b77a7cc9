package org.gareplay.protocol;
import java.util.*;
public final class Dbg {
  public static final boolean RING = !Boolean.getBoolean("full");
  public static boolean crowd(int block) { return !RING || CROWD.get(block); }
 static BitSet parse(String k) { BitSet b = new BitSet(); for (String x : System.getProperty(k, "9999").split(",")) b.set(Integer.parseInt(x)); return b; }
 public static final BitSet CROWD = parse("crowd"), EMPTY = parse("empty");
  static final Map<String,Double> P = new java.util.concurrent.ConcurrentHashMap<>();
  public static double p(String k, double d) { return P.computeIfAbsent(k, x -> Double.parseDouble(System.getProperty(k, "" + d))); }
  static final Map<String,double[]> C = new TreeMap<>();
  public static synchronized void add(String k, double v) { double[] a = C.computeIfAbsent(k, x -> new double[2]); a[0]++; a[1]+=v; }
  public static synchronized String flush() { StringBuilder b = new StringBuilder(); C.forEach((k,a) -> b.append(String.format(" %s=%d/%.0f", k, (int) a[0], a[1]/a[0]))); C.clear(); return b.toString(); }
  public static long last;
 public static boolean count(String k) { add(k,0); return false; }
}
