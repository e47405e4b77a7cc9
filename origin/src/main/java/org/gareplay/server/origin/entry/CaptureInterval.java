package org.gareplay.server.origin.entry;

import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Timeline;

/**
 * A segment's number, and the schedule that gives it: number {@code n} stands for the capture
 * interval that starts at match time {@code epochMs + n * segmentMs}.
 *
 * <p>No segment is published before its interval ends, and none is captured long after. A phone
 * that hears nothing can therefore skip on schedule: it is never late, and never skips later video.
 */
public record CaptureInterval(int number, int previousNumber, long epochMs, int segmentMs) {
  /** The schedule runs this far ahead of the camera, so that jitter does not change it. */
  private static final int JITTER_ALLOWANCE_MS = 50;

  /** Returns an interval that starts just before {@code startMs}. */
  public static CaptureInterval startSchedule(
      int number, int previousNumber, long startMs, int segmentMs) {
    long epochMs = startMs - JITTER_ALLOWANCE_MS - (long) number * segmentMs;
    return new CaptureInterval(number, previousNumber, epochMs, segmentMs);
  }

  public long getEndMs() {
    return epochMs + (number + 1L) * segmentMs;
  }

  /**
   * Returns the interval of the next segment, whose capture started at {@code startMs}. It keeps
   * the next number if it is less than {@code toleranceMs} late.
   */
  public CaptureInterval getNext(long startMs, int toleranceMs, int nextSegmentMs) {
    long latenessMs = startMs - getEndMs();
    long gapCount = latenessMs < toleranceMs ? 0 : latenessMs / segmentMs;
    if (nextSegmentMs > segmentMs) {
      // A phone that misses the change skips numbers faster than the new schedule uses them.
      gapCount += Timeline.MAX_AGE_MS / segmentMs;
    }
    boolean gapFits = hasRoomFor(gapCount);
    int nextNumber = number + 1 + (gapFits ? (int) gapCount : 0);
    return gapFits && nextSegmentMs == segmentMs
        ? new CaptureInterval(nextNumber, number, epochMs, segmentMs)
        : startSchedule(nextNumber, number, startMs, nextSegmentMs);
  }

  /**
   * Returns this interval under a number that no phone has skipped, however far its clock is ahead.
   *
   * @param previous the interval whose schedule such a phone follows
   */
  public CaptureInterval reserveSkippedNumbers(CaptureInterval previous) {
    int gapCount = Timeline.MAX_AGE_MS / previous.segmentMs;
    return hasRoomFor(gapCount)
        ? new CaptureInterval(
            number + gapCount, previousNumber, epochMs - (long) gapCount * segmentMs, segmentMs)
        : this;
  }

  /** Leaves half of the remaining numbers after any pause. */
  private boolean hasRoomFor(long gapCount) {
    return gapCount < (SegmentId.MAX_NUMBER - number) / 2;
  }

  /**
   * Moves the schedule earlier if the segment is complete at {@code nowMs}, before its end. A
   * segment that a failing camera cuts short keeps its interval, on which phones may be relying.
   */
  public CaptureInterval alignToCompletion(long nowMs, int durationMs) {
    boolean cutShort = durationMs < segmentMs - JITTER_ALLOWANCE_MS;
    return nowMs >= getEndMs() - (cutShort ? segmentMs : 0)
        ? this
        : startSchedule(number, previousNumber, nowMs - segmentMs, segmentMs);
  }
}
