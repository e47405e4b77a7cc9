package org.gareplay.protocol.edge.lease;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.tower.UplinkMessage.PeerReport;
import org.jspecify.annotations.Nullable;

/**
 * The edge's failure detector for one cluster. It measures a head's silence up to the newest
 * message of the cluster, not up to the present, so a delay that all phones share expires no lease.
 */
final class LeaseMonitor {
  /** Why a lease has expired. */
  enum Fault {
    SILENT,
    NOT_TRANSMITTING,
    NOT_RECEIVING,
    NOT_DELIVERING,
    POLLUTING
  }

  /** A queue this long in the tower uses up a third of the default playout delay. */
  static final long MAX_QUEUE_DELAY_US = 600_000;

  /**
   * The share of its tower symbols that a head's peers must hear. They lose 30 %, and on an
   * overloaded channel most symbols expire in the queue.
   */
  private static final double MIN_DELIVERED_SHARE = 0.125;

  /** The peak delay outlasts the usual gap between stalls, and follows a changing tower. */
  private static final double PEAK_DECAY_US = 30e6;

  private final List<Head> heads;
  private final List<Session> standbys;
  private long heardAtUs = Times.NEVER_US;
  private long resetAtUs;
  private double peakDelayUs;
  private int cycleUs = 1;

  LeaseMonitor(List<Head> heads, List<Session> standbys) {
    this.heads = heads;
    this.standbys = standbys;
  }

  void setCycleUs(int cycleUs) {
    this.cycleUs = cycleUs;
  }

  /** Returns how long a standby may take to report a head's next turn. */
  private long getTurnGapUs() {
    return cycleUs + Heartbeat.STANDBY_INTERVAL_US;
  }

  /** Returns when the newest status or heartbeat of the cluster arrived. */
  long getHeardAtUs() {
    return heardAtUs;
  }

  void onMessage(long nowUs) {
    peakDelayUs *= Math.max(0, 1 - (nowUs - heardAtUs) / PEAK_DECAY_US);
    heardAtUs = nowUs;
  }

  /** Returns whether all heads and standbys have missed two of a head's heartbeats. */
  boolean isClusterSilent(long nowUs) {
    return nowUs - Math.max(resetAtUs, heardAtUs) > 3 * Heartbeat.INTERVAL_US + peakDelayUs / 4;
  }

  /** Restarts all timeouts, after a time in which the edge could not hear its phones. */
  void resetEvidence(long nowUs) {
    resetAtUs = nowUs;
  }

  void onHeartbeat(long nowUs, Session session, Heartbeat heartbeat) {
    long delayUs = session.recordHeartbeat(nowUs, heartbeat.sentAtUs());
    peakDelayUs = Math.max(peakDelayUs, (double) delayUs);
    if (session.assignment == null) {
      return;
    }
    for (PeerReport report : heartbeat.peers()) {
      Session peer = findWatcher(report.phoneId());
      if (peer != null && peer != session) {
        long atUs = nowUs - delayUs - 1000L * report.ageMs();
        peer.witnessedAtUs = Math.max(peer.witnessedAtUs, atUs);
        session.heardPeerAtUs = Math.max(session.heardPeerAtUs, atUs);
      }
    }
    for (Head head : heads) {
      if (head.session != session) {
        updateDebt(nowUs, head, heartbeat.peers());
      } else if (heartbeat.claim() != null) {
        session.headDutyUs += Heartbeat.INTERVAL_US;
        head.silenceUs = 1000L * heartbeat.silenceMs();
        head.accusedPhoneId = heartbeat.polluterId();
        head.heardHeartbeatCount +=
            session.witnessedAtUs > nowUs - FailoverBudget.EXPIRY_US ? 1 : 0;
        if (session.witnessedAtUs >= head.claimedAtUs) {
          head.transmittedUpToUs = head.claimedUpToUs;
          head.claimedUpToUs = session.confirmedAtUs - 1000L * heartbeat.backlogMs();
          head.claimedAtUs = nowUs - delayUs;
        }
      }
    }
  }

  private @Nullable Session findWatcher(int phoneId) {
    for (Head head : heads) {
      if (head.session.phoneId == phoneId) {
        return head.session;
      }
    }
    for (Session standby : standbys) {
      if (standby.phoneId == phoneId) {
        return standby;
      }
    }
    return null;
  }

  private void updateDebt(long nowUs, Head head, List<PeerReport> reports) {
    // In a wide block, only the nearest few peers hear a head.
    double peerCount =
        Math.min(HeadAssignment.MAX_HEAD_COUNT, heads.size() + standbys.size()) - 1.0;
    head.owedFrameCount += MIN_DELIVERED_SHARE * head.session.relayedSymbolCount;
    head.session.relayedSymbolCount = 0;
    boolean wasInDebt = head.owedFrameCount > 0;
    for (PeerReport report : reports) {
      if (report.phoneId() == head.session.phoneId) {
        head.owedFrameCount -= report.dataFrameCount() / peerCount;
      }
    }
    if (wasInDebt && head.owedFrameCount <= 0) {
      head.paidAtUs = nowUs;
    }
    // A head has at least one frame per cycle, so it can pay any debt within the timeout.
    // Stripes that wait in the tower may expire there.
    boolean queued = head.getQueueDelayUs(nowUs) > MAX_QUEUE_DELAY_US;
    double maxDebt = queued ? 0 : MIN_DELIVERED_SHARE * (1.0 + getTurnGapUs() / (double) cycleUs);
    head.owedFrameCount = Math.max(0, Math.min(maxDebt, head.owedFrameCount));
    head.owedSinceUs =
        head.owedFrameCount == 0 ? Times.FOREVER_US : Math.min(head.owedSinceUs, nowUs);
  }

