package org.gareplay.client;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Suspends a client while its device may sleep. {@link System#nanoTime} stops in Android's deep
 * sleep, so the client's clock advances by the time slept when it resumes.
 */
public final class SuspendSwitch {
  private static final long MIN_DETECTED_SLEEP_NS = 1_000_000_000;

  private final LongSupplier bootClockNs;
  private final long initialOffsetNs;
  private volatile long sleptNs;
  private boolean suspended;
  private Consumer<Boolean> target = unused -> {};

  /**
   * Creates a switch that is not suspended.
   *
   * @param bootClockNs a monotonic clock that includes sleep, such as Android's {@code
   *     SystemClock.elapsedRealtimeNanos}
   */
  public SuspendSwitch(LongSupplier bootClockNs) {
    this.bootClockNs = bootClockNs;
    initialOffsetNs = measureOffsetNs();
  }

  /** A suspended client neither sends nor plays. Other phones replace it if it was a head. */
  public synchronized void setSuspended(boolean suspended) {
    if (this.suspended && !suspended) {
      sleptNs = Math.max(sleptNs, measureOffsetNs() - initialOffsetNs);
    }
    this.suspended = suspended;
    target.accept(suspended);
  }

  /** Advances the client's clock after a sleep of over 1 s that nobody has announced. */
  public synchronized void detectSleep() {
    if (!suspended && measureOffsetNs() - initialOffsetNs - sleptNs > MIN_DETECTED_SLEEP_NS) {
      setSuspended(true);
      setSuspended(false);
    }
  }

  synchronized void setTarget(Consumer<Boolean> target) {
    this.target = target;
    target.accept(suspended);
  }

  /**
   * Converts a {@link System#nanoTime} value to microseconds of the boot clock, on which a cached
   * checkpoint stays valid across restarts.
   */
  long convertTime(long timeNs) {
    return (timeNs + initialOffsetNs + sleptNs) / 1000;
  }

  private long measureOffsetNs() {
    return bootClockNs.getAsLong() - System.nanoTime();
  }
}
