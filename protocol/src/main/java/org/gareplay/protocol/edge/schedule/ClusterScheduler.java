package org.gareplay.protocol.edge.schedule;

import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.admission.RemoteSupply;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.edge.lease.HeadLeases;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Decides what the heads of one cluster transmit, and in which turns. */
public final class ClusterScheduler {
  /** A key frame arrives at once, and may borrow most of the bandwidth of direct downloads. */
  private static final double BURST_RATE_FACTOR = 1.25;

  private final ContentCatalogue catalogue;
  private final SectorScheduler sector;
  private final HeadLeases leases;
  private final HeadLinks links;
  private final Striper striper;
  private final ReplayQueue replays;
  private final ReplayScheduler replayScheduler;
  private final RemoteSupply remoteSupply;
  private final StreamDemand demand = new StreamDemand();

  /** Per stream, the arrival sequence number of the newest live generation that was handled. */
  private final Map<Integer, Long> stripedSequences = new HashMap<>();

  /** The window was last scanned up to this sequence number, for these streams. */
  private long handledSequence = -1;

  private int relayedMask;
  private boolean demandChanged;

  /** Null while a starting edge has no schedule. */
  private @Nullable ClusterPart part;

  public ClusterScheduler(
      ContentCatalogue catalogue,
      Downlink downlink,
      DownloaderBudget downloaders,
      Supplier<EdgeConfig.Capacity> capacity,
      SplittableRandom random,
      Counters counters,
      SectorScheduler sector,
      HeadLeases leases) {
    this.catalogue = catalogue;
    this.sector = sector;
    this.leases = leases;
    links = new HeadLinks(leases.getHeads());
    striper = new Striper(downlink, capacity, random, counters, leases.getHeads(), links);
    replays = new ReplayQueue(catalogue);
    replayScheduler =
        new ReplayScheduler(catalogue, counters, replays, striper, leases.getHeads(), links);
    remoteSupply = new RemoteSupply(downlink, downloaders, counters, leases.getSessions());
  }

  void setSchedule(ZoneSchedule zone, int index) {
    part = new ClusterPart(zone, index);
    links.setLoadKbps(getStripedKbps(part));
  }

  /** Returns the turns of the heads, or null while the edge has no schedule. */
  public @Nullable ClusterSchedule getSchedule() {
    if (part == null) {
      return null;
    }
    AirtimePlan plan = part.zone().plan();
    return new ClusterSchedule(
        plan.slotCount(),
        plan.slotUs(),
        part.getSlots(),
        plan.rate(),
        plan.powerDbm(),
        getWatchedMask(),
        part.zone().replayKbps());
  }

  List<Session> getSessions() {
    return leases.getSessions();
  }

  int getSuppliedHeadCount() {
    return (int) leases.getHeads().stream().filter(head -> head.supplied).count();
  }

  int getWatchedMask() {
    return demand.getWatchedMask() | links.getOverheardMask();
  }

  DoubleStream streamUsableShares() {
    return leases.getHeads().stream().mapToDouble(links::getUsableShare);
  }

  /**
   * Returns the bandwidth at which the heads can be supplied: declared or measured, whichever is
   * lower.
   */
  double getTowerKbps() {
    return Math.min(getAllowanceKbps(), links.getDownlinkKbps());
  }

  private double getAllowanceKbps() {
    return sector.getSlotKbps() * (part == null ? 1 : part.getSlots().size());
  }

  private static double getStripedKbps(ClusterPart part) {
    return part.getSupplyShare() * part.zone().capacity().liveKbps();
  }

  boolean isReplaying(long nowUs) {
    return replayScheduler.isActive(nowUs);
  }

  public double getRedundancy() {
    return part == null ? 0 : part.zone().protection().redundancy();
  }

  public double getAirtimeDemand() {
    return part == null ? 0 : part.zone().capacity().demand();
  }

  public double getTowerDemand() {
    return part == null ? 0 : part.zone().capacity().towerDemand();
  }

  public void onHeadLost(Head head) {
    striper.onHeadLost(head);
  }

  public void onHeadAdopted(long nowUs, UplinkMessage.HeadClaim claim) {
    demand.addClaim(nowUs, claim.watchedMask());
    demandChanged = true;
  }

  public void onSessionRemoved(long nowUs, Session session) {
    remoteSupply.removeSupplier(nowUs, session, false);
    demandChanged = true;
  }

  public void onRelayReport(long nowUs, Session session, UplinkMessage.RelayReport report) {
    Head head = leases.findHead(session.phoneId);
    if (head != null && session.assignment != null && part != null) {
      int frameCount = links.addReport(head, report);
      sector
          .getZone(session.status.block())
          .addTransmissions(
              nowUs,
              report.epoch(),
              frameCount,
              part.getSlotShare() / session.assignment.headIds().size());
    }
  }

  /** Notes that the set of watched streams may have changed. */
  public void invalidateDemand() {
    demandChanged = true;
  }

