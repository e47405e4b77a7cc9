package org.gareplay.protocol.edge.coordinator;

import java.util.Arrays;
import java.util.function.ToIntFunction;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.RateStep;

/** Corrects a zone's rate and reuse distance by what its phones receive. */
final class PlanTuner {
  /** A rate that promises less gain than this is not worth a change. */
  private static final double MIN_GAIN = 1.04;

  /** If the next rate keeps this share of the delivery, the one after it is tried at once. */
  private static final double LOSSLESS_SHARE = 0.93;

  /**
   * The best reuse distance over the distance at which heads stop hearing, for path-loss exponents
   * of 3 to 4.
   */
  private static final double REACH_FACTOR = 1.75;

  /** The weakest phones receive nearly as much within this factor of the best distance. */
  private static final double DISTANCE_TOLERANCE = 1.5;

  private PlanTuner() {}

  /** Returns the plan to follow from now on; its slot count is still to be derived. */
  static AirtimePlan tunePlan(
      AirtimePlan plan, RadioProfile radio, Reception reception, double reachM) {
    int assumedM = AirtimePlan.assumePlan(radio).reuseDistanceM();
    double distanceM = Math.max(assumedM / 3.0, Math.min(assumedM, REACH_FACTOR * reachM));
    if (distanceM * DISTANCE_TOLERANCE < plan.reuseDistanceM()
        || distanceM > DISTANCE_TOLERANCE * plan.reuseDistanceM()) {
      return new AirtimePlan(plan.slotCount(), plan.rate(), (int) distanceM);
    } else if (!reception.isMeasured() || !reception.isProbed()) {
      return plan;
    }
    Rate best = plan.rate();
    double bestKbps = MIN_GAIN * getWeakKbps(radio, best, reception, BlockReport.Sample::mean);
    for (RateStep probe : Arrays.asList(RateStep.SLOWER, RateStep.FASTER)) {
      Rate rate = probe.selectRate(plan.rate(), radio);
      double kbps =
          getWeakKbps(
              radio,
              rate,
              reception,
              probe == RateStep.SLOWER ? BlockReport.Sample::slower : BlockReport.Sample::faster);
      // The quantile of few phones is noisy, and a rate that is too fast costs video.
      kbps /= probe == RateStep.FASTER ? 1 + 0.5 / Math.sqrt(reception.getPhoneCount()) : 1;
      if (kbps > bestKbps) {
        best = rate;
        bestKbps = kbps;
      }
    }
    if (best.compareTo(plan.rate()) > 0
        && reception.getQuantile(BlockReport.Sample::faster, 0.25)
            > LOSSLESS_SHARE * reception.getQuantile(BlockReport.Sample::mean, 0.25)) {
      best = RateStep.FASTER.selectRate(best, radio);
    }
    return new AirtimePlan(plan.slotCount(), best, plan.reuseDistanceM());
  }

  private static double getWeakKbps(
      RadioProfile radio,
      Rate rate,
      Reception reception,
      ToIntFunction<BlockReport.Sample> delivery) {
    return reception.getQuantile(delivery, 2 * Delivery.WEAK_QUANTILE)
        * AirtimePlan.getChannelKbps(radio, rate);
  }
}
