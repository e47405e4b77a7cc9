package org.gareplay.protocol.airtime;

import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.venue.VenueMap;

/**
 * The propagation that the planner assumes: a textbook indoor model. Measurements correct the
 * exponent, rate and redundancy at run time. Plans use only reproducible arithmetic, so that all
 * edges derive the same ones.
 */
public final class PlanningModel {
  /** The SNR below which a receiver does not detect a preamble or a busy channel. */
  public static final double DETECTION_SNR_DB = 12;

  private static final double LOSS_AT_ONE_METRE_DB = 47;

  /** The typical distance between two phones of one block. */
  private static final double BLOCK_SPREAD_M = 5;

  private static final double MAX_BLOCK_SPREAD_M = 16;

  private PlanningModel() {}

  /** Returns the median power ratio between phones of two blocks: path-loss exponent 3. */
  public static double getGain(VenueMap.Block first, VenueMap.Block second) {
    return getGain(first, second, BLOCK_SPREAD_M, Propagation.DEFAULT.getExponent());
  }

  /**
   * Estimates the distance between phones of one block, which may extend to its nearest neighbour.
   */
  static double estimateSpreadM(List<VenueMap.Block> blocks) {
    double[] spacingsM =
        blocks.stream()
            .mapToDouble(
                block ->
                    blocks.stream()
                        .mapToDouble(block::getDistanceM)
                        .filter(distanceM -> distanceM > 0)
                        .min()
                        .orElse(0))
            .sorted()
            .toArray();
    return Math.max(
        BLOCK_SPREAD_M, Math.min(MAX_BLOCK_SPREAD_M, 0.55 * spacingsM[spacingsM.length / 2]));
  }

  static double getGain(
      VenueMap.Block first, VenueMap.Block second, double spreadM, double exponent) {
    double deltaX = first.xM() - second.xM();
    double deltaY = first.yM() - second.yM();
    double squaredDistance = deltaX * deltaX + deltaY * deltaY + spreadM * spreadM;
    // Slot assignment evaluates exponent 3 millions of times, and a root is far faster than a
    // power.
    return exponent == 3
        ? 1 / (squaredDistance * Math.sqrt(squaredDistance))
        : StrictMath.pow(squaredDistance, -exponent / 2);
  }

  public static double getPathLossDb(VenueMap.Block first, VenueMap.Block second) {
    return LOSS_AT_ONE_METRE_DB - 10 * Math.log10(getGain(first, second));
  }

  /** Returns the SNR, as a ratio, of a link with a gain of 1. */
  static double getReferenceSnr(RadioProfile radio, int powerDbm) {
    return toRatio(powerDbm - LOSS_AT_ONE_METRE_DB - (double) Math.round(radio.getNoiseDbm()));
  }

  /**
   * Returns the probability that a signal exceeds a threshold, given its median over the threshold.
   * The curve is logistic in decibels with a deviation of 5.3 dB, for shadowing and fading
   * together.
   */
  static double getExceedanceProbability(double marginRatio) {
    double odds = marginRatio * Math.sqrt(marginRatio);
    return odds / (1.3 + odds);
  }

  static double toRatio(double decibels) {
    return StrictMath.pow(10, decibels / 10);
  }
}
