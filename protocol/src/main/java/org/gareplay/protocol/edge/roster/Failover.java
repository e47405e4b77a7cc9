package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.Comparator;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.roster.Term.Loss;
import org.gareplay.protocol.edge.roster.Term.State;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.RoundTripEstimator;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/**
 * Starts one stand-in for each loss of a sender, whatever that sender's role. A start is cheap and
 * early; a head loses its position only after its fault has lasted. See journal/roster.md.
 */
final class Failover {
  /**
   * In this time a stand-in sends most of a head's share of a second, whose loss it may replace.
   */
  private static final long MIN_TERM_US = 2 * LIMIT_US / 3;

  /** In this time a new sender's stripes arrive, and its peers hear and report several turns. */
  private static final long TRIAL_US = 2 * LIMIT_US;

  /** A stand-in that is unheard for longer is more likely out of its peers' range than faulty. */
  static final long MAX_UNHEARD_TERM_US = 15 * LIMIT_US;

  /** A turn in a bowl can be one aggregate. A handover waits until a second turn has followed. */
  private static final int TURN_FRAME_COUNT = 2;

  /** A loss without a candidate is remembered for as long as a silent phone's session. */
  private static final long RETENTION_US = 30 * LIMIT_US;

  /** Bounds the attempts on a channel that carries no sender, after one per standby. */
  private static final double RETRIES_PER_SECOND = 0.1;

  /** As rare as other replacements that have not helped. */
  private static final double RECRUITMENTS_PER_SECOND = 1.0 / 30;

  /** A standby that has reported this long after a sender's last message has outlived it. */
  private static final long SURVIVAL_US = 2 * Heartbeat.INTERVAL_US;

  private final TokenBucket retries = new TokenBucket();
  private final TokenBucket recruitments = new TokenBucket();
  private final Roster roster;
  private final CandidatePool pool;
  private final FailureDetector detector;
  private final HeadSupply supply;
  private final Counters counters;

  Failover(
      Roster roster,
      CandidatePool pool,
      FailureDetector detector,
      HeadSupply supply,
      Counters counters) {
    this.roster = roster;
    this.pool = pool;
    this.detector = detector;
    this.supply = supply;
    this.counters = counters;
  }

  /**
   * Judges all terms, and starts and ends stand-ins.
   *
   * @param ownedElsewhere whether another edge has heads for the block; silent phones may be there
   */
  void updateTerms(long nowUs, int targetCount, boolean ownedElsewhere) {
    updateVerdicts(nowUs, ownedElsewhere);
    roster.forEachTerm(term -> reviewTerm(nowUs, term, ownedElsewhere));
    long silenceUs = nowUs - detector.getHeardAtUs();
    boolean lacking = silenceUs > SILENCE_US && silenceUs < TRIAL_US && !roster.heads.isEmpty();
    for (Term term : roster.terms.toArray(new Term[0])) {
      // While this edge was cut off, the other one has watched the senders.
      boolean current = term.isActive() && term.verdictSinceUs >= detector.getResetAtUs();
      if (roster.needsStart(term) && (current || !ownedElsewhere)) {
        lacking |= !tryStart(nowUs, term, targetCount);
      } else if (!term.overdue
          || term.loss != Loss.NONE
          || ownedElsewhere
          || roster.findReplacement(term) != null) {
        term.successor = null;
      } else if (!isAvailable(nowUs, term.successor) && term.served) {
        term.successor = findSuccessor(nowUs, term);
      }
      lacking |= areStandbysUnheard(nowUs, term);
      if (term.isActive() && (term.overdue || !term.isWorking()) && !pool.hasIdlePhone(nowUs)) {
        redirectHandover(term);
      }
    }
    if (lacking && !ownedElsewhere && tryRecruitment(nowUs)) {
      pool.recruitMembers(nowUs);
    }
  }

