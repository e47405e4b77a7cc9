package org.gareplay.protocol.edge.push;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;

/** The phones of one zone that lack parts of {@code clip}. */
record ClipAudience(ClipEntry clip, List<ViewerCount> counts) {
  /**
   * A grant is used for the group of pictures after the next, so the audience includes the requests
   * that this many seconds bring at the current rate.
   */
  static final int FORECAST_S = 3;

  /** Returns the phones that have requested the clip itself. */
  int countWaiting() {
    return counts.stream().mapToInt(ViewerCount::waitingCount).sum();
  }

  /** Returns the phones that are expected to play anything from segment {@code index} on. */
  int forecastAudience(int index) {
    return (int)
        Math.ceil(
            counts.stream()
                .filter(count -> count.endIndex() > index)
                .mapToDouble(count -> getWeight(count) + FORECAST_S * count.recentCount())
                .sum());
  }

  /** Returns the first index from {@code fromIndex} on that {@code minCount} phones lack, or -1. */
  int findLackedIndex(int fromIndex, double minCount) {
    return IntStream.concat(
            IntStream.of(fromIndex), counts.stream().mapToInt(ViewerCount::firstIndex))
        .filter(index -> index >= fromIndex && index < clip.getSegmentCount())
        .distinct()
        .sorted()
        .filter(
            index ->
                counts.stream()
                        .filter(count -> count.containsIndex(index))
                        .mapToDouble(this::getWeight)
                        .sum()
                    >= minCount)
        .findFirst()
        .orElse(-1);
  }

  /** A viewer of a moment is as likely to select any of its angles. */
  private double getWeight(ViewerCount count) {
    int angleCount = clip.moment() == null ? 1 : clip.moment().angles().size();
    return count.waitingCount() + (double) count.otherAngleCount() / angleCount;
  }
}
