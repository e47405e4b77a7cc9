package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.HeadClaim;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The phones of one cluster and their roles: handles their claims, and sends their assignments. */
public final class HeadLeases {
  /** Another edge's downloads count for a stall, their transfer and the carrier's window. */
  private static final long HANDOVER_US = 3 * FailoverBudget.LIMIT_US;

  private final EdgeHost host;
  private final Downlink downlink;
  private final Counters counters;
  private final LeaseTable table;
  private final CandidatePool pool;
  private final LeaseMonitor monitor;
  private final HeadSelector selector;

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
    this.downlink = downlink;
    this.counters = counters;
    table = new LeaseTable(host, downlink, downloaders, counters);
    pool = new CandidatePool(downlink, this::isHead);
    monitor = new LeaseMonitor(table.heads, pool.standbys);
    selector = new HeadSelector(table, pool, monitor, downloaders, counters);
    createdAtUs = nowUs;
    arrivedAtUs = nowUs;
  }

  /** Sets the listener for heads that will not transmit what they were sent. */
  public void setLossListener(Consumer<Head> listener) {
    table.lossListener = listener;
  }

  public List<Session> getSessions() {
    return pool.sessions;
  }

  public List<Head> getHeads() {
    return table.heads;
  }

  public @Nullable Head findHead(int phoneId) {
    Lease lease = table.findLease(phoneId);
    return lease == null ? null : lease.head;
  }

  public boolean isHead(Session session) {
    return table.findLease(session.phoneId) != null;
  }

  public List<Integer> listHeadIds() {
    List<Integer> headIds = new ArrayList<>();
    table.heads.forEach(head -> headIds.add(head.session.phoneId));
    return headIds;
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

  public void removeSession(long nowUs, Session session, boolean planned) {
    Lease lease = table.findLease(session.phoneId);
    if (lease != null && lease.head != null) {
      table.expireLease(nowUs, lease, lease.head, planned);
    }
    pool.standbys.remove(session);
    pool.sessions.remove(session);
  }

  /** Handles a status, and returns the claim of a head that this edge adopts from another one. */
  public @Nullable HeadClaim onStatus(long nowUs, Session session) {
    HeadClaim claim = session.status.claim();
    boolean member = !isHead(session);
    onReport(nowUs, session, claim, false);
    return member && isHead(session) ? claim : null;
  }

  public void onHeartbeat(long nowUs, Session session, Heartbeat heartbeat) {
    onReport(nowUs, session, heartbeat.claim(), true);
    monitor.onHeartbeat(nowUs, session, heartbeat);
  }

  /** Compares the role that a phone reports with the one that it was assigned. */
  private void onReport(long nowUs, Session session, @Nullable HeadClaim claim, boolean heartbeat) {
    long heardAtUs = monitor.getHeardAtUs();
    long reachableAtUs = session.confirmedAtUs > heardAtUs ? session.confirmedAtUs : nowUs;
    if (!table.leases.isEmpty() && reachableAtUs - heardAtUs > FailoverBudget.LIMIT_US / 2) {
      // The edge was paused or cut off, and another one may have served the cluster meanwhile.
      arrivedAtUs = nowUs;
      adoptedCount = 0;
      handedOverAtUs = Times.NEVER_US;
      monitor.resetEvidence(nowUs);
    }
    monitor.onMessage(nowUs);
    Lease lease = table.findLease(session.phoneId);
    boolean assignmentDue = nowUs - session.assignedAtUs > session.roundTrip.getTimeoutUs();
    if (lease != null && lease.head != null) {
      if (claim != null && !lease.head.confirmed) {
        lease.head.confirmed = true;
        reconcileTakeover(nowUs, lease, session, claim);
      } else if (claim == null && assignmentDue) {
        session.assignment = null; // It has restarted, or missed the assignment.
      }
    } else if (nowUs - session.dismissedAtUs < session.roundTrip.getTimeoutUs()) {
      if (heartbeat && claim != null) {
        pool.restoreStandby(nowUs, session); // It is alive, and has not received its dismissal yet.
      }
    } else if (claim != null) {
      boolean standby = pool.standbys.contains(session);
      if (!acceptClaim(nowUs, session, claim, standby) && (standby || assignmentDue)) {
        pool.standbys.remove(session);
        table.rejectClaim(nowUs, session, standby && claim.isTakeover());
      }
    } else if (pool.standbys.contains(session)) {
      session.assignment = heartbeat ? session.assignment : null; // It may have restarted.
    } else if (heartbeat && assignmentDue && isReady(nowUs)) {
      downlink.sendDismissal(nowUs, session);
    }
  }

  /** Settles whom an appointee replaces. It may have taken over from another head by itself. */
  private void reconcileTakeover(long nowUs, Lease lease, Session session, HeadClaim claim) {
    for (Lease named : table.leases) {
      Head holder = named.head;
      if (holder != null
          && named.isHeldBy(claim.replacedId())
          && monitor.isSuspect(nowUs, holder)) {
        table.expireLease(nowUs, named, holder, false);
      }
      if (claim.isTakeover()
          && named.predecessorId == claim.replacedId()
          && (named.head == null || !named.head.confirmed)) {
        lease.swapPredecessors(named);
        break;
      }
    }
    table.reportSuccession(lease, session);
  }

  /** Grants a lease to a standby that has taken over, or to a head of the previous edge. */
  private boolean acceptClaim(long nowUs, Session session, HeadClaim claim, boolean standby) {
    boolean arriving =
        nowUs - arrivedAtUs < HANDOVER_US
            && session.assignedAtUs < arrivedAtUs
            && session.status.headDutyAllowed();
    Lease lease = (standby && claim.isTakeover()) || arriving ? findLease(nowUs, claim) : null;
    if (lease == null && arriving) {
      lease = findLeaseToAdopt(session);
    }
    if (lease == null) {
      return false;
    }
    Head holder = lease.head;
    if (holder != null) {
      boolean failed = lease.isHeldBy(claim.replacedId()) || monitor.isOverdue(nowUs, holder);
      table.expireLease(nowUs, lease, holder, !failed);
    }
    counters.add("head_takeovers", claim.isTakeover() ? 1 : 0);
    // The phone has named its predecessor itself, unless it gets another lease than it took.
    lease.predecessorServed &= claim.isTakeover() && !lease.wasHeldBy(claim.replacedId());
    lease.predecessorId = lease.predecessorId < 0 ? claim.replacedId() : lease.predecessorId;
    Head head = selector.appointHead(nowUs, lease, session);
    head.confirmed = true;
    table.reportSuccession(lease, session);
    if (arriving && claim.stripedAtUs() > 0) {
      head.adopted = true;
      adoptedCount++;
      // Each head ignores the other edge once it has moved, so the earliest claim counts.
      long stripedAtUs = Math.min(nowUs, claim.stripedAtUs()) - Heartbeat.INTERVAL_US;
      handedOverAtUs =
          handedOverAtUs == Times.NEVER_US ? stripedAtUs : Math.min(handedOverAtUs, stripedAtUs);
    }
    return true;
  }

  /**
   * Returns the lease that a takeover names if the edge agrees, or else a vacant or overdue one.
   */
  private @Nullable Lease findLease(long nowUs, HeadClaim claim) {
    Lease vacant = null;
    for (Lease lease : table.leases) {
      Head head = lease.head;
      if (lease.wasHeldBy(claim.replacedId())
          && (head == null
              || (monitor.isSuspect(nowUs, head)
                  && (claim.acknowledged() || lease.tryReplacement(nowUs))))) {
        return lease;
      }
      if (head == null
          || (vacant == null && claim.acknowledged() && monitor.isOverdue(nowUs, head))) {
        vacant = lease;
      }
    }
    return vacant;
  }

  /** Returns a new lease, or one whose holder this edge has appointed meanwhile. */
  private @Nullable Lease findLeaseToAdopt(Session session) {
    if (table.leases.stream()
        .anyMatch(lease -> lease.head != null && lease.predecessorId == session.phoneId)) {
      return null;
    }
    if (table.leases.size() < HeadAssignment.MAX_HEAD_COUNT) {
      return table.addLease();
    }
    return table.leases.stream()
        .filter(
            lease ->
                lease.head != null
                    && !lease.head.adopted
                    && (!lease.head.supplied || lease.predecessorId < 0))
        .findFirst()
        .orElse(null);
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
      sendAssignments(nowUs, schedule);
    }
    table.supplyHeads();
  }

  private void sendAssignments(long nowUs, ClusterSchedule schedule) {
    List<Integer> headIds = new ArrayList<>();
    for (Lease lease : table.leases) {
      if (lease.head != null) {
        headIds.add(lease.head.session.phoneId);
      } else if (!pool.standbys.isEmpty()) {
        headIds.add(HeadAssignment.VACANT);
      }
    }
    List<Integer> standbyIds = new ArrayList<>();
    pool.standbys.forEach(standby -> standbyIds.add(standby.phoneId));
    HeadAssignment assignment = new HeadAssignment(schedule, headIds, standbyIds);
    pool.standbys.forEach(standby -> downlink.sendAssignment(nowUs, standby, assignment));
    table.heads.forEach(head -> downlink.sendAssignment(nowUs, head.session, assignment));
  }
}
