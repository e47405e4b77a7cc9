package org.gareplay.protocol.edge.schedule;

import java.util.stream.DoubleStream;

/** Order statistics, which a few false reports cannot move. */
final class Quantiles {
  private Quantiles() {}

  /** Returns the lower median, or {@code fallback} if there are no values. */
  static double getMedian(DoubleStream values, double fallback) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? fallback : sorted[(sorted.length - 1) / 2];
  }
}
