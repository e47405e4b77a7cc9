package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Comparison;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The phones of one cluster: compares the duties that they report with those assigned to them. */
public final class ClusterRoster {
  private final EdgeHost host;

  private final CandidatePool pool;
  private final HeadSupply supply;
  private final Roster roster;
  private final FailureDetector detector;
  private final DeliveryMonitor delivery;
  private final AudienceMonitor audience;
  private final Failover failover;
  private final ClaimHandler claims;
  private final HeadSelector selector;
  private final AssignmentSender sender;
  private final DownlinkProbe probe;
  private final long createdAtUs;

  private long congestedAtUs = Times.NEVER_US;

  private long reviewedAtUs = Times.NEVER_US;

  private boolean ownedElsewhere;

  public ClusterRoster(
      EdgeHost host,
      Downlink downlink,
      DownloaderBudget downloaders,
      Counters counters,
      long nowUs) {
    this.host = host;

    pool = new CandidatePool(downlink);
    supply = new HeadSupply(downloaders);
    roster = new Roster(host, pool, supply, counters);
    detector = new FailureDetector(roster.terms, pool);
    delivery = new DeliveryMonitor(roster, pool, detector);
    audience = new AudienceMonitor(roster.senders, pool.sessions);
    failover = new Failover(roster, pool, detector, supply, counters);
    claims = new ClaimHandler(host, roster, supply, failover, counters);
    selector = new HeadSelector(roster, pool, detector, delivery, downloaders, counters);
    sender = new AssignmentSender(downlink, roster, pool);
    probe = new DownlinkProbe(roster.heads, pool, downlink);
    createdAtUs = nowUs;
    claims.onArrival(nowUs);
    detector.resetEvidence(nowUs);
  }

  /** Sets the listener for heads that will not transmit in time what they were sent. */
  public void setLossListener(Consumer<Head> listener) {
    supply.setLossListener(listener);
  }

  public List<Session> getSessions() {
    return pool.sessions;
  }

  /** Returns the live list of the heads that can be sent stripes. */
  public List<Head> getHeads() {
    return supply.receivers;
  }

  public @Nullable Head findHead(int phoneId) {
    Term term = roster.findActiveTerm(phoneId);
    return term == null ? null : term.head;
  }

  public boolean isHead(Session session) {
    return findHead(session.phoneId) != null;
  }

  /** Lists the senders, with the lost ones that are not replaced yet, up to the most heads. */
  public List<Integer> listSenderIds() {
    return roster.terms.stream()
        .filter(term -> term.served && !term.isReplaced())
        .limit(HeadAssignment.MAX_HEAD_COUNT)
        .map(Term::getPhoneId)
        .collect(Collectors.toList());
  }

  public List<Integer> listHeadIds() {
    List<Integer> headIds = new ArrayList<>();
    roster.heads.forEach(head -> headIds.add(head.session.phoneId));
    return headIds;
  }

  /** Returns whether a sender has reported as one within {@code SILENCE_US}, or cannot have yet. */
  public boolean hasWorkingHead(long nowUs) {
    return roster.senders.stream()
        .anyMatch(
            head ->
                (head.candidate.isClaiming() && nowUs - head.session.getHeardAtUs() < SILENCE_US)
                    || (!head.adopted && nowUs - head.appointedAtUs < OVERDUE_US));
  }

  /**
   * Sets whether another edge has heads for the block. This one then only adopts those that arrive.
   *
   * @param senderIds the senders that it has recently had
   */
  public void setOwnedElsewhere(boolean ownedElsewhere, List<Integer> senderIds) {
    claims.setExpectedIds(senderIds);
    this.ownedElsewhere = ownedElsewhere;
  }

  /** Returns whether the cluster has a willing phone, but no head with a downloader permit. */
  public boolean isAwaitingFirstHead() {
    return !Head.isAnySupplied(supply.receivers)
        && !ownedElsewhere
        && pool.sessions.stream().anyMatch(session -> session.getStatus().headDutyAllowed());
  }

  /** Returns whether the heads of a previous edge have had the time to enrol. */
  public boolean isReady(long nowUs) {
    return nowUs - createdAtUs >= Heartbeat.STANDBY_INTERVAL_US;
  }

  /** Returns the time up to which live generations reached the heads from another edge. */
  public long getHandedOverAtUs() {
    return claims.getHandedOverAtUs();
  }

  /**
   * Returns whether the cluster's whole downloader share is this edge's. It is not while a previous
   * edge's downloads count, or while this edge's would remain queued if another took over.
   */
  public boolean isSettled(long nowUs) {
    return nowUs - getSupplyFaultAtUs() >= ClaimHandler.HANDOVER_US;
  }

