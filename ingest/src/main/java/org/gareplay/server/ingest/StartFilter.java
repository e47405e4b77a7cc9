package org.gareplay.server.ingest;

/**
 * Finds a {@link StartPoint} among the pictures of a live input. It places them as the {@link
 * Synchroniser} does, because a gap in their timestamps takes no time in the output.
 */
final class StartFilter {
  /** A quarter of a frame, because the previous picture may be three quarters late. */
  private static final long MAX_ERROR_US = 8000;

  private final StartPoint start;
  private final VideoTimeline timeline = new VideoTimeline(VideoFormat.BASE_FRAMES_PER_SECOND);
  private boolean reached;

  StartFilter(StartPoint start) {
    this.start = start;
    if (start.timestampUs() != StartPoint.FIRST_PICTURE) {
      timeline.startSpan(start.timestampUs());
    }
  }

  /** Accounts for the input's next picture, and returns whether to encode it. */
  boolean admitPicture(long timestampUs) {
    if (!reached && timestampUs + MAX_ERROR_US >= start.timestampUs()) {
      timeline.addPicture(timestampUs, Synchroniser.MAX_GAP_US);
      reached = timestampUs + timeline.getOffsetUs() + MAX_ERROR_US >= start.skippedUs();
    }
    return reached;
  }

  /** Returns the input's timestamp at the start, once a picture has been admitted. */
  long getTimestampUs() {
    return timeline.getSourceTimestampUs(start.skippedUs());
  }
}
