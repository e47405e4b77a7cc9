package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;

import java.util.Comparator;
import java.util.Locale;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.roster.DeliveryMonitor.Fault;
import org.gareplay.protocol.edge.roster.Term.State;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Decides who holds the positions of one cluster: it adds, rotates, replaces and drops heads. */
final class HeadSelector {
  /** In this time a new head's stripes arrive, and its peers hear and report several turns. */
  private static final long TRIAL_US = 2 * LIMIT_US;

  /** A running camera delivers a chunk every 200 ms. */
  private static final long MAX_STRIPE_GAP_US = 250_000;

  private final Roster roster;
  private final CandidatePool pool;
  private final FailureDetector detector;
  private final DeliveryMonitor delivery;
  private final DownloaderBudget downloaders;
  private final Counters counters;

  HeadSelector(
      Roster roster,
      CandidatePool pool,
      FailureDetector detector,
      DeliveryMonitor delivery,
      DownloaderBudget downloaders,
      Counters counters) {
    this.roster = roster;
    this.pool = pool;
    this.detector = detector;
    this.delivery = delivery;
    this.downloaders = downloaders;
    this.counters = counters;
  }

  /** Fills the vacancies that no loss accounts for, and adds heads up to {@code targetCount}. */
  void addHeads(long nowUs, int targetCount) {
    for (int index = roster.positions.size() - 1; index >= 0; index--) {
      int position = index;
      if (roster.positions.get(index).holder == null
          && nowUs >= roster.positions.get(index).reservedUntilUs
          && roster.findTerm(term -> term.position == position && term.isActive()) == null
          && (pool.standbys.isEmpty()
              || roster.findTerm(term -> term.position == position && term.getState() == State.LOST)
                  == null)
          && (roster.heads.size() >= targetCount || !tryAddHead(nowUs, index))) {
        roster.removePosition(index);
      }
    }
    while (roster.positions.size() < targetCount && tryAddHead(nowUs, roster.positions.size())) {}
  }

  private boolean tryAddHead(long nowUs, int position) {
    // A vacancy is filled without a free permit too, because the former head's is about to expire.
    boolean vacant = position < roster.positions.size();
    Candidate standby =
        pool.findStandby(
            nowUs, phone -> vacant ? !isDispensable(phone.session) : canAddHead(phone.session));
    if (standby != null) {
      roster.appointStandby(
          nowUs,
          standby,
          vacant ? position : roster.addPosition(),
          roster.findTerm(term -> !term.isActive() && roster.needsStart(term)));
    }
    return standby != null;
  }

  /** Replaces the heads that withhold or pollute video, or whose downlinks are blocked. */
  void replaceUndeliveringHeads(long nowUs, long readUpToUs) {
    for (Roster.Position position : roster.positions) {
      Term term = position.holder;
      Fault fault =
          term != null && isServing(term)
              ? delivery.findDeliveryFault(readUpToUs, term.head)
              : null;
      if (term != null && fault != null) {
        tryReplaceHead(nowUs, term, fault, pool.findStandby(nowUs, Candidate::isReceiving));
      }
    }
  }

  /** Replaces {@code head} by a standby, if possible by a {@code preferred} one. */
  boolean tryReplaceSlowHead(long nowUs, Head head, Predicate<Candidate> preferred) {
    Term term = roster.findActiveTerm(head.session.phoneId);
    Candidate successor = pool.findStandby(nowUs, preferred.and(Candidate::isReady));
    successor = successor == null ? pool.findStandby(nowUs, Candidate::isReady) : successor;
    return term != null && isServing(term) && tryReplaceHead(nowUs, term, Fault.SLOW, successor);
  }

  private static boolean isServing(Term term) {
    return term.isConfirmed() && term.isWorking() && !term.overdue;
  }

  private boolean tryReplaceHead(
      long nowUs, Term term, Fault fault, @Nullable Candidate successor) {
    if (successor == null || !roster.positions.get(term.position).tryReplacement(nowUs)) {
      return false;
    }
    counters.increment("head_failures_" + fault.name().toLowerCase(Locale.ROOT));
    roster.endTerm(nowUs, term, false);
    roster.appointStandby(nowUs, successor, term.position, term);
    return true;
  }

  private boolean canAddHead(Session session) {
    return !isDispensable(session)
        && (Head.isAnySupplied(roster.heads)
            || downloaders.canAdmit(session.phoneId, DownloaderBudget.Priority.FIRST_HEAD));
  }

