package org.gareplay.codec;

import java.util.Arrays;

/**
 * Reusable payload rows. Each row is its own array, because HotSpot 17 vectorises a loop only if
 * all its arrays are accessed at the same index.
 */
final class RowPool {
  /**
   * Holds a payload plus one element per held symbol. With its 16-byte header, a row occupies 49
   * cache lines exactly, so consecutively allocated rows share their alignment.
   */
  static final int ROW_WORDS = 390;

  private long[][] rows = new long[0][];

  /** Returns at least {@code rowCount} rows with unspecified contents. */
  long[][] reserveRows(int rowCount) {
    int oldCount = rows.length;
    if (oldCount < rowCount) {
      rows = Arrays.copyOf(rows, rowCount);
      for (int index = oldCount; index < rowCount; index++) {
        rows[index] = new long[ROW_WORDS];
      }
    }
    return rows;
  }

  /** Returns at least {@code rowCount} rows, of which that many start with zero words. */
  long[][] reserveZeroRows(int rowCount, int wordCount) {
    long[][] reserved = reserveRows(rowCount);
    for (int index = 0; index < rowCount; index++) {
      Arrays.fill(reserved[index], 0, wordCount, 0);
    }
    return reserved;
  }
}
