package org.gareplay.protocol.airtime;

import java.util.Arrays;
import java.util.List;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;

/** Predicts what the weak phones of a zone's blocks receive from concurrent senders. */
final class CoverageModel {
  /** This many listeners find the weak areas, and keep the cost linear in the number of blocks. */
  private static final int MAX_LISTENER_COUNT = 400;

  /** The weak phones, whose bodies shield them, receive 2 dB less than the median link gives. */
  private static final double WEAK_POWER_SHARE = 0.63;

  private static final double GOLDEN_RATIO_FRACTION = 0.6180339887;

  /** By sender and listener, the median received power over the detection threshold. */
  private final float[][] powers;

  private final double requiredRatio;

  CoverageModel(List<VenueMap.Block> blocks, double reuseDistanceM, Rate rate) {
    double rangeM = reuseDistanceM / AirtimePlan.REUSE_RANGE_FACTOR;
    requiredRatio = StrictMath.pow(10, rate.getRequiredSnrDb() / 10);
    int listenerCount = Math.min(blocks.size(), MAX_LISTENER_COUNT);
    powers = new float[blocks.size()][listenerCount];
    double scale = WEAK_POWER_SHARE * rangeM * rangeM * rangeM;
    for (int listener = 0; listener < listenerCount; listener++) {
      // A constant stride could select the same ring of every arc.
      double position = listener + (listener + 1) * GOLDEN_RATIO_FRACTION % 1;
      VenueMap.Block block = blocks.get((int) (position * blocks.size() / listenerCount));
      for (int sender = 0; sender < blocks.size(); sender++) {
        powers[sender][listener] =
            (float) (scale * PlanningModel.getGain(blocks.get(sender), block));
      }
    }
  }

  /** Returns the power mean of exponent -4, in which the worst-served listeners dominate. */
  static double getScore(double[] deliveries) {
    double cost = 0;
    for (double delivery : deliveries) {
      cost += 1 / (delivery * delivery * delivery * delivery);
    }
    return 1 / Math.sqrt(Math.sqrt(cost / deliveries.length));
  }

  double predictWeakShare(List<List<Integer>> slots) {
    return getScore(sumDeliveries(slots)) / slots.size();
  }

  /** Returns, by listener, how many of {@code slots} it decodes on average. */
  double[] sumDeliveries(List<List<Integer>> slots) {
    double[] sums = new double[powers[0].length];
    for (List<Integer> senders : slots) {
      double[] deliveries = predictDeliveries(senders);
      Arrays.setAll(sums, listener -> sums[listener] + deliveries[listener]);
    }
    return sums;
  }

  /** Returns, by listener, the probability that it decodes the strongest of {@code senders}. */
  double[] predictDeliveries(List<Integer> senders) {
    float[] totals = new float[powers[0].length];
    float[] strongest = new float[totals.length];
    for (int sender : senders) {
      float[] row = powers[sender];
      for (int listener = 0; listener < totals.length; listener++) {
        totals[listener] += row[listener];
        strongest[listener] = Math.max(strongest[listener], row[listener]);
      }
    }
    double[] deliveries = new double[totals.length];
    for (int listener = 0; listener < totals.length; listener++) {
      double interference = totals[listener] - strongest[listener];
      double margin = strongest[listener] / (1 + requiredRatio * interference);
      // Shadowing and fading spread a link by about 5.5 dB, which this logistic curve matches.
      double odds = margin * Math.sqrt(margin);
      deliveries[listener] = odds / (1 + odds);
    }
    return deliveries;
  }
}
