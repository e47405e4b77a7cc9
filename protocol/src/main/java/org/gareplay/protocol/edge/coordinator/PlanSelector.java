package org.gareplay.protocol.edge.coordinator;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.airtime.PlanningModel;
import org.gareplay.protocol.airtime.SlotAssigner;
import org.gareplay.protocol.airtime.Zone;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.time.Times;
import org.jspecify.annotations.Nullable;

/**
 * Corrects a zone's rate and reuse. Signal strengths and delivery suggest a plan; the delivery that
 * is then measured decides whether it stays.
 */
final class PlanSelector {
  /** Senders of one slot start this many radio ranges apart. */
  private static final double REUSE_RANGE_FACTOR = 2.2;

  /** Two senders may be nearer, because each has only one interferer. */
  private static final double PAIR_RANGE_FACTOR = 1.8;

  /**
   * The median phone's share of the frames at the best reuse, for path-loss exponents of 3 to 4.
   */
  private static final double REUSE_SHARE = 0.36;

  /** Above this, a shorter cycle lost as much to interference as it gained. */
  private static final double MIN_REUSE_SHARE = 0.21;

  /** The most that a cluster downloads of the top renditions to fill its slot. */
  private static final double MAX_TOWER_COPIES = 0.19;

  /** Where the top renditions need more than this multiple of the capacity, video comes first. */
  private static final double MAX_DEMAND = 2.5;

  /** A plan that promises or delivers less gain than this is not worth a change. */
  private static final double MIN_GAIN = 1.05;

  /** A trial needs more promised gain, because it may cost a group of pictures. */
  private static final double TRIAL_GAIN = 1.2;

  /** Plans are tried only while the top renditions need this share of the capacity. */
  private static final double TRIAL_DEMAND = 0.85;

  /** By this age of a plan, most phones have reported a second or more of it. */
  private static final long SETTLING_US = 2_500_000;

  /** A plan that has sufficed is given up only after it has fallen short for this long. */
  private static final long PASSING_US = 15_000_000;

  /** A plan that has lost against its predecessor is not tried again for this long. */
  private static final long REJECTION_US = 60_000_000;

  private final int blockCount;
  private final RadioProfile radio;
  private final Map<AirtimePlan, Long> rejectedAtUsByPlan = new HashMap<>();
  private long changedAtUs = Times.FOREVER_US;
  private long constrainedSinceUs = Times.FOREVER_US;

  /** Grows with each trial that loses, because each one disturbs the video. */
  private long trialIntervalUs = SETTLING_US;

  private long nextTrialUs = Times.NEVER_US;
  private boolean everSufficed;
  private boolean rateSuggested;
  private long reuseRejectedAtUs = Times.NEVER_US;

  /** The plan to return to, until the current one has been judged. */
  private @Nullable AirtimePlan previousPlan;

  private @Nullable Delivery previousDelivery;

  PlanSelector(int blockCount, RadioProfile radio) {
    this.blockCount = blockCount;
    this.radio = radio;
  }

  static AirtimePlan createFirstPlan(Zone zone, RadioProfile radio) {
    SlotAssigner assigner = new SlotAssigner(zone.blocks());
    double rangeM = PlanningModel.getRangeM(radio);
    int pairSlotCount =
        Math.max(
            (zone.blocks().size() + 1) / 2, assigner.findSlotCount(PAIR_RANGE_FACTOR * rangeM));
    int slotCount = Math.min(pairSlotCount, assigner.findSlotCount(REUSE_RANGE_FACTOR * rangeM));
    return AirtimePlan.createPlan(
        radio,
        slotCount,
        slotCount < zone.blocks().size(),
        radio.limitRate(AirtimePlan.BASE_RATE),
        radio.maxPowerDbm());
  }

  /**
   * Returns the plan to follow from now on.
   *
   * @param delivery null while {@code plan} is unmeasured
   * @param topKbps the bitrate of the top renditions, for which the radio has {@code capacityKbps}
   */
  AirtimePlan selectPlan(
      long nowUs,
      AirtimePlan plan,
      @Nullable Delivery delivery,
      double topKbps,
      double capacityKbps,
      Collection<ZoneReport> reports) {
    if (delivery == null) {
      return plan;
    }
    double demand = topKbps / capacityKbps;
    constrainedSinceUs =
        demand > TRIAL_DEMAND ? Math.min(constrainedSinceUs, nowUs) : Times.FOREVER_US;
    // Trials would hinder the renditions in following a disturbance that passes.
    boolean constrained =
        nowUs - constrainedSinceUs >= (everSufficed ? PASSING_US : 0) && nowUs >= nextTrialUs;
    everSufficed |=
        changedAtUs != Times.FOREVER_US
            && nowUs - changedAtUs > SETTLING_US
            && demand < TRIAL_DEMAND / TRIAL_GAIN;
    changedAtUs = Math.min(changedAtUs, nowUs);
    if (!rateSuggested && !plan.spatialReuse() && getSuccessShare(plan.rate(), reports) > 0) {
      // While heads and clocks settle, delivery says little; signal strengths do.
      rateSuggested = true;
      changedAtUs = nowUs;
      return suggestRate(plan, delivery, false, reports);
    }
    if (nowUs - changedAtUs < SETTLING_US) {
      return plan;
    }
    AirtimePlan previous = previousPlan;
    if (previous != null
        && previousDelivery != null
        && getKbps(plan, delivery) < getKbps(previous, previousDelivery)) {
      rejectedAtUsByPlan.put(plan, nowUs);
      reuseRejectedAtUs = plan.slotCount() == previous.slotCount() ? reuseRejectedAtUs : nowUs;
      previousPlan = null;
      changedAtUs = nowUs;
      trialIntervalUs = Math.min(REJECTION_US, 3 * trialIntervalUs);
      nextTrialUs = nowUs + trialIntervalUs;
      return previous;
    }
    rejectedAtUsByPlan.values().removeIf(rejectedAtUs -> nowUs - rejectedAtUs > REJECTION_US);
    AirtimePlan next =
        constrained && nowUs - reuseRejectedAtUs > REJECTION_US
            ? suggestReuse(plan, delivery, topKbps, demand)
            : plan;
    next =
        next.equals(plan) && !plan.spatialReuse()
            ? suggestRate(plan, delivery, constrained, reports)
            : next;
    AirtimePlan longer = plan.withLongTurns(radio);
    if (next.equals(plan) && constrained && !rejectedAtUsByPlan.containsKey(longer)) {
      next = longer;
    }
    previousPlan = next.equals(plan) ? null : plan;
    previousDelivery = delivery;
    changedAtUs = next.equals(plan) ? changedAtUs : nowUs;
    return next;
  }

