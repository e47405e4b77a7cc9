package org.gareplay.protocol.edge.lease;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.SILENCE_US;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.lease.Lease.State;
import org.gareplay.protocol.edge.lease.LeaseMonitor.Fault;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Advances the leases of one cluster: it replaces, adds, rotates and drops heads. */
final class HeadSelector {
  /** In this time a new head's stripes arrive, and its peers hear and report several turns. */
  private static final long TRIAL_US = 2 * LIMIT_US;

  /** After a deputy has not helped on a channel that carries no head, none starts for this long. */
  private static final long JAM_BACKOFF_US = 5 * TRIAL_US;

  /** A running camera delivers a chunk every 200 ms. */
  private static final long MAX_STRIPE_GAP_US = 250_000;

  /** As rare as other replacements that have not helped. */
  private static final double RECRUITMENTS_PER_SECOND = 1.0 / 30;

  /** Bounds the churn on a bad channel. Beyond this budget, only standbys replace lost radios. */
  private static final double RADIO_REPLACEMENTS_PER_SECOND = 0.1;

  private static final int MAX_RADIO_REPLACEMENT_COUNT = 3 * HeadAssignment.MAX_HEAD_COUNT;

  private final TokenBucket radioReplacements = new TokenBucket();
  private final TokenBucket recruitments = new TokenBucket();
  private final LeaseTable table;
  private final CandidatePool pool;
  private final LeaseMonitor monitor;
  private final DownloaderBudget downloaders;
  private final Counters counters;
  private long reviewedAtUs = Times.NEVER_US;
  private long jammedUntilUs = Times.NEVER_US;
  private long faultHandledAtUs = Times.NEVER_US;
  private boolean ownedElsewhere;

  HeadSelector(
      LeaseTable table,
      CandidatePool pool,
      LeaseMonitor monitor,
      DownloaderBudget downloaders,
      Counters counters) {
    this.table = table;
    this.pool = pool;
    this.monitor = monitor;
    this.downloaders = downloaders;
    this.counters = counters;
  }

  void setOwnedElsewhere(boolean ownedElsewhere) {
    this.ownedElsewhere = ownedElsewhere;
  }

  boolean isOwnedElsewhere() {
    return ownedElsewhere;
  }

  /** Updates the leases from the messages that have been read up to {@code readUpToUs}. */
  void updateHeads(long nowUs, long readUpToUs, int targetCount) {
    boolean recruiting = false;
    if (nowUs < jammedUntilUs && isAnyServed(nowUs)) {
      jammedUntilUs = Times.NEVER_US;
    }
    for (Lease lease : table.leases) {
      lease.updateRenewal();
      if (lease.getState() == State.ACTIVE && nowUs < jammedUntilUs) {
        lease.excuseHolder();
      }
      if (lease.getState() != State.VACANT) {
        checkHolder(nowUs, readUpToUs, lease);
      }
      lease.setServedElsewhere(nowUs, ownedElsewhere);
      if (lease.getState() == State.VACANT && !ownedElsewhere) {
        fillVacancy(nowUs, lease);
      }
      for (Candidate substitute : new ArrayList<>(lease.substitutes)) {
        checkSubstitute(nowUs, readUpToUs, lease, substitute);
      }

      recruiting |= needsMembers(readUpToUs, lease);
    }
    if (table.substitutes.hasTerms()) {
      replaceLostSubstitutes(nowUs, readUpToUs);
    }
    if (recruiting && !ownedElsewhere && tryRecruitment(nowUs)) {
      pool.recruitMembers(nowUs);
    }
    if (nowUs - reviewedAtUs >= Heartbeat.STANDBY_INTERVAL_US || pool.standbys.isEmpty()) {
      reviewedAtUs = nowUs;
      if (!pool.standbys.isEmpty() || canDropAnyHead(targetCount)) {
        rotateHead(nowUs, targetCount);
      }
      // The members that would replace a standby may have failed with a silent head.
      pool.updateStandbys(
          nowUs,
          recruiting || table.leases.stream().anyMatch(lease -> lease.getState() == State.SILENT));
    }
    while (table.leases.size() < targetCount && !ownedElsewhere) {
      Candidate candidate = pool.findStandby(nowUs, standby -> canAddHead(standby.session));
      if (candidate == null) {
        break;
      }
      table.grantLease(nowUs, table.addLease(nowUs), candidate, false);
    }
  }

