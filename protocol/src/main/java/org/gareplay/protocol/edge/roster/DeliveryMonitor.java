package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.edge.roster.Head.MAX_QUEUE_DELAY_US;
import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;

import java.util.List;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/** Finds the heads that serve, but withhold or pollute their video, or lag behind their peers. */
final class DeliveryMonitor {
  /** Why a head is replaced. */
  enum Fault {
    SILENT,
    RADIO,
    SLOW,
    NOT_DELIVERING,
    POLLUTING
  }

  private final List<Term> terms;
  private final List<Head> heads;
  private final CandidatePool pool;
  private final FailureDetector detector;

  DeliveryMonitor(Roster roster, CandidatePool pool, FailureDetector detector) {
    terms = roster.terms;
    heads = roster.heads;
    this.pool = pool;
    this.detector = detector;
  }

  /** Records how much of each sender's video a phone on duty has heard. */
  void onHeartbeat(long nowUs, Candidate reporter, Heartbeat heartbeat) {
    // In a wide block, only the nearest few peers hear a head.
    int peerCount =
        Math.max(2, Math.min(HeadAssignment.MAX_HEAD_COUNT, heads.size() + pool.standbys.size()))
            - 1;
    for (Term term : terms) {
      Head head = term.head;
      if (!term.isActive()) {
        continue;
      } else if (head.candidate == reporter) {
        head.onHeartbeat(heartbeat);
        term.sentFrameCount +=
            term.getState() == Term.State.STAND_IN ? heartbeat.getFrameCount(term.getPhoneId()) : 0;
        continue;
      }
      int frameCount = heartbeat.getFrameCount(head.session.phoneId);
      term.videoHeard |= frameCount > 0;
      // A head has at least one frame per cycle. Stripes that wait in the tower may expire there.
      boolean queued = head.getQueueDelayUs(nowUs) > MAX_QUEUE_DELAY_US;
      // A mute head must not look like a withholding one when its transmitter returns.
      boolean hasTransmitTimeout =
          reporter.getReportedAtUs() - head.candidate.getWitnessedAtUs() > LIMIT_US;
      head.updateUnconfirmedFrames(
          nowUs,
          frameCount / (double) peerCount,
          queued || hasTransmitTimeout
              ? 0
              : (int) getConfirmationTimeoutUs() / detector.getCycleUs());
    }
  }

  /** Returns how long a standby may take to report a head's turn after the next. */
  private long getConfirmationTimeoutUs() {
    return 2L * detector.getCycleUs() + Heartbeat.STANDBY_INTERVAL_US;
  }

  /** Returns what is wrong with the video of a head that reaches the edge, or null. */
  @Nullable Fault findDeliveryFault(long nowUs, Head head) {
    int pollutionReportCount = 0;
    int unconfirmedHeadCount = 0;
    int queuedPeerCount = 0;
    boolean hasDeliveringPeer = false;
    long peerLagUs = -1;
    for (Head peer : heads) {
      boolean hasUnconfirmedFrames =
          peer.getUnconfirmedSinceUs() <= head.getUnconfirmedSinceUs() + detector.getFrameGapUs();
      if (peer != head && peer.supplied) {
        // A new head has no queue yet, and would make all others look slow on a congested tower.
        long lagUs =
            nowUs - peer.appointedAtUs > 2 * LIMIT_US
                ? nowUs - peer.session.getConfirmedAtUs()
                : LIMIT_US;
        peerLagUs = Math.max(peerLagUs, Math.max(lagUs, peer.session.roundTrip.getTimeoutUs()));
        queuedPeerCount += nowUs - peer.getQueuedAtUs() < 3 * LIMIT_US ? 1 : 0;
        hasDeliveringPeer |=
            !hasUnconfirmedFrames && peer.getFramesConfirmedAtUs() >= head.getUnconfirmedSinceUs();
      }
      unconfirmedHeadCount += hasUnconfirmedFrames ? 1 : 0;
      pollutionReportCount += peer.reportsPollutionBy(head) ? 1 : 0;
    }
    Session session = head.session;
    // The scheduler gives less to slow links, so only one far behind all others is worth a permit.
    long lagUs =
        session.getHeardAtUs()
            - Math.max(
                detector.getResetAtUs(), Math.max(head.activeSinceUs, session.getConfirmedAtUs()));
    // On a congested tower, some head is the last to drain each burst.
    boolean slow =
        peerLagUs >= 0
            && 2 * queuedPeerCount < heads.size() - 1
            && lagUs > Math.max(MAX_QUEUE_DELAY_US, 4 * peerLagUs);
    // Stripes that no head sends may have arrived too late, but not for long without a queue.
    long unconfirmedSinceUs = Math.max(detector.getResetAtUs(), head.getUnconfirmedSinceUs());
    boolean persistent =
        head.getFramesConfirmedAtUs() != Times.NEVER_US
            && head.candidate.getWitnessedAtUs() - unconfirmedSinceUs > LIMIT_US;
    boolean withholding =
        (unconfirmedHeadCount == 1 || hasDeliveringPeer || persistent)
            && session.getConfirmedAtUs() - unconfirmedSinceUs > getConfirmationTimeoutUs()
            && head.candidate.getWitnessedAtUs() - unconfirmedSinceUs > getConfirmationTimeoutUs();
    // A peer without a queue may only have been sent little, so a shorter lag needs a probe.
    if (slow || withholding || head.hasBlockedDownlink(heads, 3 * LIMIT_US)) {
      return Fault.NOT_DELIVERING;
    }
    return pollutionReportCount >= Math.max(1, Math.min(2, heads.size() - 1))
        ? Fault.POLLUTING
        : null;
  }
}
