package org.gareplay.protocol.edge.schedule;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.gareplay.protocol.airtime.BlockPlan;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.admission.RemoteSupply;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.edge.catalogue.LiveGeneration;
import org.gareplay.protocol.edge.catalogue.StreamLoad;
import org.gareplay.protocol.edge.lease.Head;
import org.gareplay.protocol.edge.lease.HeadLeases;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.Counters;

/** Decides what the heads of one cluster transmit, and in which turns. */
public final class ClusterScheduler {
  private final ContentCatalogue catalogue;
  private final Downlink downlink;
  private final Supplier<EdgeConfig.Capacity> capacity;
  private final Counters counters;
  private final HeadLeases leases;
  private final Striper striper;
  private final RedundancyController controller;
  private final ReplayQueue replays;
  private final ReplayScheduler replayScheduler;
  private final RemoteSupply remoteSupply;
  private final StreamDemand demand = new StreamDemand();
  private final Map<SegmentId, Boolean> admissions = new LinkedHashMap<>();

  /** Per stream, the arrival sequence number of the newest live generation that was handled. */
  private final Map<Integer, Long> stripedSequences = new HashMap<>();

  private boolean demandChanged;
  private BlockPlan venuePlan;

  /** The venue plan, corrected for the clusters that are really on the air. */
  private BlockPlan plan;

  private LinkAdapter link;

  public ClusterScheduler(
      ContentCatalogue catalogue,
      Downlink downlink,
      DownloaderBudget downloaders,
      Supplier<EdgeConfig.Capacity> capacity,
      SplittableRandom random,
      Counters counters,
      HeadLeases leases,
      BlockPlan plan,
      LinkAdapter link) {
    this.catalogue = catalogue;
    this.downlink = downlink;
    this.capacity = capacity;
    this.counters = counters;
    this.leases = leases;
    venuePlan = plan;
    this.plan = plan;
    this.link = link;
    striper = new Striper(catalogue, downlink, capacity, random, counters, leases.getHeads());
    controller = new RedundancyController(catalogue);
    replays = new ReplayQueue(catalogue);
    replayScheduler = new ReplayScheduler(catalogue, counters, replays, striper, leases.getHeads());
    remoteSupply =
        new RemoteSupply(catalogue, downlink, downloaders, counters, leases.getSessions());
  }

  public List<Session> getSessions() {
    return leases.getSessions();
  }

  public BlockPlan getPlan() {
    return plan;
  }

  public Rate getRate() {
    return link.getRate();
  }

  public double getRedundancy() {
    return controller.getRedundancy();
  }

  public double getAirtimeDemand() {
    return controller.getAirtimeDemand(demand.getStreamIds());
  }

  public void onHeadLost(Head head) {
    striper.onHeadFailed(head);
  }

  public void onHeadAdopted(long nowUs, UplinkMessage.HeadClaim claim) {
    demand.addClaim(nowUs, claim.watchedMask());
    demandChanged = true;
  }

  public void onSessionRemoved(long nowUs, Session session) {
    remoteSupply.removeSupplier(nowUs, session, false);
    demandChanged = true;
  }

  public void onRelayReport(Session session, UplinkMessage.RelayReport report) {
    Head head = leases.findHead(session.phoneId);
    if (head == null) {
      return;
    }
    head.queuedFrameCount = report.queuedFrameCount();
    // A head has one vote per symbol striped, so a false report cannot outweigh the others.
    int symbolCount = (int) Math.min(report.sourceSymbolCount(), head.unreportedSymbolCount);
    head.unreportedSymbolCount -= symbolCount;
    controller.recordDeficits(
        symbolCount,
        Math.min(report.deficitSymbolCount(), symbolCount / 4),
        plan.getTurn().cycleUs());
  }

  public void updateDemand(long nowUs) {
    if (demandChanged) {
      demandChanged = false;
      demand.updateDemand(nowUs, catalogue.getDirectory(), leases.getSessions(), leases.getHeads());
    }
  }

  /** Sends the heads their turns. {@code towerMbps} is this cluster's allowance. */
  public void updateAssignments(long nowUs, double towerMbps) {
    replayScheduler.setTowerMbps(towerMbps);
    controller.setCapacity(
        getFrameRate() * plan.coverage(),
        towerMbps
            * 1e6
            / StreamLoad.BITS_PER_SYMBOL
            / Striper.getSupplyShare(plan, controller.getRedundancy()));
    leases.sendAssignments(
        new ClusterSchedule(
            plan.slotCount(),
            plan.slotUs(),
            Collections.singletonList(plan.slot()),
            link.getRate(),
            plan.powerDbm(),
            demand.getWatchedMask(),
            0,
            plan.spatialReuse()),
        head -> striper.onHeadAppointed(nowUs, head));
  }

  RedundancyController getController() {
    return controller;
  }

  public void setPlan(BlockPlan plan, LinkAdapter link) {
    venuePlan = plan;
    this.plan = plan;
    this.link = link;
  }

  /** Notes that the set of watched streams may have changed. */
  public void invalidateDemand() {
    demandChanged = true;
  }