  private void checkHolder(long nowUs, long readUpToUs, Lease lease) {
    Head head = lease.getHolder();
    boolean lost = monitor.isLost(readUpToUs, head.candidate);
    if (lease.getState() != State.SILENT && monitor.getOverdueUs(readUpToUs, head.candidate) > 0) {
      lease.setState(State.SILENT);
      table.reportLoss(nowUs, lease);
    }
    if (lost && ownedElsewhere && nowUs - monitor.getHeardAtUs() > SILENCE_US) {
      table.revokeLease(nowUs, lease, true); // The heads left while this edge was cut off.
    } else if (lost) {
      lease.renewUntilCrash(monitor.getFrameGapUs());
      expireLease(nowUs, lease, Fault.SILENT, findDeputy(nowUs, lease));
    } else if (lease.getState() == State.SILENT) {
      appointCopyReceiver(nowUs, lease);
    } else if (lease.getState() == State.ACTIVE) {
      Fault fault = monitor.findDeliveryFault(readUpToUs, head);
      Candidate successor = fault == null ? null : pool.findStandby(nowUs, Candidate::isReceiving);
      if (fault != null && successor != null && lease.tryReplacement(nowUs)) {
        expireLease(nowUs, lease, fault, successor);
      } else if (!hasDeputy(lease) && monitor.hasLostRadio(head)) {
        replaceLostRadio(nowUs, lease);
      }
    }
  }

  /** Has the standby with the holder's stripes transmit, if another took over and can get none. */
  private void appointCopyReceiver(long nowUs, Lease lease) {
    Candidate receiver = lease.getHolder().copyReceiver;
    if (receiver != null
        && receiver.getDuty() == Duty.STANDBY
        && lease.substitutes.stream().anyMatch(phone -> phone.getDuty() == Duty.DEPUTY)
        && lease.substitutes.stream()
            .noneMatch(phone -> downloaders.canAdmit(phone.session.phoneId))) {
      table.appointDeputy(nowUs, lease, receiver);
    }
  }

  /** Returns whether a standby has taken {@code lease} over since its holder last served. */
  private static boolean hasDeputy(Lease lease) {
    long servedAtUs = lease.getHolder().candidate.getServedAtUs();
    return lease.substitutes.stream()
        .anyMatch(
            phone ->
                phone.getDuty() == Duty.DEPUTY && phone.getDutySinceUs() > servedAtUs + SILENCE_US);
  }

  /**
   * Replaces a holder before the standbys do, so that its successor starts with stripes. If the
   * appointment may cross a takeover, it goes to the standby that takes over first.
   */
  private void replaceLostRadio(long nowUs, Lease lease) {
    Predicate<Candidate> working =
        standby ->
            standby.getDuty() == Duty.STANDBY
                && standby.isReady()
                && !standby.isRadioSilent()
                && standby.getReportedAtUs() > lease.getHolder().candidate.getServedAtUs();
    Head head = lease.getHolder();
    boolean crossing =
        nowUs + head.session.roundTrip.getSmoothedUs() - head.candidate.getServedAtUs()
            > OVERDUE_US;
    Candidate first = pool.standbys.stream().filter(working).findFirst().orElse(null);
    Candidate successor = pool.findStandby(nowUs, crossing ? standby -> standby == first : working);
    if (successor != null
        && radioReplacements.tryTake(
            nowUs, 1, RADIO_REPLACEMENTS_PER_SECOND, MAX_RADIO_REPLACEMENT_COUNT)) {
      handOverFaultyLease(nowUs, lease, Fault.RADIO, successor);
    }
  }

  /** Replaces {@code head} by a standby, if possible by a {@code preferred} one. */
  boolean tryReplaceSlowHead(long nowUs, Head head, Predicate<Candidate> preferred) {
    Lease lease = Objects.requireNonNull(table.findLease(head.session.phoneId));
    Candidate successor = pool.findStandby(nowUs, preferred.and(Candidate::isReady));
    successor = successor == null ? pool.findStandby(nowUs, Candidate::isReady) : successor;
    if (successor == null || lease.getState() != State.ACTIVE || !lease.tryReplacement(nowUs)) {
      return false;
    }
    // It would learn of a handover only after its queue, and look like a lost substitute until
    // then.
    expireLease(nowUs, lease, Fault.SLOW, successor);
    return true;
  }

  /** The holder transmits until its successor does, so a wrong verdict costs no video. */
  private void handOverFaultyLease(long nowUs, Lease lease, Fault fault, Candidate successor) {
    countFault(fault);
    table.handOverFaultyLease(nowUs, lease, successor);
    faultHandledAtUs = nowUs;
  }

