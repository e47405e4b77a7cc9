package org.gareplay.server.origin;

import java.util.Arrays;
import java.util.Objects;

/** Locates the saved segments of one stream or upload in the log, in 12 bytes per segment. */
final class SegmentIndex {
  private int[] logIndexes = new int[4];
  private long[] tokens = new long[4];
  private int count;

  void addSegment(int logIndex, long token) {
    if (count == tokens.length) {
      logIndexes = Arrays.copyOf(logIndexes, 2 * count);
      tokens = Arrays.copyOf(tokens, 2 * count);
    }
    logIndexes[count] = logIndex;
    tokens[count++] = token;
  }

  int getCount() {
    return count;
  }

  int getLogIndex(int number) {
    return logIndexes[Objects.checkIndex(number, count)];
  }

  /** Returns the number of the segment that was saved under {@code token}, or -1. */
  int findNumber(long token) {
    int number = count - 1;
    while (number >= 0 && tokens[number] != token) {
      number--;
    }
    return number;
  }
}
