package org.gareplay.protocol.edge.schedule;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Order statistics, which a few false reports cannot move. */
final class Quantiles {
  private Quantiles() {}

  /** Returns the lower median of {@code field}, or {@code fallback} if there are no items. */
  static <T> double getMedian(List<T> items, ToDoubleFunction<T> field, double fallback) {
    double[] values = new double[items.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = field.applyAsDouble(items.get(index));
    }
    Arrays.sort(values);
    return values.length == 0 ? fallback : values[(values.length - 1) / 2];
  }
}
