package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.admission.RemoteSupply;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.BlockReport;
import org.gareplay.protocol.edge.coordinator.Load;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.edge.lease.HeadLeases;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/**
 * Fills the turns of one cluster's heads: with needed live frames, then replays, then optional
 * frames.
 */
public final class ClusterScheduler {
  /** A key frame arrives at once, and may borrow most of the bandwidth of direct downloads. */
  private static final double BURST_RATE_FACTOR = 1.25;

  /** Free turns are filled this far ahead: one tick of the edge, and the transfer of the frames. */
  private static final long HORIZON_US = 30_000;

  /** Recovery is queued this far ahead, so that heads interleave it over many bursts of loss. */
  private static final long RECOVERY_HORIZON_US = 350_000;

  /** Replays pause while heads report this much queue beyond a cycle. */
  private static final long MAX_REPLAY_QUEUE_US = 350_000;

  /** A starting cluster relays at least the video of this share of the playout delay. */
  private static final double MIN_CATCH_UP_SHARE = 0.15;

  /** Phones request 6 s of a backlog at a time. If that takes longer, they fall behind. */
  private static final int MAX_RECOVERY_TRANSFER_MS = 8000;

  private final int block;
  private final ContentCatalogue catalogue;
  private final DownloaderBudget downloaders;
  private final Counters counters;
  private final SectorScheduler sector;
  private final HeadLeases leases;
  private final HeadLinks links;
  private final ShareCutter cutter;
  private final Striper striper;
  private final ReplayQueue replays;
  private final RemoteSupply remoteSupply;
  private final DeliveryLedger ledger = new DeliveryLedger();
  private final StreamDemand demand = new StreamDemand();

  /** Per stream, the arrival sequence number of the newest live generation that was handled. */
  private final Map<Integer, Long> stripedSequences = new HashMap<>();

  /** Whether the live window may hold generations that this cluster should relay and has not. */
  private boolean behind = true;

  /** Generations that arrived before this are not relayed. */
  private long startedAtUs = Times.FOREVER_US;

  /** When a phone last asked the tower for past live video. */
  private long recoveryRequestedAtUs = Times.NEVER_US;

  private long recoveryBacklogAtUs = Times.NEVER_US;
  private boolean demandChanged;
  private boolean remoteGroup;
  private long furtherDownlinkUntilUs = Times.NEVER_US;
  private int regularHeadCount = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
  private int topUpSlotCount;

  /** Null while a starting edge has no schedule. */
  private @Nullable ClusterPart part;

  public ClusterScheduler(
      int block,
      ContentCatalogue catalogue,
      Downlink downlink,
      DownloaderBudget downloaders,
      SplittableRandom random,
      Counters counters,
      SectorScheduler sector,
      HeadLeases leases) {
    this.block = block;
    this.catalogue = catalogue;
    this.downloaders = downloaders;
    this.counters = counters;
    this.sector = sector;
    this.leases = leases;
    links = new HeadLinks(leases.getHeads());
    cutter = new ShareCutter(random);
    striper = new Striper(downlink, counters, links);
    replays = new ReplayQueue(catalogue);
    remoteSupply = new RemoteSupply(downlink, downloaders, random, counters, leases.getSessions());
  }

  void setPart(long nowUs, ClusterPart update) {
    part = update;
    behind = true;
    ledger.setSchedule(nowUs, update.zone());
  }

  /** Sets the block's share of the downloader slots that heads leave. */
  public void setTopUpSlotCount(int topUpSlotCount) {
    this.topUpSlotCount = topUpSlotCount;
  }

  /** Returns the turns of the heads, or null while the edge has no schedule. */
  public @Nullable ClusterSchedule getSchedule() {
    return part == null ? null : part.createSchedule(getWatchedMask());
  }

  /** Returns the load of the cluster's zone, or null while the edge has no schedule. */
  public @Nullable Load getLoad() {
    return part == null ? null : part.zone().load();
  }

  private int getWatchedMask() {
    return demand.getWatchedMask() | links.getOverheardMask();
  }

  DeliveryLedger getLedger() {
    return ledger;
  }

  /** Expires old measurements, and returns the others. */
  BlockReport takeReport(long nowUs, Map<Integer, Double> sentCounts) {
    ClusterPart current = Objects.requireNonNull(part);
    ledger.expireReports(nowUs);
    // If a passing lack of airtime ended this, the group's samples would keep the channel full.
    remoteGroup =
        remoteSupply.isAffordable()
            && (remoteGroup || current.zone().load().spare().contentionPercent() > 0);
    return new BlockReport(
        block,
        current.zone().measuredFromUs(),
        leases.getSessions().size(),
        leases.getHeads().size(),
        getWatchedMask(),
        links.getHearing(),
        (int) (100 * links.getMedian(HeadLink::getUsableShare, 1)),
        (int) Math.min(sector.getAllowanceKbps(current), links.getDownlinkKbps(regularHeadCount)),
        topUpSlotCount,
        remoteGroup,
        nowUs < furtherDownlinkUntilUs && leases.getSessions().size() > 1,
        leases.getSessions().stream()
            .filter(session -> session.isVisitor() && downloaders.holdsSlot(session.phoneId))
            .map(session -> session.getStatus().ticket().block())
            .collect(Collectors.toList()),
        Collections.emptyList(),
        ledger.listSamples(nowUs, sentCounts));
  }

