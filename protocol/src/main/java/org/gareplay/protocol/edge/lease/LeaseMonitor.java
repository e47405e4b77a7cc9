package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.edge.session.Session;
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
  /** Why a holder loses its lease. */
  enum Fault {
    SILENT,
    RADIO,
    SLOW,
    NOT_DELIVERING,
    POLLUTING
  }

  /** A queue this long in the tower uses up a third of the default playout delay. */
  static final long MAX_QUEUE_DELAY_US = 600_000;

  /** At 30 % loss, this many peers all miss a frame in under 1 % of the turns. */
  private static final int WITNESS_COUNT = 4;

  /** A head that is unheard for longer is more likely out of its peers' range than faulty. */
  private static final long MAX_MUTE_US = 15 * LIMIT_US;

  /** A head that this share of the standbys' reports name has no gaps from its range alone. */
  private static final double MIN_RELIABLE_SHARE = 0.8;

  /** A radio counts as lost after this many times the longest recent burst of loss. */
  private static final double GAP_MARGIN_FACTOR = 1.8;

  /** The time constant of {@link #peakGapUs}. */
  private static final double GAP_DECAY_US = 20e6;

  private final List<Head> heads;
  private final CandidatePool pool;
  private long heardAtUs = Times.NEVER_US;
  private long resetAtUs;
  private int cycleUs = 1;
  private long peakGapUs;
  private long peakGapAtUs;

  LeaseMonitor(List<Head> heads, CandidatePool pool) {
    this.heads = heads;
    this.pool = pool;
  }

  void setCycleUs(int cycleUs) {
    this.cycleUs = cycleUs;
  }

  /** Returns the longest time between two frames of a head, busy or idle. */
  long getFrameGapUs() {
    return cycleUs + 2 * Heartbeat.INTERVAL_US;
  }

  /** Returns when the newest status or heartbeat of the cluster arrived. */
  long getHeardAtUs() {
    return heardAtUs;
  }

  void onMessage(long nowUs) {
    heardAtUs = nowUs;
  }

  /** Restarts all timeouts, after a time in which the edge could not hear its phones. */
  void resetEvidence(long nowUs) {
    resetAtUs = nowUs;
  }

  long getResetAtUs() {
    return resetAtUs;
  }

  /** Records what a phone on duty has heard of its peers. */
  void onHeartbeat(long nowUs, Candidate reporter, Heartbeat heartbeat) {
    for (PeerReport report : heartbeat.peers()) {
      Candidate peer = pool.findCandidate(report.phoneId());
      if (peer != null && peer != reporter) {
        peer.onSighting(reporter.getReportedAtUs() - 1000L * report.ageMs(), report.tagSample());
      }
    }
    // In a wide block, only the nearest few peers hear a head.
    int peerCount =
        Math.max(2, Math.min(HeadAssignment.MAX_HEAD_COUNT, heads.size() + pool.standbys.size()))
            - 1;
    for (Head head : heads) {
      if (head.candidate == reporter) {
        head.onHeartbeat(heartbeat);
        continue;
      }
      int frameCount = heartbeat.getFrameCount(head.session.phoneId);
      // A head has at least one frame per cycle. Stripes that wait in the tower may expire there.
      boolean queued = head.getQueueDelayUs(nowUs) > MAX_QUEUE_DELAY_US;
      // A mute head must not look like a withholding one when its transmitter returns.
      boolean mute = reporter.getReportedAtUs() - head.candidate.getWitnessedAtUs() > LIMIT_US;
      head.updateDebt(
          nowUs,
          frameCount / (double) peerCount,
          queued || mute ? 0 : (int) getDebtTimeoutUs() / cycleUs);
    }
  }

  /** Returns how long a standby may take to report a head's turn after the next. */
  private long getDebtTimeoutUs() {
    return 2L * cycleUs + Heartbeat.STANDBY_INTERVAL_US;
  }

  /** Returns the time up to which a missing message is a phone's fault, and no shared delay. */
  long getEvidenceUs(long nowUs) {
    return Math.max(Math.min(nowUs, heardAtUs), nowUs - LIMIT_US);
  }

  /** Returns for how long a phone that has had the time to learn of its duty has sent nothing. */
  private long getSilenceUs(long nowUs, Candidate candidate) {
    RoundTripEstimator roundTrip = candidate.session.roundTrip;
    long answerUs = roundTrip.hasSample() ? roundTrip.getSmoothedUs() : roundTrip.getTimeoutUs();
    long startedAtUs = Math.max(resetAtUs, candidate.getDutySinceUs() + answerUs);
    return getEvidenceUs(nowUs) - Math.max(startedAtUs, candidate.session.getHeardAtUs());
  }

  /** Returns for how long most peers, or {@link #WITNESS_COUNT} of them, have not heard a phone. */
  private long getUnheardUs(Candidate candidate) {
    long[] reportedAtUs =
        pool.streamPhonesOnDuty()
            .filter(
                peer ->
                    peer != candidate && heardAtUs - peer.session.getHeardAtUs() < OVERDUE_US / 2)
            .mapToLong(Candidate::getReportedAtUs)
            .toArray();
    Arrays.sort(reportedAtUs);
    int count = Math.min(WITNESS_COUNT, (reportedAtUs.length + 1) / 2);
    long startedAtUs = candidate.getDutySinceUs() + candidate.session.roundTrip.getMarginUs() / 2;
    return count == 0
        ? 0
        : reportedAtUs[reportedAtUs.length - count]
            - Math.max(Math.max(resetAtUs, startedAtUs), candidate.getWitnessedAtUs());
  }

  /** Rates a radio from 0 to 3. A head that only transmits is of more use than the reverse. */
  int rateRadio(Candidate candidate, boolean presumedHeard) {
    boolean heard =
        getUnheardUs(candidate) < OVERDUE_US
            && (presumedHeard
                || candidate.getWitnessedAtUs() > candidate.getDutySinceUs() - OVERDUE_US);
    return (heard ? 2 : 0) + (candidate.isReceiving() ? 1 : 0);
  }

  /** Returns for how long a phone has missed its heartbeats beyond the jitter of its link. */
  long getOverdueUs(long nowUs, Candidate candidate) {
    return getSilenceUs(nowUs, candidate)
        - 2 * Heartbeat.INTERVAL_US
        - Math.min(candidate.session.roundTrip.getMarginUs(), OVERDUE_US / 4);
  }

  /** Returns whether a phone's silence is no stall: it lasts longer, or the radio is silent too. */
  boolean isLost(long nowUs, Candidate candidate) {
    long overdueUs = getOverdueUs(nowUs, candidate);
    return overdueUs > LIMIT_US || (overdueUs > 0 && isUnheard(candidate));
  }

  /** Returns whether a head has been silent for half of the time to its takeover. */
  boolean isSilent(long nowUs, Candidate head) {
    return getSilenceUs(nowUs, head) > SILENCE_US;
  }

  /** Returns whether a head has been silent or unheard for half of the time to its takeover. */
  boolean isSuspect(long nowUs, Candidate head) {
    return isSilent(nowUs, head) || getUnheardUs(head) > Math.max(SILENCE_US, getFrameGapUs());
  }

  /** Returns whether a phone has missed a turn. */
  boolean isUnheard(Candidate candidate) {
    return getUnheardUs(candidate) > getFrameGapUs();
  }

  /** Returns whether a phone that its peers used to hear has missed several turns. */
  boolean hasFallenMute(Candidate candidate) {
    return heardAtUs - candidate.getWitnessedAtUs() < MAX_MUTE_US
        && heardAtUs - candidate.getWitnessedAtUs() > OVERDUE_US
        && getUnheardUs(candidate) > getFrameGapUs() + OVERDUE_US / 2;
  }

  /**
   * Returns whether a head that its standbys heard well has stopped transmitting or receiving,
   * while they hear another head or frames that imitate it. Unlike a silent tower link, that is no
   * stall, so the edge need not wait for a takeover.
   */
  boolean hasLostRadio(Head head) {
    Candidate phone = head.candidate;
    long timeoutUs =
        Math.max(
            Math.max(SILENCE_US, getFrameGapUs() + SILENCE_US / 2),
            (long) (GAP_MARGIN_FACTOR * getPeakGapUs(heardAtUs)));
    long receivingAtUs =
        Math.max(resetAtUs, Math.max(head.appointedAtUs, phone.getReceivingAtUs()));
    long channelWorkingUs = phone.getServedAtUs() + 3 * timeoutUs / 4;
    return head.audienceShare >= MIN_RELIABLE_SHARE
        && phone.getWitnessedAtUs() > head.appointedAtUs
        && Math.max(getUnheardUs(phone), phone.getReportedAtUs() - receivingAtUs) > timeoutUs
        && (phone.getImitatedAtUs() > channelWorkingUs
            || heads.stream()
                .anyMatch(
                    peer -> peer != head && peer.candidate.getWitnessedAtUs() > channelWorkingUs));
  }

  private double getPeakGapUs(long nowUs) {
    return peakGapUs * StrictMath.exp((peakGapAtUs - nowUs) / GAP_DECAY_US);
  }

  /** Notes a gap in the receptions of a phone on duty that has ended by itself. */
  void addReceptionGap(long nowUs, long gapUs) {
    if (gapUs < LIMIT_US && gapUs > getPeakGapUs(nowUs)) {
      peakGapUs = gapUs;
      peakGapAtUs = nowUs;
    }
  }

  /** Returns what is wrong with the video of a head that reaches the edge, or null. */
  @Nullable Fault findDeliveryFault(long nowUs, Head head) {
    int accuserCount = 0;
    int debtorCount = 0;
    int queuedPeerCount = 0;
    boolean hasDeliveringPeer = false;
    long peerLagUs = -1;
    for (Head peer : heads) {
      boolean inDebt = peer.getOwedSinceUs() <= head.getOwedSinceUs() + getFrameGapUs();
      if (peer != head && peer.supplied) {
        // A new head has no queue yet, and would make all others look slow on a congested tower.
        long lagUs =
            nowUs - peer.appointedAtUs > 2 * LIMIT_US
                ? nowUs - peer.session.getConfirmedAtUs()
                : LIMIT_US;
        peerLagUs = Math.max(peerLagUs, Math.max(lagUs, peer.session.roundTrip.getTimeoutUs()));
        queuedPeerCount += nowUs - peer.getQueuedAtUs() < 3 * LIMIT_US ? 1 : 0;
        hasDeliveringPeer |= !inDebt && peer.getPaidAtUs() >= head.getOwedSinceUs();
      }
      debtorCount += inDebt ? 1 : 0;
      accuserCount += peer.isAccusing(head) ? 1 : 0;
    }
    Session session = head.session;
    // The scheduler gives less to slow links, so only one far behind all others is worth a slot.
    long lagUs =
        session.getHeardAtUs()
            - Math.max(resetAtUs, Math.max(head.activeSinceUs, session.getConfirmedAtUs()));
    // On a congested tower, some head is the last to drain each burst.
    boolean slow =
        peerLagUs >= 0
            && 2 * queuedPeerCount < heads.size() - 1
            && lagUs > Math.max(MAX_QUEUE_DELAY_US, 4 * peerLagUs);
    // Stripes that no head sends may have arrived too late, but not for long without a queue.
    long owedSinceUs = Math.max(resetAtUs, head.getOwedSinceUs());
    boolean persistent =
        head.getPaidAtUs() != Times.NEVER_US
            && head.candidate.getWitnessedAtUs() - owedSinceUs > LIMIT_US;
    boolean withholding =
        (debtorCount == 1 || hasDeliveringPeer || persistent)
            && session.getConfirmedAtUs() - owedSinceUs > getDebtTimeoutUs()
            && head.candidate.getWitnessedAtUs() - owedSinceUs > getDebtTimeoutUs();
    // A peer without a queue may only have been sent little, so a shorter lag needs a probe.
    if (slow || withholding || head.hasBlockedDownlink(heads, 3 * LIMIT_US)) {
      return Fault.NOT_DELIVERING;
    }
    return accuserCount >= Math.max(1, Math.min(2, heads.size() - 1)) ? Fault.POLLUTING : null;
  }
}
