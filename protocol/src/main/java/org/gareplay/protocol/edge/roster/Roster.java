package org.gareplay.protocol.edge.roster;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.roster.Term.State;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** The terms of one cluster's senders, and the positions in its turns. */
final class Roster {
  /** One position in the turns. It outlives its heads. */
  static final class Position {
    /** Replacements that do not help slow down to about two per minute. */
    private static final long MAX_BACKOFF_US = 32_000_000;

    @Nullable Term holder;

    /** Until then a vacancy awaits its head, which may be changing its edge. */
    long reservedUntilUs = Times.NEVER_US;

    int formerPhoneId = HeadAssignment.VACANT;
    private long replacedAtUs = Times.NEVER_US;
    private long backoffUs;

    /**
     * Returns whether the holder may be replaced without proof that its successor is better, and if
     * so triples the wait before the next attempt. A holder that outlasts it by far resets it.
     */
    boolean tryReplacement(long nowUs) {
      long heldUs = nowUs - replacedAtUs;
      if (heldUs < backoffUs) {
        return false;
      }
      boolean helped = heldUs > MAX_BACKOFF_US / 2 + 2 * backoffUs;
      backoffUs = helped ? FailoverBudget.LIMIT_US : Math.min(MAX_BACKOFF_US, 3 * backoffUs);
      replacedAtUs = nowUs;
      return true;
    }
  }

  final List<Position> positions = new ArrayList<>();

  /** Oldest first. */
  final List<Term> terms = new ArrayList<>();

  /** The holders of the positions. */
  final List<Head> heads = new ArrayList<>();

  /** The heads and the stand-ins. */
  final List<Head> senders = new ArrayList<>();

  private final EdgeHost host;
  private final CandidatePool pool;
  private final HeadSupply supply;
  private final Counters counters;

  Roster(EdgeHost host, CandidatePool pool, HeadSupply supply, Counters counters) {
    this.host = host;
    this.pool = pool;
    this.supply = supply;
    this.counters = counters;
  }

  @Nullable Term findTerm(Predicate<Term> condition) {
    for (Term term : terms) {
      if (condition.test(term)) {
        return term;
      }
    }
    return null;
  }

  @Nullable Term findActiveTerm(int phoneId) {
    return findTerm(term -> term.getPhoneId() == phoneId && term.isActive());
  }

  /** Returns the working term that has started for the current loss or handover of {@code term}. */
  @Nullable Term findReplacement(Term term) {
    return findTerm(
        other ->
            other.predecessor == term
                && other.isWorking()
                && (other.startedAtUs > term.missedAtUs || (other.planned && term.isWorking())));
  }

  /**
   * Returns whether a term is lost, and no other has served in its place. One that has never served
   * adds no loss to its predecessor's, and none if it is only out of its peers' range.
   */
  boolean hasOpenLoss(Term term) {
    Term predecessor = term.predecessor;
    boolean separate =
        term.served
            || (term.getState() == State.HEAD && !terms.contains(predecessor))
            || (term.overdue && predecessor != null && predecessor.isWorking());
    return term.loss != Term.Loss.NONE && separate && !term.isReplaced();
  }

  boolean needsStart(Term term) {
    return hasOpenLoss(term) && findReplacement(term) == null;
  }

  /** Passes each term to {@code action}, which may start and end terms. */
  void forEachTerm(Consumer<Term> action) {
    new ArrayList<>(terms).forEach(action);
  }

  int addPosition() {
    assert positions.size() < HeadAssignment.MAX_HEAD_COUNT : positions.size();
    positions.add(new Position());
    return positions.size() - 1;
  }

  /** Removes a vacant position, whose turns go to the others. */
  void removePosition(int index) {
    assert positions.get(index).holder == null : "position " + index + " has a holder";
    positions.remove(index);
    for (Term term : terms) {
      term.position -= term.position > index || term.position == positions.size() ? 1 : 0;
      term.position = Math.max(0, term.position);
    }
  }

  /** Records a sender: the head of {@code position} if that is vacant, and otherwise a stand-in. */
  Term beginTerm(long nowUs, Head head, int position, @Nullable Term predecessor) {
    int phoneId = head.session.phoneId;
    assert findActiveTerm(phoneId) == null : "phone " + phoneId + " is a sender already";
    terms.removeIf(term -> term.candidate == head.candidate && term.getState() == State.RELEASED);
    terms.forEach(
        term -> term.successor = term.successor == head.candidate ? null : term.successor);
    Term term = new Term(head, State.STAND_IN, position);
    term.predecessor = predecessor;
    head.lacksRecords = predecessor != null && (predecessor.overdue || !predecessor.isWorking());
    terms.add(term);
    senders.add(head);
    if (positions.get(position).holder == null) {
      promoteTerm(nowUs, term);
    } else {
      pool.setDuty(head.appointedAtUs, head.candidate, Duty.STAND_IN);
    }
    return term;
  }

