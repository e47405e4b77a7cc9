package org.gareplay.protocol.phone.playout;

import org.gareplay.protocol.phone.store.SegmentCache;
import org.gareplay.protocol.phone.store.SegmentState;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the requested video that one poll reads, decrypts and hashes. Live deadlines and a head's
 * turns wait for that work, which takes a phone about 40 ms per MB.
 */
final class DeliveryQuota {
  /** The segment that exceeds this is the last of its poll. */
  private static final int MAX_BYTE_COUNT = 256 * 1024;

  private final SegmentCache cache;
  private int byteCount;

  DeliveryQuota(SegmentCache cache) {
    this.cache = cache;
  }

  void startPoll() {
    byteCount = 0;
  }

  boolean isExhausted() {
    return byteCount >= MAX_BYTE_COUNT;
  }

  /** Returns null if {@code segment} cannot be played, or has to wait for the next poll. */
  byte @Nullable [] assembleSegment(@Nullable SegmentState segment) {
    byte[] bytes = segment == null || isExhausted() ? null : cache.assembleSegment(segment, false);
    byteCount += bytes == null ? 0 : bytes.length;
    return bytes;
  }
}
