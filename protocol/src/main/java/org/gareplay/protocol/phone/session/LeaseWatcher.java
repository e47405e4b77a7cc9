package org.gareplay.protocol.phone.session;

import static org.gareplay.protocol.time.FailoverBudget.EXPIRY_US;
import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.time.FailoverBudget.OVERDUE_US;
import static org.gareplay.protocol.time.FailoverBudget.QUERY_INTERVAL_US;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.gareplay.protocol.phone.clock.LocalTimer;
import org.gareplay.protocol.phone.link.EdgeSelector;
import org.gareplay.protocol.phone.link.FrameSender;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody.LeaseReport;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/**
 * The radio's failure detector. Heads and standbys ask each other about overdue heads, and a head
 * says when it receives nothing. A standby takes over a lease that nobody renews.
 */
final class LeaseWatcher {
  /**
   * Standbys act this far apart, so that each has heard the one before despite 10 ms of send
   * jitter. All ranks, and half as much again for those without proof, fit before the limit.
   */
  private static final long RANK_STEP_US = 12_000;

  /**
   * This many standbys ask after one missed turn, which each of them sees in 30 % of long cycles.
   * As many peers answer a repeated query, so that one of them usually works and is heard.
   */
  private static final int QUORUM_COUNT = 3;

  /** A lease that a standby takes over, and whether a peer has just heard that standby. */
  record Takeover(int position, int replacedId, boolean acknowledged) {}

  private final LocalTimer timer;
  private final SplittableRandom random;
  private final FrameSender sender;
  private final EdgeSelector edge;
  private final LeaseView view;

  /** The own index among the standbys; heads follow them. */
  private int assignedRank;

  /** Follows {@link #assignedRank} only between queries, so that no two standbys act at once. */
  private int rank;

  private boolean hasStandbys;
  private long cycleUs;

  /** A head whose turns are too far apart renews its lease between them. */
  private long renewalIntervalUs = Times.FOREVER_US;

  private long receivedAtUs = Times.NEVER_US;
  private long acknowledgedAtUs = Times.NEVER_US;
  private long queriedAtUs = Times.NEVER_US;
  private long sentAtUs = Times.NEVER_US;
  private long answerDueUs = Times.FOREVER_US;
  private int repeatCount;

  /** When a first, local query last proved insufficient; reports then use full power. */
  private long escalatedAtUs = Times.NEVER_US;

  private long reportedImpairedUs;

  LeaseWatcher(
      LocalTimer timer,
      SplittableRandom random,
      FrameSender sender,
      EdgeSelector edge,
      LeaseView view) {
    this.timer = timer;
    this.random = random;
    this.sender = sender;
    this.edge = edge;
    this.view = view;
  }

  void onAssignment(HeadAssignment assignment) {
    List<Integer> standbyIds = assignment.standbyIds();
    int phoneId = sender.getPhoneId();
    assignedRank =
        standbyIds.contains(phoneId)
            ? standbyIds.indexOf(phoneId)
            : standbyIds.size() + assignment.headIds().indexOf(phoneId);
    rank = view.leases.isEmpty() ? assignedRank : rank;
    // Without standbys a head has had nobody to hear.
    receivedAtUs = hasStandbys && !view.leases.isEmpty() ? receivedAtUs : timer.getNowUs();
    hasStandbys = !standbyIds.isEmpty();
    cycleUs = assignment.schedule().getCycleUs();
    boolean rareTurns =
        hasStandbys && assignment.headIds().contains(phoneId) && cycleUs > OVERDUE_US;
    renewalIntervalUs = rareTurns ? OVERDUE_US - QUERY_INTERVAL_US : Times.FOREVER_US;
    view.onAssignment(timer.getNowUs(), assignment);
  }

  /** Returns for how long the phone has received nothing from the radio, or from the tower. */
  private long getImpairedUs() {
    return hasStandbys ? timer.getNowUs() - Math.min(receivedAtUs, edge.getHeardAtUs()) : 0;
  }

  /** Returns for how long the radio has received nothing although there are standbys to hear. */
  long getSilenceUs() {
    return hasStandbys ? timer.getNowUs() - receivedAtUs : 0;
  }