  /**
   * Cancels a handover that has taken the last standby, which stands in for {@code lost} instead.
   */
  private void redirectHandover(Term lost) {
    Term term =
        roster.findTerm(
            other -> other.planned && other.getState() == State.STAND_IN && other != lost);
    if (term != null
        && roster.findTerm(other -> other.predecessor == lost && !other.planned) == null) {
      roster.redirectTerm(term, lost);
    }
  }

  /** Returns whether a standby should have been heard in place of {@code term} by now. */
  private boolean areStandbysUnheard(long nowUs, Term term) {
    long ageUs = nowUs - term.lostAtUs;
    if (term.loss == Loss.NONE
        || !term.served
        || term.isReplaced()
        || ageUs < OVERDUE_US
        || ageUs > TRIAL_US) {
      return false;
    }
    long answerUs = detector.getFrameGapUs() + term.head.session.roundTrip.getTimeoutUs();
    return nowUs - term.verdictSinceUs > answerUs && isChannelWorking(nowUs);
  }

  private void updateVerdicts(long nowUs, boolean ownedElsewhere) {
    int overdueCount = 0;
    for (Term term : roster.terms) {
      if (term.isWatched()) {
        term.heardAtUs = term.head.session.getHeardAtUs();
        boolean overdue = detector.getOverdueUs(term) > 0;
        if (overdue && !term.overdue && term.isActive()) {
          supply.reportLoss(nowUs, term.head);
        }
        term.overdue = overdue;
        overdueCount += overdue && term.isActive() && term.served ? 1 : 0;
      }
    }
    // Stalls are independent, so two at once are more likely one fault.
    boolean shortOfSupply = overdueCount >= Math.min(2, roster.positions.size()) && !ownedElsewhere;
    for (Term term : roster.terms) {
      Candidate phone = term.candidate;
      if (term.isWatched()) {
        Loss found = detector.findLoss(term, shortOfSupply && term.isActive());
        // Only new evidence withdraws a verdict, and not a timeout that has grown.
        Loss loss =
            found == Loss.NONE && getLastEvidenceUs(term, term.loss) <= term.lostAtUs
                ? term.loss
                : found;
        // A stand-in that has ended before the verdict does not replace the sender.
        term.replacedAtUs =
            term.loss == Loss.NONE && loss != Loss.NONE ? Times.NEVER_US : term.replacedAtUs;
        term.verdictSinceUs = loss == term.loss ? term.verdictSinceUs : nowUs;
        term.loss = loss;
        term.lostAtUs = getLastEvidenceUs(term, loss);
        term.missedAtUs =
            Math.max(
                term.lostAtUs + (term.overdue ? Heartbeat.INTERVAL_US : 0),
                loss == Loss.TRANSMITTER
                    ? phone.getWitnessedAtUs() + detector.getTurnGapUs()
                    : Times.NEVER_US);
        term.attemptCount = term.loss == Loss.NONE ? 0 : term.attemptCount;
        term.served |=
            phone.getWitnessedAtUs() > term.startedAtUs - Heartbeat.INTERVAL_US
                && phone.getReceivingAtUs() > term.startedAtUs - SILENCE_US;
      }
      if (term.served && term.isActive() && term.predecessor != null) {
        term.predecessor.replacedAtUs = Math.max(term.predecessor.replacedAtUs, term.startedAtUs);
      }
    }
  }

  /** Returns the latest time that is known to precede a fault of the kind {@code loss}. */
  private static long getLastEvidenceUs(Term term, Loss loss) {
    Candidate phone = term.candidate;
    long radioUs = loss == Loss.TRANSMITTER ? phone.getWitnessedAtUs() : phone.getReceivingAtUs();
    // A message that a stall has held shows a working link until it leaves the tower.
    long linkUs = term.heardAtUs - term.head.session.roundTrip.getSmoothedUs();
    return Math.max(
        term.startedAtUs,
        term.overdue ? Math.max(radioUs, Math.max(linkUs, phone.getReportedAtUs())) : radioUs);
  }

