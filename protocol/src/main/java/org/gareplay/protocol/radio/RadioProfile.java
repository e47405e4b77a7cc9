package org.gareplay.protocol.radio;

/**
 * The channel settings that a radio driver reports to the protocol.
 *
 * @param powerControl if false, every frame leaves at {@code maxPowerDbm}
 * @param rssi if false, every frame arrives with the signal strength {@link #NO_RSSI}
 * @param rateControl if false, every frame leaves at {@code maxRate}, as an 802.11a frame of 20 MHz
 * @param aggregates if false, every transmission carries one frame
 */
public record RadioProfile(
    int widthMhz,
    Rate maxRate,
    int maxPowerDbm,
    boolean powerControl,
    boolean rssi,
    boolean rateControl,
    boolean aggregates) {
  /** The signal strength of a frame that the radio did not measure; see {@link Float#isNaN}. */
  public static final float NO_RSSI = Float.NaN;

  public static final int MAX_FRAME_BYTES = 1472;
  public static final int LINK_HEADER_BYTES = 64;

  /** DIFS plus the mean DCF backoff. */
  public static final int MEAN_ACCESS_DELAY_US = 102;

  /** Creates the profile of a radio that controls its power and measures signal strengths. */
  public RadioProfile(int widthMhz, Rate maxRate, int maxPowerDbm) {
    this(widthMhz, maxRate, maxPowerDbm, true, true);
  }

  /** Creates the profile of a radio that selects each frame's rate. */
  public RadioProfile(
      int widthMhz, Rate maxRate, int maxPowerDbm, boolean powerControl, boolean rssi) {
    this(widthMhz, maxRate, maxPowerDbm, powerControl, rssi, true);
  }

  /** Creates the profile of a radio that aggregates frames. */
  public RadioProfile(
      int widthMhz,
      Rate maxRate,
      int maxPowerDbm,
      boolean powerControl,
      boolean rssi,
      boolean rateControl) {
    this(widthMhz, maxRate, maxPowerDbm, powerControl, rssi, rateControl, true);
  }

  /** Returns the width of a transmission in units of 20 MHz, which multiplies the data rate. */
  public int getWidthFactor() {
    return rateControl ? widthMhz / 20 : 1;
  }

  /** Returns how many frames one transmission may carry, under one checksum. */
  public int getAggregation() {
    return aggregates ? getWidthFactor() : 1;
  }

  /** Returns the duration of one transmission of {@code psduBytes}, link headers included. */
  public int getAirtimeUs(Rate rate, int psduBytes) {
    int bitsPerSymbol = 4 * rate.getMbps() * getWidthFactor();
    return 20 + 4 * ((22 + 8 * psduBytes + bitsPerSymbol - 1) / bitsPerSymbol);
  }

  /** Returns {@link #getAirtimeUs} and the mean access delay together. */
  public int getChannelTimeUs(Rate rate, int psduBytes) {
    return getAirtimeUs(rate, psduBytes) + MEAN_ACCESS_DELAY_US;
  }

  /** Returns the mean interval between the full-size transmissions of a saturated sender. */
  public int getTransmissionIntervalUs(Rate rate) {
    return getChannelTimeUs(rate, getAggregation() * (MAX_FRAME_BYTES + LINK_HEADER_BYTES));
  }

  /** Returns how many full-size frames a saturated sender transmits per second. */
  public double getFramesPerSecond(Rate rate) {
    return 1e6 * getAggregation() / getTransmissionIntervalUs(rate);
  }

  /** Returns the data-sheet noise floor of a receiver at the width of a transmission. */
  public double getNoiseDbm() {
    return -94 + 3.01 * Integer.numberOfTrailingZeros(getWidthFactor());
  }

  /** Returns the rate at which a frame leaves if {@code rate} is requested. */
  public Rate limitRate(Rate rate) {
    return rateControl && rate.compareTo(maxRate) <= 0 ? rate : maxRate;
  }
}