  /** Returns whether the downloads of a previous edge may still count. */
  public boolean isArriving(long nowUs) {
    return nowUs - claims.getArrivedAtUs() < ClaimHandler.HANDOVER_US;
  }

  /** Returns when the heads' downlinks last lagged, or an edge's outage or a move last ended. */
  public long getSupplyFaultAtUs() {
    return Math.max(claims.getArrivedAtUs(), congestedAtUs);
  }

  /** Returns how many heads have brought their downloads along from the previous edge. */
  public int getAdoptedCount() {
    return claims.getAdoptedCount();
  }

  /** Returns how many of the {@code share} of downloader permits the cluster may use now. */
  public double getUsableShare(long nowUs, double share) {
    int adoptedCount = claims.getAdoptedCount();
    if (isArriving(nowUs) && adoptedCount > 0) {
      return Math.max(adoptedCount, Math.min(share, adoptedCount + 1));
    }
    return isSettled(nowUs) ? share : Math.min(share, Math.max(1, share / 2));
  }

  /** Restarts all timeouts, after a time in which the edge could not hear its phones. */
  public void resetEvidence(long nowUs) {
    detector.resetEvidence(nowUs);
  }

  /** Notes the end of a pause or a cut of this edge, in which another may have served the block. */
  public void onOutageEnded(long nowUs) {
    claims.onArrival(nowUs);
    detector.resetEvidence(nowUs);
  }

  /** Ends the downloads of all senders, which must then be admitted again. */
  public void endSupply(long nowUs) {
    roster.terms.forEach(term -> supply.endSupply(nowUs, term, false));
  }

  public void addSession(Session session) {
    pool.addSession(session);
    // A loss outlives a cluster whose sessions have all timed out.
    if (session.dutyRecord.isReplacementPending()
        && roster.findTerm(term -> term.getPhoneId() == session.phoneId) == null) {
      roster.restoreLoss(createdAtUs, pool.getCandidate(session));
    }
  }

  /** Removes a phone. If it was a head, it has failed unless it left in a {@code planned} way. */
  public void removeSession(long nowUs, Session session, boolean planned) {
    Candidate candidate = pool.getCandidate(session);
    Term term = roster.findActiveTerm(session.phoneId);
    if (planned) {
      candidate.markDeparted();
    }
    if (term != null) {
      if (term.getState() == Term.State.HEAD) {
        roster.positions.get(term.position).reservedUntilUs =
            planned ? nowUs + 2 * Heartbeat.INTERVAL_US : nowUs;
      }
      term.loss = planned ? Term.Loss.NONE : Term.Loss.LINK;
      supply.reportLoss(nowUs, term.head);
      roster.endTerm(nowUs, term, planned);
      if (planned
          && nowUs - candidate.getReportedAtUs()
              > SILENCE_US + session.roundTrip.getMinimumUs() / 2) {
        // It left while this edge was paused or cut off, so its next claim is no stale one.
        session.dutyRecord.forgetTermEnd();
      }
    }
    roster.terms.removeIf(
        other -> other.candidate == candidate && other.getState() == Term.State.RELEASED);
    pool.removeSession(session);
  }

  /** Handles a status, and returns the claim of a head that this edge adopts from another one. */
  public @Nullable HeadClaim onStatus(long nowUs, Session session) {
    HeadClaim claim = session.getStatus().claim();
    boolean member = !isHead(session);
    onMessage(nowUs, session);
    pool.strengths.addReach(nowUs, pool.getCandidate(session), session.getStatus().radio().reach());
    probe.onStatus(nowUs, pool.getCandidate(session));
    if (claim == null) {
      session.forgetAssignment(); // The phone may have restarted, and gets it again.
      Term term = roster.findActiveTerm(session.phoneId);
      if (term != null) {
        term.verdictSinceUs = nowUs;
      }
      if (term != null && term.overdue) {
        supply.reportLoss(nowUs, term.head); // It has dropped the stripes that were sent meanwhile.
      }
    } else if (!claim.standIn()) {
      claims.onClaim(nowUs, pool.getCandidate(session), claim);
    }
    return member && isHead(session) ? claim : null;
  }

