package org.gareplay.benchmarks.edge;

import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What all heads received since the previous summary. Thread-safe. */
final class DeliveryStatistics {
  private final Recorder delaysUs = new Recorder(3);
  private final Recorder inputDelaysUs = new Recorder(3);
  private final Recorder neededDelaysUs = new Recorder(3);
  private final LongAdder messageCount = new LongAdder();
  private final LongAdder byteCount = new LongAdder();
  private final LongAdder disconnectionCount = new LongAdder();
  private final LongAdder removalCount = new LongAdder();
  private final Set<Integer> headIds = ConcurrentHashMap.newKeySet();

  void recordMessage() {
    messageCount.increment();
  }

  /**
   * Records one message of a live stripe.
   *
   * @param optional whether it fills a free turn, for which the edge holds it back on purpose
   * @param inputDelayUs the part of {@code delayUs} before the edge began to stripe
   */
  void recordStripe(int phoneId, int sizeBytes, boolean optional, long inputDelayUs, long delayUs) {
    delaysUs.recordValue(delayUs);
    if (!optional) {
      inputDelaysUs.recordValue(inputDelayUs);
      neededDelaysUs.recordValue(delayUs);
    }
    byteCount.add(sizeBytes);
    headIds.add(phoneId);
  }

  void recordDisconnection() {
    disconnectionCount.increment();
  }

  void recordRemoval() {
    removalCount.increment();
  }

  String takeSummary(double elapsedS) {
    Histogram delays = delaysUs.getIntervalHistogram();
    Histogram neededDelays = neededDelaysUs.getIntervalHistogram();
    int headCount = headIds.size();
    headIds.clear();
    return String.format(
        Locale.ROOT,
        "%d heads, %.2f Gbit/s, delay p50 %.1f ms, p99 %.1f ms, max %.1f ms,"
            + " without optional stripes p99 %.1f ms (input %.1f ms),"
            + " %.0f messages/s (%.0f optional),"
            + " %d removals, %d disconnections",
        headCount,
        8e-9 * byteCount.sumThenReset() / elapsedS,
        delays.getValueAtPercentile(50) / 1e3,
        delays.getValueAtPercentile(99) / 1e3,
        delays.getMaxValue() / 1e3,
        neededDelays.getValueAtPercentile(99) / 1e3,
        inputDelaysUs.getIntervalHistogram().getValueAtPercentile(99) / 1e3,
        messageCount.sumThenReset() / elapsedS,
        (delays.getTotalCount() - neededDelays.getTotalCount()) / elapsedS,
        removalCount.sumThenReset(),
        disconnectionCount.sumThenReset());
  }
}
