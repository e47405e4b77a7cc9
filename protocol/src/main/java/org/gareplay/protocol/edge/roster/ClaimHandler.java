package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/**
 * Adds the senders that this edge has not appointed: standbys that start, and another edge's heads.
 */
final class ClaimHandler {
  /** Another edge's downloads count for a stall, their transfer and the carrier's window. */
  static final long HANDOVER_US = 3 * LIMIT_US;

  /** A head that is still heard has a stall and a change of edge to arrive. */
  private static final long RESERVATION_US = LIMIT_US + SILENCE_US;

  private final EdgeHost host;
  private final Roster roster;
  private final HeadSupply supply;
  private final Failover failover;
  private final Counters counters;

  /** When the cluster arrived at this edge, perhaps from another one. */
  private long arrivedAtUs;

  private long handedOverAtUs = Times.NEVER_US;
  private int adoptedCount;

  /** The senders at the previous edge, if that has reported them. */
  private List<Integer> expectedIds = Collections.emptyList();

  /** When a claim last showed positions whose heads have not arrived. */
  private long reservedAtUs = Times.NEVER_US;

  /** By sender without a term here, when a phone on duty last heard it. */
  private final Map<Integer, Long> heardAtUsByAbsentId = new HashMap<>();

  ClaimHandler(
      EdgeHost host, Roster roster, HeadSupply supply, Failover failover, Counters counters) {
    this.host = host;
    this.roster = roster;
    this.supply = supply;
    this.failover = failover;
    this.counters = counters;
  }

  /** Notes that another edge may have served the cluster until now. */
  void onArrival(long nowUs) {
    arrivedAtUs = nowUs;
    adoptedCount = 0;
    handedOverAtUs = Times.NEVER_US;
  }

  void setExpectedIds(List<Integer> senderIds) {
    expectedIds = senderIds;
  }

  /** Returns how many heads leave a new one for each sender that fails during its block's move. */
  int countExpectedHeads() {
    long unexpectedCount =
        roster.heads.stream()
            .filter(head -> head.adopted && !expectedIds.contains(head.session.phoneId))
            .count();
    return expectedIds.isEmpty()
        ? 0
        : (int) Math.min(HeadAssignment.MAX_HEAD_COUNT, expectedIds.size() + unexpectedCount);
  }

  /** Notes that a sender without a term here was heard {@code ageUs} before a report. */
  void onAbsentSenderHeard(long nowUs, int phoneId, long ageUs) {
    if (nowUs - reservedAtUs < RESERVATION_US
        && (expectedIds.isEmpty() || expectedIds.contains(phoneId))
        && heardAtUsByAbsentId.size() < Heartbeat.MAX_PEER_COUNT) {
      heardAtUsByAbsentId.merge(phoneId, nowUs - ageUs, Math::max);
    }
  }

  /**
   * Keeps only as many positions reserved as absent senders were heard within {@code timeoutUs}.
   */
  void updateReservations(long nowUs, long timeoutUs) {
    heardAtUsByAbsentId
        .entrySet()
        .removeIf(
            entry ->
                nowUs - entry.getValue() > timeoutUs
                    || roster.findActiveTerm(entry.getKey()) != null);
    if (nowUs - reservedAtUs < Heartbeat.STANDBY_INTERVAL_US
        || nowUs - reservedAtUs > RESERVATION_US) {
      return;
    }
    int vacancyCount = 0;
    for (Roster.Position position : roster.positions) {
      if (position.holder == null
          && position.reservedUntilUs > nowUs
          && ++vacancyCount > heardAtUsByAbsentId.size()) {
        position.reservedUntilUs = nowUs;
      }
    }
  }

  long getArrivedAtUs() {
    return arrivedAtUs;
  }

  long getHandedOverAtUs() {
    return handedOverAtUs;
  }

  /** Returns how many heads have brought their downloads along since the arrival. */
  int getAdoptedCount() {
    return adoptedCount;
  }

