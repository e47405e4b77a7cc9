package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.LeaseRenewals;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/** Tells the phones on duty who holds each lease, and the standbys when it was last served. */
final class AssignmentSender {
  private final Downlink downlink;
  private final List<Lease> leases;
  private final CandidatePool pool;
  private List<LeaseRenewals.Renewal> sentRenewals = new ArrayList<>();
  private long sentAtUs = Times.NEVER_US;

  AssignmentSender(Downlink downlink, List<Lease> leases, CandidatePool pool) {
    this.downlink = downlink;
    this.leases = leases;
    this.pool = pool;
  }

  void sendAssignments(long nowUs, ClusterSchedule schedule) {
    List<Integer> headIds = new ArrayList<>();
    List<LeaseRenewals.Renewal> renewals = new ArrayList<>();
    for (Lease lease : leases) {
      // Without a standby to fill it, a vacant lease gives its turns to the others.
      if (lease.getState() != Lease.State.VACANT || !pool.standbys.isEmpty()) {
        headIds.add(lease.getHolderId());
        renewals.add(lease.getRenewal());
      }
    }
    List<Integer> standbyIds = new ArrayList<>();
    long roundTripUs = 0;
    for (Candidate standby : pool.standbys) {
      // The successor of an unlisted head starts at once, as after a loss.
      if (standbyIds.size() < HeadAssignment.MAX_STANDBY_COUNT && !standby.isFaulty()) {
        standbyIds.add(standby.session.phoneId);
        roundTripUs = Math.max(roundTripUs, standby.session.roundTrip.getSmoothedUs());
      }
    }
    boolean due = nowUs - sentAtUs >= Heartbeat.INTERVAL_US && isDue(nowUs + roundTripUs, renewals);
    sentRenewals = due ? renewals : sentRenewals;
    sentAtUs = due ? nowUs : sentAtUs;
    HeadAssignment assignment = new HeadAssignment(schedule, headIds, standbyIds);
    for (Candidate standby : pool.standbys) {
      HeadAssignment update =
          standby.isAppointedDeputy() ? createDeputyAssignment(assignment, standby) : assignment;
      boolean sent =
          needsAssignment(standby, update) && downlink.sendAssignment(standby.session, update);
      if (sent || due) {
        downlink.sendMessage(standby.session.connectionId, new LeaseRenewals(renewals));
      }
    }
    for (Lease lease : leases) {
      if (lease.getState() != Lease.State.VACANT) {
        downlink.sendAssignment(lease.getHolder().session, assignment);
      }
    }
  }

  /** The spare airtime changes often, and a standby learns it from the heads' beacons. */
  private static boolean needsAssignment(Candidate standby, HeadAssignment update) {
    HeadAssignment held = standby.session.getAssignment();
    return held == null
        || standby.getDuty().isTransmitting()
        || !held.equals(
            new HeadAssignment(
                update.schedule().withSpare(held.schedule().spare()),
                update.headIds(),
                update.standbyIds()));
  }

  /** Lists {@code deputy} both at its lease's position and as a standby, which appoints it. */
  private HeadAssignment createDeputyAssignment(HeadAssignment assignment, Candidate deputy) {
    List<Integer> headIds = new ArrayList<>(assignment.headIds());
    for (int position = 0; position < leases.size(); position++) {
      if (leases.get(position).substitutes.contains(deputy)) {
        headIds.set(position, deputy.session.phoneId);
      }
    }
    return new HeadAssignment(
        assignment.schedule(), headIds, Collections.singletonList(deputy.session.phoneId));
  }

  /** Returns whether there is news without which a standby would be wrong at {@code timeUs}. */
  private boolean isDue(long timeUs, List<LeaseRenewals.Renewal> renewals) {
    boolean due = renewals.size() != sentRenewals.size();
    for (int position = 0; !due && position < renewals.size(); position++) {
      LeaseRenewals.Renewal sent = sentRenewals.get(position);
      LeaseRenewals.Renewal renewal = renewals.get(position);
      long advanceUs = renewal.getServedAtUs() - sent.getServedAtUs();
      due =
          sent.impaired()
              ? !renewal.impaired() && renewal.receivingAtUs() - sent.receivingAtUs() > SILENCE_US
              : renewal.impaired()
                  || (timeUs - sent.getServedAtUs() > OVERDUE_US - 2 * Heartbeat.INTERVAL_US
                      && advanceUs > Heartbeat.INTERVAL_US);
    }
    return due;
  }
}
