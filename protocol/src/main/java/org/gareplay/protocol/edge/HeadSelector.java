package org.gareplay.protocol.edge;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.gareplay.protocol.tower.DownlinkMessage;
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

  private final EdgeContext context;
  private final CandidatePool pool;
  private final RadioCheck radioCheck;
  private final List<Head> heads = new ArrayList<>();
  private long reviewedAtUs = Session.NEVER_US;
  private long polledAtUs = Session.NEVER_US;
  private long headFailedAtUs = Session.NEVER_US;

  /** Heads found mute since any head was last heard. */
  private int muteHeadCount;

  HeadSelector(EdgeContext context, CandidatePool pool) {
    this.context = context;
    this.pool = pool;
    radioCheck = new RadioCheck(context);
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
    boolean pollNeeded = false;
    List<Head> previousHeads = new ArrayList<>(heads);
    // Heartbeats that an overloaded edge has not read yet must not count as missing.
    long evidenceUpToUs = nowUs - context.host.getInputLagUs();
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
      if (HeadHealth.NOT_TRANSMITTING.equals(fault)
          && muteHeadCount++ >= MAX_MUTE_HEAD_COUNT
          && muteHeadCount % MAX_MUTE_HEAD_COUNT != 0) {
        // Replacements are mute too, so the channel is at fault. Churn would only load the tower.
        head.witnessedAtUs = nowUs - POLL_INTERVAL_US;
        head.heardPeerAtUs = nowUs;
      } else if (fault != null && isRemovable(nowUs, fault)) {
        context.counters.increment("head_failures_" + fault);
        head.session.penalisedUntilUs = nowUs + PENALTY_US;
        if (fault.equals(HeadHealth.NOT_TRANSMITTING) || fault.equals(HeadHealth.NOT_RECEIVING)) {
          head.session.radioFailedAtUs = nowUs;
        }
        removeHead(nowUs, head, false);
        if (head.isSilent(nowUs)) {
          context.downloaders.abandonDownload(nowUs, head.session.phoneId);
        }
        headFailedAtUs = nowUs;
        failureListener.accept(head);
        pollNeeded |= nowUs - head.appointedAtUs < EARLY_FAILURE_US;
      }
    }
    probeHeads(nowUs, HeadHealth.getSuspicionUs(cycleUs));
    while (!pollNeeded && heads.size() < targetCount) {
      Session candidate = pool.findReplacement(nowUs, this::isHead);
      if (candidate == null) {
        pollNeeded =
            (context.downloaders.canAdmit(-1) || context.downloaders.hasSilentDownloader())
                && pool.hasWillingMember(nowUs, this::isHead);
        break;
      }
      addHead(nowUs, candidate);
    }
    if (pollNeeded && nowUs - polledAtUs >= POLL_INTERVAL_US) {
      polledAtUs = nowUs;
      pool.pollMembers(nowUs, this::isHead);
    } else if (nowUs - reviewedAtUs >= REVIEW_INTERVAL_US
        && nowUs - polledAtUs >= POLL_INTERVAL_US) {
      reviewedAtUs = nowUs;
      rotateHead(nowUs, targetCount, HeadHealth.getSuspicionUs(cycleUs));
      pool.updateStandbys(nowUs, this::isHead);
    }
  }

  /** Without a replacement, an accused head would only be reappointed and accused again. */
  private boolean isRemovable(long nowUs, String fault) {
    return !fault.equals(HeadHealth.POLLUTING) || pool.findCandidate(nowUs, this::isHead) != null;
  }

  /** Tests the candidates' radios if the radio of any head is suspected. */
  void checkCandidateRadios(long nowUs, int cycleUs) {
    long suspicionUs = HeadHealth.getSuspicionUs(cycleUs);
    if (heads.stream()
        .anyMatch(head -> HeadHealth.isRadioSuspected(nowUs, head, heads.size(), suspicionUs))) {
      radioCheck.requestCheck(nowUs, heads, () -> pool.listBestMembers(nowUs, this::isHead));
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
        context.sendMessage(head.session.connectionId, new DownlinkMessage.BeaconRequest());
      }
    }
  }

  /** Hands over the duty of the lowest-scoring head, if it is surplus or a candidate is better. */
  private void rotateHead(long nowUs, int targetCount, long suspicionUs) {
    if (heads.isEmpty()) {
      return;
    }
    Head worst = Collections.min(heads, Comparator.comparingDouble(head -> getScore(nowUs, head)));
    Session candidate = pool.findCandidate(nowUs, this::isHead);
    // A suspected head that left in a handover would escape its penalty and be reappointed.
    if (heads.size() <= targetCount
        && !HeadHealth.isRadioSuspected(nowUs, worst, heads.size(), suspicionUs)
        && candidate != null
        && nowUs - headFailedAtUs > ROTATION_DELAY_US
        && context.downloaders.canAdmitOptional(candidate.phoneId)
        && pool.getCandidateScore(nowUs, candidate) > getScore(nowUs, worst) + HYSTERESIS) {
      addHead(nowUs, candidate);
      removeHead(nowUs, worst, true);
    } else if (heads.size() > targetCount || !worst.session.status.headDutyAllowed()) {
      removeHead(nowUs, worst, true);
    }
  }

  private double getScore(long nowUs, Head head) {
    return head.session.status.headDutyAllowed()
        ? pool.getScore(nowUs, head.session)
        : Double.NEGATIVE_INFINITY;
  }

  Head addHead(long nowUs, Session session) {
    Head head = new Head(session, nowUs);
    heads.add(head);
    session.standbySinceUs = Session.NEVER_US;
    context.downloaders.beginDownload(session.phoneId);
    context.counters.increment("head_appointments");
    return head;
  }

  void removeHead(long nowUs, Head head, boolean planned) {
    heads.remove(head);
    context.downloaders.endDownload(nowUs, head.session.phoneId);
    context.sendMessage(head.session.connectionId, new DownlinkMessage.MemberAssignment(false));
    pool.requestStatus(nowUs, head.session);
    context.host.onHeadRemoved(head.session.phoneId, planned);
  }
}