  private double getKbps(AirtimePlan plan, Delivery delivery) {
    return delivery.proactiveShare() * delivery.usableShare() * plan.getChannelKbps(radio);
  }

  /**
   * Phones that hear few of the slots need a shorter cycle; heads that keep deferring, a longer
   * one.
   */
  private AirtimePlan suggestReuse(
      AirtimePlan plan, Delivery delivery, double topKbps, double demand) {
    int slotCount = plan.slotCount();
    double minSlotCount =
        Math.min(
            plan.getChannelKbps(radio) / (MAX_TOWER_COPIES * topKbps),
            slotCount * MAX_DEMAND / demand);
    if (delivery.medianShare() < MIN_REUSE_SHARE
        && plan.rate().compareTo(AirtimePlan.BASE_RATE) <= 0) {
      slotCount =
          Math.min(
              slotCount,
              (int)
                  Math.ceil(
                      Math.max(minSlotCount, slotCount * delivery.medianShare() / REUSE_SHARE)));
    } else if (TRIAL_GAIN * delivery.usableShare() < 1 && delivery.medianShare() > REUSE_SHARE) {
      slotCount =
          (int) Math.min(blockCount, Math.ceil(TRIAL_GAIN * slotCount / delivery.usableShare()));
    }
    return slotCount == plan.slotCount()
        ? plan
        : AirtimePlan.createPlan(
            radio,
            slotCount,
            slotCount < blockCount,
            radio.limitRate(AirtimePlan.BASE_RATE),
            plan.powerDbm());
  }

  /**
   * Returns the rate that the signal strengths favour. Under spatial reuse they say nothing,
   * because interference sets the rate.
   */
  private AirtimePlan suggestRate(
      AirtimePlan plan, Delivery delivery, boolean constrained, Collection<ZoneReport> reports) {
    AirtimePlan best = plan;
    boolean longTurns = plan.equals(plan.withLongTurns(radio));
    double bestKbps = MIN_GAIN * getKbps(plan, delivery);
    for (Rate rate : Rate.values()) {
      AirtimePlan candidate =
          AirtimePlan.createPlan(radio, plan.slotCount(), false, rate, plan.powerDbm());
      candidate = longTurns ? candidate.withLongTurns(radio) : candidate;
      double kbps = getKbps(candidate, predictDelivery(plan, candidate, delivery, reports));
      int step =
          Arrays.asList(Rate.values()).indexOf(rate)
              - Arrays.asList(Rate.values()).indexOf(plan.rate());
      if (constrained && step == -1 && rate.compareTo(AirtimePlan.BASE_RATE) >= 0) {
        // Readings may be too high, so a lower rate may deliver as much as in a good cluster.
        kbps = Math.max(kbps, getKbps(candidate, Delivery.assumeDelivery(candidate)) / TRIAL_GAIN);
      }
      if (constrained && step == 1) {
        // Repair makes up for part of what the weakest phones would lose.
        kbps *= MIN_GAIN * MIN_GAIN;
      }
      boolean known =
          getSuccessShare(plan.rate(), reports) > 0 || (constrained && Math.abs(step) == 1);
      if (known
          && radio.limitRate(rate) == rate
          && kbps > bestKbps
          && !rejectedAtUsByPlan.containsKey(candidate)) {
        best = candidate;
        bestKbps = kbps;
      }
    }
    return best;
  }

  /** Returns the delivery to assume for {@code next} until it has been measured. */
  Delivery predictDelivery(
      AirtimePlan plan, AirtimePlan next, Delivery delivery, Collection<ZoneReport> reports) {
    double success = getSuccessShare(plan.rate(), reports);
    if (next.slotCount() != plan.slotCount()) {
      // A shorter cycle gains in proportion at best, and nothing at worst.
      return delivery.scaleShares(
          Math.sqrt(Math.max(1, (double) plan.slotCount() / next.slotCount())));
    }
    return success == 0
        ? delivery
        : delivery.scaleShares(Math.max(0.01, getSuccessShare(next.rate(), reports)) / success);
  }

  /**
   * Returns the share of frames that are strong enough for {@code rate}, or 0 if that is unknown.
   */
  private static double getSuccessShare(Rate rate, Collection<ZoneReport> reports) {
    int index = Arrays.asList(Rate.values()).indexOf(rate);
    return reports.stream()
        .filter(report -> !report.successPercents().isEmpty())
        .mapToDouble(report -> report.successPercents().get(index) / 100.0)
        .average()
        .orElse(0);
  }
}