  long takeConfirmedBytes(long nowUs) {
    return striper.takeConfirmedBytes(nowUs, leases.getHeads());
  }

  long getWindowBytes() {
    return striper.getWindowBytes();
  }

  public void onHeadLost(Head head) {
    striper.onHeadLost(head);
  }

  public void onHeadAdopted(long nowUs, UplinkMessage.HeadClaim claim) {
    demand.addClaim(nowUs, claim.watchedMask());
    demandChanged = true;
  }

  public void onSessionRemoved(long nowUs, Session session) {
    remoteSupply.removePhone(nowUs, session);
    demandChanged = true;
  }

  public void onRelayReport(long nowUs, Session session, UplinkMessage.RelayReport report) {
    Head head = leases.findHead(session.phoneId);
    if (head != null) {
      HeadLink link = links.openLink(head);
      ledger.addTransmissions(nowUs, report.epoch(), link.addReport(report), link.getRoundShare());
    }
  }

  public void onHearingReport(Session session, UplinkMessage.HearingReport report) {
    Head head = leases.findHead(session.phoneId);
    if (head != null) {
      links.addHearing(head, report);
    }
  }

  public void onDeliveryReport(long nowUs, Session session, UplinkMessage.DeliveryReport report) {
    ledger.addReport(nowUs, session.phoneId, report);
  }

  /** Notes that the set of watched streams may have changed. */
  public void invalidateDemand() {
    demandChanged = true;
  }

  public void updateDemand(long nowUs) {
    if (demandChanged) {
      demandChanged = false;
      behind = true;
      demand.updateDemand(nowUs, catalogue.getDirectory(), leases.getSessions());
    }
  }

  /**
   * Returns whether the stream is watched here or by phones that depend on this cluster's slots.
   */
  private boolean isRelayed(int streamId) {
    int rank = catalogue.getDirectory().getRank(streamId);
    return part != null
        && rank >= 0
        && ((getWatchedMask() | part.block().relayedMask()) >> rank & 1) != 0
        && !catalogue.getDirectory().isStopped(streamId);
  }

  private boolean isChosen(SegmentId segment) {
    return sector.getChoices().getChoice(block, segment).rendition() == segment.rendition();
  }

  public void pushClip(long nowUs, ClipEntry clip, int rendition) {
    replays.pushClip(nowUs, clip, rendition);
  }

  public void onStripeRequest(long nowUs, Session session, UplinkMessage.StripeRequest request) {
    replays.addRequest(nowUs, session.phoneId, request);
  }

  /**
   * Has the heads broadcast a record, unless it is the manifest of something that they do not
   * relay.
   */
  void broadcastRecord(long nowUs, SignedRecord record) {
    if (record.getBody() instanceof Manifest manifest) {
      if (!isChosen(manifest.segment()) || !isRelayed(manifest.segment().streamId())) {
        return;
      }
      remoteSupply.supplyManifest(record, manifest);
    }
    if (part != null) {
      // The next timeline makes up for a lost one.
      striper.broadcastRecord(
          nowUs,
          record,
          cutter.drawBroadcastCount(part, record.getBody() instanceof Timeline ? 0.5 : 1));
    }
  }

  void onLiveGeneration(long nowUs, GenerationInfo generation, Deque<LiveGeneration> window) {
    if (isChosen(generation.segment())) {
      behind = true;
      List<HeadLink> senders = stripeLiveVideo(nowUs, window);
      // A key layer's quota waits for the tick: a dependent layer that follows at once takes it
      // over.
      if (part != null && !generation.keyLayer()) {
        sendUnpacedShares(nowUs, part, senders);
      }
    }
  }

  private void sendUnpacedShares(long nowUs, ClusterPart current, List<HeadLink> senders) {
    while (!senders.isEmpty() && !striper.hasPendingShares()) {
      Share share = cutter.cutUnpacedShare(nowUs, current);
      if (share == null) {
        return;
      }
      striper.sendUnpacedShare(nowUs, share, current.radio().getAggregation(), senders);
    }
  }

