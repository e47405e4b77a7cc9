package org.gareplay.server.origin.state;

import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Moment;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.jspecify.annotations.Nullable;

/**
 * Selects one camera's part of a moment by capture time.
 *
 * <p>A segment's <em>offset</em> is its capture time minus its end on the stream's timeline. A
 * publisher takes that time after the encoder, so delays can only raise it, and the lowest offset
 * nearby is the best estimate. A pause raises all later offsets; a delay does not.
 */
public final class AngleCutter {
  /**
   * An angle may end this much before the out point, which saves the wait for a further segment.
   */
  private static final int FRAME_MS = 33;

  /** The video on each side of a position from which its offset is estimated. */
  private static final int WINDOW_MS = 1000;

  /** A smaller lasting rise of the offset may be a change of the encoder's load. */
  private static final int MIN_PAUSE_MS = 100;

  private final MatchState state;
  private final Directory.Entry stream;
  private final SegmentIndex index;

  public AngleCutter(MatchState state, Directory.Entry stream) {
    this.state = state;
    this.stream = stream;
    index = state.getIndex(stream.streamId());
  }

  /**
   * Returns whether the saved video reaches the match time {@code outMs}, and has no apparent pause
   * before it that the next segments could still show to be a delay.
   */
  public boolean hasReached(long outMs) {
    int count = index.getCount();
    if (count == 0) {
      return false;
    }
    int firstIndex = findWindowStart(count);
    long positionMs = outMs - FRAME_MS - estimateOffsetMs(firstIndex, count);
    return index.getStartMs(count) >= positionMs
        && IntStream.range(firstIndex + 1, count)
            .noneMatch(next -> index.getStartMs(next) < positionMs && followsPause(next));
  }

  /**
   * Returns the video around the match time {@code atMs}, as far as it has one format and no pause,
   * or null if the camera has none at that time.
   */
  public Moment.@Nullable Angle selectAngle(long atMs, int beforeMs, int afterMs) {
    if (index.getCount() == 0) {
      return null;
    }
    int anchorIndex = Math.min(index.countCapturedBefore(atMs), index.getCount() - 1);
    int firstIndex = findContinuousStart(anchorIndex);
    int endIndex = findContinuousEnd(anchorIndex);
    long instantMs =
        atMs
            - estimateOffsetMs(
                Math.max(firstIndex, findWindowStart(anchorIndex + 1)),
                Math.min(endIndex, findWindowEnd(anchorIndex + 1)));
    long inMs = Math.max(index.getStartMs(firstIndex), instantMs - beforeMs);
    long outMs = Math.min(index.getStartMs(endIndex), instantMs + afterMs);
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

  private int findContinuousStart(int anchorIndex) {
    int lowestIndex =
        Math.max(
            index.findFormatStart(anchorIndex),
            index.findPosition(index.getStartMs(anchorIndex) - ClipEntry.MAX_DURATION_MS));
    int firstIndex = anchorIndex;
    while (firstIndex > lowestIndex && !followsPause(firstIndex)) {
      firstIndex--;
    }
    return firstIndex;
  }

  private int findContinuousEnd(int anchorIndex) {
    int highestIndex =
        Math.min(
            index.findFormatEnd(anchorIndex),
            index.findPosition(index.getStartMs(anchorIndex + 1) + ClipEntry.MAX_DURATION_MS));
    int endIndex = anchorIndex + 1;
    while (endIndex < highestIndex && !followsPause(endIndex)) {
      endIndex++;
    }
    return endIndex;
  }

  /** A camera resumes with a key frame. */
  private boolean followsPause(int segmentIndex) {
    return index.findNextKeyFrame(segmentIndex) == segmentIndex
        && estimateOffsetMs(segmentIndex, findWindowEnd(segmentIndex))
            > getOffsetMs(segmentIndex - 1) + MIN_PAUSE_MS;
  }

  /** Returns the first segment of the window that ends before {@code endIndex}. */
  private int findWindowStart(int endIndex) {
    return index.findPosition(index.getStartMs(endIndex) - WINDOW_MS - 1);
  }

  /** Returns the exclusive end of the window that starts at {@code firstIndex}. */
  private int findWindowEnd(int firstIndex) {
    return Math.min(
        index.getCount(), index.findPosition(index.getStartMs(firstIndex) + WINDOW_MS - 1) + 1);
  }

  private long estimateOffsetMs(int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex).mapToLong(this::getOffsetMs).min().orElseThrow();
  }

  private long getOffsetMs(int segmentIndex) {
    return index.getCapturedAtMs(segmentIndex) - index.getStartMs(segmentIndex + 1);
  }
}