  private void reviewTerm(long nowUs, Term term, boolean ownedElsewhere) {
    if (term.isActive() && detector.hasStopped(term)) {
      // Phones that left while this edge was cut off have not failed.
      boolean moved = ownedElsewhere && term.loss != Loss.TRANSMITTER;
      counters.add("head_failures_silent", moved ? 0 : 1);
      roster.endTerm(nowUs, term, moved);
      if (moved) {
        roster.removeTerm(term);
      }
    } else if (term.getState() == State.STAND_IN) {
      reviewStandIn(nowUs, term);
    } else if (term.getState() == State.RELEASED) {
      Candidate phone = term.candidate;
      // The turn clock lags by the least delay, and a dismissal arrives after the mean delay.
      RoundTripEstimator roundTrip = phone.session.roundTrip;
      long stoppedAtUs =
          term.getEndedAtUs() + (roundTrip.getSmoothedUs() - roundTrip.getMinimumUs()) / 2;
      // A member sends no heartbeats, so the confirmation of its dismissal stands for them.
      boolean received =
          phone.getReceivingAtUs() >= stoppedAtUs - (term.overdue ? Heartbeat.INTERVAL_US : 0)
              || (phone.getDuty() == Duty.MEMBER && !phone.isDismissalPending());
      if (!term.served || ownedElsewhere || (received && phone.getWitnessedAtUs() >= stoppedAtUs)) {
        roster.removeTerm(term);
      } else if (term.loss != Loss.NONE) {
        term.setState(nowUs, State.LOST);
        // An outage of all phones that began after its last due heartbeat says nothing of its term.
        if (detector.getHeardAtUs() - term.getEndedAtUs() < SURVIVAL_US
            && term.getEndedAtUs() - term.heardAtUs <= Heartbeat.INTERVAL_US) {
          roster.removeTerm(term);
        }
      }
    } else if (term.getState() == State.LOST) {
      boolean open = roster.hasOpenLoss(term);
      term.head.session.dutyRecord.setReplacementPending(
          open && roster.findReplacement(term) == null);
      if (!open || nowUs - term.getEndedAtUs() > RETENTION_US) {
        roster.removeTerm(term);
      }
    }
  }

  /** Promotes a stand-in whose head has failed or hands over, and ends one that is not needed. */
  private void reviewStandIn(long nowUs, Term term) {
    Term holder = roster.positions.get(term.position).holder;
    long ageUs = nowUs - Math.max(term.verdictSinceUs, term.head.activeSinceUs);
    if (holder == null) {
      if (isSurplus(term)) {
        roster.endTerm(nowUs, term, true);
      } else if (term.isConfirmed()
          && (term.isWorking()
              || roster.findTerm(other -> other.position == term.position && other.isWorking())
                  == null)) {
        roster.promoteTerm(nowUs, term);
      }
    } else if (holder.loss != Loss.NONE
        && detector.hasLastingRadioFault(holder)
        && rateRadio(term) > Math.max(1, rateRadio(holder))
        && ageUs > detector.getFrameGapUs()) {
      counters.increment("head_failures_radio");
      roster.endTerm(nowUs, holder, false);
      roster.promoteTerm(nowUs, term);
    } else if (term.planned
        && term.served
        && term.isWorking()
        && !term.overdue
        && ((term.videoHeard
                && term.sentFrameCount > TURN_FRAME_COUNT
                && detector.isEvidenceCurrent(holder))
            || ageUs > TRIAL_US)) {
      roster.endTerm(nowUs, holder, true);
      roster.promoteTerm(nowUs, term);
    } else if (isSurplus(term)) {
      roster.endTerm(nowUs, term, true);
    } else if (nowUs - term.startedAtUs > MAX_UNHEARD_TERM_US
        || isSuperseded(nowUs, term, holder, ageUs)) {
      roster.endTerm(nowUs, term, true);
    }
  }

