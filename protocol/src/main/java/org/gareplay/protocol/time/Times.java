package org.gareplay.protocol.time;

import java.util.SplittableRandom;

/** Sentinel times and random delays, in microseconds. */
public final class Times {
  /** A time earlier than any event that is still safe to subtract from. */
  public static final long NEVER_US = Long.MIN_VALUE / 4;

  /** A time later than any event that is still safe to add to. */
  public static final long FOREVER_US = Long.MAX_VALUE / 4;

  /** The largest magnitude of a valid time: 2,283 years. */
  public static final long MAX_US = 1L << 56;

  private Times() {}

  /** Returns a duration in whole milliseconds, limited to the range of a 16-bit field. */
  public static int toUint16Ms(long durationUs) {
    return (int) Math.max(0, Math.min(0xffff, durationUs / 1000));
  }

  /** Returns a uniformly distributed delay below {@code maximumUs}. */
  public static long drawDelayUs(SplittableRandom random, long maximumUs) {
    return (long) (random.nextDouble() * maximumUs);
  }
}
