package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.edge.session.DutyRecord;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * Detects the loss of a phone that transmits without a lease: a deputy or a former holder. The
 * failover promise covers it, but standbys watch only leases. See journal/lost-substitutes.md.
 */
final class SubstituteMonitor {
  /** A loss without a candidate is remembered for as long as a silent phone's session. */
  private static final long RETENTION_US = 30 * LIMIT_US;

  /** Bounds the false alarms where phones hardly hear each other: one per 10 s after a burst. */
  private static final double APPOINTMENTS_PER_SECOND = 0.1;

  /** The latest decision whose deputy starts in time, on a link without jitter. */
  private static final long TIMEOUT_US = LIMIT_US - 3 * Heartbeat.INTERVAL_US;

  /** The time in which one phone transmitted without a lease. */
  static final class Term {
    final Candidate candidate;
    final Lease lease;
    private final long startUs;
    private final boolean appointed;
    private final boolean retiring;
    private long endUs = Times.FOREVER_US;
    private long lostAtUs = Times.FOREVER_US;

    private Term(Candidate candidate, Lease lease, long startUs) {
      this.candidate = candidate;
      this.lease = lease;
      this.startUs = startUs;
      appointed = candidate.isAppointedDeputy();
      retiring = candidate.getDuty() == Duty.RETIRING;
    }

    /** Returns whether this is a term of {@code phone} whose end it has not confirmed. */
    private boolean isOpenFor(Candidate phone) {
      return candidate == phone && (endUs == Times.FOREVER_US || phone.isDismissalPending());
    }

    private void markLost(long nowUs) {
      lostAtUs = Math.min(lostAtUs, nowUs);
      candidate.session.dutyRecord.setReplacementPending(true);
    }
  }

  private final List<Term> terms = new ArrayList<>();
  private final TokenBucket appointments = new TokenBucket();

  boolean hasTerms() {
    return !terms.isEmpty();
  }

  void beginTerm(long startUs, Candidate candidate, Lease lease) {
    terms.add(new Term(candidate, lease, startUs));
  }

  /** Restores a loss that was forgotten with its cluster, after all sessions had timed out. */
  void onStatus(long nowUs, Candidate candidate) {
    DutyRecord record = candidate.session.dutyRecord;
    if (record.isReplacementPending()
        && terms.stream().noneMatch(term -> term.candidate.session.dutyRecord == record)) {
      Term term = new Term(candidate, new Lease(nowUs), nowUs);
      term.markLost(nowUs);
      terms.add(term);
    }
  }

  /** Notes a dismissal. The phone may have been lost before it, so its evidence is awaited. */
  void endTerm(long nowUs, Candidate candidate) {
    for (Term term : terms) {
      term.endUs = term.candidate == candidate ? Math.min(term.endUs, nowUs) : term.endUs;
    }
  }

  /**
   * Notes that a phone gets a lease whose holder last served at {@code servedAtUs}. If it already
   * transmitted then, it adds no sender, and its former position counts as lost.
   */
  void onPromotion(long nowUs, Candidate candidate, long servedAtUs) {
    for (Term term : terms) {
      if (term.isOpenFor(candidate) && term.startUs < servedAtUs + SILENCE_US) {
        term.markLost(nowUs);
      }
    }
    terms.removeIf(term -> term.candidate == candidate && term.lostAtUs == Times.FOREVER_US);
  }

  /** Notes a new process. It may answer its dismissal before the crash shows as a silence. */
  void onRestart(long nowUs, Candidate candidate) {
    for (Term term : terms) {
      if (term.isOpenFor(candidate)) {
        term.markLost(nowUs);
      }
    }
  }

  /**
   * Notes a phone's first report as a deputy. If that cannot be the answer to its appointment, it
   * had taken a lease over by itself, and the lost term still needs a deputy.
   */
  void onFirstClaim(long nowUs, Candidate candidate) {
    for (Term term : new ArrayList<>(terms)) {
      if (term.candidate == candidate
          && term.appointed
          && nowUs - term.startUs < candidate.session.roundTrip.getMinimumUs()) {
        beginTerm(nowUs, candidate, term.lease);
        term.markLost(nowUs);
      }
    }
  }

