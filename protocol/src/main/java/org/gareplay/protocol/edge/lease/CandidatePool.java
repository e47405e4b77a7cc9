package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.admission.DownloaderBudget;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.Times;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.jspecify.annotations.Nullable;

/** The enrolled phones of one cluster, ranked for head duty, with the best kept as standbys. */
final class CandidatePool {
  private static final int STANDBY_COUNT = 5;
  private static final int POLL_COUNT = 24;
  private static final long POLL_TIMEOUT_US = 120_000;

  /** A phone heard within this time is presumed alive. */
  private static final long LIVENESS_US =
      DownlinkMessage.MemberAssignment.STANDBY_STATUS_INTERVAL_US + 100_000;

  /** A phone heard within this time has outlived a head that is found silent now. */
  private static final long STRICT_LIVENESS_US = 80_000;

  private static final double SCORE_PER_SPREAD_DB = 0.08;
  private static final double SCORE_PER_DUTY_SECOND = 1.0 / 240;
  private static final double FAILURE_PENALTY = 10;

  /** Exceeds every failure penalty: heads that have left their block serve none of its phones. */
  private static final double DISPLACEMENT_PENALTY = 160;

  /** A phone far from the heads would join them with a stripe that their listeners never hear. */
  private static final double REMOTENESS_PENALTY = 80;

  /** The score of one tier exceeds all other differences. */
  private static final double TIER_PENALTY = 400;

  private static final int LOW_BATTERY_TIER = 1;
  private static final int UNCHECKED_TIER = 2;
  private static final int UNFIT_TIER = 4;

  /** Radios fail together, so for this long after a failure an unchecked radio is doubtful. */
  private static final long RADIO_DOUBT_US = 1_500_000;

  private static final long RADIO_FAILURE_TIMEOUT_US = 30_000_000;

  private final Downlink downlink;
  private final DownloaderBudget downloaders;
  private final List<Session> sessions = new ArrayList<>();
  private double meanSpreadDb;
  private long radioFailedAtUs = Times.NEVER_US;

  CandidatePool(Downlink downlink, DownloaderBudget downloaders) {
    this.downlink = downlink;
    this.downloaders = downloaders;
  }

  List<Session> getSessions() {
    return sessions;
  }

  /** Scores battery, radio centrality, placement, past duty and past failures. */
  double getScore(long nowUs, Session session) {
    double spreadDb = session.status.radio().spreadDb();
    double centralityDb = spreadDb == 0 ? 0 : Math.min(8, meanSpreadDb - spreadDb);
    return 0.002 * Math.min(100, session.status.batteryPercent())
        + SCORE_PER_SPREAD_DB * centralityDb
        - (session.isDisplaced() ? DISPLACEMENT_PENALTY : 0)
        - SCORE_PER_DUTY_SECOND * session.headDutyUs / 1e6
        - (nowUs < session.penalisedUntilUs
            ? FAILURE_PENALTY + (session.penalisedUntilUs - nowUs) / 1e6
            : 0);
  }

  double getCandidateScore(long nowUs, Session session) {
    return getScore(nowUs, session)
        - (session.isRemote() ? REMOTENESS_PENALTY : 0)
        - TIER_PENALTY * getTier(nowUs, session);
  }

  double getHeadScore(long nowUs, Session session) {
    return session.status.headDutyAllowed()
        ? getScore(nowUs, session) - (session.hasLowBattery() ? TIER_PENALTY * LOW_BATTERY_TIER : 0)
        : Double.NEGATIVE_INFINITY;
  }

  /** Sums the reasons against a member. It is appointed only if no member has a lower tier. */
  private int getTier(long nowUs, Session session) {
    boolean unchecked =
        nowUs - radioFailedAtUs < RADIO_DOUBT_US
            && nowUs - session.radioPassedAtUs > RADIO_DOUBT_US;
    return (session.hasLowBattery() ? LOW_BATTERY_TIER : 0)
        + (unchecked ? UNCHECKED_TIER : 0)
        + (isUnfit(nowUs, session) ? UNFIT_TIER : 0);
  }

  void recordRadioResult(long nowUs, Session session, boolean passed) {
    session.radioPassedAtUs = passed ? nowUs : Times.NEVER_US;
    session.radioFailedAtUs = passed ? Times.NEVER_US : nowUs;
    radioFailedAtUs = Math.max(radioFailedAtUs, session.radioFailedAtUs);
  }

  /** Returns whether the member's radio has failed, or it claims to be a head. */
  private static boolean isUnfit(long nowUs, Session session) {
    return nowUs - session.radioFailedAtUs < RADIO_FAILURE_TIMEOUT_US
        || session.status.claim() != null;
  }

  /** Returns the best phone that is known to be alive. */
  @Nullable Session findCandidate(long nowUs, Predicate<Session> isHead) {
    return findBestMember(nowUs, isHead, LIVENESS_US);
  }

