package org.gareplay.server.origin;

import java.util.Arrays;
import java.util.Objects;
import org.gareplay.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Locates the saved segments of one stream or upload in the log, in 24 bytes per segment. */
final class SegmentIndex {
  private int[] numbers = new int[4];
  private int[] logIndexes = new int[4];
  private long[] tokens = new long[4];

  /** 0 until the log holds the deadline. */
  private long[] deadlinesMs = new long[4];

  private int count;
  private @Nullable SavedSegment latest;

  void addSegment(int logIndex, long token, SavedSegment segment) {
    int latestNumber = count == 0 ? -1 : numbers[count - 1];
    WireReader.checkRange(
        "previous number", segment.slot().previousNumber(), latestNumber, latestNumber);
    if (count == tokens.length) {
      numbers = Arrays.copyOf(numbers, 2 * count);
      logIndexes = Arrays.copyOf(logIndexes, 2 * count);
      tokens = Arrays.copyOf(tokens, 2 * count);
      deadlinesMs = Arrays.copyOf(deadlinesMs, 2 * count);
    }
    numbers[count] = segment.slot().number();
    logIndexes[count] = logIndex;
    tokens[count++] = token;
    latest = segment;
  }

  int getCount() {
    return count;
  }

  @Nullable SavedSegment getLatest() {
    return latest;
  }

  int getNumber(int index) {
    return numbers[Objects.checkIndex(index, count)];
  }

  int getLogIndex(int index) {
    return logIndexes[Objects.checkIndex(index, count)];
  }

  long getToken(int index) {
    return tokens[Objects.checkIndex(index, count)];
  }

  long getDeadlineMs(int index) {
    return deadlinesMs[Objects.checkIndex(index, count)];
  }

  void setDeadlineMs(int index, long deadlineMs) {
    deadlinesMs[WireReader.checkRange("segment index", index, 0, count - 1)] = deadlineMs;
  }

  /** Returns the index of segment {@code number}, or a negative value if it does not exist. */
  int findNumber(int number) {
    return Arrays.binarySearch(numbers, 0, count, number);
  }

  /** Returns how many segments have a number below {@code number}. */
  int countBelow(int number) {
    int index = findNumber(number);
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the index of the segment that was saved under {@code token}, or -1. */
  int findToken(long token) {
    int index = count - 1;
    while (index >= 0 && tokens[index] != token) {
      index--;
    }
    return index;
  }
}
