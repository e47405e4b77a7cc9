package org.gareplay.emulator.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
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

  /** Writes a percentile, and lists its {@code key} as unsampled if the distribution is empty. */
  void writePercentile(ObjectNode report, String key, double percent) {
    report.put(key, getPercentileMs(percent));
    if (getCount() == 0) {
      Report.markUnsampled(report, key);
    }
  }

  /** Returns the nearest-rank percentile, or null if it is infinite or has no samples. */
  @Nullable Double getPercentileMs(double percent) {
    long rank = (long) Math.ceil(percent * getCount() / 100 - 1e-9);
    if (rank == 0 || rank > finiteUs.getTotalCount()) {
      return null;
    }
    // Half a rank lower, because the histogram rounds the rank up.
    long valueUs = finiteUs.getValueAtPercentile(100 * (rank - 0.5) / finiteUs.getTotalCount());
    return Math.min(valueUs, maxFiniteUs) / 1e3;
  }
}
