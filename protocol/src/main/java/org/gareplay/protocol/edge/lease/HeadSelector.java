package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.edge.session.TokenBucket;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.wire.Counters;
import org.jspecify.annotations.Nullable;

/** Appoints, replaces and rotates the heads of one cluster. */
final class HeadSelector {
  /** A candidate must beat a healthy head by this much score to replace it. */
  private static final double HYSTERESIS = 0.2;

  private static final long REVIEW_INTERVAL_US = 300_000;
  private static final long POLL_INTERVAL_US = 120_000;
  private static final int MAX_MUTE_HEAD_COUNT = 15;
  private static final long PENALTY_US = 60_000_000;

  /** A head that fails this soon after its appointment suggests that the standbys failed too. */
  private static final long EARLY_FAILURE_US = 500_000;

  /** Failures come in bursts, so rotation leaves them the downloader slots for this long. */
  private static final long ROTATION_DELAY_US = 3_000_000;

  /** A head with a longer backlog would share its turn with its successor for too long. */
  private static final long MAX_HANDOVER_BACKLOG_US = 800_000;

  /** A dispensable phone replaces a lost head until it has sent that head's backlog. */
  private static final long MIN_TERM_US = 2_000_000;

  /** On a congested tower each replacement is slow too, and is one more downloader. */
  private static final double SLOW_REMOVALS_PER_SECOND = 1.5;

  private final EdgeHost host;
  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final Counters counters;
  private final CandidatePool pool;
  private final RadioCheck radioCheck;
  private final List<Head> heads = new ArrayList<>();
  private final TokenBucket slowRemovalAllowance = new TokenBucket();

  /** The head that the previous review removed without a replacement, until it proves alive. */
  private @Nullable Session relievedSession;

  private long reviewedAtUs = Times.NEVER_US;
  private long polledAtUs = Times.NEVER_US;
  private long headFailedAtUs = Times.NEVER_US;

  /** Heads found mute since any head was last heard. */
  private int muteHeadCount;

  /** Lost heads without a replacement. Another edge may have left any number of them. */
  private int lostHeadCount = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;

  HeadSelector(
      EdgeHost host,
      Downlink downlink,
      DownloaderBudget downloaders,
      Counters counters,
      CandidatePool pool) {
    this.host = host;
    this.downlink = downlink;
    this.downloaders = downloaders;
    this.counters = counters;
    this.pool = pool;
    radioCheck = new RadioCheck(downlink, counters, pool);
  }

  List<Head> getHeads() {
    return heads;
  }

  @Nullable Head findHead(int phoneId) {
    for (Head head : heads) {
      if (head.session.phoneId == phoneId) {
        return head;
      }
    }
    return null;
  }

  private boolean isHead(Session session) {
    return findHead(session.phoneId) != null;
  }

  /** Removes faulty heads, passing each to {@code failureListener}, and fills the vacancies. */
  void updateHeads(long nowUs, int targetCount, int cycleUs, Consumer<Head> failureListener) {
    radioCheck.finishDueCheck(nowUs);
    boolean failedEarly = removeFaultyHeads(nowUs, cycleUs, failureListener);
    probeHeads(nowUs, HeadHealth.getSuspicionUs(cycleUs));
    heads.forEach(this::supplyHead);
    boolean pollNeeded =
        failedEarly
            || (!fillVacancies(nowUs, targetCount) && pool.hasWillingMember(nowUs, this::isHead));
    if (nowUs - polledAtUs < POLL_INTERVAL_US) {
      return;
    }
    if (pollNeeded) {
      polledAtUs = nowUs;
      pool.pollMembers(nowUs, this::isHead);
    } else if (nowUs - reviewedAtUs >= REVIEW_INTERVAL_US) {
      reviewedAtUs = nowUs;
      rotateHead(nowUs, targetCount, HeadHealth.getSuspicionUs(cycleUs));
      pool.updateStandbys(nowUs, this::isHead);
      if (!pool.mayHaveUntriedMember(nowUs, this::isHead)) {
        pool.pollSilentMembers(nowUs, this::isHead);
      }
    }
  }

