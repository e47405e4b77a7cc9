package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.DownlinkMessage.LeaseRenewals;
import org.gareplay.protocol.tower.Duty;
import org.jspecify.annotations.Nullable;

/** One position in a cluster's turns. It outlives its holders. */
final class Lease {
  enum State {
    VACANT,
    /** Granted to a phone that has not reported as a head yet. */
    OFFERED,
    ACTIVE,
    /** The holder's heartbeats are missing, for no longer than a stall of the tower may last. */
    SILENT;

    boolean canBecome(State next) {
      return switch (next) {
        case VACANT -> this != VACANT;
        case OFFERED -> this == VACANT;
        case ACTIVE -> this == OFFERED || this == SILENT;
        case SILENT -> this == OFFERED || this == ACTIVE;
      };
    }
  }

  /** Replacements that do not help slow down to about two per minute. */
  private static final long MAX_BACKOFF_US = 32_000_000;

  /** The phones that transmit at this position without holding it: deputies and former holders. */
  final List<Candidate> substitutes = new ArrayList<>();

  private State state = State.VACANT;
  private @Nullable Head holder;
  private int predecessorId = HeadAssignment.VACANT;
  private long predecessorServedAtUs = Times.NEVER_US;
  private long predecessorHeardAtUs = Times.NEVER_US;
  private long witnessedAtUs;
  private long receivingAtUs;
  private long replacedAtUs = Times.NEVER_US;
  private long backoffUs;
  private boolean servedElsewhere;
  private boolean holderLost;

  /** Creates a vacant lease that counts as served up to {@code servedAtUs}. */
  Lease(long servedAtUs) {
    witnessedAtUs = servedAtUs;
    receivingAtUs = servedAtUs;
  }

  State getState() {
    return state;
  }

  void setState(State next) {
    assert state.canBecome(next) : state + " to " + next;
    state = next;
    assert (state == State.VACANT) == (holder == null) : state + " with holder " + getHolderId();
  }

  /** Returns the holder of a lease that is not vacant. */
  Head getHolder() {
    return Objects.requireNonNull(holder);
  }

  /** Returns whether the holder has a downloader slot, and has not fallen silent. */
  boolean isSupplied() {
    return holder != null && holder.supplied && state != State.SILENT;
  }

  int getHolderId() {
    return holder == null ? HeadAssignment.VACANT : holder.session.phoneId;
  }

  void grantTo(Head head) {
    assert head.candidate.getDuty() == Duty.HEAD && !substitutes.contains(head.candidate);
    holder = head;
    holderLost = false;
    setState(State.OFFERED);
  }

  /** Notes a report of the holder as a head. */
  void confirmHolder(long nowUs) {
    if (state != State.ACTIVE) {
      setState(State.ACTIVE);
      getHolder().activeSinceUs = nowUs;
    }
  }

  /** Vacates the lease, and returns its former holder. */
  Head vacate() {
    Head head = getHolder();
    predecessorHeardAtUs = head.session.getHeardAtUs();
    // An appointee that has shown no sign of its term has not relieved the previous holder.
    boolean started =
        head.activeSinceUs != 0 || head.candidate.getWitnessedAtUs() > head.appointedAtUs;
    predecessorId = started ? head.session.phoneId : predecessorId;
    predecessorServedAtUs = Math.max(head.appointedAtUs, head.candidate.getServedAtUs());
    holder = null;
    setState(State.VACANT);
    return head;
  }

  /** Returns when the last message of the previous holder arrived during its term. */
  long getPredecessorHeardAtUs() {
    return predecessorHeardAtUs;
  }

  long getPredecessorServedAtUs() {
    return predecessorServedAtUs;
  }

  int getPredecessorId() {
    return predecessorId;
  }

  /** Advances the renewal by the evidence about the holder and the deputies. */
  void updateRenewal() {
    if (holder != null && state != State.OFFERED) {
      witnessedAtUs = Math.max(witnessedAtUs, holder.candidate.getWitnessedAtUs());
      receivingAtUs = Math.max(receivingAtUs, holder.candidate.getReceivingAtUs());
    }
    for (Candidate substitute : substitutes) {
      // One that was appointed, or began beside a serving holder, must not hide the holder's loss.
      if (substitute.getDuty() == Duty.DEPUTY
          && !substitute.isAppointedDeputy()
          && (holder == null || holder.candidate.getServedAtUs() < substitute.getDutySinceUs())) {
        witnessedAtUs = Math.max(witnessedAtUs, substitute.getServedAtUs());
        receivingAtUs = Math.max(receivingAtUs, substitute.getServedAtUs());
      }
    }
  }

  /**
   * Dates the loss of a silent holder by its heartbeats, not by its last turn, which may be {@code
   * frameGapUs} older. Otherwise standbys take over while the appointment of a successor is in
   * flight.
   */
  void renewUntilCrash(long frameGapUs) {
    Candidate phone = getHolder().candidate;
    witnessedAtUs =
        Math.max(witnessedAtUs, Math.min(receivingAtUs, phone.getWitnessedAtUs() + frameGapUs));
  }

  /** Renews the lease without evidence from the radio. */
  void excuseHolder() {
    witnessedAtUs = Math.max(witnessedAtUs, getHolder().candidate.getReportedAtUs());
    receivingAtUs = Math.max(receivingAtUs, witnessedAtUs);
  }

  /** Notes that the holder has failed, so that it cannot be serving at another edge. */
  void markHolderLost() {
    holderLost = true;
  }

  /**
   * Sets whether another edge has heads for the cluster, which renews a lease that one has left.
   */
  void setServedElsewhere(long nowUs, boolean ownedElsewhere) {
    servedElsewhere = ownedElsewhere && !holderLost;
    if (servedElsewhere && holder == null) {
      witnessedAtUs = Math.max(witnessedAtUs, nowUs);
      receivingAtUs = Math.max(receivingAtUs, nowUs);
    }
  }

  LeaseRenewals.Renewal getRenewal() {
    boolean impaired =
        holder == null
            ? !servedElsewhere
            : ((state == State.SILENT || holder.candidate.isReceiverSuspect())
                && receivingAtUs
                    < Math.max(holder.appointedAtUs, holder.candidate.getReceivingAtUs())
                        + SILENCE_US);
    return new LeaseRenewals.Renewal(witnessedAtUs, receivingAtUs, impaired);
  }

  /**
   * Returns whether the holder may be replaced without proof that its successor is better, and if
   * so triples the wait before the next attempt. A holder that outlasts the wait by far resets it.
   */
  boolean tryReplacement(long nowUs) {
    long heldUs = nowUs - replacedAtUs;
    if (heldUs < backoffUs) {
      return false;
    }
    boolean helped = heldUs > MAX_BACKOFF_US / 2 + 2 * backoffUs;
    backoffUs = helped ? LIMIT_US : Math.min(MAX_BACKOFF_US, 3 * backoffUs);
    replacedAtUs = nowUs;
    return true;
  }
}
