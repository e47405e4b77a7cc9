package org.gareplay.server.fancamera;

import java.util.concurrent.TimeUnit;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Packager;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a feed's video that may have been filmed during an operator's stop but arrives after
 * it. The origin takes a chunk's arrival for its capture, so it would save a delayed uplink's
 * backlog.
 */
final class StopFilter {
  /** Covers the least delay of a piece, which arrival times cannot show. */
  private static final long MIN_DELAY_MS = 1000;

  private final OriginReplica replica;
  private final String name;
  private long recordingStartMs = Long.MAX_VALUE;
  private long positionMs;
  private boolean withholding;
  private boolean segmentOpen;

  StopFilter(OriginReplica replica, String name) {
    this.replica = replica;
    this.name = name;
  }

  /** Declares that the first chunk may have been filmed {@code ageMs} ago. */
  void setInitialAge(long ageMs) {
    recordingStartMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime()) - ageMs - MIN_DELAY_MS;
  }

  /** Returns {@code chunk}, an empty chunk that ends its segment early, or null. */
  @Nullable CaptureChunk filterChunk(CaptureChunk chunk) {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    recordingStartMs = Math.min(recordingStartMs, nowMs - positionMs - MIN_DELAY_MS);
    withholding =
        withholding || replica.wasStoppedWithin(name, nowMs - recordingStartMs - positionMs);
    positionMs += chunk.getDurationMs();
    if (!withholding) {
      segmentOpen = !chunk.isEndOfSegment();
      return chunk;
    }
    withholding = !chunk.isEndOfSegment();
    CaptureChunk closing = segmentOpen ? Packager.createClosingChunk(chunk) : null;
    segmentOpen = false;
    return closing;
  }
}