  public void onHeartbeat(long nowUs, Session session, Heartbeat heartbeat) {
    Candidate candidate = pool.getCandidate(session);
    onMessage(nowUs, session);
    if (candidate.hasLostHeartbeatsBefore(heartbeat)) {
      onLinkRestored(nowUs, session);
    }
    long gapUs = candidate.onHeartbeat(nowUs, heartbeat);
    // A lone head has nothing to receive, and nor have the peers of one that is lost.
    if (gapUs > 0
        && roster.terms.stream()
            .anyMatch(
                term ->
                    term.candidate != candidate
                        && term.loss != Term.Loss.TRANSMITTER
                        && term.startedAtUs < nowUs - LIMIT_US - gapUs)) {
      detector.addReceptionGap(nowUs, gapUs);
    }
    Duty duty = candidate.getDuty();
    boolean informed = session.getConfirmedAtUs() > candidate.getDutySinceUs();
    if (heartbeat.claim() != null) {
      claims.onClaim(nowUs, candidate, heartbeat.claim());
    } else if (duty.isTransmitting() && informed) {
      session.forgetAssignment(); // It has missed its appointment.
    } else if (duty == Duty.MEMBER && informed && isReady(nowUs)) {
      pool.dismissPhone(nowUs, candidate);
    }
    if (candidate.getDuty() != Duty.MEMBER) {
      for (PeerReport report : heartbeat.peers()) {
        Candidate peer = pool.findCandidate(report.phoneId());
        if (peer != null && peer != candidate) {
          peer.onSighting(candidate.getReportedAtUs() - 1000L * report.ageMs(), report.tagSample());
        }
        if (peer == null || !peer.getDuty().isTransmitting()) {
          claims.onAbsentSenderHeard(nowUs, report.phoneId(), 1000L * report.ageMs());
        }
      }
      delivery.onHeartbeat(nowUs, candidate, heartbeat);
      audience.onHeartbeat(nowUs, candidate, heartbeat);

      for (Comparison comparison : heartbeat.comparisons()) {
        Candidate peer = pool.findCandidate(comparison.phoneId());
        if (peer != null && peer != candidate) {
          pool.strengths.addComparison(candidate, peer, comparison.advantageDb());
        }
      }
    }
  }

  /**
   * Sends again what an outage of a sender's link has lost, a round trip before that would show.
   */
  private void onLinkRestored(long nowUs, Session session) {
    Term term = roster.findActiveTerm(session.phoneId);
    if (term == null) {
      return;
    }
    session.forgetAssignment();
    // The stripes of an overdue sender have already gone to the others.
    if (term.isConfirmed() && !term.overdue) {
      session.markTransfersLost(nowUs);
      supply.reportLoss(nowUs, term.head);
    }
  }

  private void onMessage(long nowUs, Session session) {
    long heardAtUs = detector.getHeardAtUs();
    long reachableAtUs =
        session.getConfirmedAtUs() > heardAtUs ? session.getConfirmedAtUs() : nowUs;
    if (!roster.positions.isEmpty() && reachableAtUs - heardAtUs > LIMIT_US / 2) {
      onOutageEnded(nowUs);
    }
    detector.onMessage(nowUs);
  }

  /**
   * Replaces the heads that lag because of their own links, and returns whether there were any.
   * Their lag was then no congestion of the sector.
   */
  public boolean replaceSlowHeads(long nowUs) {
    boolean replaced = false;
    for (Head head : probe.pollSlowHeads(nowUs)) {
      replaced |= selector.tryReplaceSlowHead(nowUs, head, probe::isProbed);
    }
    congestedAtUs = replaced ? Times.NEVER_US : congestedAtUs;
    return replaced;
  }

  /** Replaces faulty heads, fills the vacancies, and rotates duty. */
  public void updateHeads(long nowUs, int plannedCount, ClusterSchedule schedule) {
    int headCount = Math.max(plannedCount, claims.countExpectedHeads());
    if (Head.areMostLagging(detector.getHeardAtUs(), roster.heads, Head.MAX_QUEUE_DELAY_US)) {
      congestedAtUs = nowUs;
    }
    if (isReady(nowUs)) {
      // Heartbeats that an overloaded edge has not read yet must not count as missing.
      long readUpToUs = nowUs - host.getInputLagUs();
      detector.updateEvidence(readUpToUs, schedule.getCycleUs());
      boolean reviewing = nowUs - reviewedAtUs >= Heartbeat.STANDBY_INTERVAL_US;
      if (reviewing || pool.standbys.isEmpty()) {
        // The members that would replace a standby may have failed with a sender.
        pool.updateStandbys(nowUs, detector.hasSuspectedSender(nowUs));
      }
      failover.updateTerms(nowUs, headCount, ownedElsewhere);
      selector.replaceUndeliveringHeads(nowUs, readUpToUs);
      if (reviewing) {
        reviewedAtUs = nowUs;
        pool.requestProbes(nowUs);
        selector.rotateHead(nowUs, headCount);
      }
      if (!ownedElsewhere) {
        claims.updateReservations(nowUs, detector.getMinRadioTimeoutUs());
        selector.addHeads(nowUs, headCount);
      }
      sender.sendAssignments(nowUs, schedule);
    }
    supply.updateReceivers(nowUs, roster);
  }

  /** Sets whether the heads' downlinks limit a recovery. */
  public void setDownlinkLimited(boolean downlinkLimited) {
    pool.setDownlinkLimited(downlinkLimited);
  }
}
