package org.gareplay.protocol.phone;

/**
 * The random delay that lets few of many phones speak. Its density rises exponentially over the
 * window, as in RFC 5401, so the number that speak before hearing the first barely depends on how
 * many wait.
 */
final class FeedbackBackoff {
  /** The logarithm of the largest total weight of contending phones. */
  private static final double LOG_MAX_WEIGHT = 11;

  private FeedbackBackoff() {}

  /**
   * Returns a delay of at most {@code windowUs}.
   *
   * @param uniform a random number from 0 to 1
   * @param weight at least 1; the chance to be first is proportional to it
   */
  static long getDelayUs(long windowUs, double uniform, double weight) {
    return (long) (windowUs * Math.max(0, 1 + Math.log(uniform / weight) / LOG_MAX_WEIGHT));
  }
}
