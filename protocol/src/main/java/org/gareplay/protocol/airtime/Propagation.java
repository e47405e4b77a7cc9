package org.gareplay.protocol.airtime;

/** The path-loss exponents for which plans exist, in ascending order. */
public enum Propagation {
  EXPONENT_2_2(2.2, -10.5),
  EXPONENT_2_5(2.5, -4.5),
  EXPONENT_3(3, 0),
  EXPONENT_3_5(3.5, 1),
  EXPONENT_4(4, 4.5);

  /** Assumed until phones have measured the venue. */
  public static final Propagation DEFAULT = EXPONENT_3;

  private final double exponent;
  private final double thresholdDb;

  Propagation(double exponent, double thresholdDb) {
    this.exponent = exponent;
    this.thresholdDb = thresholdDb;
  }

  public double getExponent() {
    return exponent;
  }

  /**
   * Returns by how much a measured loss above the default model passes the threshold for this
   * exponent. Thresholds lie closer together at high loss, because weak frames are never measured.
   */
  public double getMarginDb(double excessLossDb) {
    return Math.signum(thresholdDb) * (excessLossDb - thresholdDb);
  }
}