  /** Notes any frame. Only a {@code current} one of the own cluster says something of a peer. */
  void onFrame(Frame frame, long frameAtUs, boolean current) {
    if (frameAtUs - receivedAtUs > OVERDUE_US) {
      // The silence may have been a burst of loss at this phone, which also hid the answers.
      view.leases.forEach(lease -> lease.queriedAtUs = Times.NEVER_US);
      queriedAtUs = Times.NEVER_US;
      timer.scheduleTimer(timer.getNowUs());
    }
    receivedAtUs = frameAtUs;
    if (!current
        || !view.onFrame(frame, frameAtUs)
        || !(frame.body() instanceof LeaseReport report)) {
      return;
    }
    escalatedAtUs = report.repeated() ? frameAtUs : escalatedAtUs;
    int knownMask = 0;
    for (LeaseReport.Sighting sighting : view.listSightings(frameAtUs)) {
      knownMask |= sighting.position() >= 0 ? 1 << sighting.position() : 0;
    }
    for (LeaseReport.Sighting sighting : report.sightings()) {
      if (sighting.phoneId() == sender.getPhoneId()) {
        acknowledgedAtUs = Math.max(acknowledgedAtUs, frameAtUs - 1000L * sighting.ageMs());
      }
    }
    if (report.overdueMask() != 0
        && answerDueUs == Times.FOREVER_US
        && frameAtUs - sentAtUs > QUERY_INTERVAL_US / 2
        && random.nextDouble() < getAnswerProbability(report, knownMask)) {
      answerDueUs = timer.getNowUs() + Times.drawDelayUs(random, RANK_STEP_US);
    }
    timer.scheduleTimer(timer.getNowUs());
  }

  /** About one overdue head and one other peer answer a first query, and more a repeated one. */
  private double getAnswerProbability(LeaseReport query, int knownMask) {
    int position = view.getPosition(sender.getPhoneId());
    boolean asked = position >= 0 && (query.overdueMask() >> position & 1) != 0;
    // A head that has reported an impairment must report its recovery, which this query shows.
    if ((asked && query.repeated()) || reportedImpairedUs > OVERDUE_US - QUERY_INTERVAL_US) {
      return 1;
    }
    double probability = 1.0 / Math.max(1, view.getPeerCount() - 1);
    if (asked) {
      return 1.0 / Integer.bitCount(query.overdueMask());
    } else if (query.repeated() || query.position() >= 0) {
      return QUORUM_COUNT * probability;
    }
    return (query.overdueMask() & knownMask) != 0 ? probability : 0;
  }

  /** Sends the reports that are due. */
  void sendReports() {
    long nowUs = timer.getNowUs();
    if (hasStandbys && timer.pollDeadline(getQueryDueUs())) {
      boolean recent = nowUs - queriedAtUs < LIMIT_US - OVERDUE_US;
      rank = recent ? rank : assignedRank;
      int overdueMask = 0;
      boolean repeated = false;
      for (LeaseView.Lease lease : view.leases) {
        long servedAtUs = getServedAtUs(lease);
        if (nowUs >= getQueryStartUs(lease)) {
          overdueMask |= 1 << view.leases.indexOf(lease);
          boolean first = lease.queriedAtUs < servedAtUs + OVERDUE_US / 2;
          repeated |= !first && receivedAtUs > queriedAtUs;
          lease.queriedAtUs = first ? nowUs : lease.queriedAtUs;
        }
      }
      queriedAtUs = nowUs;
      sendReport(overdueMask, repeated);
      timer.scheduleTimer(getQueryDueUs());
    } else if (timer.pollDeadline(Math.min(answerDueUs, sentAtUs + renewalIntervalUs))) {
      sendReport(0, false);
    }
  }

  private long getServedAtUs(LeaseView.Lease lease) {
    return lease.holderId == sender.getPhoneId()
        ? timer.getNowUs() - getImpairedUs()
        : lease.getServedAtUs(timer.getNowUs());
  }

  /**
   * Ranks let one answer serve all peers. Most wait for a second missed turn, or a repeated query.
   */
  private long getQueryStartUs(LeaseView.Lease lease) {
    long servedAtUs = getServedAtUs(lease);
    if (lease.holderId == sender.getPhoneId()) {
      return servedAtUs + OVERDUE_US / 2; // A lone head hears only answers, so it asks early.
    }
    boolean waiting =
        rank >= QUORUM_COUNT
            && servedAtUs == lease.renewedAtUs
            && escalatedAtUs < servedAtUs + OVERDUE_US;
    return servedAtUs
        + Math.max(OVERDUE_US, waiting ? 2 * cycleUs + RANK_STEP_US : 0)
        + rank * RANK_STEP_US / 2;
  }

