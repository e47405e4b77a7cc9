package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;
import static org.gareplay.protocol.tower.UplinkMessage.Status.LOW_BATTERY_PERCENT;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.time.FailoverBudget;
import org.gareplay.protocol.tower.DownlinkMessage.HeadAssignment;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.jspecify.annotations.Nullable;

/** The enrolled phones of one cluster, ranked for head duty, with the best kept as standbys. */
final class CandidatePool {
  /** Duty of this length costs a handover. A failed phone ranks last for as long. */
  private static final long TERM_US = 90_000_000;

  /** While downlinks limit a recovery, one that is a third faster is worth a handover. */
  private static final double DOWNLINK_WEIGHT = 3;

  /** Limits the advantage that a phone can claim for its downlink. */
  private static final double MAX_DOWNLINK_RATIO = 3;

  /** A change of standbys costs only messages, so it needs less advantage than a handover. */
  private static final double STANDBY_MARGIN = 0.2;

  /** The cost of the smallest drawback, which no strength or past duty outweighs. */
  private static final double DRAWBACK_COST = 1000;

  final List<Session> sessions = new ArrayList<>();

  /** The phones on duty that are no heads, in the order in which they take over. */
  final List<Candidate> standbys = new ArrayList<>();

  final StrengthSurvey strengths;
  private final List<Candidate> heads = new ArrayList<>();
  private final Map<Integer, Candidate> candidatesByPhoneId = new LinkedHashMap<>();
  private final Downlink downlink;
  private boolean downlinkLimited;

  CandidatePool(Downlink downlink) {
    this.downlink = downlink;
    strengths = new StrengthSurvey(downlink);
  }

  void addSession(Session session) {
    sessions.add(session);
    candidatesByPhoneId.put(session.phoneId, new Candidate(session));
  }

  void removeSession(Session session) {
    sessions.remove(session);
    standbys.remove(candidatesByPhoneId.remove(session.phoneId));
  }

  @Nullable Candidate findCandidate(int phoneId) {
    return candidatesByPhoneId.get(phoneId);
  }

  Candidate getCandidate(Session session) {
    return Objects.requireNonNull(findCandidate(session.phoneId));
  }

  Stream<Candidate> streamPhonesOnDuty() {
    return Stream.concat(heads.stream(), standbys.stream());
  }

  void setDuty(long nowUs, Candidate candidate, Duty duty) {
    if (duty != Duty.STAND_IN || candidate.getDuty() != Duty.STANDBY) {
      (candidate.getDuty() == Duty.HEAD ? heads : standbys).remove(candidate);
      if (duty != Duty.MEMBER) {
        (duty == Duty.HEAD ? heads : standbys).add(candidate);
      }
    }
    candidate.setDuty(nowUs, duty);
  }

  void dismissPhone(long nowUs, Candidate candidate) {
    setDuty(nowUs, candidate, Duty.MEMBER);
    if (!candidate.hasDeparted()) {
      downlink.sendDismissal(nowUs, candidate.session);
    }
  }

  /** Returns the cost of giving duty to a phone. A difference of 1 is worth a handover. */
  double getCost(long nowUs, Candidate candidate) {
    Session session = candidate.session;
    boolean head = candidate.getDuty() == Duty.HEAD;
    long penaltyUs = head ? 0 : Math.max(0, TERM_US - (nowUs - session.dutyRecord.getFailedAtUs()));
    // Each drawback outweighs all later ones together.
    boolean[] drawbacks = {
      !session.getStatus().headDutyAllowed(),
      isClaimingFalsely(candidate),
      session.hasLowBattery(),
      session.isDisplaced(),
      session.isRemote(),
      session.isVisitor(),
      penaltyUs > 0
    };
    // A quarter of a battery costs a handover, and each further halving doubles that.
    int batteryPercent = session.getStatus().batteryPercent();
    int tier = 0;
    for (boolean drawback : drawbacks) {
      tier = 2 * tier + (drawback ? 1 : 0);
    }
    return DRAWBACK_COST * (tier + penaltyUs / (2.0 * TERM_US))
        + (double) session.dutyRecord.getDutyUs(nowUs) / TERM_US
        + 25.0 / Math.max(LOW_BATTERY_PERCENT, Math.min(100, batteryPercent))
        - strengths.getStrength(candidate)
        - getDownlinkAdvantage(session);
  }

  /** Sets whether the heads' downlinks limit a recovery, which makes faster phones better heads. */
  void setDownlinkLimited(boolean downlinkLimited) {
    this.downlinkLimited = downlinkLimited;
  }

  /** Compares a downlink with the slowest head's. An unmeasured one has no advantage. */
  private double getDownlinkAdvantage(Session session) {
    if (!downlinkLimited) {
      return 0;
    }
    int slowestKbps =
        heads.stream()
            .mapToInt(head -> head.session.getStatus().radio().downlinkKbps())
            .filter(kbps -> kbps > 0)
            .min()
            .orElse(Integer.MAX_VALUE);
    double ratio = (double) session.getStatus().radio().downlinkKbps() / slowestKbps;
    return DOWNLINK_WEIGHT * (Math.max(1, Math.min(MAX_DOWNLINK_RATIO, ratio)) - 1);
  }