  /** Stripes the needed frames, and returns the heads that can take more. */
  private List<HeadLink> stripeLiveVideo(long nowUs, Deque<LiveGeneration> window) {
    ClusterPart current = part;
    List<HeadLink> senders = links.listSenders(nowUs);
    if (current == null
        || !leases.isReady(nowUs)
        || senders.stream().noneMatch(link -> link.head.supplied)) {
      return Collections.emptyList();
    }
    if (behind) {
      behind = false;
      if (startedAtUs == Times.FOREVER_US) {
        // Catching up takes the spare airtime; without enough, all later video would be late too.
        startedAtUs =
            Math.max(
                leases.getHandedOverAtUs(),
                nowUs
                    - (long)
                        (1000
                            * catalogue.getDirectory().playoutDelayMs()
                            * Math.max(
                                MIN_CATCH_UP_SHARE, 1 - current.zone().load().airtimeDemand())));
      }
      window.forEach(generation -> addLiveShare(nowUs, generation, current));
    }
    striper.sendShares(
        nowUs, current, BURST_RATE_FACTOR * sector.getAllowanceKbps(current), senders);
    return senders;
  }

  private void addLiveShare(long nowUs, LiveGeneration generation, ClusterPart current) {
    GenerationInfo info = generation.entry().info;
    int streamId = info.segment().streamId();
    if (generation.sequence() <= stripedSequences.getOrDefault(streamId, -1L)
        || !isChosen(info.segment())
        || !isRelayed(streamId)) {
      return;
    }
    stripedSequences.put(streamId, generation.sequence());
    if (!info.keyLayer() && !sector.getChoices().getChoice(block, info.segment()).whole()) {
      counters.increment("dependent_generations_shed");
    } else if (generation.receivedAtUs() > Math.max(startedAtUs, leases.getHandedOverAtUs())) {
      Share closing = cutter.cutClosingShare(nowUs, info.segment(), current);
      if (closing != null) {
        striper.addShare(closing);
      }
      striper.addShare(
          cutter.cutLiveShare(
              nowUs,
              generation.entry(),
              current,
              catalogue.getDirectory().playoutDelayMs(),
              (long) links.getMedian(link -> link.getBacklogUs(nowUs), 0)
                  - (replays.hasRecovery(nowUs) ? RECOVERY_HORIZON_US : 0),
              isSaturatedByRecovery(nowUs)));
      remoteSupply.supplyGeneration(nowUs, generation.entry());
    }
  }

  void stripeVideo(long nowUs, Deque<LiveGeneration> window) {
    for (Head head : leases.getHeads()) {
      striper.copyShares(nowUs, head);
    }
    ClusterPart current = part;
    if (current == null || !hasWork(current)) {
      return;
    }
    List<HeadLink> senders = stripeLiveVideo(nowUs, window);
    sendUnpacedShares(nowUs, current, senders);
    boolean recovering = replays.hasRecovery(nowUs);
    while (senders.stream().anyMatch(link -> hasRoom(nowUs, link, recovering))
        && !striper.hasPendingShares()) {
      boolean supplied =
          striper.isIdle(nowUs) && links.getMedian(link -> link.isLagging(nowUs) ? 1 : 0, 0) == 0;
      Share share =
          supplied && !replays.isEmpty() && !isQueued(current)
              ? pollReplayShare(nowUs, current)
              : null;
      if (share == null
          && senders.stream().noneMatch(link -> link.hasFreeTurn(nowUs, HORIZON_US))) {
        return;
      }
      share =
          share == null
              ? cutter.cutOptionalShare(nowUs, current.radio().getAggregation(), supplied)
              : share;
      if (share == null) {
        return;
      }
      striper.addShare(share);
      striper.sendShares(nowUs, current, sector.getAllowanceKbps(current), senders);
    }
  }

  /**
   * Recovery may queue at a head, where live video overtakes it, but not in the head's downlink.
   */
  private static boolean hasRoom(long nowUs, HeadLink link, boolean recovering) {
    return link.hasFreeTurn(
        nowUs,
        recovering && link.hasFreeDownlink(nowUs, HORIZON_US) ? RECOVERY_HORIZON_US : HORIZON_US);
  }

