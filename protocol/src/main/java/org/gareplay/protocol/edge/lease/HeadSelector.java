package org.gareplay.protocol.edge.lease;

import java.util.Collections;
import java.util.Comparator;
import java.util.Locale;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.lease.LeaseMonitor.Fault;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/**
 * The edge's own decisions about one cluster's heads: it replaces, adds, rotates and drops them.
 */
final class HeadSelector {
  private final LeaseTable table;
  private final CandidatePool pool;
  private final LeaseMonitor monitor;
  private final DownloaderBudget downloaders;
  private final Counters counters;
  private long reviewedAtUs = Times.NEVER_US;

  HeadSelector(
      LeaseTable table,
      CandidatePool pool,
      LeaseMonitor monitor,
      DownloaderBudget downloaders,
      Counters counters) {
    this.table = table;
    this.pool = pool;
    this.monitor = monitor;
    this.downloaders = downloaders;
    this.counters = counters;
  }

  /** Updates the leases from the messages that have been read up to {@code readUpToUs}. */
  void updateHeads(long nowUs, long readUpToUs, int targetCount) {
    for (Lease lease : table.leases) {
      Head head = lease.head;
      Fault fault = head == null ? null : monitor.findFault(readUpToUs, head);
      if (head != null && fault != null) {
        onFault(nowUs, lease, head, fault);
      }
      if (lease.head == null) {
        fillVacancy(nowUs, lease);
      }
    }
    if (!table.heads.isEmpty() && monitor.isClusterSilent(readUpToUs)) {
      pool.pollMembers(nowUs); // Their answers show that the heads and standbys are at fault.
    }
    if (nowUs - reviewedAtUs >= Heartbeat.STANDBY_INTERVAL_US) {
      reviewedAtUs = nowUs;
      pool.updateStandbys(nowUs);
      rotateHead(nowUs, targetCount);
    }
    while (table.leases.size() < targetCount) {
      Session candidate = findStandby(nowUs, this::canAddHead);
      if (candidate == null) {
        break;
      }
      appointHead(nowUs, table.addLease(), candidate);
    }
  }

  private @Nullable Session findStandby(long nowUs, Predicate<Session> condition) {
    return pool.findCandidate(nowUs, nowUs - 2 * Heartbeat.STANDBY_INTERVAL_US, false, condition);
  }

  /** Returns whether a standby hears its peers, and has no queue left from an earlier term. */
  private static boolean isReady(long nowUs, Session standby) {
    return nowUs - standby.heardPeerAtUs < 2 * FailoverBudget.EXPIRY_US
        && nowUs - standby.dismissedAtUs > 2 * FailoverBudget.LIMIT_US;
  }

  private boolean canAddHead(Session session) {
    return !isDispensable(session)
        && (Head.isAnySupplied(table.heads) || downloaders.canAdmit(session.phoneId));
  }

  /**
   * A head that still reaches the edge stays until a standby exists. Unless that has just proved
   * the radio that the head lacks, the replacement may not help, and backs off.
   */
  private void onFault(long nowUs, Lease lease, Head head, Fault fault) {
    Session successor = null;
    if (fault != Fault.SILENT) {
      long recentUs = nowUs - FailoverBudget.EXPIRY_US;
      Predicate<Session> receiving = standby -> standby.heardPeerAtUs > recentUs;
      successor = findStandby(nowUs, receiving.and(standby -> standby.witnessedAtUs > recentUs));
      boolean radioFault = fault == Fault.NOT_TRANSMITTING || fault == Fault.NOT_RECEIVING;
      boolean proven = successor != null && radioFault;
      if (successor == null) {
        successor = findStandby(nowUs, receiving);
      }
      if (successor == null && radioFault) {
        successor = findStandby(nowUs, standby -> true); // It may have nobody else to hear.
      }
      if (successor == null || (!proven && !lease.tryReplacement(nowUs))) {
        return;
      }
    }
    counters.increment("head_failures_" + fault.name().toLowerCase(Locale.ROOT));
    table.expireLease(nowUs, lease, head, false);
    if (successor != null) {
      appointHead(nowUs, lease, successor);
    } else if (head.supplied) {
      RoundTripEstimator roundTrip = head.session.roundTrip;
      downloaders.abandonDownload(
          nowUs, head.session.phoneId, roundTrip.getTimeoutUs() - roundTrip.getMinimumUs());
    }
  }

  /** Appoints a phone that has outlived the lost head; standbys may have failed with it. */
  private void fillVacancy(long nowUs, Lease lease) {
    long vacantUs = nowUs - lease.vacatedAtUs;
    long heardAfterUs =
        Math.max(
            lease.vacatedAtUs - 2 * Heartbeat.INTERVAL_US,
            nowUs - 2 * Heartbeat.STANDBY_INTERVAL_US);
    boolean urgent = vacantUs > Heartbeat.STANDBY_INTERVAL_US - 2 * Heartbeat.INTERVAL_US;
    Session candidate =
        pool.findCandidate(
            nowUs, heardAfterUs, urgent, session -> urgent || isReady(nowUs, session));
    if (candidate != null) {
      appointHead(nowUs, lease, candidate);
    } else {
      pool.pollMembers(nowUs);
    }
  }

  Head appointHead(long nowUs, Lease lease, Session session) {
    pool.standbys.remove(session);
    return table.grantLease(nowUs, lease, session);
  }

  /** Returns whether no head is better than this one. One false report cannot displace all. */
  private boolean isDispensable(Session session) {
    return (session.hasLowBattery()
            && table.heads.stream().anyMatch(head -> head.session != session))
        || (session.isDisplaced()
            && table.heads.stream().filter(head -> !head.session.isDisplaced()).count() > 1);
  }

  /**
   * Hands over the worst head's lease to a clearly better standby, or drops it if it is surplus.
   */
  private void rotateHead(long nowUs, int targetCount) {
    if (table.heads.isEmpty()) {
      return;
    }
    Head worst =
        Collections.max(
            table.heads,
            Comparator.comparing((Head head) -> !head.session.status.headDutyAllowed())
                .thenComparing(head -> head.session, pool.getOrder(nowUs)));
    Session session = worst.session;
    Lease lease = table.findLease(session.phoneId);
    boolean declining = !session.status.headDutyAllowed();
    // A replacement first sends the lost head's backlog, which takes up to a playout delay.
    boolean settled =
        nowUs - worst.appointedAtUs > 2 * FailoverBudget.LIMIT_US
            && nowUs - session.heardAtUs < 2 * Heartbeat.INTERVAL_US
            && worst.getQueueDelayUs(nowUs) < LeaseMonitor.MAX_QUEUE_DELAY_US;
    if (lease == null || (!settled && !declining)) {
      return;
    }
    boolean surplus = table.heads.size() > targetCount;
    Session successor =
        surplus
            ? null
            : findStandby(nowUs, standby -> declining || canHandOver(nowUs, worst, standby));
    if (successor != null) {
      table.revokeLease(nowUs, lease, true);
      appointHead(nowUs, lease, successor);
    } else if (surplus || declining || isDispensable(session)) {
      table.revokeLease(nowUs, lease, true);
      table.leases.remove(lease);
    }
  }

  private boolean canHandOver(long nowUs, Head head, Session standby) {
    if (!pool.isClearlyBetter(nowUs, standby, head.session)) {
      return false;
    }
    // The phones that a displaced head left behind take all optional slots with direct downloads.
    return head.session.isDisplaced()
        ? downloaders.canAdmitWithMargin(standby.phoneId)
        : downloaders.canAdmitOptional(standby.phoneId) && isReady(nowUs, standby);
  }
}
