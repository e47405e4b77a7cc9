package org.gareplay.server.origin;

/**
 * Estimates the leader's match time as an offset from a local monotonic clock. It keeps the round
 * trip that bounds the offset best, so a delayed reply does not disturb it.
 */
public final class MatchClock {
  /** Stands for a time that the sender of a message does not know. */
  public static final long UNKNOWN = -1;

  /** Two clocks that are each within 100 ppm diverge by 1 µs in this many µs. */
  private static final long DRIFT_DIVISOR = 5000;

  /**
   * The clock stands still to absorb a backward correction up to this size, and otherwise steps.
   */
  private static final long MAX_HOLD_US = 1_000_000;

  /** A reading with a larger measurement error is not reported as a witness. */
  static final long MAX_WITNESS_ERROR_US = 100_000;

  private boolean running;
  private long offsetUs;
  private long errorUs;
  private long sampledAtUs;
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
    if (!running || sampleErrorUs <= currentErrorUs) {
      setTime(receivedUs, receivedUs + sampleOffsetUs, sampleErrorUs);
    } else if (Math.abs(differenceUs) > sampleErrorUs + currentErrorUs) {
      // The leader's clock has moved. Of the offsets that this sample allows, take the nearest.
      long nearestOffsetUs = sampleOffsetUs - Long.signum(differenceUs) * sampleErrorUs;
      setTime(receivedUs, receivedUs + nearestOffsetUs, 2 * sampleErrorUs);
    }
  }

  void setTime(long nowUs, long matchUs, long newErrorUs) {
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

  public boolean isRunning() {
    return running;
  }

  /** Returns the match time now. It decreases only when {@link #getBackwardStepCount} increases. */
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

  /** Returns the reading from which a restarted origin may resume, or {@link #UNKNOWN}. */
  public long getWitnessUs(long nowUs) {
    return running && errorUs <= MAX_WITNESS_ERROR_US ? toMatchUs(nowUs) : UNKNOWN;
  }

  /** Counts the changes to an unrelated, earlier time, such as that of a new match. */
  public int getBackwardStepCount() {
    return backwardStepCount;
  }
}
