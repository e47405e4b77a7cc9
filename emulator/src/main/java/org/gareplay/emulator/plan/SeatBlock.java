package org.gareplay.emulator.plan;

import java.util.List;

/**
 * Adjacent seats of one stand and tier.
 *
 * @param stand the name under which the block is reported, including its tier
 * @param radiusM the radius of the uniform disc with the seats' mean square distance from the
 *     centre
 */
public record SeatBlock(
    List<Seat> seats, String stand, double xM, double yM, double zM, double radiusM) {
  private static final double MIN_RADIUS_M = 0.25;

  /** A disc with the area of 100 seats in a block of 7.5 by 7.5 m. */
  private static final double ORDINARY_SQUARED_RADIUS_M2 = 7.5 * 7.5 / Math.PI;

  static SeatBlock createBlock(List<Seat> seats, String stand) {
    double xM = Bisection.getMean(seats, Seat::xM);
    double yM = Bisection.getMean(seats, Seat::yM);
    double meanSquareM2 =
        Bisection.getMean(
            seats,
            seat -> (seat.xM() - xM) * (seat.xM() - xM) + (seat.yM() - yM) * (seat.yM() - yM));
    return new SeatBlock(
        seats,
        stand,
        roundToCentimetre(xM),
        roundToCentimetre(yM),
        roundToCentimetre(Bisection.getMean(seats, Seat::zM)),
        roundToCentimetre(Math.max(MIN_RADIUS_M, Math.sqrt(2 * meanSquareM2))));
  }

  /**
   * Returns {@code sampleSize} phones for each ordinary block that fits into this one's area.
   * Members far from their heads ask and relay by radio, which a sample cannot scale.
   */
  int countPhones(int sampleSize) {
    long areaFactor = Math.max(1, (long) (radiusM * radiusM / ORDINARY_SQUARED_RADIUS_M2));
    return (int) Math.min(sampleSize * areaFactor, seats.size());
  }

  static double roundToCentimetre(double valueM) {
    return Math.round(valueM * 100) / 100.0;
  }
}
