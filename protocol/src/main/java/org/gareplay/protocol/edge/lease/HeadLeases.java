package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.lease.Lease.State;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Comparison;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The phones of one cluster: compares the duties that they report with those assigned to them. */
public final class HeadLeases {
  /** Another edge's downloads count for a stall, their transfer and the carrier's window. */
  private static final long HANDOVER_US = 3 * LIMIT_US;

  private final EdgeHost host;
  private final Counters counters;
  private final CandidatePool pool;
  private final LeaseTable table;
  private final LeaseMonitor monitor;
  private final AudienceMonitor audience;
  private final HeadSelector selector;
  private final StandbyPrefetch prefetch;
  private final AssignmentSender sender;
  private final DownlinkProbe probe;
  private final long createdAtUs;

  /** When the cluster arrived at this edge, perhaps from another one. */
  private long arrivedAtUs;

  private long congestedAtUs = Times.NEVER_US;
  private long handedOverAtUs = Times.NEVER_US;
  private int adoptedCount;

  public HeadLeases(
      EdgeHost host,
      Downlink downlink,
      DownloaderBudget downloaders,
      Counters counters,
      long nowUs) {
    this.host = host;
    this.counters = counters;
    pool = new CandidatePool(downlink);
    table = new LeaseTable(host, pool, downloaders, counters);
    monitor = new LeaseMonitor(table.heads, pool);
    audience = new AudienceMonitor(table.heads, pool.sessions);
    selector = new HeadSelector(table, pool, monitor, downloaders, counters);
    prefetch = new StandbyPrefetch(table, pool, monitor, downloaders);
    sender = new AssignmentSender(downlink, table.leases, pool);
    probe = new DownlinkProbe(table.heads, pool, downlink);
    createdAtUs = nowUs;
    arrivedAtUs = nowUs;
    monitor.resetEvidence(nowUs);
  }

  /** Sets the listener for heads that will not transmit in time what they were sent. */
  public void setLossListener(Consumer<Head> listener) {
    table.setLossListener(listener);
  }

  public List<Session> getSessions() {
    return pool.sessions;
  }

  /** Returns the live list of the heads that can be sent stripes. */
  public List<Head> getHeads() {
    return table.reachableHeads;
  }

  public @Nullable Head findHead(int phoneId) {
    Lease lease = table.findLease(phoneId);
    return lease == null ? null : lease.getHolder();
  }

  public boolean isHead(Session session) {
    return table.findLease(session.phoneId) != null;
  }

  public List<Integer> listHeadIds() {
    List<Integer> headIds = new ArrayList<>();
    table.heads.forEach(head -> headIds.add(head.session.phoneId));
    return headIds;
  }

  /**
   * Returns whether a holder has reported as a head within {@code SILENCE_US}, or cannot have yet.
   */
  public boolean hasWorkingHead(long nowUs) {
    return table.heads.stream()
        .anyMatch(
            head ->
                (head.candidate.isClaiming() && nowUs - head.session.getHeardAtUs() < SILENCE_US)
                    || (!head.adopted && nowUs - head.appointedAtUs < OVERDUE_US));
  }

  /**
   * Sets whether another edge has heads for the block. This one then only adopts those that arrive.
   */
  public void setOwnedElsewhere(boolean ownedElsewhere) {
    selector.setOwnedElsewhere(ownedElsewhere);
  }

  /** Returns whether the cluster has a willing phone, but no head with a downloader slot. */
  public boolean isAwaitingFirstHead() {
    return !Head.isAnySupplied(table.heads)
        && !selector.isOwnedElsewhere()
        && pool.sessions.stream().anyMatch(session -> session.getStatus().headDutyAllowed());
  }

  /** Returns whether the heads of a previous edge have had the time to enrol. */
  public boolean isReady(long nowUs) {
    return nowUs - createdAtUs >= Heartbeat.STANDBY_INTERVAL_US;
  }

  /** Returns the time up to which live generations reached the heads from another edge. */
  public long getHandedOverAtUs() {
    return handedOverAtUs;
  }

  /**
   * Returns whether the cluster's whole downloader share is this edge's. It is not while a previous
   * edge's downloads count, or while this edge's would remain queued if another took over.
   */
  public boolean isSettled(long nowUs) {
    return nowUs - Math.max(arrivedAtUs, congestedAtUs) >= HANDOVER_US;
  }

  /** Returns how many of the {@code share} of downloader slots the cluster may use now. */
  public double getUsableShare(long nowUs, double share) {
    if (nowUs - arrivedAtUs < HANDOVER_US && adoptedCount > 0) {
      return Math.max(adoptedCount, Math.min(share, adoptedCount + 1));
    }
    return isSettled(nowUs) ? share : Math.min(share, Math.max(1, share / 2));
  }

  /** Restarts all timeouts, after a time in which the edge could not hear its phones. */
  public void resetEvidence(long nowUs) {
    monitor.resetEvidence(nowUs);
  }

