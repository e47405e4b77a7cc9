package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.SavedSegment;

/**
 * Selects the saved segments of one live stream for a replay: one format, a key frame first.
 * Positions in milliseconds are on the stream's timeline, which counts only saved video.
 */
public final class ClipCutter {
  /** Recent clips end at multiples of this, so that fans who ask at the same time share one. */
  private static final int RECENT_STEP_MS = 1000;

  /** Covers a viewer's delay behind the camera. */
  private static final int MAX_RECENT_AGE_MS = 60_000;

  private final MatchState state;
  private final Directory.Entry stream;
  private final SegmentIndex index;
  private final SavedSegment latest;

  public ClipCutter(MatchState state, Directory.Entry stream) {
    this.state = state;
    this.stream = stream;
    index = state.getIndex(stream.streamId());
    SavedSegment segment = index.getLatest();
    if (segment == null) {
      throw new CommandException(
          Status.NOT_FOUND, "stream \"" + stream.name() + "\" has no segments yet");
    }
    latest = segment;
  }

  public Directory.Entry getStream() {
    return stream;
  }

  /** Selects the segments {@code first} to {@code last}, inclusive. */
  public Clip.Content selectRange(int first, int last) {
    String request = "first is " + first + " and last is " + last;
    if (first < 0 || last < first) {
      throw new CommandException(Status.INVALID, request + ", expected 0 <= first <= last");
    }
    int firstIndex = index.countBelow(first);
    int endIndex = last > latest.interval().number() ? 0 : index.countBelow(last + 1);
    if (endIndex <= firstIndex) {
      throw new CommandException(
          Status.NOT_FOUND,
          "%s, but stream \"%s\" has no such segments; its latest is %d"
              .formatted(request, stream.name(), latest.interval().number()));
    }
    Selection selection = selectSegments(index.getStartMs(firstIndex), endIndex);
    if (selection.startMs > index.getStartMs(firstIndex)) {
      throw new CommandException(
          Status.INVALID,
          "%s, expected at most %d segments, all of one format, counted from the key frame before first"
              .formatted(request, getMaxCount(endIndex)));
    }
    return selection.trim(index.getStartMs(firstIndex), index.getStartMs(endIndex));
  }

  /** Selects exactly the video from {@code inMs} to {@code outMs}. */
  public Clip.Content selectInterval(long inMs, long outMs) {
    String request = "in_ms is " + inMs + " and out_ms is " + outMs;
    long durationMs = index.getStartMs(index.getCount());
    if (inMs < 0 || outMs <= inMs || outMs > durationMs) {
      throw new CommandException(
          Status.INVALID, request + ", expected 0 <= in_ms < out_ms <= " + durationMs);
    }
    Selection selection = selectSegments(inMs, index.findPosition(outMs - 1) + 1);
    if (selection.startMs > inMs) {
      throw new CommandException(
          Status.INVALID,
          "%s, expected at most %d s of one format, counted from the key frame before in_ms"
              .formatted(request, ClipEntry.MAX_DURATION_MS / 1000));
    }
    return selection.trim(inMs, outMs);
  }

  /**
   * Selects whole groups of pictures that cover the {@code durationMs} before {@code endMs}, as far
   * as they follow the stream's latest resumption.
   */
  public Clip.Content selectBefore(long endMs, long durationMs) {
    long resumedMs = getResumedMs();
    if (endMs <= resumedMs) {
      throw new CommandException(
          Status.CONFLICT,
          "the requested video precedes the latest stop of stream \"" + stream.name() + "\"");
    }
    return selectSegments(
            Math.max(resumedMs, endMs - durationMs), index.findPosition(endMs - 1) + 1)
        .content;
  }

  /** Returns the position of the first video that was captured after the latest past stop. */
  private long getResumedMs() {
    long resumedAtMs = state.getStreamHistory().getResumedAtMs(stream.name());
    return index.getStartMs(index.countCapturedBefore(resumedAtMs));
  }

  /** Returns how long after the start of the match's first video a position was captured. */
  public long getElapsedMs(long positionMs) {
    long firstCaptureMs =
        state.getStreamHistory().listAllStreamIds().stream()
            .map(state::getIndex)
            .filter(other -> other.getCount() > 0)
            .mapToLong(other -> other.getOffsetMs(0))
            .min()
            .orElse(index.getOffsetMs(0));
    return positionMs + index.getOffsetMs(index.findPosition(positionMs)) - firstCaptureMs;
  }

