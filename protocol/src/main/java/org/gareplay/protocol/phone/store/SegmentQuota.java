package org.gareplay.protocol.phone.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gareplay.protocol.record.SegmentId;

/**
 * Limits a set of segments to a summed duration, oldest first. The cost of a call does not grow
 * with the size of the set; see journal/phone-memory.md.
 */
final class SegmentQuota {
  private final long limitMs;
  private final Map<SegmentState, Integer> durationsMs = new LinkedHashMap<>();
  private long totalMs;

  SegmentQuota(long limitMs) {
    this.limitMs = limitMs;
  }

  boolean containsSegment(SegmentState segment) {
    return durationsMs.containsKey(segment);
  }

  /** Adds {@code segment} as the newest, or updates its duration. */
  void putSegment(SegmentState segment) {
    Integer previousMs = durationsMs.put(segment, segment.getDurationMs());
    totalMs += segment.getDurationMs() - (previousMs == null ? 0 : previousMs);
  }

  void removeSegment(SegmentState segment) {
    Integer previousMs = durationsMs.remove(segment);
    totalMs -= previousMs == null ? 0 : previousMs;
  }

  /** Returns the oldest unneeded segments without which the others fit the limit. */
  List<SegmentState> listExcess(Predicate<SegmentId> isNeeded) {
    List<SegmentState> excess = new ArrayList<>();
    long excessMs = totalMs - limitMs;
    for (Iterator<Map.Entry<SegmentState, Integer>> iterator = durationsMs.entrySet().iterator();
        excessMs > 0 && iterator.hasNext(); ) {
      Map.Entry<SegmentState, Integer> entry = iterator.next();
      if (!isNeeded.test(entry.getKey().id)) {
        excess.add(entry.getKey());
        excessMs -= entry.getValue();
      }
    }
    return excess;
  }
}