  private long getQueryDueUs() {
    long dueUs = Times.FOREVER_US;
    for (LeaseView.Lease lease : view.leases) {
      long startUs = getQueryStartUs(lease);
      // Queries are densest around the expiry, and back off if nobody can take over.
      long intervalUs = Math.abs(queriedAtUs - getServedAtUs(lease) - EXPIRY_US) / 4;
      intervalUs = Math.max(QUERY_INTERVAL_US, Math.min(LIMIT_US / 2, intervalUs));
      dueUs =
          Math.min(
              dueUs,
              Math.max(
                  startUs, queriedAtUs + (queriedAtUs < startUs ? QUERY_INTERVAL_US : intervalUs)));
    }
    return dueUs;
  }

  private void sendReport(int overdueMask, boolean repeated) {
    long nowUs = timer.getNowUs();
    sentAtUs = nowUs;
    int position = view.getPosition(sender.getPhoneId());
    reportedImpairedUs = position >= 0 ? getImpairedUs() : 0;
    boolean urgent =
        repeated
            || repeatCount > 0
            || reportedImpairedUs > OVERDUE_US - QUERY_INTERVAL_US
            || nowUs - escalatedAtUs < QUERY_INTERVAL_US;
    sender.sendFrame(
        new LeaseReport(
            overdueMask,
            repeated,
            position,
            Times.toUint16Ms(reportedImpairedUs),
            view.listSightings(nowUs)),
        position >= 0,
        sender.getControlRate(),
        urgent ? sender.getProfile().maxPowerDbm() : sender.getLocalPowerDbm());
    answerDueUs = repeatCount > 0 ? nowUs + RANK_STEP_US : Times.FOREVER_US;
    repeatCount = Math.max(0, repeatCount - 1);
    timer.scheduleTimer(answerDueUs);
  }

  /** Takes over an expired lease if it is this standby's turn, and announces that. */
  @Nullable Takeover pollTakeover() {
    long nowUs = timer.getNowUs();
    boolean acknowledged = nowUs - acknowledgedAtUs < LIMIT_US - OVERDUE_US;
    boolean linked =
        nowUs - edge.getHeardAtUs()
            < Heartbeat.STANDBY_INTERVAL_US + edge.getRoundTrip().getMarginUs();
    boolean receiving = nowUs - receivedAtUs < LIMIT_US - OVERDUE_US;
    // Total silence is usually the phone's own, unless the cluster has hardly any other standby.
    boolean mayBeAlone = rank < 2 && view.getPeerCount() - view.leases.size() <= 3;
    long delayUs =
        acknowledged && linked
            ? rank * RANK_STEP_US
            : HeadAssignment.MAX_STANDBY_COUNT * RANK_STEP_US + rank * RANK_STEP_US / 2;
    List<LeaseView.Lease> overdue = new ArrayList<>();
    boolean expired = false;
    for (LeaseView.Lease lease : view.leases) {
      // A head without a tower link is no worse than a standby without one.
      long servedAtUs = linked ? lease.getServedAtUs(nowUs) : lease.renewedAtUs;
      boolean credible =
          acknowledged
              || (lease.heard && (receiving || (mayBeAlone && nowUs - servedAtUs < LIMIT_US)));
      if (credible
          && lease.heardHolderId != HeadAssignment.VACANT
          && lease.queriedAtUs > servedAtUs + OVERDUE_US / 2
          && timer.pollDeadline(lease.queriedAtUs + QUERY_INTERVAL_US)) {
        overdue.add(lease);
        expired |=
            timer.pollDeadline(
                Math.max(
                    servedAtUs + EXPIRY_US + delayUs, lease.queriedAtUs + 2 * QUERY_INTERVAL_US));
      }
    }
    if (!expired) {
      return null;
    }
    // Ranks choose different leases, in case they miss each other's announcements.
    LeaseView.Lease lease = overdue.get(rank % overdue.size());
    lease.holderId = sender.getPhoneId();
    lease.renewedAtUs = nowUs;
    lease.reportedAtUs = Times.NEVER_US;
    repeatCount = 2;
    sendReport(0, false);
    return new Takeover(view.leases.indexOf(lease), lease.heardHolderId, acknowledged);
  }
}