  private void countFault(Fault fault) {
    counters.increment("head_failures_" + fault.name().toLowerCase(Locale.ROOT));
  }

  /**
   * Returns the deputy that has replaced a lost holder. One that stood in for a stall has not
   * replaced a holder that transmitted beside it and then fell silent on the radio too.
   */
  private @Nullable Candidate findDeputy(long nowUs, Lease lease) {
    Candidate holder = lease.getHolder().candidate;
    List<Candidate> deputies = new ArrayList<>(lease.substitutes);
    deputies.sort(Comparator.comparing(deputy -> !downloaders.holdsSlot(deputy.session.phoneId)));
    for (Candidate deputy : deputies) {
      if (monitor.getOverdueUs(nowUs, deputy) < 0
          && deputy.isReceiving()
          && (!deputy.isAppointedDeputy() || deputy == lease.getHolder().copyReceiver)
          && !deputy.isFaulty()
          && (!monitor.isUnheard(holder)
              || holder.getWitnessedAtUs() + monitor.getFrameGapUs() < deputy.getDutySinceUs())) {
        return deputy;
      }
    }
    return null;
  }

  private void expireLease(long nowUs, Lease lease, Fault fault, @Nullable Candidate successor) {
    countFault(fault);
    table.revokeLease(nowUs, lease, false);
    if (successor != null) {
      table.replaceHolder(nowUs, lease, successor);
    }
  }

  /** Appoints a phone that has outlived the lost head; standbys may have failed with it. */
  private void fillVacancy(long nowUs, Lease lease) {
    long lostAtUs = lease.getPredecessorHeardAtUs() + 2 * Heartbeat.INTERVAL_US;
    long maxTier =
        isUrgent(nowUs, lease) ? Long.MAX_VALUE : pool.getTier(nowUs, pool.standbys.get(0));
    Candidate successor =
        pool.findStandby(
            nowUs,
            standby ->
                standby.session.getHeardAtUs() > lostAtUs
                    && pool.getTier(nowUs, standby) <= maxTier);
    if (successor == null) {
      successor =
          lease.substitutes.stream()
              .filter(substitute -> substitute.session.getHeardAtUs() > lostAtUs)
              .findFirst()
              .orElse(null);
    }
    if (successor != null) {
      table.replaceHolder(nowUs, lease, successor);
    }
  }

  /** Returns whether every standby has had the time to report since a lease's holder was lost. */
  private boolean isUrgent(long nowUs, Lease lease) {
    return nowUs - lease.getPredecessorHeardAtUs() > SILENCE_US || pool.standbys.isEmpty();
  }

  /**
   * Releases a substitute once the holder has served since it began, or gives it the lease if its
   * radio works better. A holder that reaches the edge never yields to a worse radio.
   */
  private void checkSubstitute(long nowUs, long readUpToUs, Lease lease, Candidate substitute) {
    if (monitor.isLost(readUpToUs, substitute)) {
      table.releaseSubstitute(nowUs, substitute);
      return;
    } else if (substitute.getAudibleUs() < monitor.getFrameGapUs()
        && !monitor.isUnheard(substitute)) {
      return; // Its transmitter has just returned, and the holder's may have with it.
    } else if (lease.getState() != State.ACTIVE
        || (substitute.isAppointedDeputy() && nowUs - substitute.getDutySinceUs() <= TRIAL_US)) {
      return;
    }
    Candidate holder = lease.getHolder().candidate;
    long sinceUs = substitute.getDutySinceUs();
    // Beside a deputy that got the lease, another only overfills the turn and collides. One that is
    // unheard since stays, so that its loss is noticed.
    boolean surplus =
        lease.getHolder().promoted && substitute.getWitnessedAtUs() > holder.getDutySinceUs();
    // A deputy bridges the time until a new holder's stripes arrive.
    boolean bridging =
        substitute.getDuty() == Duty.DEPUTY
            && !surplus
            && holder.getDutySinceUs() > sinceUs - LIMIT_US;
    boolean served = holder.getServedAtUs() > sinceUs + (bridging ? LIMIT_US : 0);
    // A former holder stops by itself when it hears its successor.
    boolean relieved =
        !substitute.isClaiming()
            || (served && (substitute.getDuty() == Duty.DEPUTY || !substitute.isReceiving()));
    boolean over = nowUs - sinceUs > TRIAL_US;
    int rating = monitor.rateRadio(holder, true);
    int advantage = monitor.rateRadio(substitute, false) - rating;
    if (substitute.isFaulty()
        && substitute.getServedAtUs() < sinceUs - SILENCE_US / 2
        && (served
            || lease.substitutes.stream().anyMatch(other -> other.getServedAtUs() > sinceUs))) {
      table.releaseSubstitute(nowUs, substitute, false); // Its radio has not returned.
    } else if (!served
        && rating < 3
        && (advantage > 0 || (rating == 0 && over && lease.tryReplacement(nowUs)))) {
      expireLease(nowUs, lease, Fault.RADIO, substitute);
    } else if (relieved || over) {
      boolean failed = !served && !relieved;
      if (failed && table.leases.size() > 1 && !isAnyServed(nowUs)) {
        jammedUntilUs = nowUs + JAM_BACKOFF_US;
      } else if (failed) {
        substitute.session.dutyRecord.recordFailure(nowUs);
      }
      table.releaseSubstitute(nowUs, substitute);
      pool.setDuty(nowUs, substitute, Duty.STANDBY);
    }
  }