  /** Returns whether {@code holder} serves again, and its stand-in is due to end. */
  private boolean isSuperseded(long nowUs, Term term, Term holder, long ageUs) {
    if (!holder.isWorking() || holder.overdue) {
      return false;
    }
    if (!term.isWorking()) {
      // A fault of both may have ended, which the stand-in's evidence shows later.
      return term.isReplaced()
          || (!term.served
              && nowUs - Math.max(term.startedAtUs, holder.verdictSinceUs) > MIN_TERM_US);
    }
    // A phone that has just stopped would add no sender if it started for the next loss.
    return !term.planned
        && ageUs > MIN_TERM_US
        && detector.isEvidenceCurrent(term)
        && (ageUs > TRIAL_US || !detector.hasSuspectedSender(nowUs));
  }

  /** Rates a radio from 0 to 3. A sender that only transmits is of more use than the reverse. */
  private static int rateRadio(Term term) {
    boolean heard =
        term.loss != Loss.TRANSMITTER
            && (term.getState() == State.HEAD
                || term.candidate.getWitnessedAtUs() > term.startedAtUs);
    return term.overdue
        ? 0
        : (heard ? 2 : 0) + (term.loss != Loss.LINK && term.candidate.isReceiving() ? 1 : 0);
  }

  /** Returns whether another term that started for the same loss does better than a stand-in. */
  private boolean isSurplus(Term term) {
    Term lost = term.predecessor;
    if (lost == null) {
      return false;
    }
    int index = roster.terms.indexOf(term);
    // A lost link may prove to be a stall and a later crash, which only the later start follows.
    long minStartUs =
        Math.min(
            lost.candidate.getWitnessedAtUs() + detector.getTurnGapUs(),
            term.startedAtUs - 2 * Heartbeat.INTERVAL_US);
    return roster.findTerm(
            other ->
                other != term
                    && other.predecessor == lost
                    && other.isActive()
                    && (!lost.overdue || other.startedAtUs > minStartUs)
                    && (lost.loss == Loss.NONE
                        ? Math.abs(other.startedAtUs - term.startedAtUs) < SILENCE_US
                        : Math.min(other.startedAtUs, term.startedAtUs) > lost.missedAtUs)
                    && (term.served
                        ? other.served
                            && other.isWorking()
                            && term.isWorking()
                            && (other.getState() == State.HEAD
                                || (other.head.supplied != term.head.supplied
                                    ? other.head.supplied
                                    : roster.terms.indexOf(other) < index))
                        : !term.isWorking()
                            && (other.isWorking() || roster.terms.indexOf(other) > index)))
        != null;
  }

  /** Has a standby start for the loss of {@code term}, and returns whether one could. */
  private boolean tryStart(long nowUs, Term term, int targetCount) {
    Candidate standby =
        isAvailable(nowUs, term.successor) ? term.successor : findSuccessor(nowUs, term);
    if (standby == null) {
      return isWaitingForReports(nowUs, term);
    } else if (term.attemptCount > 0
        && !retries.tryTake(nowUs, 1, RETRIES_PER_SECOND, HeadAssignment.MAX_STANDBY_COUNT)) {
      return true;
    }
    term.attemptCount++;
    counters.increment("head_stand_ins");
    boolean adding =
        !term.isActive()
            && roster.positions.size() < targetCount
            && (roster.positions.isEmpty() || roster.positions.get(term.position).holder != null);
    int position = adding ? roster.addPosition() : term.position;
    roster.appointStandby(nowUs, standby, position, term);
    return true;
  }

  private boolean isAvailable(long nowUs, @Nullable Candidate standby) {
    return standby != null
        && standby.getDuty() == Duty.STANDBY
        && pool.standbys.contains(standby)
        && nowUs - standby.session.getHeardAtUs() < SILENCE_US;
  }