  /** Returns a candidate for a vacancy. A dead one would hold a downloader slot for a second. */
  @Nullable Session findReplacement(long nowUs, Predicate<Session> isHead) {
    Session best =
        findBestMember(nowUs, isHead, downloaders.isNearLimit() ? STRICT_LIVENESS_US : LIVENESS_US);
    return best != null
            && mayHaveMember(nowUs, isHead, member -> getTier(nowUs, member) < getTier(nowUs, best))
        ? null
        : best;
  }

  /** Returns whether a member may exist that has not already failed as a head with this radio. */
  boolean mayHaveUntriedMember(long nowUs, Predicate<Session> isHead) {
    return mayHaveMember(
        nowUs, isHead, member -> !isUnfit(nowUs, member) || nowUs >= member.penalisedUntilUs);
  }

  /** Returns whether a matching member exists that has not left a status request unanswered. */
  private boolean mayHaveMember(
      long nowUs, Predicate<Session> isHead, Predicate<Session> condition) {
    return sessions.stream()
        .anyMatch(
            session ->
                session.status.headDutyAllowed()
                    && !isHead.test(session)
                    && condition.test(session)
                    && (!session.isStatusPending()
                        || nowUs - session.statusRequestedAtUs
                            < Math.max(POLL_TIMEOUT_US, session.roundTrip.getSmoothedUs())));
  }

  private @Nullable Session findBestMember(long nowUs, Predicate<Session> isHead, long livenessUs) {
    Session best = null;
    for (Session session : sessions) {
      if (nowUs - session.heardAtUs < livenessUs
          && !session.isStatusPending()
          && session.status.headDutyAllowed()
          && !isHead.test(session)
          && (best == null || getCandidateScore(nowUs, session) > getCandidateScore(nowUs, best))) {
        best = session;
      }
    }
    return best;
  }

  /** Makes the best phones standbys, and replaces standbys that have stopped reporting. */
  void updateStandbys(long nowUs, Predicate<Session> isHead) {
    meanSpreadDb =
        sessions.stream()
            .mapToDouble(session -> session.status.radio().spreadDb())
            .filter(spreadDb -> spreadDb > 0)
            .average()
            .orElse(0);
    List<Session> ranked = rankMembers(nowUs, isHead);
    List<Session> standbys = ranked.subList(0, Math.min(STANDBY_COUNT, ranked.size()));
    for (Session session : sessions) {
      boolean standby = standbys.contains(session);
      if (standby != (session.standbySinceUs != Times.NEVER_US)) {
        session.standbySinceUs = standby ? nowUs : Times.NEVER_US;
        downlink.sendMessage(session.connectionId, new DownlinkMessage.MemberAssignment(standby));
      }
    }
  }

  /** Returns whether a live standby has been listening long enough to have heard a working head. */
  boolean hasEstablishedStandby(long nowUs) {
    return sessions.stream()
        .anyMatch(
            session ->
                session.standbySinceUs != Times.NEVER_US
                    && nowUs - session.standbySinceUs > 2 * LIVENESS_US
                    && nowUs - session.heardAtUs < LIVENESS_US);
  }

  boolean hasWillingMember(long nowUs, Predicate<Session> isHead) {
    return !rankMembers(nowUs, isHead).isEmpty();
  }

  /** Asks the best members for proof of life; none of them is a candidate until it answers. */
  void pollMembers(long nowUs, Predicate<Session> isHead) {
    listBestMembers(nowUs, isHead).forEach(session -> downlink.requestStatus(nowUs, session));
  }

  List<Session> listBestMembers(long nowUs, Predicate<Session> isHead) {
    List<Session> ranked = rankMembers(nowUs, isHead);
    return ranked.subList(0, Math.min(POLL_COUNT, ranked.size()));
  }

  /** Repeats unanswered status requests, which a short loss of the tower link may have dropped. */
  void pollSilentMembers(long nowUs, Predicate<Session> isHead) {
    sessions.stream()
        .filter(session -> session.isStatusPending() && !isHead.test(session))
        .limit(POLL_COUNT)
        .forEach(
            session ->
                downlink.sendMessage(
                    session.connectionId, new DownlinkMessage.StatusRequest(nowUs)));
  }

  private List<Session> rankMembers(long nowUs, Predicate<Session> isHead) {
    List<Session> ranked = new ArrayList<>();
    for (Session session : sessions) {
      if (session.standbySinceUs != Times.NEVER_US
          && !session.isStatusPending()
          && nowUs - Math.max(session.standbySinceUs, session.heardAtUs)
              > LIVENESS_US
                  + (session.heardAtUs < session.standbySinceUs
                      ? session.roundTrip.getSmoothedUs()
                      : 0)) {
        session.statusRequestedAtUs = nowUs;
      }
      if (session.status.headDutyAllowed() && !session.isStatusPending() && !isHead.test(session)) {
        ranked.add(session);
      }
    }
    ranked.sort(Comparator.comparingDouble(session -> -getCandidateScore(nowUs, session)));
    return ranked;
  }
}
