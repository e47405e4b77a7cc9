package org.gareplay.server.ingest;

import java.io.IOException;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the time spent waiting for a source. A pause of this process is no silence of the
 * source, so it waits in short slices, and does not count the time by which one overruns.
 */
final class WaitTimer {
  private static final long SLICE_NS = 100_000_000;

  /** Leaves room for a busy host's scheduling. */
  private static final long MAX_COUNTED_SLICE_NS = 2 * SLICE_NS;

  /** A wait that can be repeated after its timeout. */
  interface TimedWait<T> {
    @Nullable T awaitResult(long timeoutNs) throws IOException, TimeoutException;
  }

  private final LongSupplier clockNs;
  private long totalNs;

  WaitTimer(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** Returns the counted duration of all waits so far. */
  long getTotalNs() {
    return totalNs;
  }

  <T> @Nullable T awaitResult(TimedWait<T> wait, long timeoutNs)
      throws IOException, TimeoutException {
    long initialTotalNs = totalNs;
    while (true) {
      long remainingNs = timeoutNs - (totalNs - initialTotalNs);
      long startNs = clockNs.getAsLong();
      try {
        return wait.awaitResult(Math.min(remainingNs, SLICE_NS));
      } catch (TimeoutException e) {
        if (remainingNs <= 0) {
          throw e;
        }
      } finally {
        totalNs += Math.min(clockNs.getAsLong() - startNs, MAX_COUNTED_SLICE_NS);
      }
    }
  }
}
