package org.gareplay.protocol.phone;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.jspecify.annotations.Nullable;

/** A phone's duties as a head: heartbeats, relaying stripes, and answering feedback. */
final class HeadRole {
  /** A head that hears no edge for this long assumes that it has been replaced. */
  private static final long STEP_DOWN_TIMEOUT_US = 1_000_000;

  /** After a handover, the former head transmits what it still holds for at most this long. */
  private static final long DRAIN_US = 2_500_000;

  /** A head sends at most this multiple of an equal share of repair; some heads miss a request. */
  private static final double REPAIR_SHARE_FACTOR = 1.6;

  private static final int PROBE_MARGIN_DB = 3;
  private static final long DIRECT_REQUEST_RETRY_US = 300_000;
  private static final long REPLAY_RESUPPLY_US = 3_000_000;
  private static final long REPLAY_FORWARD_INTERVAL_US = 10_000;

  /** One generation raises the redundancy by at most this share, whatever is reported. */
  private static final double MAX_DEFICIT_SHARE = 0.25;

  private static final double RELAYED_DEFICIT_WEIGHT = 0.25;

  private final PhoneContext context;
  private final EdgeSelector edge;
  private final SegmentCache cache;
  private final RecordStore records;
  private final SymbolReceiver receiver;
  private final SendQueue symbols;
  private final RecordQueue recordQueue = new RecordQueue();
  private final NeighbourClusters neighbours;
  private final TurnScheduler scheduler;
  private final HeadTransmitter transmitter;
  private final Map<Integer, Long> peerHeardAtUs = new TreeMap<>();
  private DownlinkMessage.@Nullable HeadAssignment assignment;
  private UplinkMessage.Neighbourhood reportedNeighbourhood = UplinkMessage.Neighbourhood.UNKNOWN;
  private boolean active;
  private long headHeardAtUs = PhoneContext.NEVER_US;
  private long drainUntilUs;
  private long heartbeatDueUs;
  private long receivedUpToUs;
  private long replayAllowanceUs = PhoneContext.NEVER_US;
  private int sourceSymbolCount;
  private int deficitSymbolCount;

  HeadRole(
      PhoneContext context,
      EdgeSelector edge,
      SegmentCache cache,
      RecordStore records,
      SymbolReceiver receiver) {
    this.context = context;
    this.edge = edge;
    this.cache = cache;
    this.records = records;
    this.receiver = receiver;
    symbols = new SendQueue(context, cache, records, receiver, true);
    neighbours = new NeighbourClusters(context);
    scheduler = new TurnScheduler(context);
    transmitter = new HeadTransmitter(context, records, symbols, recordQueue, scheduler);
  }

  boolean isActive() {
    return active;
  }

  UplinkMessage.@Nullable HeadClaim createClaim() {
    return active && assignment != null
        ? new UplinkMessage.HeadClaim(
            receivedUpToUs, assignment.watchedMask() | neighbours.createReport().watchedMask())
        : null;
  }

  void onNotice(FrameBody.ClusterNotice notice) {
    if (active) {
      neighbours.onNotice(notice);
    }
  }

  /** Tells the edge what changed among the clusters in range, and reclaims unused slots. */
  private void updateNeighbourhood(DownlinkMessage.HeadAssignment current) {
    UplinkMessage.Neighbourhood report = neighbours.createReport();
    if (!report.equals(reportedNeighbourhood)) {
      reportedNeighbourhood = report;
      edge.sendMessage(report);
    }
    scheduler.setTurn(
        current.turn(),
        current.slotCount(),
        current.spatialReuse() ? new int[] {0} : neighbours.listUsableSlotOffsets());
  }

  void onAssignment(DownlinkMessage.HeadAssignment update) {
    if (!active
        || assignment == null
        || assignment.slot() != update.slot()
        || assignment.slotCount() != update.slotCount()) {
      neighbours.reset(update.slot() % update.slotCount(), update.slotCount());
    }
    if (!active) {
      active = true;
      heartbeatDueUs = context.nowUs;
      transmitter.onAppointed();
    }
    assignment = update;
    peerHeardAtUs.keySet().retainAll(update.headIds());
    reportedNeighbourhood = UplinkMessage.Neighbourhood.UNKNOWN;
    updateNeighbourhood(update);
  }

