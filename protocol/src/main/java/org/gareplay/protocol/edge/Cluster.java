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
  /** Replays get one generation in this time even if live video fills the channel. */
  private static final long GUARANTEED_REPLAY_INTERVAL_US = 2_000_000;

  private static final long EDGE_CHANGE_US = 2_000_000;
  private static final long REPLAY_LOOKAHEAD_US = 150_000;

  /** Few phones lack a past live segment, and repair costs less airtime than proactive frames. */
  private static final double CATCH_UP_REDUNDANCY_FACTOR = 0.85;

  private static final double BITS_PER_SYMBOL = 8.0 * GenerationInfo.CODED_BYTES_PER_FRAME;

  private final int block;
  private final EdgeContext context;
  private final CandidatePool pool;
  private final HeadSelector selector;
  private final Striper striper;
  private final RedundancyController controller;
  private final ReplayQueue replays;
  private final StreamDemand demand = new StreamDemand();
  private final Map<SegmentId, Boolean> admissions = new LinkedHashMap<>();
  private final Map<Outcome, Long> outcomeCounts = new EnumMap<>(Outcome.class);

  /** Per stream, the arrival sequence number of the newest live generation that was handled. */
  private final Map<Integer, Long> stripedSequences = new HashMap<>();

  private long edgeChangedAtUs = Session.NEVER_US;
  private boolean demandChanged;
  private BlockPlan venuePlan;

  /** The venue plan, corrected for the clusters that are really on the air. */
  private BlockPlan plan;

  private LinkAdapter link;

  /** When the heads will have transmitted everything sent so far, if all their turns are full. */
  private long busyUntilUs = Session.NEVER_US;

  private long replaySentAtUs = Session.NEVER_US;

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
    readyAtUs = nowUs + 80_000;
  }

  List<Session> getSessions() {
    return pool.getSessions();
  }

  BlockPlan getPlan() {
    return plan;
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
        && context.downloaders.canAdmit(session.phoneId)) {
      selector.addHead(nowUs, session);
      edgeChangedAtUs = nowUs;
      handedOverAtUs = Math.min(nowUs, claim.stripedAtUs()) - 50_000;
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
   * Returns whether another edge's downloads for this cluster may still count against the sector.
   */
  boolean isChangingEdges(long nowUs) {
    return nowUs - edgeChangedAtUs < EDGE_CHANGE_US;
  }

  /**
   * Discards evidence against heads after another edge served the cluster, or this one was paused.
   */
  void onEdgeChanged(long nowUs) {
    edgeChangedAtUs = nowUs;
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
  }

  /** Maintains the heads and their assignments. {@code towerMbps} is this cluster's allowance. */
  void updateHeads(long nowUs, int headCount, double towerMbps) {
    if (demandChanged) {
      demandChanged = false;
      demand.updateDemand(
          nowUs, context.catalogue.getDirectory(), getSessions(), selector.getHeads());
    }
    if (nowUs >= readyAtUs) {
      selector.updateHeads(nowUs, headCount, plan.getTurn().cycleUs(), striper::onHeadFailed);
      // Under spatial reuse, one check would take more airtime than the cluster's whole turn.
      if (!plan.spatialReuse()) {
        selector.checkCandidateRadios(nowUs, plan.getTurn().cycleUs());
      }
    }
    controller.setCapacity(
        getFrameRate() * plan.coverage(),
        towerMbps
            * 1e6
            / BITS_PER_SYMBOL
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
              link.getPowerDbm(),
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
        || selector.getHeads().isEmpty()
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
          addAirtime(
              nowUs,
              striper.stripeGeneration(
                  nowUs,
                  generation.entry(),
                  plan,
                  controller.getRedundancy(
                      info,
                      demand.getStreamIds(),
                      nowUs - replaySentAtUs < 2 * GUARANTEED_REPLAY_INTERVAL_US),
                  true,
                  Collections.emptyList()));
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
    while (!selector.getHeads().isEmpty()
        && (busyUntilUs - nowUs < REPLAY_LOOKAHEAD_US
            || nowUs - replaySentAtUs > GUARANTEED_REPLAY_INTERVAL_US)) {
      ReplayQueue.Item item = replays.pollItem(nowUs);
      if (item == null) {
        return;
      }
      replaySentAtUs = nowUs;
      List<Head> holders = new ArrayList<>(selector.getHeads());
      holders.removeIf(head -> !item.cached() || item.lackingIds().contains(head.session.phoneId));
      context.counters.increment(
          !holders.isEmpty() ? "replay_generations_cached" : "replay_generations_supplied");
      int frameCount =
          striper.stripeGeneration(
              nowUs,
              item.entry(),
              plan,
              (context.catalogue.getDirectory().getRank(item.entry().info.segment().streamId()) < 0
                      ? 1
                      : CATCH_UP_REDUNDANCY_FACTOR)
                  * controller.getLeanRedundancy(),
              false,
              holders);
      addAirtime(
          nowUs,
          holders.isEmpty()
              ? frameCount
              : frameCount * selector.getHeads().size() / holders.size());
    }
  }

  private void addAirtime(long nowUs, int frameCount) {
    // Heads drop what is overdue, which bounds the
    // sum.
    long durationUs = (long) (1e6 * frameCount / getFrameRate());
    busyUntilUs =
        Math.min(nowUs + GUARANTEED_REPLAY_INTERVAL_US, Math.max(nowUs, busyUntilUs) + durationUs);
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
    double symbolRate = 0;
    for (Session session : getSessions()) {
      StreamLoad load = context.catalogue.getLoad(session.status.streamId());
      symbolRate += load.keySymbolRate() + load.dependentSymbolRate();
    }
    return symbolRate * BITS_PER_SYMBOL / 1e6;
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
