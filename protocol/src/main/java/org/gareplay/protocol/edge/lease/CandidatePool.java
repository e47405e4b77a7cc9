package org.gareplay.protocol.edge.lease;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/** The enrolled phones of one cluster, ranked for head duty, with the best kept as standbys. */
final class CandidatePool {
  /** Duty rotates after about this long. A failed phone ranks behind all others for as long. */
  private static final long TERM_US = 48_000_000;

  /** A full battery is worth a term of duty, and so are 2.5 dB of radio centrality. */
  private static final double TERMS_PER_SPREAD_DB = 0.4;

  /** Limits the advantage that a phone can claim; the best seat of a block has less. */
  private static final double MAX_CENTRALITY_DB = 8;

  final List<Session> sessions = new ArrayList<>();

  /** In the order in which they take over. */
  final List<Session> standbys = new ArrayList<>();

  private final Downlink downlink;
  private final Predicate<Session> isHead;
  private double meanSpreadDb;

  CandidatePool(Downlink downlink, Predicate<Session> isHead) {
    this.downlink = downlink;
    this.isHead = isHead;
  }

  /** Ranks the reasons not to appoint a phone. Each outweighs all later ones together. */
  private int getTier(long nowUs, Session session) {
    boolean member = !isHead.test(session);
    boolean[] drawbacks = {
      member && session.status.claim() != null,
      session.hasLowBattery(),
      session.isDisplaced(),
      member && session.isRemote(),
      session.visitor,
      member && nowUs - session.failedAtUs < TERM_US
    };
    int tier = 0;
    for (boolean drawback : drawbacks) {
      tier = 2 * tier + (drawback ? 1 : 0);
    }
    return tier;
  }

  /** Returns the cost of giving duty to a phone within its tier, in terms. */
  private double getCost(long nowUs, Session session) {
    double spreadDb = session.status.radio().spreadDb();
    double centralityDb = spreadDb == 0 ? 0 : Math.min(MAX_CENTRALITY_DB, meanSpreadDb - spreadDb);
    // Among failed phones, the one that failed first has most likely recovered.
    double penaltyUs = 16.0 * Math.max(0, TERM_US - (nowUs - session.failedAtUs));
    return (session.headDutyUs + (isHead.test(session) ? 0 : penaltyUs)) / TERM_US
        - Math.min(100, session.status.batteryPercent()) / 100.0
        - TERMS_PER_SPREAD_DB * centralityDb;
  }

  /** Returns the order from the best phone to the worst. */
  Comparator<Session> getOrder(long nowUs) {
    return Comparator.<Session>comparingInt(session -> getTier(nowUs, session))
        .thenComparingDouble(session -> getCost(nowUs, session));
  }

  /** Returns whether {@code candidate} is better by a tier or by a whole term. */
  boolean isClearlyBetter(long nowUs, Session candidate, Session incumbent) {
    int difference = getTier(nowUs, candidate) - getTier(nowUs, incumbent);
    return difference < 0
        || (difference == 0 && getCost(nowUs, candidate) + 1 < getCost(nowUs, incumbent));
  }

  private boolean isWilling(Session session) {
    return session.status.headDutyAllowed() && !isHead.test(session);
  }

  /**
   * Returns the best phone that was heard after {@code heardAfterUs}. Unless {@code urgent}, it is
   * a standby, and none of a better tier is left to wait for.
   */
  @Nullable Session findCandidate(
      long nowUs, long heardAfterUs, boolean urgent, Predicate<Session> condition) {
    Predicate<Session> eligible =
        session ->
            session.heardAtUs > heardAfterUs && isWilling(session) && condition.test(session);
    for (Session standby : standbys) {
      if (eligible.test(standby) && getTier(nowUs, standby) <= getTier(nowUs, standbys.get(0))) {
        return standby;
      }
    }
    return urgent ? sessions.stream().filter(eligible).min(getOrder(nowUs)).orElse(null) : null;
  }

  /** Replaces the standbys that are silent, hear no peer, or are clearly worse than a member. */
  void updateStandbys(long nowUs) {
    meanSpreadDb =
        sessions.stream()
            .mapToDouble(session -> session.status.radio().spreadDb())
            .filter(spreadDb -> spreadDb > 0)
            .average()
            .orElse(0);
    for (Session standby : new ArrayList<>(standbys)) {
      long timeoutUs =
          FailoverBudget.LIMIT_US
              + Heartbeat.STANDBY_INTERVAL_US
              + standby.roundTrip.getTimeoutUs();
      if (nowUs - Math.max(standby.heardPeerAtUs, standby.dutySinceUs) > 2 * timeoutUs) {
        standby.failedAtUs = nowUs;
      }
      if (!isWilling(standby)
          || standby.isDisplaced()
          || nowUs - Math.max(standby.heardAtUs, standby.dutySinceUs) > timeoutUs) {
        removeStandby(nowUs, standby);
      }
    }
    Comparator<Session> order = getOrder(nowUs);
    for (int count = 0; count < HeadAssignment.MAX_STANDBY_COUNT; count++) {
      Session best =
          sessions.stream()
              .filter(session -> session.status.claim() == null && !session.isStatusPending())
              .filter(
                  session ->
                      isWilling(session) && !session.isDisplaced() && !standbys.contains(session))
              .min(order)
              .orElse(null);
      if (best == null) {
        break;
      }
      if (standbys.size() == HeadAssignment.MAX_STANDBY_COUNT) {
        Session worst = Collections.max(standbys, order);
        if (!isClearlyBetter(nowUs, best, worst)) {
          break;
        }
        removeStandby(nowUs, worst);
      }
      best.dutySinceUs = nowUs;
      standbys.add(best);
    }
    // The sort is stable, so assignments change only with the tiers and failures.
    standbys.sort(
        Comparator.<Session>comparingInt(session -> getTier(nowUs, session))
            .thenComparingLong(session -> session.failedAtUs));
  }

  /** Makes a dismissed head a standby at once, if the cluster has too few phones to wait. */
  void restoreStandby(long nowUs, Session session) {
    if (sessions.size() <= HeadAssignment.MAX_STANDBY_COUNT
        && isWilling(session)
        && !session.isDisplaced()
        && !standbys.contains(session)) {
      session.dutySinceUs = nowUs;
      standbys.add(session);
    }
  }

  private void removeStandby(long nowUs, Session standby) {
    standbys.remove(standby);
    downlink.sendDismissal(nowUs, standby);
  }

  /** Asks the members for proof of life. */
  void pollMembers(long nowUs) {
    for (Session session : sessions) {
      if (isWilling(session)
          && nowUs - Math.max(session.heardAtUs, session.statusRequestedAtUs)
              > 2 * Heartbeat.STANDBY_INTERVAL_US) {
        downlink.requestStatus(nowUs, session);
      }
    }
  }
}