  void onDismissed() {
    if (active) {
      active = false;
      drainUntilUs = context.nowUs + DRAIN_US;
    }
  }

  /** Notes the edge's timestamp of a received message. */
  void onEdgeTime(long edgeTimeUs) {
    receivedUpToUs = edgeTimeUs;
  }

  void onStripe(GenerationState generation, DownlinkMessage.Stripe stripe) {
    if (assignment != null && (stripe.quota() > 0 || stripe.live())) {
      generation.striped |= stripe.live();
      generation.suppliedAtUs =
          stripe.symbols().size() < (stripe.live() ? 1 : 2)
              ? generation.suppliedAtUs
              : context.nowUs;
      symbols.addStripe(generation, stripe);
    }
  }

  void onRecordDelivery(DownlinkMessage.RecordDelivery delivery) {
    if (assignment != null) {
      recordQueue.addBroadcasts(delivery.record(), delivery.broadcastCount());
    }
  }

  void sendProbeBeacon() {
    if (active) {
      context.sendFrame(
          records.createBeacon(false),
          true,
          context.getControlRate(),
          context.getLocalPowerDbm() + PROBE_MARGIN_DB,
          0);
    }
  }

  void onRecordOverheard(SignedRecord record) {
    recordQueue.onRecordOverheard(record);
  }

  void onHeadFrame(Frame frame, long receivedAtUs) {
    headHeardAtUs = receivedAtUs;
    if (assignment != null
        && frame.block() == context.getBlock()
        && assignment.headIds().contains(frame.senderId())) {
      peerHeardAtUs.put(frame.senderId(), receivedAtUs);
    }
  }

  /** Schedules repair for a neighbour's feedback. */
  void onFeedback(FrameBody.Feedback feedback) {
    records.findRecords(feedback.records()).forEach(recordQueue::addAnswer);
    for (RecordKey key : feedback.records()) {
      // A phone without a tower link has only this way to say which stream it watches.
      if (key.kind() == RecordKey.Kind.LATEST_MANIFEST) {
        neighbours.markWatched(records.getDirectory().getRank((int) key.value()));
      }
    }
    int headCount =
        (assignment == null ? 1 : assignment.headIds().size()) * context.getRepairingBlockCount();
    for (Deficit deficit : feedback.deficits()) {
      GenerationState generation = cache.findGeneration(deficit.generationId());
      if (generation != null
          && !generation.complete
          && records.getDirectory().getRank(generation.segment.id.streamId()) < 0
          && context.nowUs - generation.suppliedAtUs > REPLAY_RESUPPLY_US) {
        // This cluster missed the request for an upload, so its share never reached the air. Past
        // live video is excluded: other heads hold it, and would send all of it again.
        onReplayRequest(
            new FrameBody.ReplayRequest(generation.segment.id, 1L << generation.info.index()));
      }
      if (generation != null
          && feedback.relayId() < 0
          && !records.getDirectory().isStopped(generation.segment.id.streamId())
          && canReduce(generation, deficit.symbolCount())) {
        symbols.addRepair(
            generation, deficit.symbolCount(), Math.min(1, REPAIR_SHARE_FACTOR / headCount));
      }
    }
    recordDeficits(feedback);
    context.scheduleTimer(context.nowUs);
  }

  /**
   * A partial holder helps if it holds more than the requester, or symbols that only it received.
   * In a dense venue many other heads can send without a vector, unless the generation has stalled.
   */
  private boolean canReduce(GenerationState generation, int deficit) {
    boolean stalled = context.nowUs - generation.activatedAtUs > 5 * context.getSymbolGapUs();
    return generation.complete
        || ((stalled || !context.isDense())
            && (generation.striped || generation.getDeficit() < deficit));
  }

  /** Keeps the largest deficit that remained after this head had sent its quota. */
  void recordDeficits(FrameBody.Feedback feedback) {
    for (Deficit deficit : feedback.deficits()) {
      GenerationState generation = cache.findGeneration(deficit.generationId());
      if (generation != null
          && feedback.relayId() == FrameBody.Feedback.HEADS_ONLY
          && !symbols.hasQuota(generation)) {
        generation.largestReportedDeficit =
            Math.max(generation.largestReportedDeficit, deficit.symbolCount());
      }
    }
  }

