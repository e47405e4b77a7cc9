package org.gareplay.protocol.edge.schedule;

import java.util.stream.DoubleStream;

/** Order statistics, which a few false reports cannot move. */
final class Quantiles {
  private Quantiles() {}

  /** Returns the lower median, or {@code fallback} if there are no values. */
  static double getMedian(DoubleStream values, double fallback) {
    return getQuantile(values, 0.5, fallback);
  }

  static double getQuantile(DoubleStream values, double quantile, double fallback) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? fallback : sorted[(int) (quantile * (sorted.length - 1))];
  }
}
