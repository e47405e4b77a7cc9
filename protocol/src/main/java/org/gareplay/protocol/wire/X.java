package org.gareplay.protocol.wire;

public final class X {
  static double g(String n, double d) {
    return Double.parseDouble(System.getProperty("gareplay." + n, "" + d));
  }

  public static final double ORDER = g("order", 1),
      SHARE = g("share", 450),
      EDGE = g("edge", 1),
      PEND = g("pend", 1),
      START = g("start", 1),
      SF = g("sf", 1.2),
      JIT = g("jit", 500),
      RR = g("rr", 1),
      LR = g("lr", 8),
      A = g("a", 0),
      B = g("b", 0),
      C = g("c", 0);

  private X() {}
}
