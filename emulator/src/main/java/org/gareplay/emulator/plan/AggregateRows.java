package org.gareplay.emulator.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Recognises a spreadsheet's row of totals by its numbers, because it may have no name. */
public final class AggregateRows {
  /** A row this near to another is a seat, even if its numbers happen to be an aggregate. */
  private static final double NEIGHBOUR_DISTANCE_M = 3;

  /** Cells that are rounded to one decimal are each wrong by up to this much. */
  private static final double ROUNDING_ERROR_M = 0.05;

  private AggregateRows() {}

  /** Rejects an isolated seat that is the sum or mean of the preceding seats, or of all others. */
  public static void rejectAggregates(List<Seat> seats, Map<Seat, Integer> rowNumbersBySeat) {
    List<double[]> points =
        seats.stream().map(seat -> new double[] {seat.xM(), seat.yM(), seat.zM()}).toList();
    double[] totals =
        points.stream().reduce(new double[3], (sums, point) -> addScaled(sums, 1, point));
    double[] precedingSums = new double[3];
    for (int index = 0; index < points.size(); index++) {
      double[] point = points.get(index);
      String kind = findAggregateKind(point, precedingSums, index);
      if (kind.isEmpty()) {
        kind = findAggregateKind(point, addScaled(totals, -1, point), points.size() - 1);
      }
      // In a sparse, regular survey a seat in the middle is the mean of the others.
      boolean isBoundary = index == 0 || index == points.size() - 1;
      if (!kind.isEmpty()
          && isIsolated(points, index)
          && (isBoundary || !isIsolated(points, index - 1))) {
        throw new IllegalArgumentException(
            "row %d: the coordinates are the %s of other rows; delete the row if it is a total"
                .formatted(rowNumbersBySeat.get(seats.get(index)), kind));
      }
      precedingSums = addScaled(precedingSums, 1, point);
    }
  }

  /** Returns "sums", "means", or an empty string. */
  private static String findAggregateKind(double[] point, double[] sums, int rowCount) {
    if (rowCount < 4) {
      return "";
    }
    if (getDistanceM(point, sums) <= ROUNDING_ERROR_M * Math.sqrt(3.0 * rowCount)) {
      return "sums";
    }
    return getDistanceM(point, addScaled(new double[3], 1.0 / rowCount, sums))
            <= 2 * ROUNDING_ERROR_M
        ? "means"
        : "";
  }

  private static boolean isIsolated(List<double[]> points, int index) {
    return IntStream.range(0, points.size())
        .noneMatch(
            other ->
                other != index
                    && getDistanceM(points.get(index), points.get(other)) <= NEIGHBOUR_DISTANCE_M);
  }

  private static double[] addScaled(double[] first, double factor, double[] second) {
    return IntStream.range(0, 3).mapToDouble(axis -> first[axis] + factor * second[axis]).toArray();
  }

  private static double getDistanceM(double[] first, double[] second) {
    return Math.sqrt(Arrays.stream(addScaled(first, -1, second)).map(delta -> delta * delta).sum());
  }
}
