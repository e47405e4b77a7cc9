package org.gareplay.protocol.radio;

/** An 802.11a modulation, named by its data rate on a 20 MHz channel. */
public enum Rate {
  MBPS_6(6, 4.0),
  MBPS_9(9, 6.9),
  MBPS_12(12, 7.0),
  MBPS_18(18, 9.9),
  MBPS_24(24, 13.5),
  MBPS_36(36, 16.6),
  MBPS_48(48, 21.4),
  MBPS_54(54, 22.6);

  private static final Rate[] VALUES = values();

  private final int mbps;
  private final double requiredSnrDb;

  Rate(int mbps, double requiredSnrDb) {
    this.mbps = mbps;
    this.requiredSnrDb = requiredSnrDb;
  }

  public int getMbps() {
    return mbps;
  }

  /** Returns the data-sheet SNR at which 90 % of full-size frames decode. */
  public double getRequiredSnrDb() {
    return requiredSnrDb;
  }

  /** Returns the fastest rate of at most {@code mbps}, or the slowest rate if there is none. */
  public static Rate findAtMost(int mbps) {
    Rate result = MBPS_6;
    for (Rate rate : VALUES) {
      if (rate.mbps <= mbps) {
        result = rate;
      }
    }
    return result;
  }
}
