package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.edge.roster.Term.Loss;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;

/**
 * Finds the senders of one cluster that do not serve. It measures a silence up to the newest
 * message of the cluster, not up to the present, so a delay that all phones share is no loss.
 */
final class FailureDetector {
  /** At 30 % loss, this many peers all miss a frame in under 1 % of the turns. */
  private static final int WITNESS_COUNT = 4;

  /** A head that this share of the standbys' reports name has no gaps from its range alone. */
  private static final double MIN_RELIABLE_SHARE = 0.8;

  /** A radio counts as lost after this many times the longest recent burst of loss. */
  private static final double GAP_MARGIN_FACTOR = 1.8;

  /** The time constant of {@link #peakGapUs}. */
  private static final double GAP_DECAY_US = 20e6;

  /** Limits the jitter that a link's heartbeats are allowed. */
  private static final long MAX_JITTER_US = OVERDUE_US / 4;

  private final List<Term> terms;
  private final CandidatePool pool;
  private long heardAtUs = Times.NEVER_US;
  private long resetAtUs;
  private int cycleUs = 1;
  private long peakGapUs;
  private long peakGapAtUs;

  /** The time up to which a missing message is a phone's fault, and no shared delay. */
  private long evidenceUs;

  /** When the phones on duty that still report sent their newest heartbeats, ascending. */
  private long[] reportTimesUs = {};

  private long radioTimeoutUs;

  FailureDetector(List<Term> terms, CandidatePool pool) {
    this.terms = terms;
    this.pool = pool;
  }

  int getCycleUs() {
    return cycleUs;
  }

  /** Returns the usual time between two turns or beacons of a sender. */
  long getTurnGapUs() {
    return Math.max(cycleUs, 2 * Heartbeat.INTERVAL_US);
  }

  /** Returns the longest time between two frames of a sender, busy or idle. */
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

  /** Notes a gap in the receptions of a phone on duty that has ended by itself. */
  void addReceptionGap(long nowUs, long gapUs) {
    if (gapUs < LIMIT_US && gapUs > getPeakGapUs(nowUs)) {
      peakGapUs = gapUs;
      peakGapAtUs = nowUs;
    }
  }

  private long getPeakGapUs(long nowUs) {
    return (long) (peakGapUs * StrictMath.exp((peakGapAtUs - nowUs) / GAP_DECAY_US));
  }

  /** Takes the evidence of the messages that have been read up to {@code readUpToUs}. */
  void updateEvidence(long readUpToUs, int cycleUs) {
    this.cycleUs = cycleUs;
    evidenceUs = Math.max(Math.min(readUpToUs, heardAtUs), readUpToUs - LIMIT_US);
    radioTimeoutUs =
        Math.max(getMinRadioTimeoutUs(), (long) (GAP_MARGIN_FACTOR * getPeakGapUs(readUpToUs)));
    reportTimesUs =
        pool.streamPhonesOnDuty()
            .filter(this::isReporting)
            .mapToLong(Candidate::getReportedAtUs)
            .toArray();
    Arrays.sort(reportTimesUs);
  }

  private boolean isReporting(Candidate phone) {
    return heardAtUs - phone.session.getHeardAtUs() < SILENCE_US;
  }

  long getMinRadioTimeoutUs() {
    return Math.max(SILENCE_US, getFrameGapUs() + SILENCE_US / 2);
  }

  /** Returns for how long a phone that has had the time to learn of its term has sent nothing. */
  private long getSilenceUs(Term term) {
    RoundTripEstimator roundTrip = term.head.session.roundTrip;
    long answerUs =
        term.isConfirmed()
            ? 0
            : roundTrip.hasSample() ? roundTrip.getSmoothedUs() : roundTrip.getTimeoutUs();
    return evidenceUs
        - Math.max(
            Math.max(resetAtUs, term.startedAtUs + answerUs), term.head.session.getHeardAtUs());
  }

  /** Returns for how long a sender has missed its heartbeats beyond the jitter of its link. */
  long getOverdueUs(Term term) {
    return getSilenceUs(term)
        - 2 * Heartbeat.INTERVAL_US
        - Math.min(term.head.session.roundTrip.getMarginUs(), MAX_JITTER_US);
  }

  /**
   * Returns for how long most peers, or {@link #WITNESS_COUNT} of them, have not heard a sender.
   */
  long getUnheardUs(Term term) {
    Candidate phone = term.candidate;
    boolean included = phone.getDuty() != Duty.MEMBER && isReporting(phone);
    int count = Math.min(WITNESS_COUNT, (reportTimesUs.length + (included ? 0 : 1)) / 2);
    if (count == 0) {
      return 0;
    }
    int index = reportTimesUs.length - count;
    index -= included && phone.getReportedAtUs() >= reportTimesUs[index] ? 1 : 0;
    long startUs = term.startedAtUs + phone.session.roundTrip.getMarginUs() / 2;
    return reportTimesUs[Math.max(0, index)]
        - Math.max(Math.max(resetAtUs, startUs), phone.getWitnessedAtUs());
  }

