package org.gareplay.protocol.phone.playout;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a phone knows about the publication times of one stream. Segments are published in order, so
 * a lower bound for one segment also holds for all later ones.
 */
final class PublicationBounds {
  private static final int MAX_BOUND_COUNT = 64;
  private static final long ESTIMATE_TOLERANCE_MS = 50;

  /** Lower bounds by segment number, on the origin's clock. They increase with the number. */
  private final NavigableMap<Integer, Long> lowerBoundsMs = new TreeMap<>();

  private int publishedCount;

  /** The first {@link #publishedCount} segments were published by this time. */
  private long publishedByMs;

  void clear() {
    lowerBoundsMs.clear();
    publishedCount = 0;
  }

  /** Notes that segment {@code number} was published by {@code timeMs}. */
  void addUpperBound(int number, long timeMs) {
    if (number >= publishedCount) {
      publishedCount = number + 1;
      publishedByMs = timeMs;
    }
  }

  /** Returns the number of the first segment that is not known to be published. */
  int getPublishedCount() {
    return publishedCount;
  }

  boolean isPublished(int number) {
    return number < publishedCount;
  }

  /** Notes that segment {@code number} was not published before {@code timeMs}. */
  void addLowerBound(int number, long timeMs) {
    if (timeMs > getLowerBoundMs(number)) {
      lowerBoundsMs.tailMap(number, false).values().removeIf(boundMs -> boundMs <= timeMs);
      lowerBoundsMs.put(number, timeMs);
      if (lowerBoundsMs.size() > MAX_BOUND_COUNT) {
        lowerBoundsMs.pollFirstEntry();
      }
    }
  }

  /**
   * Returns the earliest publication time of segment {@code number}.
   *
   * @param expectedAtMs the estimated end of its capture; ignored if it was published before that
   */
  long getEarliestPublicationMs(int number, long expectedAtMs) {
    long lowerBoundMs = getLowerBoundMs(number);
    return isPublished(number) && publishedByMs < expectedAtMs - ESTIMATE_TOLERANCE_MS
        ? lowerBoundMs
        : Math.max(expectedAtMs, lowerBoundMs);
  }

  private long getLowerBoundMs(int number) {
    Map.Entry<Integer, Long> bound = lowerBoundsMs.floorEntry(number);
    return bound == null ? 0 : bound.getValue();
  }
}
