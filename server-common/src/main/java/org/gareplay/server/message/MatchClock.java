package org.gareplay.server.message;

/**
 * Estimates the leader's match time as an offset from a local monotonic clock. It keeps the round
 * trip that bounds the offset best, so a delayed reply does not disturb it. It passes on only a
 * lower bound, so a leader can take the highest of many readings without running ahead.
 */
public final class MatchClock {
  /** Exceeds a host's reboot, so that the time does not fall behind the clocks of the phones. */
  public static final long HORIZON_MS = 600_000;

  /** Stands for a time that the sender of a message does not know. */
  public static final long UNKNOWN = -1;

  /** Two clocks that are each within 100 ppm diverge by 1 µs in this many µs. */
  private static final long DRIFT_DIVISOR = 5000;

  /**
   * The clock stands still to absorb a backward correction up to this size, and otherwise steps.
   */
  private static final long MAX_HOLD_US = 1_000_000;

  /** A reading with a larger measurement error is not reported as a witness. */
  public static final long MAX_WITNESS_ERROR_US = 100_000;

  /** A LAN's one-way delay. An estimate further above the lower bound may be that far ahead. */
  private static final long MAX_UNPROVEN_US = 5000;

  private boolean running;
  private long offsetUs;
  private long lowerOffsetUs = Long.MIN_VALUE;
  private long errorUs;
  private long sampledAtUs;
  private long sampledMs = UNKNOWN;
  private long floorUs = Long.MIN_VALUE;
  private int backwardStepCount;

  /** Adds a reading {@code matchUs} that was taken between two times of the local clock. */
  public void addSample(long sentUs, long receivedUs, long matchUs) {
    long sampleErrorUs = (receivedUs - sentUs) / 2;
    long sampleOffsetUs = matchUs - (receivedUs - sampleErrorUs);
    long currentErrorUs = errorUs + (receivedUs - sampledAtUs) / DRIFT_DIVISOR;
    long differenceUs = sampleOffsetUs - offsetUs;
    if (sampleErrorUs < 0) {
      return;
    }
    sampledMs = matchUs / 1000;
    lowerOffsetUs = Math.min(Math.max(lowerOffsetUs, matchUs - receivedUs), matchUs - sentUs);
    if (!running || sampleErrorUs <= currentErrorUs) {
      setTime(receivedUs, receivedUs + sampleOffsetUs, sampleErrorUs);
    } else if (Math.abs(differenceUs) > sampleErrorUs + currentErrorUs) {
      // The leader's clock has moved. Of the offsets that this sample allows, take the nearest.
      long nearestOffsetUs = sampleOffsetUs - Long.signum(differenceUs) * sampleErrorUs;
      setTime(receivedUs, receivedUs + nearestOffsetUs, 2 * sampleErrorUs);
    }
  }

  /** Adds a reading {@code matchUs} that was taken at an unknown time before {@code nowUs}. */
  public void addLowerBound(long nowUs, long matchUs) {
    lowerOffsetUs = Math.max(lowerOffsetUs, matchUs - nowUs);
    if (!running || matchUs - nowUs > offsetUs) {
      setTime(nowUs, matchUs, MAX_WITNESS_ERROR_US);
    }
  }

  /**
   * Makes this clock the reference. It gives up the part of its estimate that no reading proves.
   */
  public void becomeReference(long nowUs) {
    offsetUs = Math.min(offsetUs, lowerOffsetUs + MAX_UNPROVEN_US);
    lowerOffsetUs = offsetUs;
    errorUs = 0;
    sampledAtUs = nowUs;
    floorUs = Long.MIN_VALUE;
  }

  private void setTime(long nowUs, long matchUs, long newErrorUs) {
    if (running) {
      floorUs = toMatchUs(nowUs);
      if (floorUs - matchUs > MAX_HOLD_US) {
        floorUs = matchUs;
        backwardStepCount++;
      }
    }
    running = true;
    offsetUs = matchUs - nowUs;
    errorUs = newErrorUs;
    sampledAtUs = nowUs;
  }

  /** Returns the leader's reading in the latest sample, or {@link #UNKNOWN}. */
  public long getSampledMs() {
    return sampledMs;
  }

  public boolean isRunning() {
    return running;
  }

  /** Returns the match time now. A client's decreases only with a counted backward step. */
  public long toMatchUs(long nowUs) {
    return Math.max(floorUs, nowUs + offsetUs);
  }

  /** Returns the match time of an earlier local time, or 0 if that precedes match time 0. */
  public long convertPastUs(long localUs) {
    return Math.max(0, localUs + offsetUs);
  }

  /** Returns the local time of a past or future match time; {@code Long.MAX_VALUE} is preserved. */
  public long toLocalUs(long matchUs) {
    return matchUs == Long.MAX_VALUE ? matchUs : Math.max(0, matchUs) - offsetUs;
  }

  /** Returns a lower bound from which a new leader may resume, or {@link #UNKNOWN}. */
  public long getWitnessUs(long nowUs) {
    return running && errorUs <= MAX_WITNESS_ERROR_US ? nowUs + lowerOffsetUs : UNKNOWN;
  }

  /** Counts the changes to an unrelated, earlier time, such as that of a new match. */
  public int getBackwardStepCount() {
    return backwardStepCount;
  }
}
