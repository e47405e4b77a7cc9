package org.gareplay.server.fancamera;

import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.runtime.OriginReplica;

/**
 * Estimates which part of the log precedes the capture of a feed's chunk. The origin withholds a
 * chunk if an operator's stop ends after that part, as with a delayed uplink's backlog.
 */
final class CaptureEstimator {
  /** Covers the least delay of a piece, which arrival times cannot show. */
  private static final long MIN_DELAY_MS = 1000;

  private final OriginReplica replica;
  private final String name;
  private long recordingStartMs = Long.MAX_VALUE;
  private long positionMs;

  CaptureEstimator(OriginReplica replica, String name) {
    this.replica = replica;
    this.name = name;
  }

  /** Declares that the first chunk may have been filmed {@code ageMs} ago. */
  void setInitialAge(long ageMs) {
    recordingStartMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) - ageMs - MIN_DELAY_MS;
  }

  /** Must be called for each chunk, in order. */
  CaptureContext estimateContext(CaptureChunk chunk) {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    recordingStartMs = Math.min(recordingStartMs, nowMs - positionMs - MIN_DELAY_MS);
    long maxAgeMs = nowMs - recordingStartMs - positionMs;
    positionMs += chunk.getDurationMs();
    return replica.findCaptureContext(name, maxAgeMs);
  }
}
