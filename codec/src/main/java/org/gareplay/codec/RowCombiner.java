package org.gareplay.codec;

import java.util.Arrays;

/**
 * Computes one linear combination of payload rows, and reads each row only once.
 *
 * <p>A row is added to two buckets, one for each nibble of its coefficient, and each bucket is
 * multiplied once at the end. The rows can therefore pass through a single buffer. Measurements are
 * in journal/codec-kernel.md.
 */
final class RowCombiner {
  private static final int NIBBLE_VALUE_COUNT = 16;

  private final long[][] lowBuckets = new long[NIBBLE_VALUE_COUNT][RowPool.ROW_WORDS];
  private final long[][] highBuckets = new long[NIBBLE_VALUE_COUNT][RowPool.ROW_WORDS];
  private final long[] sum = new long[RowPool.ROW_WORDS];
  private int wordCount;

  /** Starts an empty combination of rows of {@code newWordCount} words. */
  void resetSum(int newWordCount) {
    wordCount = newWordCount;
    // Bucket 0 is never read.
    for (int nibble = 1; nibble < NIBBLE_VALUE_COUNT; nibble++) {
      Arrays.fill(lowBuckets[nibble], 0, wordCount, 0);
      Arrays.fill(highBuckets[nibble], 0, wordCount, 0);
    }
  }

  /** A row that is shorter than the combination is padded with zeros. */
  void addRow(long[] row, int coefficient) {
    addToBoth(row, lowBuckets[coefficient & 15], highBuckets[(coefficient >> 4) & 15]);
  }

  /** Returns the combination, which is valid until the next call. */
  long[] computeSum() {
    Arrays.fill(sum, 0, wordCount, 0);
    foldBuckets(highBuckets);
    foldBuckets(lowBuckets);
    return sum;
  }

  /** Multiplies the sum by 16, and adds each bucket times its index. */
  private void foldBuckets(long[][] buckets) {
    for (int bit = NIBBLE_VALUE_COUNT / 2; bit > 0; bit >>= 1) {
      for (int nibble = 1; nibble < bit; nibble++) {
        addToBoth(buckets[bit + nibble], buckets[bit], buckets[nibble]);
      }
      RowMultiplier.doubleAndAddRow(sum, buckets[bit], wordCount);
    }
  }

  private void addToBoth(long[] row, long[] first, long[] second) {
    int end = Math.min(wordCount, row.length);
    for (int index = 0; index < end; index++) {
      long word = row[index];
      first[index] ^= word;
      second[index] ^= word;
    }
  }
}
