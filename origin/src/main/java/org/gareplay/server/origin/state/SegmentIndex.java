package org.gareplay.server.origin.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.gareplay.media.Discontinuity;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.PictureTiming;
import org.gareplay.server.origin.entry.SavedSegment;
import org.jspecify.annotations.Nullable;

/** Locates the saved segments of one stream or upload in the log, in 44 bytes per segment. */
public final class SegmentIndex {
  /** A smaller rise of the offset may be the jitter of a publisher that states no delay. */
  private static final int MAX_OFFSET_RISE_MS = 100;

  /** An offset that returns within this much video has shown a stall of the encoder. */
  private static final int MAX_RECOVERY_MS = 5000;

  /** A moment waits for so much video after a rise of the offset. */
  private static final int PAUSE_CONFIRMATION_MS = 1000;

  private int[] numbers = new int[4];
  private int[] logIndexes = new int[4];
  private long[] tokens = new long[4];

  /** 0 until the log holds the deadline. */
  private long[] deadlinesMs = new long[4];

  /** The end of each segment on the stream's timeline, which counts only saved video. */
  private long[] endsMs = new long[4];

  /** The match time at the end of each capture, raised where needed to be ascending. */
  private long[] captureTimesMs = new long[4];

  /** How long before that time each segment's pictures ended. */
  private int[] pictureDelaysMs = new int[4];

  private final ContinuousRuns runs = new ContinuousRuns();

  /** The recent segments before which only a rise of the offset suggests a pause. */
  private final Deque<Integer> inferredPauseIndexes = new ArrayDeque<>(0);

  private final BitSet keyFrames = new BitSet();
  private final NavigableMap<Integer, StreamFormat> formatsByFirstIndex = new TreeMap<>();
  private final Deque<Timeline.Gap> gaps = new ArrayDeque<>(0);
  private int count;
  private @Nullable SavedSegment latest;

  void addSegment(int logIndex, long token, SavedSegment segment) {
    int latestNumber = count == 0 ? -1 : numbers[count - 1];
    WireReader.checkRange(
        "previous number", segment.interval().previousNumber(), latestNumber, latestNumber);
    if (count == tokens.length) {
      numbers = Arrays.copyOf(numbers, 2 * count);
      logIndexes = Arrays.copyOf(logIndexes, 2 * count);
      tokens = Arrays.copyOf(tokens, 2 * count);
      deadlinesMs = Arrays.copyOf(deadlinesMs, 2 * count);
      endsMs = Arrays.copyOf(endsMs, 2 * count);
      captureTimesMs = Arrays.copyOf(captureTimesMs, 2 * count);
      pictureDelaysMs = Arrays.copyOf(pictureDelaysMs, 2 * count);
    }
    if (latest == null || !latest.format().equals(segment.format())) {
      formatsByFirstIndex.put(count, segment.format());
    }
    if (latest != null
        && segment.interval().number() - latestNumber
            > Timeline.MIN_GAP_MS / latest.interval().segmentMs()) {
      if (gaps.size() == Timeline.MAX_GAP_COUNT) {
        gaps.removeFirst();
      }
      gaps.addLast(new Timeline.Gap(latestNumber, segment.interval().number()));
    }
    keyFrames.set(count, segment.keyFrame());
    endsMs[count] = getStartMs(count) + segment.durationMs();
    captureTimesMs[count] =
        Math.max(segment.capturedAtMs(), count == 0 ? 0 : captureTimesMs[count - 1] + 1);
    pictureDelaysMs[count] =
        PictureTiming.limitMs(
            captureTimesMs[count] - segment.capturedAtMs() + segment.timing().delayMs());
    numbers[count] = segment.interval().number();
    logIndexes[count] = logIndex;
    tokens[count++] = token;
    addDiscontinuities(count - 1, segment);
    latest = segment;
  }

  /** Capture times that do not continue show a pause that earlier releases did not state. */
  private void addDiscontinuities(int index, SavedSegment segment) {
    long startMs = getStartMs(index);
    Discontinuity stated = segment.timing().discontinuity();
    if (latest != null && latest.timeEstimated() != segment.timeEstimated()) {
      inferredPauseIndexes.clear();
      runs.addDiscontinuity(startMs, startMs);
    } else if (stated != null) {
      inferredPauseIndexes.clear();
    } else if (latest != null) {
      inferPauses(index);
    }
    if (stated != null) {
      runs.addDiscontinuity(
          startMs + stated.startMs(), startMs + Math.min(stated.endMs(), segment.durationMs()));
    }
  }

  /** A pause raises all later offsets, whereas a stalled encoder catches up. */
  private void inferPauses(int index) {
    long startMs = getStartMs(index);
    inferredPauseIndexes.removeIf(pauseIndex -> startMs - getStartMs(pauseIndex) > MAX_RECOVERY_MS);
    while (!inferredPauseIndexes.isEmpty()
        && !hasOffsetRisen(inferredPauseIndexes.getLast() - 1, index)) {
      runs.removeDiscontinuity(getStartMs(inferredPauseIndexes.removeLast()));
    }
    ContinuousRuns.Run run = findRun(index - 1);
    if (hasOffsetRisen(index - 1, index) && run != null && run.endMs() > startMs) {
      inferredPauseIndexes.addLast(index);
      runs.addDiscontinuity(startMs, startMs);
    }
  }

