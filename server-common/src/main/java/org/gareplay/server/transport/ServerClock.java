package org.gareplay.server.transport;

import java.time.Instant;

/**
 * The process's monotonic clock. It starts at the wall-clock time and ignores later steps of it.
 */
public final class ServerClock {
  private static final long START_US = getWallClockUs();
  private static final long START_NS = System.nanoTime();

  private ServerClock() {}

  /** Returns microseconds since the epoch. */
  public static long getNowUs() {
    return START_US + (System.nanoTime() - START_NS) / 1000;
  }

  /** Returns how far the wall clock has moved against {@link #getNowUs} since the start. */
  public static long getWallClockOffsetUs() {
    return getWallClockUs() - getNowUs();
  }

  private static long getWallClockUs() {
    Instant now = Instant.now();
    return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
  }
}