  /** Returns whether a head failed soon after its appointment. */
  private boolean removeFaultyHeads(long nowUs, int cycleUs, Consumer<Head> failureListener) {
    boolean failedEarly = false;
    List<Head> previousHeads = new ArrayList<>(heads);
    // Heartbeats that an overloaded edge has not read yet must not count as missing.
    long evidenceUpToUs = nowUs - host.getInputLagUs();
    for (Head head : previousHeads) {
      String fault =
          HeadHealth.findFault(
              evidenceUpToUs,
              head,
              previousHeads,
              cycleUs,
              previousHeads.size() == 1 && pool.hasEstablishedStandby(nowUs));
      if (head.witnessedAtUs > head.appointedAtUs
          && nowUs - head.witnessedAtUs < POLL_INTERVAL_US) {
        muteHeadCount = 0;
      }
      if (fault == null || !isRemovable(nowUs, fault)) {
        continue;
      }
      if (fault.equals(HeadHealth.NOT_TRANSMITTING)
          && muteHeadCount++ >= MAX_MUTE_HEAD_COUNT
          && muteHeadCount % MAX_MUTE_HEAD_COUNT != 0) {
        // Replacements are mute too, so the channel is at fault. Churn would only load the tower.
        head.witnessedAtUs = nowUs - POLL_INTERVAL_US;
        head.heardPeerAtUs = nowUs;
      } else {
        counters.increment("head_failures_" + fault);
        head.session.penalisedUntilUs = nowUs + PENALTY_US;
        if (HeadHealth.isRadioFault(fault)) {
          pool.recordRadioResult(nowUs, head.session, false);
        }
        removeHead(nowUs, head, false);
        if (head.supplied && head.isSilent(nowUs)) {
          downloaders.abandonDownload(nowUs, head.session.phoneId);
        }
        headFailedAtUs = nowUs;
        failureListener.accept(head);
        failedEarly |= nowUs - head.appointedAtUs < EARLY_FAILURE_US;
      }
    }
    return failedEarly;
  }

  /** Appoints heads, and returns false if a vacancy has to wait for a candidate or a slot. */
  private boolean fillVacancies(long nowUs, int targetCount) {
    while (heads.size() < targetCount) {
      Session candidate =
          pool.findReplacement(nowUs, session -> isHead(session) || !canAddHead(session));
      if (candidate == null) {
        return false;
      }
      if (lostHeadCount == 0 && isDispensable(candidate)) {
        return true;
      }
      addHead(nowUs, candidate);
    }
    lostHeadCount = 0;
    return true;
  }

  /** Returns whether a vacancy is better than this phone. One liar cannot displace all heads. */
  private boolean isDispensable(Session session) {
    return (session.hasLowBattery() && heads.stream().anyMatch(head -> head.session != session))
        || (session.isDisplaced()
            && heads.stream().filter(head -> !head.session.isDisplaced()).count() > 1);
  }

  /** Returns whether the phone could relay: from the tower, or from what other heads send. */
  boolean canAddHead(Session session) {
    return downloaders.canAdmit(session.phoneId) || Head.isAnySupplied(heads);
  }

  private void supplyHead(Head head) {
    int phoneId = head.session.phoneId;
    if (!head.supplied
        && (Head.isAnySupplied(heads)
            ? downloaders.canAdmitWithMargin(phoneId)
            : downloaders.canAdmit(phoneId))) {
      head.supplied = true;
      downloaders.beginDownload(phoneId);
    }
  }

  /** Without a better phone, a head would only be reappointed and found faulty again. */
  private boolean isRemovable(long nowUs, String fault) {
    if (HeadHealth.isRadioFault(fault)) {
      return pool.mayHaveUntriedMember(nowUs, this::isHead);
    }
    if (fault.equals(HeadHealth.SLOW)) {
      return slowRemovalAllowance.tryTake(
          nowUs, 1, SLOW_REMOVALS_PER_SECOND, DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT);
    }
    return !fault.equals(HeadHealth.POLLUTING) || pool.findCandidate(nowUs, this::isHead) != null;
  }

  /** Tests the candidates' radios if the radio of any head is suspected. */
  void checkCandidateRadios(long nowUs, ClusterSchedule schedule) {
    long suspicionUs = HeadHealth.getSuspicionUs(schedule.getCycleUs());
    if (heads.stream()
        .anyMatch(head -> HeadHealth.isRadioSuspected(nowUs, head, heads.size(), suspicionUs))) {
      radioCheck.requestCheck(
          nowUs, schedule.slotCount(), heads, () -> pool.listBestMembers(nowUs, this::isHead));
    }
  }

