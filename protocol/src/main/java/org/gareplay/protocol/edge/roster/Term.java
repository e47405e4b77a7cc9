package org.gareplay.protocol.edge.roster;

import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/** One phone's time as a sender. It stays in the roster until its end needs no further start. */
final class Term {
  enum State {
    /** Transmits at the position of another head. */
    STAND_IN,
    HEAD,
    /** Dismissed, and watched until the evidence shows that it served up to then. */
    RELEASED,
    /** Dismissed after a loss, for which no other phone has served yet. */
    LOST;

    boolean canBecome(State next) {
      return next.compareTo(this) > 0;
    }
  }

  /** Why a sender does not serve. The detector withdraws its verdict when the sender returns. */
  enum Loss {
    NONE,
    /** Its receiver or its tower link. */
    LINK,
    TRANSMITTER
  }

  final Head head;
  final Candidate candidate;

  /** When it was appointed, or when the phone had started by itself. */
  long startedAtUs;

  int position;

  /** The term whose loss or handover it started for. */
  @Nullable Term predecessor;

  /** The standby that starts for it as soon as it misses a turn. */
  @Nullable Candidate successor;

  /** Whether its heartbeats are missing. */
  boolean overdue;

  Loss loss = Loss.NONE;

  /** When {@link #loss} last changed, or the phone restarted. */
  long verdictSinceUs;

  /** When its newest message arrived while it was watched. */
  long heardAtUs;

  /** The last evidence of the part that has failed. */
  long lostAtUs = Times.NEVER_US;

  /** When the first evidence was missing. Only a later start certainly follows the fault. */
  long missedAtUs = Times.NEVER_US;

  /** When the latest term began that has served in its place. */
  long replacedAtUs = Times.NEVER_US;

  /** Whether peers have heard it in this term, with a working receiver. */
  boolean served;

  /** Whether it started for a planned handover, which ends when peers have heard its video. */
  boolean planned;

  /** The video frames that it has reported, and whether a peer has heard any. */
  int sentFrameCount;

  boolean videoHeard;

  /** The standbys that the edge has appointed for its current loss. */
  int attemptCount;

  /** Whether the edge has reported its appointment to its host. */
  boolean reported;

  private State state;
  private long endedAtUs = Times.FOREVER_US;

  Term(Head head, State state, int position) {
    this.head = head;
    this.state = state;
    this.position = position;
    candidate = head.candidate;
    startedAtUs = head.appointedAtUs;
    verdictSinceUs = startedAtUs;
  }

  int getPhoneId() {
    return head.session.phoneId;
  }

  State getState() {
    return state;
  }

  void setState(long nowUs, State next) {
    assert state.canBecome(next) : "phone " + getPhoneId() + ": " + state + " to " + next;
    state = next;
    endedAtUs = isActive() ? endedAtUs : Math.min(endedAtUs, nowUs);
  }

  long getEndedAtUs() {
    return endedAtUs;
  }

  boolean isActive() {
    return state == State.STAND_IN || state == State.HEAD;
  }

  boolean isWatched() {
    return state != State.LOST;
  }

  /** Returns whether another term has served in its place since its latest loss. */
  boolean isReplaced() {
    return replacedAtUs > missedAtUs;
  }

  /** Returns whether it is active, and nothing shows that it has failed. */
  boolean isWorking() {
    return isActive() && loss == Loss.NONE;
  }

  /** Returns whether the phone has reported as a sender in this term. */
  boolean isConfirmed() {
    return head.activeSinceUs != 0;
  }
}
