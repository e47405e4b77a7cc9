package org.gareplay.protocol.edge.schedule;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/** Order statistics, which a few false reports cannot move. */
final class Quantiles {
  private Quantiles() {}

  /** Returns the lower median, or {@code fallback} if there are no values. */
  static double getMedian(DoubleStream values, double fallback) {
    return getQuantile(values, 0.5, fallback);
  }

  /** Returns the mean of all values but the lowest, or the only value. */
  static double getTrimmedMean(DoubleStream values, double fallback) {
    double[] sorted = values.sorted().toArray();
    return Arrays.stream(sorted).skip(sorted.length > 1 ? 1 : 0).average().orElse(fallback);
  }

  static double getQuantile(DoubleStream values, double quantile, double fallback) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? fallback : sorted[(int) (quantile * (sorted.length - 1))];
  }
}