  private static boolean isClaimingFalsely(Candidate candidate) {
    return !candidate.getDuty().isTransmitting()
        && !candidate.isDismissalPending()
        && candidate.session.getStatus().claim() != null;
  }

  /** Returns the best standby that still reports and meets {@code condition}. */
  @Nullable Candidate findStandby(long nowUs, Predicate<Candidate> condition) {
    return standbys.stream()
        .filter(standby -> standby.getDuty() == Duty.STANDBY && isWilling(standby))
        .filter(
            standby -> nowUs - standby.session.getHeardAtUs() < 2 * Heartbeat.STANDBY_INTERVAL_US)
        .filter(condition)
        .min(
            Comparator.comparing((Candidate standby) -> !standby.isReady())
                .thenComparing(standby -> standby.isDraining(nowUs))
                .thenComparing(Candidate::isRadioSilent)
                .thenComparingDouble(standby -> getCost(nowUs, standby)))
        .orElse(null);
  }

  private static boolean isWilling(Candidate candidate) {
    return candidate.session.getStatus().headDutyAllowed();
  }

  private Stream<Candidate> streamAvailableMembers() {
    return candidatesByPhoneId.values().stream()
        .filter(member -> member.getDuty() == Duty.MEMBER && isWilling(member))
        .filter(member -> !member.session.isStatusPending());
  }

  /** Returns whether any phone that still reports is no sender. */
  boolean hasIdlePhone(long nowUs) {
    return hasAvailableMember()
        || standbys.stream()
            .anyMatch(
                phone ->
                    phone.getDuty() == Duty.STANDBY
                        && nowUs - phone.session.getHeardAtUs() < FailoverBudget.SILENCE_US);
  }

  boolean hasAvailableMember() {
    return streamAvailableMembers().findAny().isPresent();
  }

  /** Makes every member a standby, because none of the standbys has replaced a lost sender. */
  void recruitMembers(long nowUs) {
    streamAvailableMembers().forEach(member -> setDuty(nowUs, member, Duty.STANDBY));
  }

  /** Dismisses the standbys that are silent or surplus, and those that a member beats. */
  void updateStandbys(long nowUs, boolean keepSurplus) {
    if (sessions.size() == heads.size()) {
      return;
    }
    for (Candidate standby : new ArrayList<>(standbys)) {
      Session session = standby.session;
      long sinceUs = Math.max(standby.getDutySinceUs(), session.getHeardAtUs());
      long timeoutUs = LIMIT_US + Heartbeat.STANDBY_INTERVAL_US + session.roundTrip.getTimeoutUs();
      if (standby.getReportedAtUs() - Math.max(standby.getDutySinceUs(), standby.getReceivingAtUs())
          > 2 * LIMIT_US) {
        session.dutyRecord.recordFailure(nowUs);
      }
      if (standby.getDuty() == Duty.STANDBY
          && (!isWilling(standby) || nowUs - sinceUs > timeoutUs)) {
        dismissPhone(nowUs, standby);
      }
    }
    Comparator<Candidate> order = Comparator.comparingDouble(phone -> getCost(nowUs, phone));
    for (int count = 0; count < sessions.size(); count++) {
      Candidate best = streamAvailableMembers().min(order).orElse(null);
      Candidate worst =
          standbys.stream()
              .filter(phone -> phone.getDuty() == Duty.STANDBY && !phone.isDraining(nowUs))
              .max(order)
              .orElse(null);
      int surplusCount = standbys.size() - HeadAssignment.MAX_STANDBY_COUNT;
      if (best != null && surplusCount < 0) {
        setDuty(nowUs, best, Duty.STANDBY);
      } else if (worst != null
          && !keepSurplus
          && (surplusCount > 0
              || (best != null && getCost(nowUs, best) + STANDBY_MARGIN < getCost(nowUs, worst)))) {
        dismissPhone(nowUs, worst);
      } else {
        break;
      }
    }
    // The sort is stable, so the ranks change only with the drawbacks.
    standbys.sort(Comparator.comparingLong(standby -> getTier(nowUs, standby)));
  }

  /** Has the phones measured that may beat a head. */
  void requestProbes(long nowUs) {
    Map<Candidate, Double> costs = new LinkedHashMap<>();
    candidatesByPhoneId.values().forEach(phone -> costs.put(phone, getCost(nowUs, phone)));
    strengths.requestProbes(
        nowUs, costs.keySet(), heads, phone -> Objects.requireNonNull(costs.get(phone)));
  }

  /** Returns the rank of a phone's drawbacks. */
  long getTier(long nowUs, Candidate candidate) {
    return Math.round(getCost(nowUs, candidate) / DRAWBACK_COST);
  }
}
