package org.gareplay.benchmarks;

import java.util.Arrays;
import java.util.Locale;

/** Summarises repeated measurements. */
final class Samples {
  private Samples() {}

  static double computeQuantile(double[] samples, double quantile) {
    return Arrays.stream(samples)
        .sorted()
        .toArray()[(int) Math.round(quantile * (samples.length - 1))];
  }

  static String formatMedianAndRange(double[] samples) {
    return String.format(
        Locale.ROOT,
        "%.2f (%.2f to %.2f)",
        computeQuantile(samples, 0.5),
        computeQuantile(samples, 0),
        computeQuantile(samples, 1));
  }
}