  public void onNeighbourhood(Session session, UplinkMessage.Neighbourhood neighbourhood) {
    Head reporter = leases.findHead(session.phoneId);
    if (reporter == null) {
      return;
    }
    reporter.neighbourhood = neighbourhood;
    demandChanged = true;
    int[] counts =
        leases.getHeads().stream()
            .mapToInt(head -> head.neighbourhood.usedSlotCount())
            .filter(count -> count > 0)
            .sorted()
            .toArray();
    if (counts.length > 0) {
      plan = venuePlan.withUsedSlotCount(counts[counts.length / 2]);
    }
  }

  List<Integer> listOverheardSlotCounts() {
    List<Integer> slotCounts = new ArrayList<>();
    leases.getHeads().forEach(head -> slotCounts.add(head.neighbourhood.otherSlotCount()));
    return slotCounts;
  }

  public void pushClip(long nowUs, ClipEntry clip) {
    replays.pushClip(nowUs, clip);
  }

  public void onStripeRequest(long nowUs, Session session, UplinkMessage.StripeRequest request) {
    replays.addRequest(nowUs, session.phoneId, request);
  }

  public void broadcastRecord(SignedRecord record) {
    if (!(record.getBody() instanceof Manifest manifest)
        || demand.getStreamIds().contains(manifest.segment().streamId())) {
      striper.broadcastRecord(record, plan);
    }
    if (record.getBody() instanceof Manifest manifest) {
      remoteSupply.supplyManifest(record, manifest);
    }
  }

  /** Stripes the watched generations of {@code window} that this cluster has not handled yet. */
  public void stripeLiveGenerations(long nowUs, Collection<LiveGeneration> window) {
    if (!leases.isReady(nowUs)
        || !Head.isAnySupplied(leases.getHeads())
        || leases.getHeads().stream().anyMatch(head -> head.assignment == null)) {
      return;
    }
    for (LiveGeneration generation : window) {
      GenerationInfo info = generation.entry().info;
      int streamId = info.segment().streamId();
      if (demand.getStreamIds().contains(streamId)
          && generation.sequence() > stripedSequences.getOrDefault(streamId, -1L)) {
        stripedSequences.put(streamId, generation.sequence());
        if (generation.receivedAtUs() > leases.getHandedOverAtUs()
            && (info.keyLayer() || isAdmitted(info.segment()))) {
          double redundancy =
              controller.getRedundancy(
                  info, demand.getStreamIds(), replayScheduler.isActive(nowUs));
          int frameCount =
              striper.stripeGeneration(
                  nowUs, generation.entry(), plan, redundancy, true, Collections.emptyList());
          replayScheduler.addAirtime(nowUs, frameCount, getFrameRate());
          remoteSupply.supplyGeneration(nowUs, generation.entry());
        }
      }
    }
  }

  private boolean isAdmitted(SegmentId segment) {
    Boolean admitted = admissions.get(segment);
    if (admitted == null) {
      admitted = controller.admitsDependentLayer(segment, demand.getStreamIds());
      counters.add("dependent_layers_shed", admitted ? 0 : 1);
      admissions.put(segment, admitted);
      if (admissions.size() > 2 * Directory.MAX_STREAM_COUNT) {
        admissions.remove(admissions.keySet().iterator().next());
      }
    }
    return admitted;
  }

  /** Fills the airtime that live video leaves with requested saved segments. */
  public void stripeReplays(long nowUs) {
    replayScheduler.stripeReplays(nowUs, plan, controller.getLeanRedundancy(), getFrameRate());
  }

  /** Gives remote phones the part of {@code towerMbps} that the heads' stripes leave. */
  public void reviewRemoteSupply(long nowUs, double towerMbps) {
    double stripedMbps =
        Striper.getSupplyShare(plan, controller.getRedundancy())
            * demand.getStreamIds().stream()
                .mapToDouble(streamId -> catalogue.getLoad(streamId).getCodedMbps())
                .sum();
    remoteSupply.reviewSuppliers(nowUs, towerMbps - stripedMbps, leases::isHead);
  }

  /** Notes a direct request. One for a segment that the heads sent in full shows poor coverage. */
  public void onSymbolRequest(long nowUs, Session session, SegmentId segment) {
    if (admissions.getOrDefault(segment, false) && !leases.isHead(session)) {
      remoteSupply.onLiveRequest(nowUs, session, segment);
    }
  }

  /** Returns whether the phone downloads video for others, and so holds a downloader slot. */
  public boolean isSupplied(Session session) {
    Head head = leases.findHead(session.phoneId);
    return head == null ? remoteSupply.isSupplier(session) : head.supplied;
  }

  private double getFrameRate() {
    return capacity.get().radio().getFramesPerSecond(link.getRate()) * plan.airtimeShare();
  }

  /** Returns the summed rate, in Mbit/s, of the stream that each phone watches. */
  public double getUnicastMbps() {
    return leases.getSessions().stream()
        .mapToDouble(session -> catalogue.getLoad(session.status.streamId()).sourceMbps())
        .sum();
  }
}
