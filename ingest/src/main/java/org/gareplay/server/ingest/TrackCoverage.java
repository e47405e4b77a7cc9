package org.gareplay.server.ingest;

/**
 * Measures one track's packets or decoded frames. Their count differs where the decoder drops the
 * frames of slow motion or merges fields, and their span includes pauses and gaps. So each one
 * counts for the time since the previous one, up to {@link #MAX_STEP_US}.
 */
final class TrackCoverage {
  /** A frame at 24 per second. */
  static final long MAX_STEP_US = 42_000;

  /** A longer step back is a restart, and not reordering. */
  private static final long MAX_REORDERING_US = 1_000_000;

  private long latestUs = DecoderLog.NO_TIMESTAMP;
  private long coveredUs;
  private long frameCount;

  /** {@code defaultStepUs} applies to a frame whose timestamp is absent or does not advance. */
  void addFrame(long timestampUs, long defaultStepUs) {
    boolean timed = timestampUs != DecoderLog.NO_TIMESTAMP;
    boolean advanced = timed && latestUs != DecoderLog.NO_TIMESTAMP && timestampUs > latestUs;
    coveredUs += Math.min(MAX_STEP_US, advanced ? timestampUs - latestUs : defaultStepUs);
    frameCount++;
    if (timed && (timestampUs > latestUs || timestampUs < latestUs - MAX_REORDERING_US)) {
      latestUs = timestampUs;
    }
  }

  long getFrameCount() {
    return frameCount;
  }

  /** Adds {@code share} of another track. */
  void addCoverage(TrackCoverage other, double share) {
    coveredUs += Math.round(share * other.coveredUs);
    frameCount += Math.round(share * other.frameCount);
  }

  /** Returns how much of this track {@code decoded} lacks. */
  long measureLossUs(TrackCoverage decoded) {
    return decoded.frameCount >= frameCount ? 0 : Math.max(0, coveredUs - decoded.coveredUs);
  }
}