  /** Marks the lost terms, and forgets those that have ended in good health. */
  void updateTerms(long nowUs, long readUpToUs, LeaseMonitor monitor, List<Head> heads) {
    for (Term term : terms) {
      if (term.lostAtUs == Times.FOREVER_US && isLost(readUpToUs, term, monitor, heads)) {
        term.markLost(nowUs);
      }
    }
    terms.removeIf(
        term ->
            term.lostAtUs == Times.FOREVER_US
                ? nowUs - term.endUs > 3 * LIMIT_US
                : nowUs - term.lostAtUs > RETENTION_US);
  }

  private static boolean isLost(long nowUs, Term term, LeaseMonitor monitor, List<Head> heads) {
    Candidate phone = term.candidate;
    // A former holder whose downlink is blocked ends its duty by itself, without a report.
    if (term.retiring
        && phone.session.getConfirmedAtUs() < term.startUs
        && phone.session.getHeardAtUs() - term.startUs > LIMIT_US) {
      return false;
    }
    // Evidence is dated on the turn clock, so it arrives with the age of a round trip.
    long roundTripUs = phone.session.roundTrip.getSmoothedUs();
    long evidenceUs = monitor.getEvidenceUs(nowUs);
    long jitterUs = roundTripUs - phone.session.roundTrip.getMinimumUs();
    long timeoutUs = TIMEOUT_US - Math.min(jitterUs, SILENCE_US / 2);
    long deafUs = evidenceUs - Math.max(timeoutUs, roundTripUs + SILENCE_US);
    long unheardUs = evidenceUs - Math.max(timeoutUs, roundTripUs + monitor.getFrameGapUs());
    long firstFrameUs = term.startUs - monitor.getFrameGapUs();
    // An appointee's receiver may have failed just before the appointment.
    long workingSinceUs = term.appointed ? term.startUs - LIMIT_US : firstFrameUs;
    boolean onDuty = term.endUs == Times.FOREVER_US;
    // A member sends no heartbeats, so the confirmation of its dismissal stands for them. A former
    // holder that has reported its own step-down has nothing left to confirm.
    boolean unconfirmed =
        (onDuty || phone.isDismissalPending()) && (term.appointed || phone.isClaiming());
    boolean receiveFault =
        (unconfirmed || !phone.isReceiving())
            && isBetween(phone.getReceivingAtUs(), workingSinceUs, Math.min(term.endUs, deafUs));
    // A dismissed phone stops anyway, so its silence counts only if a head fell silent with it.
    long lastFrameUs = Math.min(term.endUs, unheardUs);
    boolean transmitFault =
        (isBetween(phone.getWitnessedAtUs(), firstFrameUs, lastFrameUs)
                || (term.appointed
                    && Math.max(
                            term.startUs + Heartbeat.STANDBY_INTERVAL_US, phone.getWitnessedAtUs())
                        < lastFrameUs))
            && (onDuty
                || heads.stream()
                    .anyMatch(
                        head ->
                            monitor.isUnheard(head.candidate)
                                && isBetween(
                                    head.candidate.getWitnessedAtUs(), firstFrameUs, lastFrameUs)));
    return receiveFault || transmitFault;
  }

  private static boolean isBetween(long timeUs, long fromUs, long toUs) {
    return fromUs < timeUs && timeUs < toUs;
  }

  /**
   * Returns a lost term that needs a deputy now. After an appointed deputy has failed too, the next
   * one waits until some head is {@code audible}.
   */
  @Nullable Term findLostTerm(boolean audible) {
    return terms.stream()
        .filter(term -> term.lostAtUs != Times.FOREVER_US && (audible || !term.appointed))
        .findFirst()
        .orElse(null);
  }

  /** Forgets a lost term, and returns whether the budget allows a deputy for it. */
  boolean tryReplacement(long nowUs, Term term) {
    terms.remove(term);
    term.candidate.session.dutyRecord.setReplacementPending(false);
    return appointments.tryTake(nowUs, 1, APPOINTMENTS_PER_SECOND, HeadAssignment.MAX_HEAD_COUNT);
  }
}
