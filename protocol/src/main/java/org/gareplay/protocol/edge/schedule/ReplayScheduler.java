package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.Protection;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/**
 * Fills the airtime and the tower bandwidth that a cluster's live video leaves with requested saved
 * segments.
 */
final class ReplayScheduler {
  /** Replays get one generation in this time even if live video fills the channel. */
  private static final long GUARANTEED_INTERVAL_US = 2_000_000;

  /** That guarantee takes at most this share of the cluster's tower bandwidth. */
  private static final double GUARANTEED_TOWER_SHARE = 0.05;

  private static final long LOOKAHEAD_US = 150_000;

  /** Replays pause while the heads report a queue of one cycle plus this much airtime. */
  private static final long MAX_QUEUE_US = 300_000;

  /** They also pause at this lag, which is well below that at which live stripes are withheld. */
  private static final long MAX_DOWNLINK_LAG_US = 350_000;

  /** Few phones lack a cached live segment, and repair costs less airtime than proactive frames. */
  private static final double CATCH_UP_REDUNDANCY_FACTOR = 0.85;

  private final ContentCatalogue catalogue;
  private final Counters counters;
  private final ReplayQueue queue;
  private final Striper striper;
  private final List<Head> heads;
  private final HeadLinks links;

  /** When the heads will have transmitted everything sent so far, if all their turns are full. */
  private long busyUntilUs = Times.NEVER_US;

  /** When the cluster's tower bandwidth will have carried all stripes sent so far. */
  private long towerBusyUntilUs = Times.NEVER_US;

  private double towerMbps = 1;
  private long guaranteedIntervalUs = GUARANTEED_INTERVAL_US;
  private long sentAtUs = Times.NEVER_US;

  ReplayScheduler(
      ContentCatalogue catalogue,
      Counters counters,
      ReplayQueue queue,
      Striper striper,
      List<Head> heads,
      HeadLinks links) {
    this.links = links;
    this.catalogue = catalogue;
    this.counters = counters;
    this.queue = queue;
    this.striper = striper;
    this.heads = heads;
  }

  void setTowerMbps(double towerMbps) {
    this.towerMbps = towerMbps;
  }

  boolean isActive(long nowUs) {
    return nowUs - sentAtUs < 2 * GUARANTEED_INTERVAL_US;
  }

  /** Stripes the generations that fit. */
  void stripeReplays(long nowUs, ClusterPart part) {
    addTowerTime(nowUs);
    while (!queue.isEmpty()
        && !links.listReceivers(nowUs).isEmpty()
        && (hasSpareCapacity(nowUs, part) || nowUs - sentAtUs > guaranteedIntervalUs)) {
      ReplayQueue.Item item = queue.pollItem(nowUs);
      if (item == null) {
        return;
      }
      sentAtUs = nowUs;
      List<Head> holders = new ArrayList<>(heads);
      holders.removeIf(head -> !item.cached() || item.lackingIds().contains(head.session.phoneId));
      counters.increment(
          !holders.isEmpty() ? "replay_generations_cached" : "replay_generations_supplied");
      boolean upload = catalogue.getDirectory().getRank(item.entry().info.segment().streamId()) < 0;
      GenerationInfo info = item.entry().info;
      Protection protection = part.zone().protection();
      double zoneFrameCount =
          (upload || holders.isEmpty() ? 1 : CATCH_UP_REDUNDANCY_FACTOR)
              * protection.getFrameCount(info, false);
      List<Head> senders = holders.isEmpty() ? links.listReceivers(nowUs) : holders;
      int frameCount =
          striper.stripeGeneration(
              nowUs,
              item.entry(),
              part,
              zoneFrameCount,
              holders.isEmpty() ? protection.getSupplyCount(info, false) : 0,
              false,
              senders);
      addAirtime(nowUs, info, frameCount * heads.size() / senders.size(), part);
      guaranteedIntervalUs =
          Math.max(GUARANTEED_INTERVAL_US, (long) (addTowerTime(nowUs) / GUARANTEED_TOWER_SHARE));
    }
  }

  /** Accounts for the symbols supplied since the previous call, and returns their transfer time. */
  private long addTowerTime(long nowUs) {
    long durationUs =
        (long) Math.min(GUARANTEED_INTERVAL_US, 8.0 * striper.takeSuppliedBytes() / towerMbps);
    towerBusyUntilUs = extendBusyTime(nowUs, towerBusyUntilUs, durationUs);
    return durationUs;
  }

  /**
   * Repair and lost turns take airtime that only the heads see. The median ignores a false report.
   */
  private boolean hasSpareCapacity(long nowUs, ClusterPart part) {
    double queueUs =
        8e3
            * heads.size()
            * Quantiles.getMedian(
                links.streamReports(UplinkMessage.RelayReport::queuedByteCount), 0)
            / part.getAirtimeKbps();
    return !Head.areMostLagging(nowUs, heads, MAX_DOWNLINK_LAG_US)
        && Math.max(busyUntilUs, towerBusyUntilUs) - nowUs < LOOKAHEAD_US
        && queueUs < MAX_QUEUE_US + part.zone().plan().getCycleUs();
  }

  /** Accounts for striped frames. */
  void addAirtime(long nowUs, GenerationInfo generation, int frameCount, ClusterPart part) {
    busyUntilUs =
        extendBusyTime(
            nowUs,
            busyUntilUs,
            (long) (8e3 * frameCount * generation.getSymbolBytes() / part.getAirtimeKbps()));
  }

  /** Overdue stripes are dropped or withheld, which bounds the sum. */
  private static long extendBusyTime(long nowUs, long busyUntilUs, long durationUs) {
    return Math.min(nowUs + GUARANTEED_INTERVAL_US, Math.max(nowUs, busyUntilUs) + durationUs);
  }
}
