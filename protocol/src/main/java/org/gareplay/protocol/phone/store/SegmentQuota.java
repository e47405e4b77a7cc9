package org.gareplay.protocol.phone.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.protocol.record.SegmentId;
import org.jspecify.annotations.Nullable;

/**
 * Limits a set of segments to a summed duration, oldest first. The cost of a call does not grow
 * with the size of the set; see journal/phone-memory.md. The links of its list are fields of the
 * segments, so a segment is in at most one quota.
 */
final class SegmentQuota {
  static final byte NO_QUOTA_ID = 0;

  private final byte id;
  private final long limitMs;
  private @Nullable SegmentState oldest;
  private @Nullable SegmentState newest;
  private long totalMs;

  /** Creates a quota; {@code id} differs from {@link #NO_QUOTA_ID} and between quotas. */
  SegmentQuota(int id, long limitMs) {
    this.id = (byte) id;
    this.limitMs = limitMs;
  }

  boolean containsSegment(SegmentState segment) {
    return segment.quotaId == id;
  }

  /** Adds {@code segment} as the newest, or updates its duration. */
  void putSegment(SegmentState segment) {
    if (containsSegment(segment)) {
      totalMs -= segment.quotaMs;
    } else {
      segment.quotaId = id;
      segment.older = newest;
      if (newest == null) {
        oldest = segment;
      } else {
        newest.newer = segment;
      }
      newest = segment;
    }
    segment.quotaMs = (char) segment.getDurationMs();
    totalMs += segment.quotaMs;
  }

  void removeSegment(SegmentState segment) {
    if (!containsSegment(segment)) {
      return;
    }
    if (segment.older == null) {
      oldest = segment.newer;
    } else {
      segment.older.newer = segment.newer;
    }
    if (segment.newer == null) {
      newest = segment.older;
    } else {
      segment.newer.older = segment.older;
    }
    segment.older = null;
    segment.newer = null;
    segment.quotaId = NO_QUOTA_ID;
    totalMs -= segment.quotaMs;
  }

  /** Returns the oldest unneeded segments without which the others fit the limit. */
  List<SegmentState> listExcess(Predicate<SegmentId> isNeeded) {
    List<SegmentState> excess = new ArrayList<>();
    long excessMs = totalMs - limitMs;
    for (SegmentState next = oldest; excessMs > 0 && next != null; next = next.newer) {
      if (!isNeeded.test(next.id)) {
        excess.add(next);
        excessMs -= next.quotaMs;
      }
    }
    return excess;
  }
}
