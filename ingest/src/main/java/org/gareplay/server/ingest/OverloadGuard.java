package org.gareplay.server.ingest;

import java.time.Duration;

/**
 * Bounds a live source's delay on a host that is slower than real time. It adds up how much later
 * pictures leave the decoder than their timestamps say, and at a limit skips to the present.
 */
final class OverloadGuard {
  /** A longer step between two timestamps is a jump, not a picture's duration. */
  private static final long MAX_PICTURE_US = 1_500_000;

  /** Tolerates a source that calls 29.97 frames per second 30, or whose clock is slow. */
  private static final double CLOCK_TOLERANCE = 1.01;

  /** Skipping ends after this long without a gain, because then the source itself is slow. */
  private static final long PROGRESS_TIMEOUT_US = 1_000_000;

  private static final long MIN_PROGRESS_US = 100_000;

  /** A host that is fast enough catches up after a pause, such as the start of its encoders. */
  private static final long MIN_LAG_LIMIT_US = 3_000_000;

  private final long maxLagUs;
  private boolean started;
  private long previousNowUs;
  private long previousTimestampUs;
  private long lagUs;
  private boolean skipping;
  private long progressAtUs;
  private long progressLagUs;

  OverloadGuard(Duration maxLag) {
    maxLagUs = Math.max(MIN_LAG_LIMIT_US, maxLag.toMillis() * 1000);
  }

  /** Accounts for the source's next picture, and returns whether to encode it. */
  boolean admitPicture(long nowUs, long timestampUs) {
    long durationUs = timestampUs - previousTimestampUs;
    long elapsedUs = nowUs - previousNowUs;
    if (started && durationUs > 0 && durationUs <= MAX_PICTURE_US) {
      lagUs += elapsedUs - (long) (CLOCK_TOLERANCE * durationUs);
    }
    started = true;
    previousNowUs = nowUs;
    previousTimestampUs = timestampUs;
    if (!skipping || lagUs <= progressLagUs - MIN_PROGRESS_US) {
      progressAtUs = nowUs;
      progressLagUs = lagUs;
    }
    if (!skipping) {
      lagUs = Math.max(0, lagUs);
      skipping = lagUs > maxLagUs;
    } else if (isCaughtUp(elapsedUs >= durationUs / 2)
        || nowUs - progressAtUs > PROGRESS_TIMEOUT_US) {
      lagUs = 0;
      skipping = false;
    }
    return !skipping;
  }

  /** The tolerance understates the lag, so skipping goes on while pictures are still queued. */
  private boolean isCaughtUp(boolean pictureAwaited) {
    return lagUs < (pictureAwaited ? MIN_PROGRESS_US : -maxLagUs);
  }
}