  /** Returns for how long a sender's receiver has been silent in its term, by its heartbeats. */
  private long getReceptionGapUs(Term term) {
    return term.candidate.getReportedAtUs()
        - Math.max(Math.max(resetAtUs, term.startedAtUs), term.candidate.getReceivingAtUs());
  }

  /** Shortens a timeout, down to {@code minUs}, until an appointment arrives before the expiry. */
  private static long limitTimeoutUs(Term term, long timeoutUs, long minUs) {
    return Math.max(
        minUs, Math.min(timeoutUs, OVERDUE_US - term.head.session.roundTrip.getSmoothedUs()));
  }

  /**
   * Returns why an active sender needs a stand-in now. A stall of one link among several needs no
   * further stripes, so the standbys answer it later, without a round trip.
   *
   * @param shortOfSupply whether the senders that are not overdue may lack the downlinks for all
   */
  Loss findLoss(Term term, boolean shortOfSupply) {
    long unheardTimeoutUs =
        term.overdue
            ? getFrameGapUs()
            : term.head.audienceShare >= MIN_RELIABLE_SHARE
                ? limitTimeoutUs(term, radioTimeoutUs, getMinRadioTimeoutUs())
                : Math.max(LIMIT_US, radioTimeoutUs);
    if (getUnheardUs(term) > unheardTimeoutUs) {
      return Loss.TRANSMITTER;
    }
    long linkTimeoutUs = shortOfSupply ? limitTimeoutUs(term, SILENCE_US, 0) : LIMIT_US;
    long gapUs = getReceptionGapUs(term);
    // On a silent channel a receiver is tested only by queries, which take longer.
    long channelWorkingUs = term.candidate.getReceivingAtUs() + 3 * radioTimeoutUs / 4;
    boolean receiverLost =
        gapUs > radioTimeoutUs
            && (gapUs > LIMIT_US
                || terms.stream()
                    .anyMatch(
                        peer ->
                            peer != term && peer.candidate.getWitnessedAtUs() > channelWorkingUs));
    return receiverLost || (term.overdue && getSilenceUs(term) > linkTimeoutUs)
        ? Loss.LINK
        : Loss.NONE;
  }

  /**
   * Returns whether a sender is silent for longer than a stall, or on both links. In the second
   * case it keeps its position while no phone could take that, so that it resumes without a round
   * trip.
   */
  boolean hasStopped(Term term) {
    // It may have crashed during a stall, until peers have heard it outlast the longest one.
    long outlivedUs = term.candidate.getWitnessedAtUs() - term.heardAtUs;
    boolean undecided = term.loss == Loss.LINK && outlivedUs > 0 && outlivedUs < LIMIT_US;
    // While the whole cluster is silent, the phones' search for an edge adds to the outage.
    undecided |= heardAtUs - term.heardAtUs < Heartbeat.STANDBY_INTERVAL_US;
    return getOverdueUs(term) > (undecided ? 2 * LIMIT_US : LIMIT_US)
        || (term.overdue
            && getUnheardUs(term) > 2 * getMinRadioTimeoutUs()
            && (term.isReplaced()
                || pool.standbys.stream().anyMatch(phone -> phone.getDuty() == Duty.STANDBY)));
  }

  /**
   * Returns whether a fault of a sender's radio has outlasted every burst of loss. A burst hits one
   * receiver, so the peers' silence needs less margin than the sender's own.
   */
  boolean hasLastingRadioFault(Term term) {
    return getReceptionGapUs(term) > 2 * radioTimeoutUs
        || getUnheardUs(term)
            > Math.min(2 * radioTimeoutUs, Math.max(LIMIT_US, 2 * getMinRadioTimeoutUs()));
  }

  /**
   * Returns whether a sender may have failed in the last two seconds, and has no replacement yet.
   */
  boolean hasSuspectedSender(long nowUs) {
    return terms.stream()
        .anyMatch(
            term ->
                term.served
                    && !term.isReplaced()
                    && nowUs - term.candidate.getServedAtUs() < 2 * LIMIT_US
                    && (term.loss != Loss.NONE || !isEvidenceCurrent(term)));
  }

  /**
   * Returns whether all evidence of a sender is recent, so that a dismissal would hide no fault.
   */
  boolean isEvidenceCurrent(Term term) {
    return !term.overdue
        && getUnheardUs(term) <= getFrameGapUs()
        && getReceptionGapUs(term) <= getFrameGapUs();
  }
}