  /** Has {@code standby} start at {@code position}. */
  Term appointStandby(long nowUs, Candidate standby, int position, @Nullable Term predecessor) {
    Term term = beginTerm(nowUs, new Head(standby, nowUs, false), position, predecessor);
    reportAppointment(term);
    reportPredecessor(term);
    return term;
  }

  /** Names whose share a sender takes. With too few standbys, that is no particular lost one's. */
  void reportPredecessor(Term term) {
    Term predecessor = term.predecessor;
    if (predecessor != null
        && (predecessor.isWorking()
            || terms.stream()
                    .filter(
                        other ->
                            (other.overdue || other.loss != Term.Loss.NONE) && !other.isReplaced())
                    .count()
                <= pool.standbys.size() + (term.getState() == State.HEAD ? 1 : 0))) {
      host.onHeadReplaced(term.getPhoneId(), predecessor.getPhoneId());
    }
  }

  /** Moves the stand-in of a planned handover to the position of {@code lost}. */
  void redirectTerm(Term term, Term lost) {
    Objects.requireNonNull(term.predecessor).replacedAtUs = Times.NEVER_US;
    term.planned = false;
    term.predecessor = lost;
    term.position = lost.position;
    host.onHeadReplaced(term.getPhoneId(), lost.getPhoneId());
  }

  private void reportAppointment(Term term) {
    if (!term.reported) {
      term.reported = true;
      host.onHeadAppointed(term.getPhoneId());
    }
  }

  /** Makes a stand-in the head of its vacant position. */
  void promoteTerm(long nowUs, Term term) {
    Position position = positions.get(term.position);
    assert position.holder == null : "position " + term.position + " has a holder";
    position.holder = term;
    term.setState(nowUs, State.HEAD);
    heads.add(term.head);
    pool.setDuty(nowUs, term.candidate, Duty.HEAD);
    counters.increment("head_appointments");
    reportAppointment(term);
  }

  /**
   * Dismisses a sender. Unless that is {@code planned}, it has failed. One that still seems to
   * serve becomes a standby, whose heartbeats show whether it did.
   */
  void endTerm(long nowUs, Term term, boolean planned) {
    if (term.getState() == State.HEAD) {
      positions.get(term.position).holder = null;
      positions.get(term.position).formerPhoneId =
          planned ? term.getPhoneId() : HeadAssignment.VACANT;
      heads.remove(term.head);
    }
    senders.remove(term.head);
    boolean failed = !planned || term.loss != Term.Loss.NONE;
    term.setState(nowUs, failed ? State.LOST : State.RELEASED);
    term.successor = null;
    if (!term.served && term.loss != Term.Loss.NONE) {
      term.candidate.unheardTermEndUs = nowUs;
    }
    if (!planned) {
      term.head.session.dutyRecord.recordFailure(nowUs);
    }
    if (failed || term.overdue) {
      supply.reportLoss(nowUs, term.head);
    }
    supply.endSupply(nowUs, term, failed);
    pool.dismissPhone(nowUs, term.candidate);
    if (planned && !term.candidate.hasDeparted()) {
      pool.setDuty(nowUs, term.candidate, Duty.STANDBY);
    }
    host.onHeadRemoved(term.getPhoneId(), planned);
  }

  /** Dismisses a phone that transmits without a term. */
  void rejectClaim(long nowUs, Candidate candidate) {
    pool.dismissPhone(nowUs, candidate);
    host.onHeadRemoved(candidate.session.phoneId, true);
  }

  /** Adds the loss of a sender that this roster has not recorded. */
  void restoreLoss(long lostAtUs, Candidate candidate) {
    Term term = new Term(new Head(candidate, lostAtUs, false), State.STAND_IN, 0);
    term.setState(lostAtUs, State.LOST);
    term.loss = Term.Loss.LINK;
    term.lostAtUs = lostAtUs;
    term.missedAtUs = lostAtUs;
    term.served = true;
    terms.add(term);
  }

  /** Forgets a term that has ended. */
  void removeTerm(Term term) {
    assert !term.isActive() : "phone " + term.getPhoneId() + " is a sender";
    terms.remove(term);
    term.predecessor = null;
  }
}
