package org.gareplay.server.ingest;

import org.gareplay.media.Discontinuity;
import org.jspecify.annotations.Nullable;

/**
 * When a chunk's pictures were captured, before any wait for sound or for an encoder.
 *
 * @param endNs the {@link System#nanoTime} of the chunk's end
 * @param slate whether the chunk is a backup's repeated picture or recording
 */
public record ChunkTiming(long endNs, @Nullable Discontinuity discontinuity, boolean slate) {
  static ChunkTiming createContinuous(long endNs) {
    return new ChunkTiming(endNs, null, /* slate= */ false);
  }

  static ChunkTiming createSlate(long endNs, int durationMs) {
    return new ChunkTiming(endNs, new Discontinuity(0, durationMs), /* slate= */ true);
  }

  ChunkTiming withEnd(long newEndNs) {
    return new ChunkTiming(newEndNs, discontinuity, slate);
  }

  /** Declares that the chunk does not continue the one before it. */
  ChunkTiming withDiscontinuousStart() {
    return new ChunkTiming(endNs, Discontinuity.AT_START.mergeWith(discontinuity), slate);
  }
}
