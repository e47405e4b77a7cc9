package org.gareplay.emulator.report;

import org.jspecify.annotations.Nullable;

/** Division of counts that may be zero. */
final class Ratios {
  private Ratios() {}

  static @Nullable Double divide(long numerator, long denominator) {
    return denominator == 0 ? null : (double) numerator / denominator;
  }

  static double divideOrDefault(long numerator, long denominator, double defaultValue) {
    return denominator == 0 ? defaultValue : (double) numerator / denominator;
  }

  static double getMbps(long byteCount, long durationMs) {
    return 8.0 * byteCount / (1000.0 * durationMs);
  }
}