  /** Returns whether peers have recently heard a head relay its stripes, and more are arriving. */
  private boolean isBusy(long nowUs) {
    return table.heads.stream().anyMatch(head -> nowUs - head.getPaidAtUs() < OVERDUE_US)
        && table.heads.stream().anyMatch(head -> nowUs - head.getStripedAtUs() < MAX_STRIPE_GAP_US);
  }

  /** Appoints a deputy for each lost substitute, as soon as a standby can be reached. */
  private void replaceLostSubstitutes(long nowUs, long readUpToUs) {
    table.substitutes.updateTerms(nowUs, readUpToUs, monitor, table.heads);
    SubstituteMonitor.Term term = table.substitutes.findLostTerm(isAnyServed(nowUs));
    if (term == null || table.leases.isEmpty()) {
      return;
    }
    Predicate<Candidate> reachable =
        standby ->
            standby.isReceiving()
                && !standby.isDismissalPending()
                && nowUs - standby.session.getHeardAtUs() < SILENCE_US;
    // The first ranks may be taking over leases that were lost with the substitute.
    Candidate deputy =
        pool.findStandby(
            nowUs,
            reachable.and(
                standby ->
                    standby != term.candidate
                        && pool.standbys.indexOf(standby) >= table.leases.size()));
    deputy = deputy == null ? pool.findStandby(nowUs, reachable) : deputy;
    if (deputy != null && table.substitutes.tryReplacement(nowUs, term)) {
      counters.increment("head_failures_substitute");
      Lease lease = table.leases.get(Math.max(0, table.leases.indexOf(term.lease)));
      table.appointDeputy(nowUs, lease, deputy);
    }
  }

  /**
   * Returns whether members may be recruited. Beside working standbys that helps only if all are
   * mute, and it costs a message per member and renewal, so false alarms are limited.
   */
  private boolean tryRecruitment(long nowUs) {
    long workingCount =
        pool.standbys.stream()
            .filter(standby -> standby.getDuty() == Duty.STANDBY && standby.isReceiving())
            .filter(standby -> nowUs - standby.session.getHeardAtUs() < SILENCE_US)
            .count();
    return workingCount < HeadAssignment.MAX_HEAD_COUNT
        || pool.standbys.size() > HeadAssignment.MAX_STANDBY_COUNT
        || (pool.hasAvailableMember()
            && recruitments.tryTake(nowUs, 1, RECRUITMENTS_PER_SECOND, 2));
  }

  private boolean isAnyServed(long nowUs) {
    return table.heads.stream().anyMatch(head -> nowUs - head.candidate.getServedAtUs() < LIMIT_US);
  }

  /** Returns whether a lease is about to expire, or has just done so, and no standby can help. */
  private boolean needsMembers(long nowUs, Lease lease) {
    if (lease.getState() == State.VACANT) {
      return isUrgent(nowUs, lease);
    }
    Head head = lease.getHolder();
    long lostAtUs = head.session.getHeardAtUs() + 2 * Heartbeat.INTERVAL_US;
    long servedAtUs = lease.getRenewal().getServedAtUs();
    long roundTripUs = head.session.roundTrip.getTimeoutUs();
    long unservedUs = nowUs - Math.max(monitor.getResetAtUs(), servedAtUs);
    long timeoutUs = Math.max(OVERDUE_US, monitor.getFrameGapUs() + SILENCE_US / 2 + roundTripUs);
    // If no head of several is heard, the channel is more likely at fault than all standbys.
    boolean radioFault =
        unservedUs > timeoutUs && (table.leases.size() == 1 || isAnyServed(nowUs + SILENCE_US));
    return (radioFault || nowUs - monitor.getHeardAtUs() > SILENCE_US)
        && nowUs - servedAtUs < TRIAL_US
        && (lease.getState() != State.SILENT
            || pool.findStandby(nowUs, standby -> standby.session.getHeardAtUs() > lostAtUs)
                == null);
  }