  /** Returns whether no head is better than this one. One false report cannot displace all. */
  private boolean isDispensable(Session session) {
    return (session.hasLowBattery()
            && roster.heads.stream().anyMatch(head -> head.session != session))
        || (session.isDisplaced()
            && roster.heads.stream().filter(head -> !head.session.isDisplaced()).count() > 1);
  }

  private static boolean isDeclining(Term term) {
    return !term.head.session.getStatus().headDutyAllowed();
  }

  /** Hands the worst head's position to a clearly better standby, or drops it if it is surplus. */
  void rotateHead(long nowUs, int targetCount) {
    boolean surplus = roster.heads.size() > targetCount;
    // The head that a surplus leaves must be one that has a downloader permit.
    boolean keepsSupplied = surplus && roster.heads.stream().anyMatch(head -> !head.supplied);
    Term term =
        roster.terms.stream()
            .filter(other -> other.getState() == State.HEAD && isSettled(nowUs, other))
            .filter(other -> !keepsSupplied || !other.head.supplied || isDeclining(other))
            .max(Comparator.comparingDouble(other -> pool.getCost(nowUs, other.candidate)))
            .orElse(null);
    if (term == null) {
      return;
    }
    // A handover would take the standby that a loss is about to need.
    if (!isDeclining(term)
        && (detector.hasSuspectedSender(nowUs)
            || roster.findTerm(other -> isFailing(nowUs, other, surplus)) != null)) {
      return;
    }
    Candidate successor =
        surplus
            ? null
            : pool.findStandby(
                nowUs, standby -> isDeclining(term) || canHandOver(nowUs, term.head, standby));
    if (successor != null) {
      roster.appointStandby(nowUs, successor, term.position, term).planned = true;
    } else if (surplus || isDeclining(term) || isDispensable(term.head.session)) {
      roster.endTerm(nowUs, term, true);
      roster.removePosition(term.position);
    }
  }

  /** Returns whether a sender has failed. Dropping a {@code surplus} head could leave only such. */
  private static boolean isFailing(long nowUs, Term term, boolean surplus) {
    return term.isActive()
        && !term.isWorking()
        && nowUs - term.lostAtUs < (surplus ? Failover.MAX_UNHEARD_TERM_US : TRIAL_US);
  }

  /** Returns whether a position can change hands without hiding a fault or losing a backlog. */
  private boolean isSettled(long nowUs, Term term) {
    Head head = term.head;
    return term.isConfirmed()
        && !term.overdue
        && roster.findTerm(
                other -> other.position == term.position && other.getState() == State.STAND_IN)
            == null
        && (isDeclining(term)
            || (detector.isEvidenceCurrent(term)
                && nowUs - head.activeSinceUs > TRIAL_US
                && nowUs - head.session.getHeardAtUs() < 2 * Heartbeat.INTERVAL_US
                && head.getQueueDelayUs(nowUs) < Head.MAX_QUEUE_DELAY_US));
  }

  /** Returns whether peers have recently heard a head relay its stripes, and more are arriving. */
  private boolean isBusy(long nowUs) {
    return roster.heads.stream()
            .anyMatch(head -> nowUs - head.getFramesConfirmedAtUs() < OVERDUE_US)
        && roster.heads.stream()
            .anyMatch(head -> nowUs - head.getStripedAtUs() < MAX_STRIPE_GAP_US);
  }

  private boolean canHandOver(long nowUs, Head head, Candidate standby) {
    if (standby.isDraining(nowUs)) {
      return false;
    } else if (isDispensable(head.session) && !isDispensable(standby.session)) {
      return true;
    }
    int phoneId = standby.session.phoneId;
    // The phones that a displaced head left behind take all optional permits with direct downloads.
    // Without video, a successor would have nothing to prove its radio with.
    double advantage =
        pool.getCost(nowUs, head.candidate)
            - pool.getCost(nowUs, standby)
            - pool.strengths.getPreliminaryAdvantage(standby, head.candidate);
    // Weak heads cause the top-ups that take those permits, so a clear gain may use the margin too.
    return advantage > (isBusy(nowUs) ? 1 : 3)
        && (head.session.isDisplaced()
            ? downloaders.canAdmit(phoneId, DownloaderBudget.Priority.RELAY)
            : downloaders.canAdmit(
                    phoneId,
                    advantage > 2
                        ? DownloaderBudget.Priority.RELAY
                        : DownloaderBudget.Priority.OPTIONAL)
                && standby.getReceivingAtUs() > standby.getDutySinceUs()
                && standby.isReady());
  }
}
