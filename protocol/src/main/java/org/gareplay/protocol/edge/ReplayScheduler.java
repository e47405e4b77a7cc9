package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.schedule.BlockPlan;

/** Fills the airtime that a cluster's live video leaves with requested saved segments. */
final class ReplayScheduler {
  /** Replays get one generation in this time even if live video fills the channel. */
  private static final long GUARANTEED_INTERVAL_US = 2_000_000;

  private static final long LOOKAHEAD_US = 150_000;

  /** Replays pause while the heads report a queue of one cycle plus this much airtime. */
  private static final long MAX_QUEUE_US = 300_000;

  /** Few phones lack a past live segment, and repair costs less airtime than proactive frames. */
  private static final double CATCH_UP_REDUNDANCY_FACTOR = 0.85;

  private final EdgeContext context;
  private final ReplayQueue queue;
  private final Striper striper;
  private final List<Head> heads;

  /** When the heads will have transmitted everything sent so far, if all their turns are full. */
  private long busyUntilUs = Session.NEVER_US;

  private long sentAtUs = Session.NEVER_US;

  ReplayScheduler(EdgeContext context, ReplayQueue queue, Striper striper, List<Head> heads) {
    this.context = context;
    this.queue = queue;
    this.striper = striper;
    this.heads = heads;
  }

  boolean isActive(long nowUs) {
    return nowUs - sentAtUs < 2 * GUARANTEED_INTERVAL_US;
  }

  /** Stripes the generations that fit; the cluster sends {@code frameRate} frames per second. */
  void stripeReplays(long nowUs, BlockPlan plan, double redundancy, double frameRate) {
    while (!queue.isEmpty()
        && Head.isAnySupplied(heads)
        && (hasSpareAirtime(nowUs, plan, frameRate) || nowUs - sentAtUs > GUARANTEED_INTERVAL_US)) {
      ReplayQueue.Item item = queue.pollItem(nowUs);
      if (item == null) {
        return;
      }
      sentAtUs = nowUs;
      List<Head> holders = new ArrayList<>(heads);
      holders.removeIf(head -> !item.cached() || item.lackingIds().contains(head.session.phoneId));
      context.counters.increment(
          !holders.isEmpty() ? "replay_generations_cached" : "replay_generations_supplied");
      boolean upload =
          context.catalogue.getDirectory().getRank(item.entry().info.segment().streamId()) < 0;
      int frameCount =
          striper.stripeGeneration(
              nowUs,
              item.entry(),
              plan,
              (upload ? 1 : CATCH_UP_REDUNDANCY_FACTOR) * redundancy,
              false,
              holders);
      addAirtime(
          nowUs,
          holders.isEmpty() ? frameCount : frameCount * heads.size() / holders.size(),
          frameRate);
    }
  }

  /** Repair and lost turns take airtime that only the heads see. The median ignores a liar. */
  private boolean hasSpareAirtime(long nowUs, BlockPlan plan, double frameRate) {
    int[] frameCounts = heads.stream().mapToInt(head -> head.queuedFrameCount).sorted().toArray();
    double queueUs = 1e6 * heads.size() * frameCounts[(heads.size() - 1) / 2] / frameRate;
    return busyUntilUs - nowUs < LOOKAHEAD_US && queueUs < MAX_QUEUE_US + plan.getTurn().cycleUs();
  }

  /** Accounts for striped frames. Heads drop what is overdue, which bounds the sum. */
  void addAirtime(long nowUs, int frameCount, double frameRate) {
    long durationUs = (long) (1e6 * frameCount / frameRate);
    busyUntilUs =
        Math.min(nowUs + GUARANTEED_INTERVAL_US, Math.max(nowUs, busyUntilUs) + durationUs);
  }
}
