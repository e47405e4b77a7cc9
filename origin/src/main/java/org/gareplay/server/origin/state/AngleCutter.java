package org.gareplay.server.origin.state;

import java.util.stream.IntStream;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.state.ContinuousRuns.Run;
import org.jspecify.annotations.Nullable;

/**
 * Selects one camera's part of a moment by the capture times and discontinuities that its publisher
 * has stated.
 *
 * <p>A segment's <em>offset</em> is the capture time of its pictures' end minus its end on the
 * stream's timeline. Within a run, a publisher's error can only raise it, as at the start of a
 * connection, so the lowest offset nearby holds.
 */
public final class AngleCutter {
  /**
   * An angle may end this much before the out point, which saves the wait for a further segment.
   */
  private static final int FRAME_MS = 33;

  /** The video on each side of a segment whose offsets count. */
  private static final int WINDOW_MS = 5000;

  /** A publisher may retract the capture times of pictures whose delay has risen by more. */
  private static final int MAX_JITTER_MS = 200;

  /** Exceeds the 2.5 s of video after which a publisher retracts them. */
  private static final int RETRACTION_WINDOW_MS = 3000;

  private final MatchState state;
  private final Directory.Entry stream;
  private final SegmentIndex index;

  public AngleCutter(MatchState state, Directory.Entry stream) {
    this.state = state;
    this.stream = stream;
    index = state.getIndex(stream.streamId());
  }

  /** Returns whether saved video with final capture times reaches the match time {@code outMs}. */
  public boolean hasReached(long outMs) {
    int lastIndex = index.getCount() - 1;
    if (lastIndex < 0 || index.hasUnconfirmedPause(outMs - FRAME_MS)) {
      return false;
    }
    Run run = index.findRun(lastIndex);
    long offsetMs = run == null ? index.getOffsetMs(lastIndex) : findOffsetMs(lastIndex, run);
    int finalIndex = run == null ? lastIndex : findLastFinalIndex(lastIndex, run);
    return index.getStartMs(finalIndex + 1) + offsetMs >= outMs - FRAME_MS;
  }

  /** Skips the latest segments while a rise of their delay may be a pause of the source's clock. */
  private int findLastFinalIndex(int lastIndex, Run run) {
    long windowStartMs =
        Math.max(run.startMs(), index.getStartMs(lastIndex) - RETRACTION_WINDOW_MS);
    int minDelayMs =
        IntStream.rangeClosed(Math.min(index.findPosition(windowStartMs), lastIndex), lastIndex)
            .map(index::getPictureDelayMs)
            .min()
            .orElseThrow();
    int finalIndex = lastIndex;
    while (index.getPictureDelayMs(finalIndex) - minDelayMs > MAX_JITTER_MS) {
      finalIndex--;
    }
    return finalIndex;
  }

  /**
   * Returns the video around the match time {@code atMs}, as far as it is continuous and has one
   * format, or null if the camera has none at that time.
   */
  public Moment.@Nullable Angle selectAngle(long atMs, int beforeMs, int afterMs) {
    int nextIndex = index.countCapturedBefore(atMs);
    while (nextIndex < index.getCount()
        && index.getStartMs(nextIndex + 1) + index.getOffsetMs(nextIndex) < atMs) {
      nextIndex++;
    }
    // A discontinuity may lie between the instant and the end of the segment that follows it.
    Moment.Angle angle = selectInRun(nextIndex, atMs, beforeMs, afterMs);
    return angle != null ? angle : selectInRun(nextIndex - 1, atMs, beforeMs, afterMs);
  }

  private Moment.@Nullable Angle selectInRun(
      int anchorIndex, long atMs, int beforeMs, int afterMs) {
    Run run =
        anchorIndex < 0 || anchorIndex >= index.getCount() ? null : index.findRun(anchorIndex);
    if (run == null) {
      return null;
    }
    long instantMs = atMs - findOffsetMs(anchorIndex, run);
    long startMs = Math.max(run.startMs(), index.getStartMs(index.findFormatStart(anchorIndex)));
    long endMs = Math.min(run.endMs(), index.getStartMs(index.findFormatEnd(anchorIndex)));
    long inMs = Math.max(startMs, instantMs - beforeMs);
    long outMs = Math.min(endMs, instantMs + afterMs);
    if (instantMs < inMs || instantMs > outMs + FRAME_MS) {
      return null;
    }
    Clip.Content content;
    try {
      content = new ClipCutter(state, stream).selectInterval(inMs, outMs);
    } catch (CommandException emptyOrWithoutKeyFrame) {
      return null;
    }
    return content.toAngle((int) (inMs - (instantMs - beforeMs)));
  }

  private long findOffsetMs(int anchorIndex, Run run) {
    long anchorMs = index.getStartMs(anchorIndex + 1);
    return IntStream.range(
            index.findPosition(anchorMs - WINDOW_MS), index.findPosition(anchorMs + WINDOW_MS))
        .filter(segmentIndex -> run.containsEnd(index.getStartMs(segmentIndex + 1)))
        .mapToLong(index::getOffsetMs)
        .min()
        .orElseThrow();
  }
}
