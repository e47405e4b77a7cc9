package org.gareplay.protocol.roster;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/** An edge's part of the roster: it pools evidence, selects senders and replaces expired heads. */
final class ModelEdge {
  /**
   * A phone's message to its edge.
   *
   * @param sightings the frames with a valid tag since the previous heartbeat
   * @param imitatedIds the senders of frames with a wrong tag
   */
  record Heartbeat(
      int phoneId,
      long sentAtUs,
      long frameReceivedAtUs,
      Roster roster,
      Evidence sightings,
      Set<Integer> imitatedIds) {}

  private static final long TICK_US = 10_000;

  boolean isCrashed;

  private final int index;
  private final BlockModel block;
  private final Timeouts timeouts;
  private final Evidence evidence = new Evidence();
  private final Map<Integer, Long> confirmedAtUsById = new HashMap<>();
  private final Map<Integer, Long> imitatedAtUsById = new HashMap<>();
  private final Set<Integer> clientIds = new HashSet<>();
  private @Nullable Roster roster;
  private long termStartUs;
  private long reportedAtUs = Times.NEVER_US;
  private Set<Integer> reportedOverdueIds = Set.of();

  ModelEdge(int index, BlockModel block) {
    this.index = index;
    this.block = block;
    timeouts = block.timeouts;
    block.events.scheduleRepeatedAction(0, TICK_US, this::onTick);
  }

  /** Adopts the roster of the first phone, or a higher one, in a new term. */
  void onHeartbeat(Heartbeat heartbeat) {
    long nowUs = block.events.getNowUs();
    if (isCrashed) {
      return;
    }
    if (roster == null || heartbeat.roster().isNewerThan(roster)) {
      roster = heartbeat.roster().startTerm(index, block.edges.size());
      termStartUs = nowUs;
    }
    int phoneId = heartbeat.phoneId();
    clientIds.add(phoneId);
    evidence.mergeEvidence(heartbeat.sightings(), nowUs);
    heartbeat.imitatedIds().forEach(id -> imitatedAtUsById.put(id, nowUs));
    if (nowUs - imitatedAtUsById.getOrDefault(phoneId, Times.NEVER_US) > timeouts.evidenceUs()) {
      long confirmedAtUs =
          Math.min(heartbeat.sentAtUs(), heartbeat.frameReceivedAtUs() + timeouts.getReceptionUs());
      evidence.recordConfirmation(phoneId, confirmedAtUs);
      confirmedAtUsById.merge(phoneId, confirmedAtUs, Math::max);
    }
  }

  private void onTick() {
    if (isCrashed || roster == null) {
      return;
    }
    long nowUs = block.events.getNowUs();
    evidence.recordReport(nowUs);
    Map<Integer, Integer> positionsById = Map.of();
    // A new term has no sightings yet, so until then the phones decide alone.
    if (nowUs - termStartUs > FailoverBudget.LIMIT_US + timeouts.heartbeatUs()) {
      // The sightings of a later time may still be in transit.
      long completeAtUs = nowUs - timeouts.heartbeatUs();
      positionsById =
          Selection.selectSenders(roster, evidence, timeouts.toEdgeTimeouts(), completeAtUs)
              .positionsById();
      roster = replaceExpiredHeads(roster, positionsById, nowUs);
    }
    Set<Integer> overdueIds = new HashSet<>(roster.getHeadIds());
    overdueIds.removeIf(id -> !isOverdue(id, nowUs));
    if (nowUs - reportedAtUs >= block.design.reportIntervalUs()
        || !reportedOverdueIds.containsAll(overdueIds)) {
      reportedAtUs = nowUs;
      reportedOverdueIds = overdueIds;
      positionsById =
          block.design.hasFeature(Design.Feature.EDGE_SELECTION) ? positionsById : Map.of();
      RosterReport report =
          new RosterReport(roster, timeouts, createReportEvidence(nowUs), positionsById, nowUs);
      for (ModelPhone phone : block.phones) {
        if (phone.edgeIndex == index && clientIds.contains(phone.id)) {
          phone.sendDownlink(report);
        }
      }
    }
  }

  /** Replaces each head that has been expired for longer than a stall, if its successor serves. */
  private Roster replaceExpiredHeads(
      Roster current, Map<Integer, Integer> positionsById, long nowUs) {
    for (int standbyId : current.getStandbyIds()) {
      Integer position = positionsById.get(standbyId);
      if (position == null || evidence.getExpiryUs(standbyId, timeouts) <= nowUs) {
        continue;
      }
      int headId = current.phoneIds().get(position);
      long expiredUs = nowUs - Math.max(termStartUs, evidence.getExpiryUs(headId, timeouts));
      if (expiredUs > FailoverBudget.LIMIT_US + timeouts.heartbeatUs()) {
        block.meter.onHeadReplaced(block.phones.get(headId));
        return current.replaceHead(headId, standbyId);
      }
    }
    return current;
  }

  private boolean isOverdue(int phoneId, long nowUs) {
    return nowUs - confirmedAtUsById.getOrDefault(phoneId, Times.NEVER_US) > timeouts.heartbeatUs();
  }

  private Evidence createReportEvidence(long nowUs) {
    Evidence copy = new Evidence();
    if (block.design.hasFeature(Design.Feature.POOLED_SIGHTINGS)) {
      copy.mergeEvidence(evidence, nowUs);
    } else {
      confirmedAtUsById.forEach(copy::recordConfirmation);
      copy.recordReport(nowUs);
    }
    if (!block.design.hasFeature(Design.Feature.OVERDUE_HEARTBEATS)) {
      block.phones.forEach(phone -> copy.recordConfirmation(phone.id, nowUs + TICK_US));
    }
    return copy;
  }
}