  /** Counts a striped generation whose first feedback round is over towards the next heartbeat. */
  void assessGeneration(GenerationState generation) {
    sourceSymbolCount += generation.symbolCount;
    // Members that relay whole generations need the airtime more than the heads' listeners do.
    double weight =
        2 * generation.memberFrameCount > generation.symbolCount ? RELAYED_DEFICIT_WEIGHT : 1;
    deficitSymbolCount +=
        (int)
            (weight
                * Math.min(
                    generation.largestReportedDeficit, MAX_DEFICIT_SHARE * generation.symbolCount));
  }

  /**
   * Forwards a replay request to the edge, which merges it and divides the work among the heads.
   */
  void onReplayRequest(FrameBody.ReplayRequest request) {
    replayAllowanceUs = Math.max(replayAllowanceUs, context.nowUs - 8 * REPLAY_FORWARD_INTERVAL_US);
    if (!active || replayAllowanceUs > context.nowUs) {
      return;
    }
    replayAllowanceUs += REPLAY_FORWARD_INTERVAL_US;
    long cachedMask = 0;
    long neededMask = request.generationMask();
    SegmentState segment = cache.findSegment(request.segment());
    for (GenerationState generation :
        segment == null ? Collections.<GenerationState>emptyList() : segment.generations) {
      cachedMask |= generation.complete ? 1L << generation.info.index() : 0;
      // On a slow channel, a second copy of what is still queued would only lengthen the queue.
      neededMask &= symbols.hasQuota(generation) ? ~(1L << generation.info.index()) : -1L;
    }
    if (neededMask != 0) {
      edge.sendMessage(new UplinkMessage.StripeRequest(request.segment(), neededMask, cachedMask));
    }
  }

  void onTimer() {
    if (active
        ? context.nowUs - edge.getHeardAtUs() > STEP_DOWN_TIMEOUT_US
        : assignment != null && context.isDue(drainUntilUs)) {
      active = false;
      assignment = null;
      symbols.clear();
      recordQueue.clear();
    }
    if (assignment == null) {
      return;
    }
    transmitter.transmitFrames(assignment, active);
    if (active && context.isDue(heartbeatDueUs)) {
      sendHeartbeat();
      updateNeighbourhood(assignment);
      requestMissingSymbols(assignment.headIds().indexOf(context.phoneId));
    }
  }

  private void sendHeartbeat() {
    List<UplinkMessage.PeerReport> peers = new ArrayList<>();
    peerHeardAtUs.forEach(
        (phoneId, heardAtUs) ->
            peers.add(
                new UplinkMessage.PeerReport(phoneId, toUint16Ms(context.nowUs - heardAtUs))));
    edge.sendRequest(
        new UplinkMessage.Heartbeat(
            context.nowUs,
            receivedUpToUs,
            toUint16Ms(symbols.getBacklogUs()),
            sourceSymbolCount,
            deficitSymbolCount,
            receiver.getPolluterId(),
            toUint16Ms(context.nowUs - headHeardAtUs),
            peers,
            Math.min(0xffff, symbols.sumQuotas())));
    sourceSymbolCount = 0;
    deficitSymbolCount = 0;
    heartbeatDueUs = context.nowUs + UplinkMessage.Heartbeat.INTERVAL_US;
    context.scheduleTimer(heartbeatDueUs);
  }

  private static int toUint16Ms(long durationUs) {
    return (int) Math.min(0xffff, durationUs / 1000);
  }

  /**
   * Asks the edge for a generation that has stalled, because part of its supply never reached the
   * air. Heads ask one after another, so that one download usually serves all of them.
   */
  private void requestMissingSymbols(int headIndex) {
    if (context.isDense() || context.nowUs - headHeardAtUs > DIRECT_REQUEST_RETRY_US) {
      return;
    }
    long stallUs = 3 * context.getSymbolGapUs() + 250_000 + 120_000L * headIndex;
    for (GenerationState generation : cache.getActiveGenerations()) {
      if (!generation.complete
          && context.nowUs - generation.suppliedAtUs < 3_000_000
          && context.nowUs - generation.suppliedAtUs > (generation.striped ? stallUs : 2 * stallUs)
          && !symbols.hasQuota(generation)
          && context.nowUs - generation.directRequestAtUs > DIRECT_REQUEST_RETRY_US) {
        edge.sendMessage(generation.createDirectRequest(context.nowUs));
      }
    }
  }
}
