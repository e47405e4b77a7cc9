package org.gareplay.server.origin.state;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Divides a stream's timeline into the runs of video between its discontinuities. */
final class ContinuousRuns {
  /** {@code endMs} is {@link Long#MAX_VALUE} for the latest run. */
  record Run(long startMs, long endMs) {
    boolean containsEnd(long positionMs) {
      return positionMs > startMs && positionMs <= endMs;
    }
  }

  /** The end of each discontinuity by its start. No two touch. */
  private final NavigableMap<Long, Long> discontinuities = new TreeMap<>();

  /** Merges the discontinuity with all that reach {@code startMs} or follow it. */
  void addDiscontinuity(long startMs, long endMs) {
    long mergedStartMs = startMs;
    long mergedEndMs = endMs;
    while (!discontinuities.isEmpty() && discontinuities.lastEntry().getValue() >= startMs) {
      Map.Entry<Long, Long> last = discontinuities.pollLastEntry();
      mergedStartMs = Math.min(mergedStartMs, last.getKey());
      mergedEndMs = Math.max(mergedEndMs, last.getValue());
    }
    discontinuities.put(mergedStartMs, mergedEndMs);
  }

  /** Removes the empty discontinuity at {@code positionMs}, unless another has absorbed it. */
  void removeDiscontinuity(long positionMs) {
    discontinuities.remove(positionMs, positionMs);
  }

  /** Returns the run of the picture that ends at {@code positionMs}, or null if it has none. */
  @Nullable Run findRun(long positionMs) {
    Map.Entry<Long, Long> previous = discontinuities.lowerEntry(positionMs);
    Long nextStartMs = discontinuities.ceilingKey(positionMs);
    Run run =
        new Run(
            previous == null ? 0 : previous.getValue(),
            nextStartMs == null ? Long.MAX_VALUE : nextStartMs);
    return run.containsEnd(positionMs) ? run : null;
  }
}
