package org.gareplay.protocol.edge.schedule;

import java.util.ArrayDeque;
import java.util.Deque;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.jspecify.annotations.Nullable;

/** Holds back the needed frames that only weak phones use, so that newer video overtakes them. */
final class SecondPasses {
  /**
   * The first pass has this many times the frames from which the median phone would just decode.
   */
  private static final double FIRST_PASS_SURPLUS = 1.15;

  /** Weak phones have the rest of the playout delay for the windows and a top-up. */
  private static final double MAX_DELAY_SHARE = 0.1;

  private final Deque<Share> shares = new ArrayDeque<>();

  /** Returns the first pass of {@code share}, in whole aggregates, and keeps the rest. */
  Share takeFirstPass(Share share, ClusterPart part) {
    ZoneSchedule zone = part.zone();
    int aggregation = part.radio().getAggregation();
    double firstShare =
        FIRST_PASS_SURPLUS / zone.delivery().medianShare() / zone.load().redundancy();
    int frameCount =
        aggregation * (int) Math.ceil(firstShare * share.getFrameCount() / aggregation);
    if (share.getFrameCount() - frameCount < aggregation) {
      return share;
    }
    shares.addLast(share.dropPrefix(frameCount));
    return share.takePrefix(frameCount);
  }

  boolean isEmpty() {
    return shares.isEmpty();
  }

  /**
   * Returns the oldest second pass if a turn is {@code free} or it has waited too long, or null.
   */
  @Nullable Share pollShare(long nowUs, boolean free, int playoutDelayMs) {
    return !shares.isEmpty()
            && (free
                || nowUs - shares.getFirst().createdAtUs()
                    > MAX_DELAY_SHARE * 1000 * playoutDelayMs)
        ? shares.removeFirst()
        : null;
  }
}