  /** Confirms the term of a phone that reports as a sender, begins one, or dismisses the phone. */
  void onClaim(long nowUs, Candidate candidate, HeadClaim claim) {
    Session session = candidate.session;
    Term term = roster.findActiveTerm(session.phoneId);
    if (term == null && !candidate.isDismissalPending()) {
      term = acceptClaim(nowUs, candidate, claim);
      if (term == null) {
        roster.rejectClaim(nowUs, candidate);
      }
    }
    if (term == null) {
      return;
    }
    if (!term.isConfirmed() && term.reported && candidate.isClaiming()) {
      // Its own start may have crossed its appointment, and may have been for another sender.
      roster.reportPredecessor(term);
      term.startedAtUs = Math.min(term.startedAtUs, candidate.getReportedAtUs());
    }
    if (!term.isConfirmed() || term.overdue) {
      term.head.activeSinceUs = nowUs;
      term.overdue = false;
    }
    if (claim.standIn()
        && term.getState() == Term.State.HEAD
        && session.getConfirmedAtUs() > candidate.getDutySinceUs()) {
      session.forgetAssignment(); // It has missed its appointment.
    }
  }

  /** Returns the term of a standby that has started by itself, or of a sender of another edge. */
  private @Nullable Term acceptClaim(long nowUs, Candidate candidate, HeadClaim claim) {
    Session session = candidate.session;
    // A head that has not received its redirect yet must not split the cluster by enrolling again.
    long servedUntilUs = session.dutyRecord.getServedUntilUs();
    boolean stale =
        claim.stripedAtUs() <= servedUntilUs && servedUntilUs > arrivedAtUs - HANDOVER_US;
    boolean arriving =
        !stale
            && nowUs - arrivedAtUs < HANDOVER_US
            && (candidate.getDuty() == Duty.STANDBY || candidate.getDutySinceUs() < arrivedAtUs);
    while (arriving && roster.positions.size() < claim.headCount()) {

      roster.positions.get(roster.addPosition()).reservedUntilUs = nowUs + RESERVATION_US;
      reservedAtUs = nowUs;
    }
    if (roster.positions.isEmpty() || !session.getStatus().headDutyAllowed()) {
      return null;
    }
    int index = Math.min(claim.position(), roster.positions.size() - 1);
    Roster.Position position = roster.positions.get(index);
    if (claim.standIn() && (arriving || candidate.getDuty() == Duty.STANDBY)) {
      counters.increment("head_takeovers");
      Term lost = failover.findPredecessor(nowUs, index);
      long startedAtUs = Math.max(candidate.getReportedAtUs(), nowUs - LIMIT_US);
      Term term =
          roster.beginTerm(
              nowUs,
              new Head(candidate, startedAtUs, false),
              lost == null ? index : lost.position,
              lost);
      // The phone may have started for another sender, and takes the share of this one.
      // A new edge does not know the senders that have not arrived.
      if (lost != null && (lost.position != index || !arriving)) {
        host.onHeadReplaced(session.phoneId, lost.getPhoneId());
      }
      return term;
    }
    // The end of a stall returns a head from another edge, if that edge's answers arrive first.
    boolean returning = position.holder == null && position.formerPhoneId == session.phoneId;
    return !claim.standIn() && (arriving || returning)
        ? adoptHead(nowUs, candidate, claim, index)
        : null;
  }

  /** Continues the term of another edge's head. It precedes a head that this edge has appointed. */
  private Term adoptHead(long nowUs, Candidate candidate, HeadClaim claim, int index) {
    boolean adopted = claim.stripedAtUs() > 0;
    Term holder = roster.positions.get(index).holder;
    if (holder != null
        && !holder.head.adopted
        && adopted
        && nowUs - claim.stripedAtUs() < 2 * LIMIT_US) {
      supply.reportLoss(nowUs, holder.head);
      roster.endTerm(nowUs, holder, true);
      host.onHeadReplaced(candidate.session.phoneId, holder.getPhoneId());
    }
    if (adopted) {
      adoptedCount++;
      // Each head ignores the other edge once it has moved, so the earliest claim counts.
      long stripedAtUs = Math.min(nowUs, claim.stripedAtUs()) - Heartbeat.INTERVAL_US;
      handedOverAtUs =
          handedOverAtUs == Times.NEVER_US ? stripedAtUs : Math.min(handedOverAtUs, stripedAtUs);
    }
    Term term = roster.beginTerm(nowUs, new Head(candidate, nowUs, adopted), index, null);
    term.served = true;
    return term;
  }
}
