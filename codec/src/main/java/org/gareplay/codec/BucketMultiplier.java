package org.gareplay.codec;

/**
 * The payload kernel for many sources or few targets: Pippenger's method, which needs no tables.
 *
 * <p>Sources whose coefficients share a nibble are summed into a bucket, so each is read twice per
 * target. Only the 15 buckets are multiplied. Measurements are in journal/joint-decoding.md.
 */
final class BucketMultiplier {
  static final int MAX_SOURCE_COUNT = 400;
  private static final int BUCKET_COUNT = 16;
  private static final int LIST_SIZE = MAX_SOURCE_COUNT + BUCKET_COUNT;

  /** The sources, which the caller sets, then the buckets. */
  final long[][] rows = new long[LIST_SIZE][];

  /** Per bucket, the indices of the rows that it sums. */
  private final int[] lists = new int[BUCKET_COUNT * LIST_SIZE];

  private final int[] listEnds = new int[BUCKET_COUNT];
  private final long[] accumulator = new long[RowPool.ROW_WORDS];

  BucketMultiplier() {
    for (int index = MAX_SOURCE_COUNT; index < LIST_SIZE; index++) {
      rows[index] = new long[RowPool.ROW_WORDS];
    }
  }

  /**
   * Returns the cost of one target, in the passes of {@link RowMultiplier}, which hit L1 more
   * often.
   */
  static int estimatePassCount(int sourceCount) {
    return sourceCount * 5 / 8 + 22;
  }

  /** Adds {@code coefficients[row][firstColumn + j] * rows[j]} to {@code target}. */
  void addProduct(
      Matrix coefficients,
      int row,
      int firstColumn,
      int sourceCount,
      long[] target,
      int wordCount) {
    long[] product = rows[MAX_SOURCE_COUNT]; // Bucket 0 stays zero.
    for (int shift = 4; shift >= 0; shift -= 4) {
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        listEnds[bucket] = bucket * LIST_SIZE;
      }
      for (int index = 0; index < sourceCount; index++) {
        int bucket = (coefficients.getElement(row, firstColumn + index) >> shift) & 15;
        lists[listEnds[bucket]++] = index;
      }
      // A bucket joins that of its highest bit and that of its other bits, until each has one bit.
      for (int bit = BUCKET_COUNT / 2; bit > 0; bit >>= 1) {
        for (int rest = 1; rest < bit; rest++) {
          if (listEnds[bit + rest] > (bit + rest) * LIST_SIZE) {
            sumBucket(bit + rest, wordCount);
            lists[listEnds[bit]++] = MAX_SOURCE_COUNT + bit + rest;
            lists[listEnds[rest]++] = MAX_SOURCE_COUNT + bit + rest;
          }
        }
        product = addBitPlane(product, bit, wordCount);
      }
    }
    RowSums.storeSum(target, target, product, wordCount);
  }

  private void sumBucket(int bucket, int wordCount) {
    RowSums.storeRows(
        rows[MAX_SOURCE_COUNT + bucket],
        rows,
        lists,
        bucket * LIST_SIZE,
        listEnds[bucket],
        wordCount);
  }

  /** One step of Horner's rule. */
  private long[] addBitPlane(long[] product, int bucket, int wordCount) {
    int start = bucket * LIST_SIZE;
    long[] first = rows[start < listEnds[bucket] ? lists[start] : MAX_SOURCE_COUNT];
    RowSums.storeDoubledSum(accumulator, product, first, wordCount);
    RowSums.addRows(accumulator, rows, lists, start + 1, listEnds[bucket], wordCount);
    return accumulator;
  }
}
