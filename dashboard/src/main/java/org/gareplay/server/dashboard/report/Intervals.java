package org.gareplay.server.dashboard.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A union of time intervals. */
final class Intervals {
  record Interval(long startMs, long endMs) {}

  private final Map<Long, Long> endsMsByStartMs = new TreeMap<>();

  void addInterval(long startMs, long endMs) {
    endsMsByStartMs.merge(startMs, endMs, Math::max);
  }

  /** Returns the disjoint parts of the union that are between {@code minMs} and {@code maxMs}. */
  List<Interval> listParts(long minMs, long maxMs) {
    List<Interval> parts = new ArrayList<>();
    long startMs = minMs;
    for (Interval gap : listGaps(minMs, maxMs)) {
      addIfNotEmpty(parts, startMs, gap.startMs());
      startMs = gap.endMs();
    }
    addIfNotEmpty(parts, startMs, maxMs);
    return parts;
  }

  /** Returns what the union leaves uncovered between {@code minMs} and {@code maxMs}. */
  List<Interval> listGaps(long minMs, long maxMs) {
    List<Interval> gaps = new ArrayList<>();
    long coveredUntilMs = minMs;
    for (Map.Entry<Long, Long> interval : endsMsByStartMs.entrySet()) {
      if (interval.getValue() > interval.getKey()) {
        addIfNotEmpty(gaps, coveredUntilMs, Math.min(maxMs, interval.getKey()));
        coveredUntilMs = Math.max(coveredUntilMs, interval.getValue());
      }
    }
    addIfNotEmpty(gaps, coveredUntilMs, maxMs);
    return gaps;
  }

  private static void addIfNotEmpty(List<Interval> intervals, long startMs, long endMs) {
    if (startMs < endMs) {
      intervals.add(new Interval(startMs, endMs));
    }
  }
}