  public void addSession(Session session) {
    pool.addSession(session);
  }

  /** Removes a phone. If it was a head, it has failed unless it left in a {@code planned} way. */
  public void removeSession(long nowUs, Session session, boolean planned) {
    Candidate candidate = pool.getCandidate(session);
    Lease lease = table.findLease(session.phoneId);
    if (planned) {
      candidate.markDeparted();
    }
    if (lease != null) {
      table.reportLoss(nowUs, lease);
      table.revokeLease(nowUs, lease, planned);
      if (planned
          && nowUs - candidate.getReportedAtUs()
              > SILENCE_US + session.roundTrip.getMinimumUs() / 2) {
        // It left while this edge was paused or cut off, so its next claim is no stale one.
        session.dutyRecord.forgetTermEnd();
      }
    } else if (candidate.getDuty().isTransmitting()) {
      table.releaseSubstitute(nowUs, candidate);
    }
    table.deputies.removeFormerDeputies(nowUs);
    prefetch.removePhone(nowUs, candidate);
    pool.removeSession(session);
  }

  /** Handles a status, and returns the claim of a head that this edge adopts from another one. */
  public @Nullable HeadClaim onStatus(long nowUs, Session session) {
    HeadClaim claim = session.getStatus().claim();
    boolean member = !isHead(session);
    onMessage(nowUs, session);
    pool.onStatus(session);
    probe.onStatus(nowUs, pool.getCandidate(session));
    table.substitutes.onStatus(nowUs, pool.getCandidate(session));
    if (pool.getCandidate(session).pollRestart()) {
      table.substitutes.onRestart(nowUs, pool.getCandidate(session));
    }
    if (claim == null) {
      session.forgetAssignment(); // The phone may have restarted, and gets it again.
      Lease lease = table.findLease(session.phoneId);
      if (lease != null && lease.getState() == State.SILENT) {
        table.reportLoss(nowUs, lease); // It has dropped the stripes that were sent meanwhile.
      }
    } else if (!claim.deputy()) {
      onClaim(nowUs, pool.getCandidate(session), claim);
    }
    return member && isHead(session) ? claim : null;
  }

  public void onHeartbeat(long nowUs, Session session, Heartbeat heartbeat) {
    Candidate candidate = pool.getCandidate(session);
    onMessage(nowUs, session);
    if (heartbeat.claim() != null && !candidate.isClaiming()) {
      table.substitutes.onFirstClaim(nowUs, candidate);
    }
    if (candidate.hasLostHeartbeatsBefore(heartbeat)) {
      onLinkRestored(nowUs, session);
    }
    monitor.addReceptionGap(nowUs, candidate.onHeartbeat(nowUs, heartbeat));
    Duty duty = candidate.getDuty();
    boolean informed = session.getConfirmedAtUs() > candidate.getDutySinceUs();
    if (heartbeat.claim() != null) {
      onClaim(nowUs, candidate, heartbeat.claim());
    } else if (duty == Duty.HEAD && informed) {
      session.forgetAssignment(); // It has missed its appointment.
    } else if (duty == Duty.MEMBER && informed && isReady(nowUs)) {
      pool.dismissPhone(nowUs, candidate);
    }
    if (candidate.getDuty() != Duty.MEMBER) {
      monitor.onHeartbeat(nowUs, candidate, heartbeat);
      audience.onHeartbeat(nowUs, candidate, heartbeat);
      table.deputies.onHeartbeat(candidate, heartbeat);
      for (Comparison comparison : heartbeat.comparisons()) {
        Candidate peer = pool.findCandidate(comparison.phoneId());
        if (peer != null && peer != candidate && peer.getDuty() == Duty.STANDBY) {
          peer.compareWith(nowUs, candidate, comparison.advantageDb());
        }
      }
    }
  }

  /**
   * Sends again what an outage of a holder's link has lost, a round trip before that would show.
   */
  private void onLinkRestored(long nowUs, Session session) {
    Lease lease = table.findLease(session.phoneId);
    if (lease == null) {
      return;
    }
    session.forgetAssignment();
    // The stripes of a silent head have already gone to the others.
    if (lease.getState() == State.ACTIVE) {
      session.markTransfersLost(nowUs);
      table.reportLoss(nowUs, lease);
    }
  }

  private void onMessage(long nowUs, Session session) {
    long heardAtUs = monitor.getHeardAtUs();
    long reachableAtUs =
        session.getConfirmedAtUs() > heardAtUs ? session.getConfirmedAtUs() : nowUs;
    if (!table.leases.isEmpty() && reachableAtUs - heardAtUs > LIMIT_US / 2) {
      // The edge was paused or cut off, and another one may have served the cluster meanwhile.
      arrivedAtUs = nowUs;
      adoptedCount = 0;
      handedOverAtUs = Times.NEVER_US;
      monitor.resetEvidence(nowUs);
    }
    monitor.onMessage(nowUs);
  }

