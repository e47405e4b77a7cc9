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

  int countPhones(int sampleSize) {
    return Math.min(sampleSize, seats.size());
  }

  static double roundToCentimetre(double valueM) {
    return Math.round(valueM * 100) / 100.0;
  }
}