  /**
   * Returns three heartbeat intervals plus the delay that the uplinks have shown. Stalls raise it
   * only as far as an appointment would still arrive within the failover limit.
   */
  long getSilenceTimeoutUs(RoundTripEstimator roundTrip) {
    long marginUs =
        Math.max(
            roundTrip.getMarginUs(),
            FailoverBudget.EXPIRY_US - roundTrip.getSmoothedUs() - 3 * Heartbeat.INTERVAL_US);
    return 3 * Heartbeat.INTERVAL_US + Math.min((long) peakDelayUs, marginUs);
  }

  /** Returns why the lease of {@code head} has expired, or null if it is valid. */
  @Nullable Fault findFault(long nowUs, Head head) {
    Session session = head.session;
    long timeoutUs = getSilenceTimeoutUs(session.roundTrip);
    RoundTripEstimator roundTrip = session.roundTrip;
    long answerUs = roundTrip.hasSample() ? roundTrip.getSmoothedUs() : roundTrip.getTimeoutUs();
    long startedAtUs = Math.max(resetAtUs, head.appointedAtUs + answerUs);
    long endUs = Math.max(Math.min(nowUs, heardAtUs), nowUs - FailoverBudget.LIMIT_US);
    long silentUs = endUs - Math.max(startedAtUs, session.heardAtUs);
    // A stall leaves the radio working, so a head that is unheard too needs no allowance for one.
    boolean unheard = endUs - session.witnessedAtUs > getTurnGapUs();
    if (silentUs > timeoutUs
        || (unheard && silentUs > 3 * Heartbeat.INTERVAL_US + roundTrip.getMarginUs())) {
      return Fault.SILENT;
    }
    long turnGapUs = getTurnGapUs();
    long unheardSinceUs = Math.max(startedAtUs, session.witnessedAtUs);
    if (endUs - unheardSinceUs > turnGapUs + timeoutUs && hasWitness(turnGapUs + timeoutUs)) {
      return Fault.NOT_TRANSMITTING;
    }
    if (head.silenceUs > FailoverBudget.EXPIRY_US + 2 * Heartbeat.INTERVAL_US) {
      return Fault.NOT_RECEIVING;
    }
    int accuserCount = 0;
    int debtorCount = 0;
    boolean hasDeliveringPeer = false;
    long peerLagUs = -1;
    for (Head peer : heads) {
      boolean inDebt = peer.owedSinceUs <= head.owedSinceUs + turnGapUs / 2;
      if (peer != head && peer.supplied) {
        peerLagUs = Math.max(peerLagUs, peer.session.roundTrip.getTimeoutUs());
        // A new head has no queue yet, and would make all others look slow on a congested tower.
        boolean established = nowUs - peer.appointedAtUs > 2 * FailoverBudget.LIMIT_US;
        peerLagUs =
            Math.max(
                peerLagUs,
                established ? nowUs - peer.session.confirmedAtUs : FailoverBudget.LIMIT_US);
        hasDeliveringPeer |= !inDebt && peer.paidAtUs >= head.owedSinceUs;
      }
      debtorCount += inDebt ? 1 : 0;
      accuserCount += peer != head && peer.accusedPhoneId == session.phoneId ? 1 : 0;
    }
    // The scheduler gives less to slow links. Only one that is far behind all others is worth a
    // slot.
    long lagUs = session.heardAtUs - Math.max(startedAtUs, session.confirmedAtUs);
    boolean slow = peerLagUs >= 0 && lagUs > Math.max(MAX_QUEUE_DELAY_US, 4 * peerLagUs);
    // Stripes that no head sends have probably arrived too late.
    boolean withholding =
        (debtorCount == 1 || hasDeliveringPeer)
            && session.confirmedAtUs - Math.max(resetAtUs, head.owedSinceUs) > turnGapUs + cycleUs
            && hasWitness(turnGapUs + cycleUs);
    if (slow || withholding) {
      return Fault.NOT_DELIVERING;
    }
    return accuserCount >= Math.max(1, Math.min(2, heads.size() - 1)) ? Fault.POLLUTING : null;
  }

  /** Returns whether a standby that still reports has been listening for {@code durationUs}. */
  private boolean hasWitness(long durationUs) {
    return standbys.stream()
        .anyMatch(
            standby ->
                heardAtUs - standby.heardAtUs < 2 * Heartbeat.STANDBY_INTERVAL_US
                    && standby.heardAtUs - standby.dutySinceUs
                        > durationUs + standby.roundTrip.getSmoothedUs());
  }

  /** Returns whether a head has served, and the standbys must be querying it by now. */
  boolean isOverdue(long nowUs, Head head) {
    long sinceUs = Math.max(resetAtUs, head.session.witnessedAtUs);
    return sinceUs > head.appointedAtUs
        && Math.max(head.silenceUs, nowUs - sinceUs - cycleUs / 2) > FailoverBudget.OVERDUE_US;
  }

  /** Returns whether the edge's own evidence, which is older, fits a standby's takeover. */
  boolean isSuspect(long nowUs, Head head) {
    long suspicionUs = FailoverBudget.OVERDUE_US - Heartbeat.STANDBY_INTERVAL_US;
    return !head.confirmed
        || head.silenceUs > suspicionUs
        || nowUs - Math.min(head.session.witnessedAtUs, head.session.heardAtUs) > suspicionUs;
  }
}
