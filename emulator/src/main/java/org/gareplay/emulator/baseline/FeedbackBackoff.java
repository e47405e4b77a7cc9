package org.gareplay.emulator.baseline;

import java.util.SplittableRandom;
import org.gareplay.protocol.time.Times;

/**
 * The random delay that lets few of many phones send a request. Its density rises exponentially
 * over the window, as in RFC 5401, so few phones send before they hear the first. Phones in a burst
 * of loss hear nothing and would all send, so the window also widens with the rate of requests
 * heard.
 */
final class FeedbackBackoff {
  /** The logarithm of the largest total weight of contending phones. */
  private static final double LOG_MAX_WEIGHT = 11;

  /** The rate of heard requests above which the window keeps widening. */
  private static final double REQUESTS_PER_SECOND = 130;

  private static final double LOG_SCALE_PER_REQUEST = 0.03;
  private static final double MAX_LOG_SCALE = 4;
  private static final double MAX_WINDOW_US = 700_000;

  private final SplittableRandom random;
  private double logScale;
  private long updatedAtUs = Times.NEVER_US;
  private int lastSenderId = -1;

  FeedbackBackoff(SplittableRandom random) {
    this.random = random;
  }

  /** Counts an overheard request. A run from one sender counts once: it is no implosion. */
  void onRequestOverheard(long nowUs, int senderId) {
    if (senderId != lastSenderId) {
      countRequest(nowUs);
    }
    lastSenderId = senderId;
  }

  void countRequest(long nowUs) {
    logScale = Math.min(MAX_LOG_SCALE, getLogScale(nowUs) + LOG_SCALE_PER_REQUEST);
    updatedAtUs = nowUs;
  }

  private double getLogScale(long nowUs) {
    return Math.max(
        0, logScale - LOG_SCALE_PER_REQUEST * REQUESTS_PER_SECOND * (nowUs - updatedAtUs) / 1e6);
  }

  /**
   * Returns a delay; the chance to be first is proportional to {@code weight}, which is at least 1.
   */
  long drawDelayUs(long nowUs, long baseWindowUs, double weight) {
    double windowUs = Math.min(MAX_WINDOW_US, baseWindowUs * StrictMath.exp(getLogScale(nowUs)));
    return (long)
        (windowUs * Math.max(0, 1 + StrictMath.log(random.nextDouble() / weight) / LOG_MAX_WEIGHT));
  }
}
