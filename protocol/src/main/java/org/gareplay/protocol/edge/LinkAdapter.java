package org.gareplay.protocol.edge;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.schedule.BlockPlan;
import org.gareplay.protocol.tower.UplinkMessage;

/** Corrects the planned rate and power of one zone with what its phones have measured. */
final class LinkAdapter {
  /** The rate serves the phone at this quantile; weaker phones rely on repair. */
  private static final double SERVED_QUANTILE = 0.06;

  private static final int MAX_WEAKER_PHONE_COUNT = 6;

  private static final double HYSTERESIS = 1.04;
  private static final int MAX_POWER_REDUCTION_DB = 12;

  private Rate rate;
  private int powerDbm;

  LinkAdapter(BlockPlan plan) {
    rate = plan.rate();
    powerDbm = plan.powerDbm();
  }

  Rate getRate() {
    return rate;
  }

  int getPowerDbm() {
    return powerDbm;
  }

  /** Updates rate and power, and returns the factor by which the redundancy must change. */
  double adaptLink(BlockPlan plan, RadioProfile radio, List<UplinkMessage.RadioReport> reports) {
    if (reports.isEmpty()) {
      return 1;
    }
    if (plan.spatialReuse()) {
      // Interference, which signal strength does not show, sets the rate. The power keeps the range
      // at the planned distance, so that senders of one slot do not defer to each other.
      int[] excessesDb =
          reports.stream().mapToInt(UplinkMessage.RadioReport::excessLossDb).sorted().toArray();
      int correctionDb = Math.max(-MAX_POWER_REDUCTION_DB, excessesDb[excessesDb.length / 2]);
      powerDbm =
          Math.min(
              radio.maxPowerDbm(),
              plan.powerDbm() + (Math.abs(correctionDb) < 3 ? 0 : correctionDb * 3 / 2));
      return 1;
    }
    double previousSuccess = getSuccessShare(rate, reports);
    double bestGoodput = HYSTERESIS * previousSuccess * radio.getFramesPerSecond(rate);
    for (Rate candidate : Rate.values()) {
      double goodput = getSuccessShare(candidate, reports) * radio.getFramesPerSecond(candidate);
      if (candidate.compareTo(radio.maxRate()) <= 0 && goodput > bestGoodput) {
        bestGoodput = goodput;
        rate = candidate;
      }
    }
    return previousSuccess / getSuccessShare(rate, reports);
  }

  private static double getSuccessShare(Rate rate, List<UplinkMessage.RadioReport> reports) {
    int index = Arrays.asList(Rate.values()).indexOf(rate);
    int[] percents =
        reports.stream().mapToInt(report -> report.successPercents().get(index)).sorted().toArray();
    return Math.max(
            1,
            percents[Math.min(MAX_WEAKER_PHONE_COUNT, (int) (SERVED_QUANTILE * percents.length))])
        / 100.0;
  }
}
