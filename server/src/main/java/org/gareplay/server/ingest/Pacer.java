package org.gareplay.server.ingest;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.jspecify.annotations.Nullable;

/** Keeps a source from running ahead of real time, which starts with its first chunk. */
final class Pacer {
  private final long createdNs = System.nanoTime();
  private long dueNs;
  private boolean started;

  /** Returns {@code chunk} once the source is at most {@code maxLead} ahead. */
  @Nullable CaptureChunk awaitCapture(@Nullable CaptureChunk chunk, Duration maxLead)
      throws InterruptedIOException {
    if (chunk == null) {
      return null;
    }
    long durationNs = TimeUnit.MILLISECONDS.toNanos(chunk.getDurationMs());
    if (!started) {
      started = true;
      dueNs = createdNs + Math.max(0, System.nanoTime() - createdNs - durationNs);
    }
    dueNs += durationNs;
    sleepUntil(dueNs - maxLead.toNanos());
    return chunk;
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
