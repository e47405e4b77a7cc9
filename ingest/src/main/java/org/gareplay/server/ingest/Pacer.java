package org.gareplay.server.ingest;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.jspecify.annotations.Nullable;

/** Keeps a source from running ahead of real time, which starts with its first chunk. */
final class Pacer {
  /** A chunk that is later than this has emptied its source's jitter buffer. */
  private static final Duration MAX_JITTER = Duration.ofMillis(300);

  /** A longer pause starts a backup anyway; see {@link FailoverCamera#DEFAULT_TIMEOUT}. */
  private static final Duration MIN_INTERRUPTION = Duration.ofMillis(1200);

  /** ffmpeg polls a playlist at half its segments' duration. */
  private static final Duration REFILL_DURATION = Duration.ofSeconds(4);

  private final long createdNs = System.nanoTime();
  private long dueNs;
  private boolean started;

  /** Returns {@code chunk} once the source is at most {@code maxLead} ahead. */
  @Nullable CaptureChunk awaitCapture(@Nullable CaptureChunk chunk, Duration maxLead)
      throws InterruptedIOException {
    if (chunk != null) {
      sleepUntil(
          scheduleChunk(System.nanoTime(), chunk.getDurationMs(), /* buffered= */ false)
              - maxLead.toNanos());
    }
    return chunk;
  }

  /**
   * Returns when the next chunk is due. After a late chunk of a {@code buffered} source, real time
   * restarts, because catching up would pass every later burst through, with the pauses between
   * them.
   */
  long scheduleChunk(long nowNs, int durationMs, boolean buffered) {
    long durationNs = TimeUnit.MILLISECONDS.toNanos(durationMs);
    if (!started) {
      started = true;
      dueNs = createdNs + Math.max(0, nowNs - createdNs - durationNs);
    }
    dueNs += durationNs;
    long lateNs = nowNs - dueNs;
    if (buffered && lateNs > MAX_JITTER.toNanos()) {
      dueNs = nowNs + (lateNs > MIN_INTERRUPTION.toNanos() ? REFILL_DURATION.toNanos() : 0);
    }
    return dueNs;
  }

  /** Returns when the latest chunk was due. */
  long getDueNs() {
    return dueNs;
  }

  boolean isAhead() {
    return started && dueNs - System.nanoTime() > 0;
  }

  static void sleepUntil(long timeNs) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.sleep(timeNs - System.nanoTime());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("capture was interrupted");
    }
  }
}
