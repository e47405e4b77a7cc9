package org.gareplay.emulator.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Divides points into compact parts of equal size by recursive cuts across the principal axis. */
record Bisection<T>(ToDoubleFunction<T> xGetter, ToDoubleFunction<T> yGetter) {
  /** Returns the number of parts that brings their size closest to {@code targetSize}. */
  static int getPartCount(int pointCount, int targetSize) {
    return Math.max(1, (pointCount + targetSize / 2) / targetSize);
  }

  static <T> double getMean(List<T> points, ToDoubleFunction<T> getter) {
    return points.stream().mapToDouble(getter).average().orElseThrow();
  }

  List<List<T>> dividePoints(List<T> points, int partCount) {
    if (partCount == 1) {
      return List.of(points);
    }
    List<T> sorted = points.stream().sorted(createAxisOrder(points)).toList();
    int firstPartCount = partCount / 2;
    int cutIndex = (int) ((long) points.size() * firstPartCount / partCount);
    List<List<T>> parts =
        new ArrayList<>(dividePoints(sorted.subList(0, cutIndex), firstPartCount));
    parts.addAll(dividePoints(sorted.subList(cutIndex, sorted.size()), partCount - firstPartCount));
    return parts;
  }

  private Comparator<T> createAxisOrder(List<T> points) {
    double meanX = getMean(points, xGetter);
    double meanY = getMean(points, yGetter);
    double covariance = 0;
    double varianceDifference = 0;
    for (T point : points) {
      double deltaX = xGetter.applyAsDouble(point) - meanX;
      double deltaY = yGetter.applyAsDouble(point) - meanY;
      covariance += deltaX * deltaY;
      varianceDifference += deltaX * deltaX - deltaY * deltaY;
    }
    double angle = StrictMath.atan2(2 * covariance, varianceDifference) / 2;
    double cosine = StrictMath.cos(angle);
    double sine = StrictMath.sin(angle);
    return Comparator.comparingDouble(
        point -> xGetter.applyAsDouble(point) * cosine + yGetter.applyAsDouble(point) * sine);
  }
}
