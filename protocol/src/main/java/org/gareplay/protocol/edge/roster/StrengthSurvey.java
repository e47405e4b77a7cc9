package org.gareplay.protocol.edge.roster;

import static org.gareplay.protocol.time.FailoverBudget.LIMIT_US;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.gareplay.protocol.edge.session.Downlink;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.Duty;
import org.gareplay.protocol.tower.UplinkMessage.Reach;
import org.jspecify.annotations.Nullable;

/**
 * Finds the phones of one cluster that are heard best. Every status shows a phone's reception. The
 * phones that could then beat a head have their transmitters measured against one reference head.
 * See journal/strong-heads.md.
 */
final class StrengthSurvey {
  /** Per review, which is about one turn of the reference head in a full bowl. */
  private static final int REQUEST_COUNT = 8;

  /** Per phone: two probes that agree, an outlier, and two that are lost. */
  private static final int MAX_REQUEST_COUNT = 5;

  /** Fans move, so an older probe may be repeated. */
  private static final long MAX_PROBE_AGE_US = 360 * LIMIT_US;

  /** Few transmitters are stronger than the mean by more. */
  private static final double MAX_GAIN_DB = 3;

  /**
   * If this many phones' first probes deviate from their mean by less than {@link
   * #MAX_UNIFORM_DEVIATION_DB} on average, the transmitters are alike and no search is worth its
   * airtime.
   */
  private static final int MIN_UNIFORM_SAMPLE_COUNT = 24;

  /** The error of a probe alone gives about 0.4 dB, and transmitters within 3 dB about 1.5. */
  private static final double MAX_UNIFORM_DEVIATION_DB = 1;

  /** Among fewer senders probes cost little, so the search for a rare strong phone continues. */
  private static final int MIN_CROWDED_SENDER_COUNT = 50;

  /** On a full channel, a probe's level already shows most of the body loss. */
  private static final double PROBED_REACH_WEIGHT = 0.5;

  /** The error of a measurement, squared: rounding, and the shadowing of a link to one sender. */
  private static final double MIN_VARIANCE = 0.1;

  private static final double SENDER_VARIANCE = 27;

  /** A phone that misses a handover by less may reach it with its next probe. */
  private static final double COST_MARGIN = 0.5;

  /** Honest phones of one cluster hear at most twice or half as many senders as its mean. */
  private static final double MAX_STEP_DB = 9;

  /** Older statuses are rare enough to have waited in a stall. */
  private static final int EPOCH_COUNT = 8;

  private final Downlink downlink;
  private final Map<Long, Strength.Mean> reachMeansByEpoch = new HashMap<>();
  private final Strength.Mean gainMean = new Strength.Mean();
  private final Strength.Mean gainDeviation = new Strength.Mean();
  private @Nullable Candidate reference;
  private double meanReachDb;
  private double senderCount;
  private int reachCount;

  /** The probes that the latest review has requested. */
  private int requestCount;

  /** Twice the error of a strength. It is infinite until a phone has reported its reach. */
  private double hysteresisDb = Double.POSITIVE_INFINITY;

  StrengthSurvey(Downlink downlink) {
    this.downlink = downlink;
  }

  /** Compares a reach with those of the same epoch, because all vary with the channel's load. */
  void addReach(long nowUs, Candidate candidate, Reach reach) {
    long nowEpoch = nowUs / Reach.EPOCH_US;
    long epoch = nowEpoch - ((nowEpoch - reach.epoch()) & Reach.EPOCH_MASK);
    if (reach.senderCount() == 0
        || nowEpoch - epoch > EPOCH_COUNT
        || epoch <= candidate.strength.reachEpoch) {
      return;
    }
    candidate.strength.reachEpoch = epoch;
    // Where noise limits the range, each dB of body loss hides about 8 % of the senders.
    double reachDb = 30 * StrictMath.log10(1 + reach.senderCount());
    // One phone moves the cluster's figures only a little, whatever it claims.
    double sampleDb =
        reachCount == 0
            ? reachDb
            : Math.max(meanReachDb - MAX_STEP_DB, Math.min(meanReachDb + MAX_STEP_DB, reachDb));
    reachCount = Math.min(reachCount + 1, EPOCH_COUNT);
    meanReachDb += (sampleDb - meanReachDb) / reachCount;
    senderCount = Math.max(1, StrictMath.pow(10, meanReachDb / 30) - 1);
    hysteresisDb = 2 * Math.sqrt(MIN_VARIANCE + SENDER_VARIANCE / senderCount);
    reachMeansByEpoch.keySet().removeIf(other -> nowEpoch - other > EPOCH_COUNT);
    candidate.strength.addReach(
        sampleDb, reachMeansByEpoch.computeIfAbsent(epoch, unused -> new Strength.Mean()));
  }

  /** Adds what {@code head} has measured of a probe, if that was requested for it. */
  void addComparison(Candidate head, Candidate candidate, double advantageDb) {
    Strength strength = candidate.strength;
    if (strength.reference == head.strength) {
      strength.reference = null;
      addGain(strength, head.strength.gainDb + advantageDb);
    }
  }

