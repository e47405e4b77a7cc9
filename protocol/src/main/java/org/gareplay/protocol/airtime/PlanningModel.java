package org.gareplay.protocol.airtime;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.venue.VenueMap;

/** A textbook indoor model with a path-loss exponent of 3. It gives only first estimates. */
public final class PlanningModel {
  /** The SNR below which a receiver does not detect a preamble or a busy channel. */
  public static final double DETECTION_SNR_DB = 12;

  private static final double LOSS_AT_ONE_METRE_DB = 47;

  /** The typical distance between two phones of one block. */
  private static final double BLOCK_SPREAD_M = 5;

  private PlanningModel() {}

  /** Returns the median power ratio between phones of two blocks. */
  public static double getGain(VenueMap.Block first, VenueMap.Block second) {
    double distanceM = first.getDistanceM(second);
    double squaredDistance = distanceM * distanceM + BLOCK_SPREAD_M * BLOCK_SPREAD_M;
    return 1 / (squaredDistance * Math.sqrt(squaredDistance));
  }

  public static double getPathLossDb(VenueMap.Block first, VenueMap.Block second) {
    return LOSS_AT_ONE_METRE_DB - 10 * Math.log10(getGain(first, second));
  }

  /** Returns the distance at which half of the frames sent at full power are detected. */
  public static double getRangeM(RadioProfile radio) {
    double lossDb = radio.maxPowerDbm() - radio.getNoiseDbm() - DETECTION_SNR_DB;
    return StrictMath.pow(10, (lossDb - LOSS_AT_ONE_METRE_DB) / 30);
  }
}
