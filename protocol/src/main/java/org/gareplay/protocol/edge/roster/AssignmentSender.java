package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.ServiceEvidence;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Tells the phones on duty who sends, and the standbys when each sender last served. */
final class AssignmentSender {
  private final Downlink downlink;
  private final Roster roster;
  private final CandidatePool pool;
  private List<ServiceEvidence.Entry> sentEntries = new ArrayList<>();
  private long sentAtUs = Times.NEVER_US;

  AssignmentSender(Downlink downlink, Roster roster, CandidatePool pool) {
    this.downlink = downlink;
    this.roster = roster;
    this.pool = pool;
  }

  void sendAssignments(long nowUs, ClusterSchedule schedule) {
    List<Integer> headIds = new ArrayList<>();
    for (Roster.Position position : roster.positions) {
      headIds.add(position.holder == null ? HeadAssignment.VACANT : position.holder.getPhoneId());
    }
    List<Integer> standbyIds = new ArrayList<>();
    long roundTripUs = 0;
    for (Candidate standby : pool.standbys) {
      if (standbyIds.size() < HeadAssignment.MAX_STANDBY_COUNT
          && standby.getDuty() == Duty.STANDBY) {
        standbyIds.add(standby.session.phoneId);
        roundTripUs = Math.max(roundTripUs, standby.session.roundTrip.getSmoothedUs());
      }
    }
    List<ServiceEvidence.Entry> entries = listEntries(nowUs);
    boolean due = isDue(nowUs, nowUs + roundTripUs, entries);
    sentEntries = due ? entries : sentEntries;
    sentAtUs = due ? nowUs : sentAtUs;
    HeadAssignment assignment = new HeadAssignment(schedule, headIds, standbyIds);
    // Without a spare phone, the remaining senders make up for a loss with recoded video.
    boolean shortOfPhones =
        roster.findTerm(roster::needsStart) != null && !pool.hasIdlePhone(nowUs);
    for (Term term : roster.terms) {
      if (term.isActive()) {
        downlink.sendAssignment(
            term.head.session,
            assignment.withTerm(
                term.getState() == Term.State.HEAD ? HeadAssignment.NO_POSITION : term.position,
                shortOfPhones || isStartingForLoss(nowUs, term)));
      }
    }
    for (Candidate standby : pool.standbys) {
      if (standby.getDuty() == Duty.STANDBY
          && ((needsAssignment(standby, assignment)
                  && downlink.sendAssignment(standby.session, assignment))
              || due)) {
        downlink.sendMessage(standby.session.connectionId, new ServiceEvidence(entries));
      }
    }
  }

  /** A head that is added may replace one that failed before its block moved to this edge. */
  private static boolean isStartingForLoss(long nowUs, Term term) {
    return !term.planned
        && !term.head.adopted
        && (!term.isConfirmed() || nowUs - term.head.activeSinceUs < LIMIT_US);
  }

  /** Lists the senders, and the lost ones that need a start. A replaced one is not watched. */
  private List<ServiceEvidence.Entry> listEntries(long nowUs) {
    List<ServiceEvidence.Entry> entries = new ArrayList<>();
    for (Term term : roster.terms) {
      if (entries.size() < ServiceEvidence.MAX_ENTRY_COUNT
          && (term.isActive() || roster.findActiveTerm(term.getPhoneId()) == null)) {
        boolean replaced = term.isReplaced();
        long servedAtUs =
            term.loss == Term.Loss.NONE ? term.candidate.getServedAtUs() : term.lostAtUs;
        entries.add(
            new ServiceEvidence.Entry(
                term.getPhoneId(),
                term.position,
                replaced ? nowUs : term.served ? Math.max(0, servedAtUs) : 0,
                !replaced
                    && (term.overdue
                        || term.candidate.isReceiverSuspect()
                        || term.loss != Term.Loss.NONE),
                term.successor == null || replaced
                    ? HeadAssignment.VACANT
                    : term.successor.session.phoneId));
      }
    }
    return entries;
  }

  /** The spare airtime changes often, and a standby learns it from the heads' beacons. */
  private static boolean needsAssignment(Candidate standby, HeadAssignment update) {
    HeadAssignment held = standby.session.getAssignment();
    return held == null
        || !held.equals(
            new HeadAssignment(
                update.schedule().withSpare(held.schedule().spare()),
                update.headIds(),
                update.standbyIds()));
  }

  /** Returns whether there is news without which a standby would be wrong at {@code arrivalUs}. */
  private boolean isDue(long nowUs, long arrivalUs, List<ServiceEvidence.Entry> entries) {
    boolean due = entries.size() != sentEntries.size();
    for (int index = 0; !due && index < entries.size(); index++) {
      ServiceEvidence.Entry sent = sentEntries.get(index);
      ServiceEvidence.Entry entry = entries.get(index);
      due =
          entry.phoneId() != sent.phoneId()
              || entry.suspect() != sent.suspect()
              || entry.successorId() != sent.successorId()
              || (nowUs - sentAtUs >= Heartbeat.INTERVAL_US
                  && arrivalUs - sent.servedAtUs() > OVERDUE_US - 2 * Heartbeat.INTERVAL_US
                  && entry.servedAtUs() - sent.servedAtUs() > Heartbeat.INTERVAL_US);
    }
    return due;
  }
}
