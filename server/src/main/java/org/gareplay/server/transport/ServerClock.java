package org.gareplay.server.transport;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The venue's server time: the system clock, which NTP keeps equal between hosts. After a backward
 * step of the system clock it holds its value, so that it never decreases.
 */
public final class ServerClock {
  private static final AtomicLong latestUs = new AtomicLong();

  private ServerClock() {}

  /** Returns microseconds since the epoch. */
  public static long getNowUs() {
    Instant now = Instant.now();
    return latestUs.accumulateAndGet(
        now.getEpochSecond() * 1_000_000 + now.getNano() / 1000, Math::max);
  }
}
