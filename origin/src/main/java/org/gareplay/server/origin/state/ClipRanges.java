package org.gareplay.server.origin.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.gareplay.server.origin.entry.Clip;

/** Indexes the clips by their segments, so that a fan's cut need not scan the catalogue. */
final class ClipRanges {
  private static final class StreamRanges {
    final NavigableMap<Integer, Set<Integer>> clipIndexesByFirstNumber = new TreeMap<>();

    /** The largest difference between a clip's last and first segment number. */
    int maxSpan;
  }

  private final Map<Integer, StreamRanges> rangesByStreamId = new HashMap<>();

  /** Keeps the clip's earlier contents too. */
  void addContent(int clipIndex, Clip.Content content) {
    if (!content.runs().isEmpty()) {
      StreamRanges ranges =
          rangesByStreamId.computeIfAbsent(content.streamId(), id -> new StreamRanges());
      ranges
          .clipIndexesByFirstNumber
          .computeIfAbsent(content.getFirstNumber(), number -> new HashSet<>())
          .add(clipIndex);
      ranges.maxSpan = Math.max(ranges.maxSpan, content.getLastNumber() - content.getFirstNumber());
    }
  }

  /** Returns a superset of the clips that overlap {@code content}, by descending index. */
  NavigableSet<Integer> findCandidates(Clip.Content content) {
    NavigableSet<Integer> clipIndexes = new TreeSet<>(Comparator.reverseOrder());
    StreamRanges ranges = rangesByStreamId.get(content.streamId());
    if (ranges != null) {
      ranges
          .clipIndexesByFirstNumber
          .subMap(content.getFirstNumber() - ranges.maxSpan, true, content.getLastNumber(), true)
          .values()
          .forEach(clipIndexes::addAll);
    }
    return clipIndexes;
  }
}