  private boolean hasWork(ClusterPart current) {
    return behind
        || striper.hasPendingShares()
        || !replays.isEmpty()
        || cutter.hasOptionalFrames(current.radio().getAggregation());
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
  private boolean isSaturatedByRecovery(long nowUs) {
    return nowUs - recoveryBacklogAtUs < FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;
  }

  private @Nullable Share pollReplayShare(long nowUs, ClusterPart current) {
    ReplayQueue.Item item = replays.pollItem(nowUs);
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
    long holderCount = leases.getHeads().stream().filter(holders).count();
    boolean cached =
        item.cached() && (recovery && backlogged ? 1 : 2) * holderCount >= leases.getHeads().size();
    counters.increment(cached ? "replay_generations_cached" : "replay_generations_supplied");
    return cutter.cutReplayShare(
        nowUs,
        item.entry(),
        item.symbolCount(),
        recovery,
        backlogged
            && hasSpareAirtime()
            && nowUs - recoveryRequestedAtUs < FrameBody.ReplayRequest.RENEWAL_INTERVAL_US,
        current,
        cached ? holders : null);
  }

  /**
   * Returns what heads and suppliers leave of the cluster's tower allowance; it may be negative.
   */
  double getSpareKbps() {
    return (part == null ? 0 : sector.getAllowanceKbps(part) - part.getSupplyKbps())
        - remoteSupply.getSuppliedKbps();
  }

  /**
   * Returns whether a recovery needs further heads, because their downlinks are slow. A head's slot
   * serves all of the cluster's phones, where a direct download serves one.
   *
   * @param regularHeadCount the heads that remain after the recovery
   */
  public boolean needsFurtherDownlink(long nowUs, int regularHeadCount) {
    this.regularHeadCount = regularHeadCount;
    boolean needed =
        nowUs < furtherDownlinkUntilUs
            || (part != null
                && hasSpareAirtime()
                && isTowerTooSlow(nowUs, part.zone().load().towerDemand()));
    if (needed && replays.hasRecovery(nowUs)) {
      furtherDownlinkUntilUs = nowUs + 3 * FrameBody.ReplayRequest.RENEWAL_INTERVAL_US;
    }
    return nowUs < furtherDownlinkUntilUs;
  }

  /** Phones ask the tower only once they are late, but a long backlog shows that at once. */
  private boolean isTowerTooSlow(long nowUs, double towerDemand) {
    return towerDemand > 1
        && (nowUs - recoveryRequestedAtUs < FrameBody.ReplayRequest.RENEWAL_INTERVAL_US
            || towerDemand * replays.getRecoveryMs(nowUs) > MAX_RECOVERY_TRANSFER_MS);
  }

  /** Lets remote phones use the tower allowance that all clusters of this edge leave. */
  public void reviewRemoteSupply(long nowUs) {
    // The sum visits every cluster, and only a cluster with remote phones uses it.
    boolean remote = leases.getSessions().stream().anyMatch(Session::isRemote);
    remoteSupply.reviewSuppliers(
        nowUs,
        remote ? sector.getSpareKbps() + remoteSupply.getSuppliedKbps() : 0,
        this::getRelayedMbps,
        leases::isHead);
  }

  private double getRelayedMbps(Session session) {
    int streamId = session.getStatus().streamId();
    return sector.getMbps(
        streamId, sector.getRendition(block, streamId, catalogue.getLatestNumber(streamId)));
  }

  /** Notes a direct request. One for live video that the heads sent whole shows poor coverage. */
  public void onSymbolRequest(long nowUs, Session session, SegmentId segment) {
    if (catalogue.isLive(nowUs, segment)) {
      ledger.addLiveRequest(nowUs, session.phoneId);
    } else if (catalogue.isRecovery(nowUs, segment)) {
      recoveryRequestedAtUs = nowUs;
    }
    if (segment.streamId() == session.getStatus().streamId()
        && catalogue.isLive(nowUs, segment)
        && sector.getChoices().getChoice(block, segment).whole()) {
      ledger.addTopUp(nowUs, session.phoneId);
      if (!leases.isHead(session)) {
        remoteSupply.onLiveRequest(nowUs, session, segment);
      }
    }
  }

  private boolean hasSpareAirtime() {
    return part != null && part.zone().load().spare().contentionPercent() > 0;
  }

  /**
   * Every phone lacks a shed layer, so their requests would take the slots that key layers need.
   */
  public UplinkMessage.SymbolRequest removeShedLayers(
      long nowUs, UplinkMessage.SymbolRequest request) {
    SegmentId segment = request.segment();
    if (!catalogue.isLive(nowUs, segment)
        || !isChosen(segment)
        || sector.getChoices().getChoice(block, segment).whole()) {
      return request;
    }
    List<Deficit> deficits = new ArrayList<>(request.deficits());
    deficits.removeIf(
        deficit -> {
          ContentCatalogue.Entry entry =
              catalogue.loadGeneration(nowUs, segment, deficit.generationId());
          return entry == null || !entry.info.keyLayer();
        });
    return new UplinkMessage.SymbolRequest(segment, deficits);
  }

  /** Returns the summed rate, in Mbit/s, of the stream that each phone watches. */
  public double getUnicastMbps() {
    return leases.getSessions().stream()
        .mapToDouble(session -> sector.getMbps(session.getStatus().streamId(), 0))
        .sum();
  }
}
