package org.gareplay.protocol.edge.schedule;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.airtime.BlockPlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.tower.UplinkMessage;

/** Corrects the planned rate of one zone with what its phones have measured. */
final class LinkAdapter {
  /** The rate serves the phone at this quantile; weaker phones rely on repair. */
  private static final double SERVED_QUANTILE = 0.06;

  private static final int MAX_WEAKER_PHONE_COUNT = 6;

  private static final double HYSTERESIS = 1.04;

  private Rate rate;

  LinkAdapter(BlockPlan plan) {
    rate = plan.rate();
  }

  Rate getRate() {
    return rate;
  }

  /** Updates the rate, and returns the factor by which the redundancy must change. */
  double adaptRate(RadioProfile radio, List<UplinkMessage.RadioReport> reports) {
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
