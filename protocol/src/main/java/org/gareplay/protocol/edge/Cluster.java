package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.schedule.BlockPlan;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;

/** Everything that an edge does for one seat block: heads, their turns, and what they transmit. */
final class Cluster {
  private static final long HALVED_SHARE_US = 2_000_000;

  /** With more slots under spatial reuse, a radio check would exceed the cluster's whole turn. */
  private static final int MAX_CHECKED_SLOT_COUNT = 16;

  private final int block;
  private final EdgeContext context;
  private final CandidatePool pool;
  private final HeadSelector selector;
  private final Striper striper;
  private final RedundancyController controller;
  private final ReplayQueue replays;
  private final ReplayScheduler replayScheduler;
  private final RemoteSupply remoteSupply;
  private final StreamDemand demand = new StreamDemand();
  private final Map<SegmentId, Boolean> admissions = new LinkedHashMap<>();
  private final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);

  /** Per stream, the arrival sequence number of the newest live generation that was handled. */
  private final Map<Integer, Long> stripedSequences = new HashMap<>();

  private long shareHalvedAtUs = Session.NEVER_US;
  private boolean demandChanged;
  private BlockPlan venuePlan;

  /** The venue plan, corrected for the clusters that are really on the air. */
  private BlockPlan plan;

  private LinkAdapter link;

  /** Live generations up to this time reached the heads from another edge. */
  private long handedOverAtUs = Session.NEVER_US;

  /** Striping waits until this time for the other heads of a new cluster to enrol. */
  private final long readyAtUs;

  Cluster(long nowUs, int block, EdgeContext context, BlockPlan plan, LinkAdapter link) {
    this.block = block;
    this.context = context;
    venuePlan = plan;
    this.plan = plan;
    this.link = link;
    pool = new CandidatePool(context);
    selector = new HeadSelector(context, pool);
    striper = new Striper(context, selector.getHeads());
    controller = new RedundancyController(context.catalogue);
    replays = new ReplayQueue(context.catalogue);
    replayScheduler = new ReplayScheduler(context, replays, striper, selector.getHeads());
    remoteSupply = new RemoteSupply(context, pool.getSessions());
    readyAtUs = nowUs + 80_000;
  }

  List<Session> getSessions() {
    return pool.getSessions();
  }

  RedundancyController getController() {
    return controller;
  }

  boolean isHead(Session session) {
    return selector.findHead(session.phoneId) != null;
  }

  void setPlan(BlockPlan plan, LinkAdapter link) {
    venuePlan = plan;
    this.plan = plan;
    this.link = link;
  }

  /** Notes that the set of watched streams may have changed. */
  void invalidateDemand() {
    demandChanged = true;
  }

  void removeSession(long nowUs, Session session, boolean planned) {
    Head head = selector.findHead(session.phoneId);
    if (head != null) {
      selector.removeHead(nowUs, head, planned);
      striper.onHeadFailed(head);
    }
    remoteSupply.removeSupplier(nowUs, session, false);
    getSessions().remove(session);
    demandChanged = true;
  }

  void onStatus(long nowUs, Session session) {
    Iterator<Integer> counts = session.status.outcomeCounts().iterator();
    for (Outcome outcome : Outcome.values()) {
      outcomeCounts.merge(outcome, counts.hasNext() ? counts.next() : 0L, Long::sum);
    }
    UplinkMessage.HeadClaim claim = session.status.claim();
    Head head = selector.findHead(session.phoneId);
    if (claim == null) {
      if (head != null && nowUs - head.appointedAtUs > 200_000) {
        head.assignment = null; // The phone restarted or stepped down: repeat the assignment.
      }
    } else if (head == null
        && nowUs < readyAtUs + 500_000
        && selector.getHeads().size() < DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT
        && nowUs >= session.penalisedUntilUs
        && selector.canAddHead(session)) {
      selector.addHead(nowUs, session).advanceRadioProbe();
      shareHalvedAtUs = nowUs;
      // Each head ignores the other edge once it has moved, so the earliest claim counts.
      long claimedAtUs = Math.min(nowUs, claim.stripedAtUs()) - 50_000;
      handedOverAtUs =
          handedOverAtUs == Session.NEVER_US ? claimedAtUs : Math.min(handedOverAtUs, claimedAtUs);
      demand.addClaim(nowUs, claim.watchedMask());
      demandChanged = true;
    } else if (head == null) {
      context.sendMessage(
          session.connectionId,
          new DownlinkMessage.MemberAssignment(session.standbySinceUs != Session.NEVER_US));
    }
  }

  void onHeartbeat(long nowUs, Session session, UplinkMessage.Heartbeat heartbeat) {
    Head head = selector.findHead(session.phoneId);
    if (head == null) {
      selector.onMemberHeartbeat(nowUs, session);
      return;
    }
    head.recordHeartbeat(nowUs, heartbeat);
    session.headDutyUs += UplinkMessage.Heartbeat.INTERVAL_US;
    // A head has one vote per symbol striped, so a liar cannot outweigh the others.
    int symbolCount = (int) Math.min(heartbeat.sourceSymbolCount(), head.unreportedSymbolCount);
    head.unreportedSymbolCount -= symbolCount;
    controller.recordDeficits(
        symbolCount,
        Math.min(heartbeat.deficitSymbolCount(), symbolCount / 4),
        plan.getTurn().cycleUs());
    for (UplinkMessage.PeerReport report : heartbeat.peers()) {
      long heardAtUs = nowUs - 1000L * report.ageMs();

      Head peer = selector.findHead(report.phoneId());
      if (peer != null && peer != head) {
        peer.witnessedAtUs = Math.max(peer.witnessedAtUs, heardAtUs);
      }
    }
  }

  void onNeighbourhood(Session session, UplinkMessage.Neighbourhood neighbourhood) {
    Head reporter = selector.findHead(session.phoneId);
    if (reporter == null) {
      return;
    }
    reporter.neighbourhood = neighbourhood;
    demandChanged = true;
    int[] counts =
        selector.getHeads().stream()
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
    selector.getHeads().forEach(head -> slotCounts.add(head.neighbourhood.otherSlotCount()));
    return slotCounts;
  }

  void pushClip(long nowUs, ClipEntry clip) {
    replays.pushClip(nowUs, clip);
  }

  void onWitness(long nowUs, UplinkMessage.Witness witness) {
    Head head = selector.findHead(witness.headId());
    if (head != null) {
      head.witnessedAtUs = nowUs;
    }
  }

  void onRadioCheckReport(long nowUs, Session session, UplinkMessage.RadioCheckReport report) {
    selector.onRadioCheckReport(nowUs, session, report.heardIds());
  }

  void onStripeRequest(long nowUs, Session session, UplinkMessage.StripeRequest request) {
    replays.addRequest(nowUs, session.phoneId, request);
  }

  /**
   * Returns whether half of the cluster's downloader share must stay free: for a previous edge's
   * downloads, or for a next edge's while this one's would remain queued in a congested tower.
   */
  boolean isShareHalved(long nowUs) {
    return nowUs - shareHalvedAtUs < HALVED_SHARE_US;
  }

  /**
   * Discards evidence against heads after another edge served the cluster, or this one was paused.
   */
  void onEdgeChanged(long nowUs) {
    shareHalvedAtUs = nowUs;
    resetEvidence(nowUs);
  }

  void resetEvidence(long nowUs) {
    selector.getHeads().forEach(head -> head.resetEvidence(nowUs));
  }

  void broadcastRecord(SignedRecord record) {
    if (!(record.getBody() instanceof Manifest manifest)
        || demand.getStreamIds().contains(manifest.segment().streamId())) {
      striper.broadcastRecord(record, plan);
    }
    if (record.getBody() instanceof Manifest manifest) {
      remoteSupply.supplyManifest(record, manifest);
    }
  }

  /** Maintains the heads and their assignments. {@code towerMbps} is this cluster's allowance. */
  void updateHeads(long nowUs, int headCount, double towerMbps) {
    if (demandChanged) {
      demandChanged = false;
      demand.updateDemand(
          nowUs, context.catalogue.getDirectory(), getSessions(), selector.getHeads());
    }
    if (Head.areMostLagging(nowUs, selector.getHeads(), HeadHealth.MAX_DOWNLINK_LAG_US)) {
      shareHalvedAtUs = nowUs;
    }
    if (nowUs >= readyAtUs) {
      selector.updateHeads(nowUs, headCount, plan.getTurn().cycleUs(), striper::onHeadFailed);
      if (!plan.spatialReuse() || plan.slotCount() <= MAX_CHECKED_SLOT_COUNT) {
        selector.checkCandidateRadios(nowUs, plan);
      }
    }
    replayScheduler.setTowerMbps(towerMbps);
    controller.setCapacity(
        getFrameRate() * plan.coverage(),
        towerMbps
            * 1e6
            / StreamLoad.BITS_PER_SYMBOL
            / Striper.getSupplyShare(plan, controller.getRedundancy()));
    List<Head> heads = selector.getHeads();
    List<Integer> headIds = listHeadIds();
    for (int index = 0; index < heads.size(); index++) {
      Head head = heads.get(index);
      DownlinkMessage.HeadAssignment assignment =
          new DownlinkMessage.HeadAssignment(
              plan.getTurn().getPart(index, heads.size()),
              plan.slot(),
              plan.slotCount(),
              plan.spatialReuse(),
              link.getRate(),
              plan.powerDbm(),
              headIds,
              demand.getWatchedMask());
      if (!assignment.equals(head.assignment)) {
        context.sendMessage(head.session.connectionId, assignment);
        if (head.assignment == null) {
          striper.onHeadAppointed(nowUs, head);
        }
        head.assignment = assignment;
      }
    }
  }

  /** Stripes the watched generations of {@code window} that this cluster has not handled yet. */
  void stripeLiveGenerations(long nowUs, Collection<LiveGeneration> window) {
    if (nowUs < readyAtUs
        || !Head.isAnySupplied(selector.getHeads())
        || selector.getHeads().stream().anyMatch(head -> head.assignment == null)) {
      return;
    }
    for (LiveGeneration generation : window) {
      GenerationInfo info = generation.entry().info;
      int streamId = info.segment().streamId();
      if (demand.getStreamIds().contains(streamId)
          && generation.sequence() > stripedSequences.getOrDefault(streamId, -1L)) {
        stripedSequences.put(streamId, generation.sequence());
        if (generation.receivedAtUs() > handedOverAtUs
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
      context.counters.add("dependent_layers_shed", admitted ? 0 : 1);
      admissions.put(segment, admitted);
      if (admissions.size() > 2 * Directory.MAX_STREAM_COUNT) {
        admissions.remove(admissions.keySet().iterator().next());
      }
    }
    return admitted;
  }

  /** Fills the airtime that live video leaves with requested saved segments. */
  void stripeReplays(long nowUs) {
    replayScheduler.stripeReplays(nowUs, plan, controller.getLeanRedundancy(), getFrameRate());
  }

  /** Gives remote phones the part of {@code towerMbps} that the heads' stripes leave. */
  void reviewRemoteSupply(long nowUs, double towerMbps) {
    double stripedMbps =
        Striper.getSupplyShare(plan, controller.getRedundancy())
            * demand.getStreamIds().stream()
                .mapToDouble(streamId -> context.catalogue.getLoad(streamId).getCodedMbps())
                .sum();
    remoteSupply.reviewSuppliers(nowUs, towerMbps - stripedMbps, this::isHead);
  }

  /** Notes a direct request. One for a segment that the heads sent in full shows poor coverage. */
  void onSymbolRequest(long nowUs, Session session, SegmentId segment) {
    if (admissions.getOrDefault(segment, false) && !isHead(session)) {
      remoteSupply.onLiveRequest(nowUs, session, segment);
    }
  }

  /** Returns whether the phone downloads video for others, and so holds a downloader slot. */
  boolean isSupplied(Session session) {
    Head head = selector.findHead(session.phoneId);
    return head == null ? remoteSupply.isSupplier(session) : head.supplied;
  }

  private double getFrameRate() {
    return context.capacity.radio().getFramesPerSecond(link.getRate()) * plan.airtimeShare();
  }

  private List<Integer> listHeadIds() {
    List<Integer> headIds = new ArrayList<>();
    selector.getHeads().forEach(head -> headIds.add(head.session.phoneId));
    return headIds;
  }

  /** Returns the summed rate, in Mbit/s, of the stream that each phone watches. */
  double getUnicastMbps() {
    return getSessions().stream()
        .mapToDouble(session -> context.catalogue.getLoad(session.status.streamId()).sourceMbps())
        .sum();
  }

  EdgeStatus.Cluster getStatus() {
    return new EdgeStatus.Cluster(
        block,
        getSessions().size(),
        listHeadIds(),
        link.getRate().getMbps(),
        controller.getRedundancy(),
        controller.getAirtimeDemand(demand.getStreamIds()),
        new EnumMap<>(outcomeCounts));
  }
}
