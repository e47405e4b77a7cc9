package org.gareplay.benchmarks.crowd;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.benchmarks.crowd.Event.Kind;

/**
 * Replaces the first stripes of some blocks, which would take 1 MB per second for a stadium, by
 * their histograms and gaps. Passes other events on. Not thread-safe.
 */
final class StripeSummariser {
  /** A shorter gap is reported as this one. */
  static final long MIN_GAP_US = 150_000;

  private static final long SECOND_US = 1_000_000;

  private record Bucket(int optionalFlag, long delayUs) {}

  private final int firstBlock;
  private final long[] stripedAtUs;
  private final Consumer<Event> output;
  private final Map<Bucket, Integer> countsByBucket = new HashMap<>();
  private long secondStartUs;

  StripeSummariser(int firstBlock, int endBlock, long startUs, Consumer<Event> output) {
    this.firstBlock = firstBlock;
    this.output = output;
    stripedAtUs = new long[endBlock - firstBlock];
    Arrays.fill(stripedAtUs, startUs);
  }

  /** Each block's events must be in the order of their times. */
  void addEvent(Event event) {
    if (event.kind() != Kind.FIRST_STRIPE) {
      output.accept(event);
      return;
    }
    if (event.timeUs() >= secondStartUs + SECOND_US) {
      flushDelays();
      secondStartUs = event.timeUs() - event.timeUs() % SECOND_US;
    }
    long stepUs = event.value() < 50_000 ? 250 : 5000;
    countsByBucket.merge(
        new Bucket(event.number(), -Math.floorDiv(-event.value(), stepUs) * stepUs),
        1,
        Integer::sum);
    endGap(event.subjectId(), event.timeUs());
  }

  void endBlocks(long endUs) {
    flushDelays();
    for (int block = firstBlock; block < firstBlock + stripedAtUs.length; block++) {
      endGap(block, endUs);
      output.accept(new Event(endUs, Kind.BLOCK_ENDED, block, 0, 0));
    }
  }

  private void endGap(int block, long timeUs) {
    long gapUs = timeUs - stripedAtUs[block - firstBlock];
    stripedAtUs[block - firstBlock] = timeUs;
    if (gapUs > MIN_GAP_US) {
      output.accept(new Event(timeUs, Kind.STRIPE_GAP, block, 0, gapUs));
    }
  }

  private void flushDelays() {
    countsByBucket.forEach(
        (bucket, count) ->
            output.accept(
                new Event(
                    secondStartUs,
                    Kind.STRIPE_DELAYS,
                    bucket.optionalFlag,
                    count,
                    bucket.delayUs)));
    countsByBucket.clear();
  }
}
