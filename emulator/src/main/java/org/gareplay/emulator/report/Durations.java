package org.gareplay.emulator.report;

import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A distribution of durations, some of which may be infinite, to four significant digits. */
final class Durations {
  private final Histogram finiteUs = new Histogram(4);
  private long infiniteCount;
  private long maxFiniteUs;

  void addDuration(long durationUs) {
    finiteUs.recordValue(Math.max(0, durationUs));
    maxFiniteUs = Math.max(maxFiniteUs, durationUs);
  }

  void addInfinite() {
    infiniteCount++;
  }

  long getCount() {
    return finiteUs.getTotalCount() + infiniteCount;
  }

  /** Returns the nearest-rank percentile: 0 without samples, and null if it is infinite. */
  @Nullable Double getPercentileMs(double percent) {
    long rank = (long) Math.ceil(percent * getCount() / 100 - 1e-9);
    if (rank > finiteUs.getTotalCount()) {
      return null;
    }
    if (rank == 0) {
      return 0.0;
    }
    // Half a rank lower, because the histogram rounds the rank up.
    long valueUs = finiteUs.getValueAtPercentile(100 * (rank - 0.5) / finiteUs.getTotalCount());
    return Math.min(valueUs, maxFiniteUs) / 1e3;
  }
}
