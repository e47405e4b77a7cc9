package org.gareplay.emulator.realtime.radio;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** Counts how often an activity ran later than a tolerance. Thread-safe. */
public final class LagCounter {
  /** Totals that can be merged across processes. */
  public record Totals(long count, long lateCount, long maxUs) {
    public static final Totals ZERO = new Totals(0, 0, 0);

    public Totals mergeWith(Totals other) {
      return new Totals(
          count + other.count, lateCount + other.lateCount, Math.max(maxUs, other.maxUs));
    }

    public double computeLateShare() {
      return count == 0 ? 0 : (double) lateCount / count;
    }
  }

  private final long toleranceUs;
  private final LongAdder count = new LongAdder();
  private final LongAdder lateCount = new LongAdder();
  private final LongAccumulator maxUs = new LongAccumulator(Math::max, 0);

  public LagCounter(long toleranceUs) {
    this.toleranceUs = toleranceUs;
  }

  public void recordLag(long lagUs) {
    count.increment();
    maxUs.accumulate(lagUs);
    if (lagUs > toleranceUs) {
      lateCount.increment();
    }
  }

  /** Returns the totals since the previous call. */
  public Totals drainTotals() {
    return new Totals(count.sumThenReset(), lateCount.sumThenReset(), maxUs.getThenReset());
  }
}
