package org.gareplay.benchmarks.crowd;

import java.util.Optional;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;

/**
 * Converts a generator's time to match time, by the highest lower bound that any recent time reply
 * gives. Delays thus need no agreement of the hosts' wall clocks. Thread-safe.
 */
final class MatchClockEstimator {
  /** Match time minus local time is at least {@code offsetUs}, and at most a round trip more. */
  record Sample(long offsetUs, long roundTripUs) {}

  static final long INTERVAL_US = 5_000_000;

  /** Of two clocks that are each within 100 ppm, in one interval. */
  private static final long MAX_DRIFT_US = INTERVAL_US / 5000;

  private static final Sample NONE = new Sample(Long.MIN_VALUE, 0);

  private volatile Sample best = NONE;
  private volatile Sample bestOfInterval = NONE;

  void addReply(long nowUs, DownlinkMessage.TimeReply reply) {
    long offsetUs = reply.edgeTimeUs() - nowUs;
    if (reply.feed() == FeedState.FRESH && offsetUs > bestOfInterval.offsetUs) {
      addSample(new Sample(offsetUs, nowUs - reply.requestSentAtUs()));
    }
  }

  private synchronized void addSample(Sample sample) {
    bestOfInterval = sample.offsetUs > bestOfInterval.offsetUs ? sample : bestOfInterval;
    best = sample.offsetUs > best.offsetUs ? sample : best;
  }

  /** Ages the estimate by {@link #INTERVAL_US}, and returns it if the interval had a sample. */
  synchronized Optional<Sample> endInterval() {
    if (bestOfInterval.equals(NONE)) {
      return Optional.empty();
    }
    Sample aged = new Sample(best.offsetUs - MAX_DRIFT_US, best.roundTripUs + 2 * MAX_DRIFT_US);
    best = aged.offsetUs > bestOfInterval.offsetUs ? aged : bestOfInterval;
    bestOfInterval = NONE;
    return Optional.of(best);
  }

  long toMatchUs(long nowUs) {
    long offsetUs = best.offsetUs;
    return offsetUs == NONE.offsetUs ? nowUs : nowUs + offsetUs;
  }
}
