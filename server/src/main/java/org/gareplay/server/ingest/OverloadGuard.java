package org.gareplay.server.ingest;

import java.time.Duration;

/**
 * Bounds a live source's delay on a host that encodes slower than real time. It adds up how much
 * longer the encoders take than the pictures last, and at a limit skips that much of the source.
 */
final class OverloadGuard {
  /** A longer step between two timestamps is a jump, not a picture's duration. */
  private static final long MAX_PICTURE_US = 1_000_000;

  private final long maxLagUs;
  private long lagUs;
  private long previousTimestampUs;
  private boolean skipping;

  OverloadGuard(Duration maxLag) {
    maxLagUs = maxLag.toMillis() * 1000;
  }

  /** Accounts for the source's next picture, and returns whether to encode it. */
  boolean admitPicture(long timestampUs) {
    long durationUs = timestampUs - previousTimestampUs;
    previousTimestampUs = timestampUs;
    if (durationUs <= 0 || durationUs > MAX_PICTURE_US) {
      durationUs = 1_000_000 / VideoFormat.BASE_FRAMES_PER_SECOND;
    }
    lagUs = Math.max(0, lagUs - durationUs);
    skipping = lagUs > (skipping ? 0 : maxLagUs);
    return !skipping;
  }

  void addEncodingTime(long durationUs) {
    lagUs += durationUs;
  }
}