  private void addGain(Strength strength, double sampleDb) {
    if (Double.isNaN(strength.gainDb)) {
      gainMean.addSample(sampleDb);
      gainDeviation.addSample(Math.abs(gainMean.getDeviationDb(sampleDb)));
    }
    strength.addGain(sampleDb);
  }

  /** Returns by how much a phone is heard better than the mean, in units of the hysteresis. */
  double getStrength(Candidate candidate) {
    Strength strength = candidate.strength;
    double strengthDb =
        Double.isNaN(strength.gainDb)
            ? strength.getReachDb()
            : PROBED_REACH_WEIGHT * strength.getReachDb()
                + gainMean.getDeviationDb(strength.gainDb);
    return strengthDb / hysteresisDb;
  }

  /**
   * Returns by how much {@code standby} is stronger than {@code head} in measurements that are not
   * final. The reference also stays while many phones are compared with it.
   */
  double getPreliminaryAdvantage(Candidate standby, Candidate head) {
    return isSettled(standby) && (head != reference || requestCount < REQUEST_COUNT / 2)
        ? 0
        : Math.max(0, getStrength(standby) - getStrength(head));
  }

  /** Returns whether a phone's strength needs no further probe, or gets none. */
  private boolean isSettled(Candidate candidate) {
    return reference == null
        || candidate == reference
        || !hasRssi(candidate)
        || candidate.strength.confirmed
        || candidate.strength.requestCount >= MAX_REQUEST_COUNT;
  }

  /** Requests probes of the phones whose results can change the heads, the most promising first. */
  void requestProbes(
      long nowUs,
      Collection<Candidate> candidates,
      List<Candidate> heads,
      ToDoubleFunction<Candidate> costs) {
    requestCount = 0;
    Candidate head = selectReference(heads, costs);
    if (head == null) {
      return;
    }
    double worstHeadCost = heads.stream().mapToDouble(costs).max().orElse(0);
    double[] sortedCosts = candidates.stream().mapToDouble(costs).sorted().toArray();
    // The cost of the worst head if the best phones held all positions.
    double lastHeadCost = sortedCosts[heads.size() - 1];
    ToDoubleFunction<Candidate> benefits =
        phone -> {
          double cost = costs.applyAsDouble(phone);
          if (phone.strength.probed) {
            boolean promising =
                cost <= lastHeadCost + COST_MARGIN && cost + COST_MARGIN < worstHeadCost;
            return promising ? Double.MAX_VALUE : 0;
          }
          // A head may prove weak enough for a handover, and another phone one of the best.
          double range = isSearchWasteful() ? 0 : MAX_GAIN_DB / hysteresisDb;
          return phone.getDuty() == Duty.HEAD
              ? cost + range - sortedCosts[0] - 1
              : lastHeadCost - cost + range;
        };
    candidates.stream()
        .filter(phone -> isDue(nowUs, phone) && benefits.applyAsDouble(phone) > 0)
        .sorted(Comparator.comparingDouble(benefits).reversed())
        .limit(REQUEST_COUNT)
        .forEachOrdered(phone -> requestProbe(nowUs, phone, head));
  }

  private boolean isSearchWasteful() {
    return senderCount >= MIN_CROWDED_SENDER_COUNT
        && gainDeviation.count >= MIN_UNIFORM_SAMPLE_COUNT
        && gainDeviation.valueDb < MAX_UNIFORM_DEVIATION_DB;
  }

  /** Keeps the reference while it is a head, because each change adds its successor's error. */
  private @Nullable Candidate selectReference(
      List<Candidate> heads, ToDoubleFunction<Candidate> costs) {
    if (heads.size() < 2 || Double.isInfinite(hysteresisDb)) {
      reference = null; // A head that hears no other has no mean sender.
    } else if (!heads.contains(reference)) {
      reference =
          heads.stream()
              .filter(StrengthSurvey::hasRssi)
              .min(
                  Comparator.comparing((Candidate head) -> !head.strength.confirmed)
                      .thenComparing(head -> !head.strength.probed)
                      .thenComparingDouble(costs))
              .orElse(null);
    }
    if (reference != null && Double.isNaN(reference.strength.gainDb)) {
      addGain(reference.strength, gainMean.valueDb);
    }
    return reference;
  }

  private static boolean hasRssi(Candidate phone) {
    return phone.session.getStatus().radio().reach().rssi();
  }

  private boolean isDue(long nowUs, Candidate phone) {
    Strength strength = phone.strength;
    long ageUs = nowUs - strength.requestedAtUs;
    if (ageUs > MAX_PROBE_AGE_US && phone != reference) {
      strength.requestCount = 0;
      strength.probed = false;
      strength.confirmed = false;
    }
    return !isSettled(phone) && (strength.reference == null || ageUs >= LIMIT_US);
  }

  private void requestProbe(long nowUs, Candidate phone, Candidate head) {
    phone.strength.reference = head.strength;
    phone.strength.requestedAtUs = nowUs;
    phone.strength.requestCount++;
    requestCount++;
    downlink.sendMessage(
        phone.session.connectionId, new DownlinkMessage.ProbeRequest(head.session.phoneId));
  }
}