  /** Lets the participants of a check vouch for heads, whose usual witnesses may be deaf. */
  void onRadioCheckReport(long nowUs, Session reporter, List<Integer> heardIds) {
    if (radioCheck.acceptReport(reporter, heardIds)) {
      for (Head head : heads) {
        if (head.session != reporter && heardIds.contains(head.session.phoneId)) {
          head.witnessedAtUs = nowUs;
        }
      }
    }
  }

  /** Requests beacons from each unheard head, and from a peer of each head that hears nothing. */
  private void probeHeads(long nowUs, long suspicionUs) {
    for (int index = 0; index < heads.size() && pool.getSessions().size() > 1; index++) {
      Head head = heads.get(index);
      Head listener = heads.get((index + 1) % heads.size());
      if (nowUs - head.witnessedAtUs > suspicionUs
          || (listener != head && nowUs - listener.heardPeerAtUs > suspicionUs)) {
        downlink.sendMessage(head.session.connectionId, new DownlinkMessage.BeaconRequest());
      }
    }
  }

  /** Hands over the duty of the lowest-scoring head, if it is surplus or a candidate is better. */
  private void rotateHead(long nowUs, int targetCount, long suspicionUs) {
    if (relievedSession != null && relievedSession.isStatusPending()) {
      lostHeadCount++;
    }
    relievedSession = null;
    if (heads.isEmpty()) {
      return;
    }
    Head worst =
        Collections.min(
            heads, Comparator.comparingDouble(head -> pool.getHeadScore(nowUs, head.session)));
    Session candidate = pool.findCandidate(nowUs, this::isHead);
    if (heads.size() <= targetCount
        && candidate != null
        && pool.getCandidateScore(nowUs, candidate)
            > pool.getHeadScore(nowUs, worst.session) + HYSTERESIS
        && canHandOver(nowUs, worst, candidate, suspicionUs)) {
      removeHead(nowUs, worst, true);
      addHead(nowUs, candidate);
    } else if (heads.size() > targetCount
        || !worst.session.status.headDutyAllowed()
        || (isDispensable(worst.session)
            && nowUs - worst.appointedAtUs > MIN_TERM_US
            && nowUs - worst.session.heardAtUs < POLL_INTERVAL_US)) {
      removeHead(nowUs, worst, true);
      relievedSession = worst.session;
    }
  }

  private boolean canHandOver(long nowUs, Head head, Session candidate, long suspicionUs) {
    if (head.session.isDisplaced() && !candidate.isDisplaced()) {
      // The phones that the head left behind take all optional slots with direct downloads.
      return downloaders.canAdmitWithMargin(candidate.phoneId);
    }
    // A suspected head that left in a handover would escape its penalty and be reappointed.
    return !HeadHealth.isRadioSuspected(nowUs, head, heads.size(), suspicionUs)
        && nowUs - head.transmittedUpToUs < MAX_HANDOVER_BACKLOG_US
        && nowUs - headFailedAtUs > ROTATION_DELAY_US
        && downloaders.canAdmitOptional(candidate.phoneId);
  }

  Head addHead(long nowUs, Session session) {
    Head head = new Head(session, nowUs);
    heads.add(head);
    supplyHead(head);
    session.standbySinceUs = Times.NEVER_US;
    lostHeadCount = Math.max(0, lostHeadCount - 1);
    counters.increment("head_appointments");
    host.onHeadAppointed(session.phoneId);
    return head;
  }

  void removeHead(long nowUs, Head head, boolean planned) {
    heads.remove(head);
    lostHeadCount += planned ? 0 : 1;
    if (head.supplied) {
      downloaders.endDownload(nowUs, head.session.phoneId);
    }
    head.session.statusRequestedAtUs = nowUs;
    sendDismissal(nowUs, head.session);
    host.onHeadRemoved(head.session.phoneId, planned);
  }

  /** Handles a heartbeat from a member, which has missed its removal or not received it yet. */
  void onMemberHeartbeat(long nowUs, Session member) {
    if (heads.isEmpty()) {
      member.heardAtUs = nowUs; // Its answer to a status request may wait behind queued video.
    } else if (nowUs - member.dismissedAtUs > 2 * POLL_INTERVAL_US) {
      sendDismissal(nowUs, member);
    }
  }

  private void sendDismissal(long nowUs, Session session) {
    session.dismissedAtUs = nowUs;
    session.standbySinceUs = Times.NEVER_US;
    downlink.sendMessage(session.connectionId, new DownlinkMessage.MemberAssignment(false));
    downlink.sendMessage(session.connectionId, new DownlinkMessage.StatusRequest(nowUs));
  }
}