  /** Returns the position at which a clip of the latest video ends. */
  public long getRecentEndMs() {
    int count = index.getCount();
    int step = Math.max(1, RECENT_STEP_MS / latest.format().segmentMs());
    long roundedMs = index.getStartMs(count - count % step);
    return latest.last() || roundedMs <= getResumedMs() ? index.getStartMs(count) : roundedMs;
  }

  /** Returns the position at which segment {@code number}, or the latest before it, ends. */
  public long getEndMs(int number) {
    return index.getStartMs(countUpTo(number));
  }

  private int countUpTo(int number) {
    return index.countBelow(Math.min(number, latest.interval().number()) + 1);
  }

  /**
   * Returns the end of the recent segment {@code number}, rounded up like {@link #getRecentEndMs}
   * but not into another format, or across a stop.
   */
  public long getRecentEndMs(int number) {
    int count = index.getCount();
    int endIndex = countUpTo(number);
    if (endIndex == 0 || index.getStartMs(count) - index.getStartMs(endIndex) > MAX_RECENT_AGE_MS) {
      throw new CommandException(
          Status.INVALID,
          "last is %d, expected a segment of the latest %d s"
              .formatted(number, MAX_RECENT_AGE_MS / 1000));
    }
    int step = Math.max(1, RECENT_STEP_MS / latest.format().segmentMs());
    int roundedIndex =
        Math.min(index.findFormatEnd(endIndex - 1), endIndex + Math.floorMod(-endIndex, step));
    return index.getStartMs(index.getStartMs(endIndex) > getResumedMs() ? roundedIndex : endIndex);
  }

  /** Returns the position of a cut's in point. */
  public long getInMs(Clip.Content content) {
    return index.getStartMs(index.findNumber(content.runs().get(0).firstNumber())) + content.inMs();
  }

  public long getOutMs(Clip.Content content) {
    return getInMs(content) + content.getPlayedMs();
  }

  /** Whole segments, the first of which starts at {@code startMs}. */
  private record Selection(long startMs, Clip.Content content) {
    Clip.Content trim(long inMs, long outMs) {
      return content.withPoints((int) Math.max(0, inMs - startMs), (int) (outMs - startMs));
    }
  }

  /** Starts at the key frame before {@code startMs}, or later if a clip cannot reach that far. */
  private Selection selectSegments(long startMs, int endIndex) {
    int lowestIndex = getLowestIndex(endIndex);
    int keyIndex = index.findPreviousKeyFrame(Math.min(endIndex - 1, index.findPosition(startMs)));
    int firstIndex = keyIndex >= lowestIndex ? keyIndex : index.findNextKeyFrame(lowestIndex);
    List<ClipEntry.Run> runs = firstIndex < 0 ? List.of() : listRuns(firstIndex, endIndex);
    if (runs.isEmpty() || runs.size() > ClipEntry.MAX_RUN_COUNT) {
      throw new CommandException(
          Status.INVALID,
          "clip needs a key frame and fewer than " + ClipEntry.MAX_RUN_COUNT + " camera pauses");
    }
    int durationMs = (int) (index.getStartMs(endIndex) - index.getStartMs(firstIndex));
    return new Selection(
        index.getStartMs(firstIndex),
        new Clip.Content(stream.streamId(), index.getFormat(firstIndex), runs, durationMs));
  }

  private List<ClipEntry.Run> listRuns(int firstIndex, int endIndex) {
    List<ClipEntry.Run> runs = new ArrayList<>();
    int runIndex = firstIndex;
    for (int next = firstIndex + 1; next <= endIndex; next++) {
      if (next == endIndex || index.getNumber(next) != index.getNumber(next - 1) + 1) {
        runs.add(new ClipEntry.Run(index.getNumber(runIndex), next - runIndex));
        runIndex = next;
      }
    }
    return runs;
  }

  /** Returns the first segment that a clip which ends before {@code endIndex} may contain. */
  private int getLowestIndex(int endIndex) {
    return Math.max(index.findFormatStart(endIndex - 1), endIndex - getMaxCount(endIndex));
  }

  private int getMaxCount(int endIndex) {
    return ClipEntry.getMaxSegmentCount(index.getFormat(endIndex - 1).segmentMs());
  }
}