  public void updateDemand(long nowUs) {
    if (demandChanged) {
      demandChanged = false;
      demand.updateDemand(nowUs, catalogue.getDirectory(), leases.getSessions());
    }
  }

  /** Returns the streams that are watched here or by phones that depend on this cluster's slots. */
  private int getRelayedMask() {
    return part == null
        ? 0
        : getWatchedMask() | part.zone().blocks().get(part.index()).relayedMask();
  }

  private boolean isRelayed(int streamId) {
    int rank = catalogue.getDirectory().getRank(streamId);
    return rank >= 0
        && (getRelayedMask() >> rank & 1) != 0
        && !catalogue.getDirectory().isStopped(streamId);
  }

  public void pushClip(long nowUs, ClipEntry clip, int rendition) {
    replays.pushClip(nowUs, clip, rendition);
  }

  public void onStripeRequest(long nowUs, Session session, UplinkMessage.StripeRequest request) {
    replays.addRequest(nowUs, session.phoneId, request);
  }

  void broadcastRecord(SignedRecord record) {
    if (part != null
        && (!(record.getBody() instanceof Manifest manifest)
            || isRelayed(manifest.segment().streamId()))) {
      striper.broadcastRecord(record, part);
    }
    if (record.getBody() instanceof Manifest manifest) {
      remoteSupply.supplyManifest(record, manifest);
    }
  }

  /** Stripes the relayed generations of {@code window} that this cluster has not handled yet. */
  void stripeLiveShares(long nowUs, Deque<LiveShare> window) {
    if (!striper.hasWork()
        && (window.isEmpty()
            || (window.getLast().sequence() == handledSequence
                && relayedMask == getRelayedMask()))) {
      return;
    }
    ClusterPart current = part;
    List<Head> senders = links.listReceivers(nowUs);
    if (current == null || !leases.isReady(nowUs) || senders.isEmpty()) {
      return;
    }
    striper.setTowerKbps(BURST_RATE_FACTOR * getAllowanceKbps());
    striper.sendPendingShares(nowUs);
    striper.resendLostShares(nowUs, senders);
    relayedMask = getRelayedMask();
    for (LiveShare share : window) {
      handledSequence = share.sequence();
      int streamId = share.entry().info.segment().streamId();
      if (share.sequence() > stripedSequences.getOrDefault(streamId, -1L) && isRelayed(streamId)) {
        stripedSequences.put(streamId, share.sequence());
        if (share.receivedAtUs() > leases.getHandedOverAtUs()) {
          int frameCount =
              striper.stripeGeneration(
                  nowUs,
                  share.entry(),
                  current,
                  share.frameCount(),
                  share.supplyCount(),
                  true,
                  senders);
          replayScheduler.addAirtime(nowUs, share.entry().info, frameCount, current);
          remoteSupply.supplyGeneration(nowUs, share.entry());
        }
      }
    }
  }

  /** Fills the airtime that live video leaves with requested saved segments. */
  void stripeReplays(long nowUs) {
    if (part != null) {
      replayScheduler.setTowerMbps(getAllowanceKbps() / 1000);
      replayScheduler.stripeReplays(nowUs, part);
    }
  }

  /** Gives remote phones the part of the tower allowance that the heads' stripes leave. */
  public void reviewRemoteSupply(long nowUs) {
    if (part != null) {
      remoteSupply.reviewSuppliers(
          nowUs,
          (getAllowanceKbps() - getStripedKbps(part)) / 1000,
          this::getRelayedMbps,
          leases::isHead);
    }
  }

  private double getRelayedMbps(Session session) {
    int streamId = session.status.streamId();
    int number = catalogue.getLatestNumber(streamId);
    return sector.getMbps(streamId, sector.getRendition(session.status.block(), streamId, number));
  }

  /** Notes a direct request. One for a segment that the heads sent in full shows poor coverage. */
  public void onSymbolRequest(long nowUs, Session session, SegmentId segment) {
    if (catalogue.isRecovery(nowUs, segment)) {
      sector.getZone(session.status.block()).onRecoveryRequest(nowUs, session.phoneId);
    }
    if (segment.streamId() == session.status.streamId()
        && sector.isRelayedWhole(session.status.block(), segment)
        && !leases.isHead(session)) {
      remoteSupply.onLiveRequest(nowUs, session, segment);
    }
  }

  /** Returns whether the phone downloads video for others, and so holds a downloader slot. */
  public boolean isSupplied(Session session) {
    Head head = leases.findHead(session.phoneId);
    return head == null ? remoteSupply.isSupplier(session) : head.supplied;
  }

  /** Returns the summed rate, in Mbit/s, of the stream that each phone watches. */
  public double getUnicastMbps() {
    return leases.getSessions().stream()
        .mapToDouble(session -> sector.getMbps(session.status.streamId(), 0))
        .sum();
  }
}