  /** Returns whether not every standby has had the time to report since a sender's last message. */
  private boolean isWaitingForReports(long nowUs, Term term) {
    return term.overdue && nowUs - term.heardAtUs <= SILENCE_US && !pool.standbys.isEmpty();
  }

  /** Returns a standby that has outlived {@code term}, and has not been tried for its loss. */
  private @Nullable Candidate findSuccessor(long nowUs, Term term) {
    long aliveAtUs = term.overdue ? term.heardAtUs + SURVIVAL_US : Times.NEVER_US;
    boolean waiting = isWaitingForReports(nowUs, term);
    long maxTier = waiting ? pool.getTier(nowUs, pool.standbys.get(0)) : Long.MAX_VALUE;
    // Any other loss may be an outage that ends within the round trip of a standby's dismissal.
    boolean hasTransmitTimeout = term.loss == Loss.TRANSMITTER && !term.overdue;
    Predicate<Candidate> eligible =
        standby ->
            standby.session.getHeardAtUs() > aliveAtUs
                && pool.getTier(nowUs, standby) <= maxTier
                && (!standby.isDismissalPending()
                    || (hasTransmitTimeout && !standby.isDraining(nowUs)))
                && !(waiting && standby.isDraining(nowUs))
                && (term.attemptCount == 0
                    || standby.unheardTermEndUs < Math.max(term.lostAtUs, nowUs - RETENTION_US))
                && roster.findTerm(other -> other != term && other.successor == standby) == null;
    // An appointment that may cross the standbys' own start goes to the one that starts first.
    Candidate first =
        pool.standbys.stream()
            .filter(
                standby ->
                    isAvailable(nowUs, standby)
                        && standby.isReady()
                        && !standby.isDraining(nowUs)
                        && eligible.test(standby))
            .findFirst()
            .orElse(null);
    boolean crossing =
        first != null
            && term.loss != Loss.NONE
            && nowUs + first.session.roundTrip.getSmoothedUs() - term.lostAtUs > OVERDUE_US;
    return pool.findStandby(nowUs, crossing ? standby -> standby == first : eligible);
  }

  /** If no head of several is heard, the channel is more likely at fault than all standbys. */
  private boolean isChannelWorking(long nowUs) {
    return roster.positions.size() == 1
        || roster.heads.stream()
            .anyMatch(head -> nowUs - head.candidate.getServedAtUs() < OVERDUE_US);
  }

  /**
   * Returns whether members may be recruited. Beside working standbys that helps only if all are
   * mute, and it costs a message per member and evidence, so false alarms are limited.
   */
  private boolean tryRecruitment(long nowUs) {
    long workingCount =
        pool.standbys.stream()
            .filter(standby -> isAvailable(nowUs, standby) && standby.isReceiving())
            .count();
    return workingCount < HeadAssignment.MAX_HEAD_COUNT
        || pool.standbys.size() > HeadAssignment.MAX_STANDBY_COUNT
        || (pool.hasAvailableMember()
            && recruitments.tryTake(nowUs, 1, RECRUITMENTS_PER_SECOND, 2));
  }

  /** Returns the term for whose loss a standby has started by itself at {@code position}. */
  @Nullable Term findPredecessor(long nowUs, int position) {
    Comparator<Term> order =
        Comparator.comparing(
                (Term term) ->
                    term.getState() != State.HEAD
                        && detector.isEvidenceCurrent(term)
                        && term.loss == Loss.NONE)
            .thenComparing(term -> detector.isEvidenceCurrent(term) && term.loss == Loss.NONE)
            .thenComparing(term -> roster.findReplacement(term) != null)
            .thenComparing(term -> term.position != position)
            .thenComparingLong(term -> term.candidate.getServedAtUs());
    return roster.terms.stream()
        .filter(
            term ->
                term.getState() == State.HEAD
                    || (term.served && nowUs - term.startedAtUs > SILENCE_US))
        .filter(term -> term.position == position || term.loss != Loss.NONE || term.overdue)
        .min(order)
        .orElse(null);
  }
}