  private void onClaim(long nowUs, Candidate candidate, HeadClaim claim) {
    Lease held = table.findLease(candidate.session.phoneId);
    Duty duty = candidate.getDuty();
    if (held != null) {
      held.confirmHolder(nowUs);
      if (claim.deputy() && candidate.session.getConfirmedAtUs() > candidate.getDutySinceUs()) {
        candidate.session.forgetAssignment(); // It has missed its appointment.
      }
    } else if (!duty.isTransmitting() && !candidate.isDismissalPending()) {
      if (tryResumption(nowUs, candidate, claim)) {
        return;
      }
      // A head that has not received its redirect yet must not split the cluster by enrolling
      // again.
      long servedUntilUs = candidate.session.dutyRecord.getServedUntilUs();
      boolean stale =
          claim.stripedAtUs() <= servedUntilUs && servedUntilUs > arrivedAtUs - HANDOVER_US;
      boolean arriving =
          !stale
              && nowUs - arrivedAtUs < HANDOVER_US
              && (duty == Duty.STANDBY || candidate.getDutySinceUs() < arrivedAtUs)
              && candidate.session.getStatus().headDutyAllowed();
      while (arriving && table.leases.size() < claim.headCount()) {
        table.addLease(nowUs - OVERDUE_US); // The standbys know better when it was served.
      }
      if (table.leases.isEmpty() || !(arriving || (duty == Duty.STANDBY && claim.deputy()))) {
        table.releaseSubstitute(nowUs, candidate);
      } else {
        acceptClaim(nowUs, candidate, claim);
      }
    }
  }

  /**
   * Returns its lease to a head that left for another edge and has come back before any successor
   * was appointed. The end of a stall causes this, if the other edge's answers arrive first.
   */
  private boolean tryResumption(long nowUs, Candidate candidate, HeadClaim claim) {
    Session session = candidate.session;
    for (Lease lease : table.leases) {
      if (lease.getState() == State.VACANT
          && lease.getPredecessorId() == session.phoneId
          && !claim.deputy()
          && session.getStatus().headDutyAllowed()
          && session.dutyRecord.getFailedAtUs() < lease.getPredecessorHeardAtUs()
          && nowUs - lease.getPredecessorHeardAtUs() < SILENCE_US) {
        table.grantLease(nowUs, lease, candidate, true);
        lease.confirmHolder(nowUs);
        return true;
      }
    }
    return false;
  }

  /** Records a standby's takeover, or adopts a head of the previous edge. */
  private void acceptClaim(long nowUs, Candidate candidate, HeadClaim claim) {
    Lease lease = table.leases.get(Math.min(claim.position(), table.leases.size() - 1));
    counters.add("head_takeovers", claim.deputy() ? 1 : 0);
    boolean adopted = !claim.deputy() && claim.stripedAtUs() > 0;
    boolean current = adopted && nowUs - claim.stripedAtUs() < 2 * LIMIT_US;
    if (current && lease.getState() != State.VACANT && !lease.getHolder().adopted) {
      table.reportLoss(nowUs, lease);
      table.handOverLease(nowUs, lease, candidate, true);
    } else if (lease.getState() == State.VACANT) {
      table.grantLease(nowUs, lease, candidate, adopted);
    } else {
      if (candidate.getDuty() == Duty.MEMBER) {
        pool.setDuty(nowUs, candidate, Duty.STANDBY);
      }
      long startedAtUs = Math.max(candidate.getReportedAtUs(), nowUs - LIMIT_US);
      pool.setDuty(startedAtUs, candidate, Duty.DEPUTY);
      table.addSubstitute(lease, candidate);
      return;
    }
    lease.confirmHolder(nowUs);
    if (adopted) {
      adoptedCount++;
      // Each head ignores the other edge once it has moved, so the earliest claim counts.
      long stripedAtUs = Math.min(nowUs, claim.stripedAtUs()) - Heartbeat.INTERVAL_US;
      handedOverAtUs =
          handedOverAtUs == Times.NEVER_US ? stripedAtUs : Math.min(handedOverAtUs, stripedAtUs);
    }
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
  public void updateHeads(long nowUs, int headCount, ClusterSchedule schedule) {
    if (Head.areMostLagging(monitor.getHeardAtUs(), table.heads, LeaseMonitor.MAX_QUEUE_DELAY_US)) {
      congestedAtUs = nowUs;
    }
    monitor.setCycleUs(schedule.getCycleUs());
    if (isReady(nowUs)) {
      // Heartbeats that an overloaded edge has not read yet must not count as missing.
      selector.updateHeads(nowUs, nowUs - host.getInputLagUs(), headCount);
      sender.sendAssignments(nowUs, schedule);
    }
    table.supplyHeads(nowUs);
    prefetch.updateReceivers(nowUs, nowUs - host.getInputLagUs());
  }

  /** Sets whether the heads' downlinks limit a recovery. */
  public void setDownlinkLimited(boolean downlinkLimited) {
    pool.setDownlinkLimited(downlinkLimited);
  }
}