  private boolean hasOffsetRisen(int fromIndex, int toIndex) {
    return getOffsetMs(toIndex) - getOffsetMs(fromIndex) > MAX_OFFSET_RISE_MS;
  }

  /** Returns whether the next segments may withdraw a pause before the match time {@code atMs}. */
  boolean hasUnconfirmedPause(long atMs) {
    return inferredPauseIndexes.stream()
        .anyMatch(
            index ->
                getStartMs(count) - getStartMs(index) < PAUSE_CONFIRMATION_MS
                    && getStartMs(index) + getOffsetMs(index - 1) < atMs);
  }

  /** Returns the run of the segment's last picture, or null if that lies in a discontinuity. */
  ContinuousRuns.@Nullable Run findRun(int index) {
    return runs.findRun(getStartMs(index + 1));
  }

  /** Returns the match time at which a segment's pictures ended, minus its end on the timeline. */
  long getOffsetMs(int index) {
    return getCapturedAtMs(index) - pictureDelaysMs[index] - endsMs[index];
  }

  int getPictureDelayMs(int index) {
    return pictureDelaysMs[Objects.checkIndex(index, count)];
  }

  public int getCount() {
    return count;
  }

  /** After a restart, the result may lack its renditions and its nonce. */
  public @Nullable SavedSegment getLatest() {
    return latest;
  }

  /** Returns the gaps that a timeline lists. */
  public List<Timeline.Gap> listGaps() {
    return List.copyOf(gaps);
  }

  public int getNumber(int index) {
    return numbers[Objects.checkIndex(index, count)];
  }

  public int getLogIndex(int index) {
    return logIndexes[Objects.checkIndex(index, count)];
  }

  public long getToken(int index) {
    return tokens[Objects.checkIndex(index, count)];
  }

  long getDeadlineMs(int index) {
    return deadlinesMs[Objects.checkIndex(index, count)];
  }

  void setDeadlineMs(int index, long deadlineMs) {
    deadlinesMs[WireReader.checkRange("segment index", index, 0, count - 1)] = deadlineMs;
  }

  /** Returns the position of a segment on the timeline; {@link #getCount} gives its end. */
  long getStartMs(int index) {
    return index == 0 ? 0 : endsMs[Objects.checkIndex(index - 1, count)];
  }

  /** Returns the index of the segment that is playing at {@code positionMs} of the timeline. */
  int findPosition(long positionMs) {
    int index = Arrays.binarySearch(endsMs, 0, count, positionMs);
    return index >= 0 ? index + 1 : -index - 1;
  }

  long getCapturedAtMs(int index) {
    return captureTimesMs[Objects.checkIndex(index, count)];
  }

  /** Returns how many segments' captures ended before the match time {@code timeMs}. */
  int countCapturedBefore(long timeMs) {
    int index = Arrays.binarySearch(captureTimesMs, 0, count, timeMs);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the last index up to {@code index} that has a key frame, or -1. */
  int findPreviousKeyFrame(int index) {
    return keyFrames.previousSetBit(index);
  }

  /** Returns the first index from {@code index} on that has a key frame, or -1. */
  int findNextKeyFrame(int index) {
    return keyFrames.nextSetBit(index);
  }

  /** Returns the index from which the format of segment {@code index} applies. */
  int findFormatStart(int index) {
    return Objects.requireNonNull(formatsByFirstIndex.floorKey(index));
  }

  /** Returns the index at which the format of segment {@code index} ends, exclusive. */
  int findFormatEnd(int index) {
    return Objects.requireNonNullElse(formatsByFirstIndex.higherKey(index), count);
  }

  List<MatchState.FormatPeriod> listFormats() {
    return formatsByFirstIndex.entrySet().stream()
        .map(
            entry ->
                new MatchState.FormatPeriod(
                    getStartMs(entry.getKey()), entry.getValue().renditionKbps()))
        .toList();
  }

  StreamFormat getFormat(int index) {
    return Objects.requireNonNull(formatsByFirstIndex.get(findFormatStart(index)));
  }

  /** Returns the index of segment {@code number}, or a negative value if it does not exist. */
  int findNumber(int number) {
    return Arrays.binarySearch(numbers, 0, count, number);
  }

  /** Returns how many segments have a number below {@code number}. */
  public int countBelow(int number) {
    int index = findNumber(number);
    return index >= 0 ? index : -index - 1;
  }

  public boolean endsWithToken(long token) {
    return count > 0 && tokens[count - 1] == token;
  }

  /** Returns the index of the segment that was saved under {@code token}, or -1. */
  public int findToken(long token) {
    int index = count - 1;
    while (index >= 0 && tokens[index] != token) {
      index--;
    }
    return index;
  }
}
