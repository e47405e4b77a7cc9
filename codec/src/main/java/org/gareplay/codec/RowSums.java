package org.gareplay.codec;

/**
 * The loops over payload rows. HotSpot 17 vectorises none with more than five operands, so longer
 * sums take several passes.
 */
final class RowSums {
  /** Pads the operands of a pass; never modified. */
  private static final long[] ZERO_ROW = new long[RowPool.ROW_WORDS];

  private RowSums() {}

  /** Sets {@code sum} to the sum of the rows at {@code indices[start]} to before {@code end}. */
  static void storeRows(
      long[] sum, long[][] rows, int[] indices, int start, int end, int wordCount) {
    sumRows(
        sum,
        start < end ? rows[indices[start]] : ZERO_ROW,
        rows,
        indices,
        start + 1,
        end,
        wordCount);
    addRows(sum, rows, indices, start + 5, end, wordCount);
  }

  /** Adds the rows at {@code indices[start]} to before {@code end} to {@code sum}. */
  static void addRows(long[] sum, long[][] rows, int[] indices, int start, int end, int wordCount) {
    for (int next = start; next < end; next += 4) {
      sumRows(sum, sum, rows, indices, next, end, wordCount);
    }
  }

  private static void sumRows(
      long[] sum, long[] base, long[][] rows, int[] indices, int start, int end, int wordCount) {
    long[] first = start < end ? rows[indices[start]] : ZERO_ROW;
    long[] second = start + 1 < end ? rows[indices[start + 1]] : ZERO_ROW;
    long[] third = start + 2 < end ? rows[indices[start + 2]] : ZERO_ROW;
    long[] fourth = start + 3 < end ? rows[indices[start + 3]] : ZERO_ROW;
    for (int index = 0; index < wordCount; index++) {
      sum[index] = base[index] ^ first[index] ^ second[index] ^ third[index] ^ fourth[index];
    }
  }

  static void storeSum(long[] sum, long[] left, long[] right, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      sum[index] = left[index] ^ right[index];
    }
  }

  /** Sets {@code sum} to x times {@code doubled} plus {@code row}. */
  static void storeDoubledSum(long[] sum, long[] doubled, long[] row, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      sum[index] = Gf256.doubleWord(doubled[index]) ^ row[index];
    }
  }
}