  private boolean canAddHead(Session session) {
    return !isDispensable(session)
        && (Head.isAnySupplied(table.heads) || downloaders.canAdmitFirstHead(session.phoneId));
  }

  /** Returns whether no head is better than this one. One false report cannot displace all. */
  private boolean isDispensable(Session session) {
    return (session.hasLowBattery()
            && table.heads.stream().anyMatch(head -> head.session != session))
        || (session.isDisplaced()
            && table.heads.stream().filter(head -> !head.session.isDisplaced()).count() > 1);
  }

  private boolean canDropAnyHead(int targetCount) {
    for (Head head : table.heads) {
      if (canDropHead(head, targetCount)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code head} may lose its lease without a successor. */
  private boolean canDropHead(Head head, int targetCount) {
    return table.heads.size() > targetCount
        || !head.session.getStatus().headDutyAllowed()
        || isDispensable(head.session);
  }

  /** Hands the worst head's lease to a clearly better standby, or drops it if it is surplus. */
  private void rotateHead(long nowUs, int targetCount) {
    boolean surplus = table.heads.size() > targetCount;
    // The head that a surplus leaves must be one that has a downloader slot.
    boolean keepsSupplied = surplus && table.heads.stream().anyMatch(head -> !head.supplied);
    Lease lease =
        table.leases.stream()
            .filter(other -> other.getState() == State.ACTIVE && isSettled(nowUs, other))
            .filter(
                other ->
                    !keepsSupplied
                        || !other.getHolder().supplied
                        || !other.getHolder().session.getStatus().headDutyAllowed())
            .max(
                Comparator.comparingDouble(
                    other -> pool.getCostDb(nowUs, other.getHolder().candidate)))
            .orElse(null);
    if (lease == null) {
      return;
    }
    Head head = lease.getHolder();
    pool.requestProbe(nowUs, head.candidate);
    boolean declining = !head.session.getStatus().headDutyAllowed();
    if (!declining
        && (nowUs - faultHandledAtUs < LIMIT_US
            || table.heads.stream().anyMatch(other -> isFailing(other.candidate, surplus)))) {
      return;
    }
    Candidate successor =
        surplus
            ? null
            : pool.findStandby(nowUs, standby -> declining || canHandOver(nowUs, head, standby));
    if (successor != null) {
      table.handOverLease(nowUs, lease, successor, false);
    } else if (canDropHead(head, targetCount)) {
      table.removeLease(nowUs, lease);
    }
  }

  /**
   * Returns whether a head's fault postpones the rotation. A handover would take the standby that
   * is about to replace it, and dropping a {@code surplus} head would leave only the mute ones.
   */
  private boolean isFailing(Candidate head, boolean surplus) {
    return (head.isRadioSilent() && head.getReportedAtUs() - head.getReceivingAtUs() < TRIAL_US)
        || (surplus && monitor.hasFallenMute(head));
  }

  /** Returns whether a lease can change hands without hiding a fault or losing a backlog. */
  private boolean isSettled(long nowUs, Lease lease) {
    Head head = lease.getHolder();
    return !head.session.getStatus().headDutyAllowed()
        || (lease.substitutes.isEmpty()
            && !monitor.isUnheard(head.candidate)
            && nowUs - head.activeSinceUs > TRIAL_US
            && nowUs - head.session.getHeardAtUs() < 2 * Heartbeat.INTERVAL_US
            && head.getQueueDelayUs(nowUs) < LeaseMonitor.MAX_QUEUE_DELAY_US);
  }

  private boolean canHandOver(long nowUs, Head head, Candidate standby) {
    int phoneId = standby.session.phoneId;
    // The phones that a displaced head left behind take all optional slots with direct downloads.
    // Without video, a successor would have nothing to prove its radio with.
    double advantage = pool.getAdvantage(nowUs, standby, head.candidate);
    return advantage > (isBusy(nowUs) ? 1 : 3)
        && (head.session.isDisplaced()
            ? downloaders.canAdmitWithMargin(phoneId)
            : downloaders.canAdmitOptional(phoneId)
                && standby.getReceivingAtUs() > standby.getDutySinceUs()
                && standby.isReady());
  }
}
