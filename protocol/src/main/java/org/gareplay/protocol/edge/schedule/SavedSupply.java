package org.gareplay.protocol.edge.schedule;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.roster.Head;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Turns one cluster's requests for replays and recovery into shares. */
final class SavedSupply {
  /** Recovery is queued this far ahead, so that heads interleave it over many bursts of loss. */
  private static final long RECOVERY_HORIZON_US = 350_000;

  /** Replays pause while heads report this much queue beyond a cycle. */
  private static final long MAX_REPLAY_QUEUE_US = 350_000;

  /** Phones request 6 s of a backlog at a time. If that takes longer, they fall behind. */
  private static final int MAX_RECOVERY_TRANSFER_MS = 8000;

  /** A recovery keeps its further heads and permits while two renewals of a request are lost. */
  private static final long HOLD_US = 3 * FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;

  /** Fewer recovering phones finish in time by taking turns at one downloader permit. */
  private static final int MIN_REFUSED_PHONE_COUNT = 3;

  private final ContentCatalogue catalogue;
  private final Counters counters;
  private final List<Head> heads;
  private final HeadLinks links;
  private final ShareCutter cutter;
  private final ReplayQueue replays;

  /** When a phone last asked the tower for past live video. */
  private long recoveryRequestedAtUs = Times.NEVER_US;

  /** When such a request last found no free downloader permit. */
  private final Map<Integer, Long> refusedAtUsByPhoneId = new HashMap<>();

  private long recoveryBacklogAtUs = Times.NEVER_US;
  private long furtherDownlinkUntilUs = Times.NEVER_US;

  SavedSupply(
      ContentCatalogue catalogue,
      Counters counters,
      List<Head> heads,
      HeadLinks links,
      ShareCutter cutter) {
    this.catalogue = catalogue;
    this.counters = counters;
    this.heads = heads;
    this.links = links;
    this.cutter = cutter;
    replays = new ReplayQueue(catalogue);
  }

  ReplayQueue getQueue() {
    return replays;
  }

  /**
   * Notes that a phone has asked the tower for past live video.
   *
   * @param admissible whether a downloader permit is free for it
   */
  void onRecoveryRequest(long nowUs, int phoneId, boolean admissible) {
    recoveryRequestedAtUs = nowUs;
    if (!admissible) {
      refusedAtUsByPhoneId.put(phoneId, nowUs);
    }
  }

  /** Returns how far ahead a recovery may book the turns, or 0 without one. */
  long getRecoveryHorizonUs(long nowUs) {
    return replays.hasRecovery(nowUs) ? RECOVERY_HORIZON_US : 0;
  }

  /**
   * Returns whether a recovery needs more downloader permits, for heads or for direct downloads.
   */
  boolean isRecoverySlow(long nowUs) {
    refusedAtUsByPhoneId.values().removeIf(refusedAtUs -> nowUs - refusedAtUs > HOLD_US);
    return isDownlinkLimited(nowUs) || refusedAtUsByPhoneId.size() >= MIN_REFUSED_PHONE_COUNT;
  }

  /** Returns whether the heads' downlinks limit a recovery. */
  boolean isDownlinkLimited(long nowUs) {
    return nowUs < furtherDownlinkUntilUs;
  }

  /** Updates {@link #isDownlinkLimited}. */
  void reviewDownlinks(long nowUs, ClusterPart part) {
    boolean limited =
        isDownlinkLimited(nowUs)
            || (part.hasSpareAirtime() && isTowerTooSlow(nowUs, part.zone().load()));
    if (limited && replays.hasRecovery(nowUs)) {
      furtherDownlinkUntilUs = nowUs + HOLD_US;
    }
  }

  /** Repair and lost turns take airtime that only the heads see. */
  private boolean isQueued(ClusterPart current) {
    double channelKbps = AirtimePlan.getChannelKbps(current.radio(), current.zone().plan().rate());
    double queueUs =
        links.getMedian(
            link -> 8e3 * link.getReport().queuedByteCount() / (link.getRoundShare() * channelKbps),
            0);
    return queueUs > MAX_REPLAY_QUEUE_US + current.createSchedule(0).getCycleUs();
  }

  /** Returns whether recovery fills the turns. Its backlog varies with each generation's size. */
  boolean isSaturatedByRecovery(long nowUs) {
    return nowUs - recoveryBacklogAtUs < FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;
  }

  /** Returns the frames of the next saved generation, or null. */
  @Nullable Share pollShare(long nowUs, ClusterPart current) {
    ReplayQueue.Item item = replays.isEmpty() || isQueued(current) ? null : replays.pollItem(nowUs);
    if (item == null) {
      return null;
    }
    Predicate<Head> holders = head -> !item.lackingIds().contains(head.session.phoneId);
    // A few holders have too few of the turns, and a backlog of recovery needs all of them.
    boolean recovery = catalogue.isRecovery(nowUs, item.entry().info.segment());
    boolean backlogged =
        links.getMedian(link -> link.getBacklogUs(nowUs), 0) > RECOVERY_HORIZON_US / 2.0;
    recoveryBacklogAtUs = recovery && backlogged ? nowUs : recoveryBacklogAtUs;
    backlogged |= recovery && isSaturatedByRecovery(nowUs);
    long holderCount = heads.stream().filter(holders).count();
    boolean cached =
        item.cached() && (recovery && backlogged ? 1 : 2) * holderCount >= heads.size();
    counters.increment(cached ? "replay_generations_cached" : "replay_generations_supplied");
    return cutter.cutReplayShare(
        nowUs,
        item.entry(),
        item.symbolCount(),
        recovery,
        backlogged
            && current.hasSpareAirtime()
            && nowUs - recoveryRequestedAtUs < FrameBody.ReplayRequest.RENEWAL_INTERVAL_US,
        current,
        cached ? holders : null);
  }

  /** Phones ask the tower only once they are late, but a long backlog shows that at once. */
  private boolean isTowerTooSlow(long nowUs, Load load) {
    double towerDemand = load.towerDemand();
    // Further heads take the permits of direct downloads, and add nothing where the radio is the
    // limit.
    return towerDemand > Math.max(1, load.airtimeDemand() / 2)
        && (nowUs - recoveryRequestedAtUs < FrameBody.ReplayRequest.RENEWAL_INTERVAL_US
            || towerDemand * replays.getRecoveryMs(nowUs) > MAX_RECOVERY_TRANSFER_MS);
  }
}
