package org.gareplay.protocol.time;

/** Estimates a link's round-trip time and a timeout for its answers, with the gains of RFC 6298. */
public final class RoundTripEstimator {
  /** The timeout before the first sample (RFC 6298, section 2.1). */
  public static final long INITIAL_TIMEOUT_US = 1_000_000;

  /** The least margin over the mean: timer granularity and scheduling delay at both ends. */
  private static final long MIN_MARGIN_US = 50_000;

  private double smoothedUs = INITIAL_TIMEOUT_US / 3.0;
  private double variationUs = smoothedUs / 2;
  private long minimumUs;
  private boolean sampled;

  /** Adds a sample. One that exceeds twice the timeout is a stall, and counts as that much. */
  public void addSample(long roundTripUs) {
    long sampleUs = Math.max(0, Math.min(2 * getTimeoutUs(), roundTripUs));
    variationUs +=
        sampled
            ? (Math.abs(smoothedUs - sampleUs) - variationUs) / 4
            : sampleUs / 2.0 - variationUs;
    smoothedUs += (sampleUs - smoothedUs) / (sampled ? 8 : 1);
    // The minimum drifts upwards, so that it follows a lasting rise of the path delay.
    minimumUs = sampled ? Math.min(sampleUs, minimumUs + (sampleUs - minimumUs) / 256) : sampleUs;
    sampled = true;
  }

  public boolean hasSample() {
    return sampled;
  }

  public long getSmoothedUs() {
    return (long) smoothedUs;
  }

  /** Returns the recent round trip without queueing, or 0 before the first sample. */
  public long getMinimumUs() {
    return minimumUs;
  }

  /** Returns by how much an answer may exceed the smoothed round trip before it is overdue. */
  public long getMarginUs() {
    return Math.max(MIN_MARGIN_US, (long) (4 * variationUs));
  }

  public long getTimeoutUs() {
    return getSmoothedUs() + getMarginUs();
  }
}
