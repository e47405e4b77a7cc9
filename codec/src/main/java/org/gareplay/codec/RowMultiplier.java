package org.gareplay.codec;

import java.util.Arrays;

/**
 * The payload kernel: adds the product of a coefficient matrix and source rows to target rows.
 *
 * <p>Horner's rule over the eight coefficient bits reduces multiplication to XOR and doubling. The
 * Method of Four Russians tabulates each XOR of a small group of sources once for all targets.
 * Measurements are in journal/codec-kernel.md.
 */
final class RowMultiplier {
  /** Sources per pass: one bit plane of their coefficients fills a word. */
  private static final int BLOCK_SIZE = 64;

  private static final int MAX_GROUP_SIZE = 5;

  /** The coefficient vector of the largest single generation. */
  private static final int MAX_SHORT_ROW_WORDS = 32;

  /** Holds loaded sources, and after them the table's sums. */
  private final RowPool pool = new RowPool();

  private final BucketMultiplier buckets = new BucketMultiplier();

  /** The sources of the current block. */
  private final long[][] block = buckets.rows;

  private final long[][] table = new long[(BLOCK_SIZE / MAX_GROUP_SIZE + 1) << MAX_GROUP_SIZE][];
  private final int[] operands = new int[BLOCK_SIZE];
  private final long[] bitPlanes = new long[8];
  private final long[] accumulator = new long[RowPool.ROW_WORDS];

  RowMultiplier() {
    table[0] = new long[RowPool.ROW_WORDS];
  }

  /** Adds {@code coefficients[i][j] * sources[j]} to {@code targets[i]}, for each matrix row i. */
  void addProduct(
      Matrix coefficients, long[][] sources, int sourceCount, long[][] targets, int wordCount) {
    int maxBlockSize = selectBlockSize(coefficients, sourceCount, wordCount);
    for (int first = 0; first < sourceCount; first += maxBlockSize) {
      int blockSize = Math.min(maxBlockSize, sourceCount - first);
      System.arraycopy(sources, first, block, 0, blockSize);
      addBlockProduct(coefficients, first, blockSize, targets, wordCount);
    }
  }

  /** Loads one block of sources at a time, so that all blocks share the same cache lines. */
  void addProduct(
      Matrix coefficients, RowLoader sources, int sourceCount, long[][] targets, int wordCount) {
    int maxBlockSize = selectBlockSize(coefficients, sourceCount, wordCount);
    for (int first = 0;
        first < sourceCount && coefficients.getRowCount() > 0;
        first += maxBlockSize) {
      int blockSize = Math.min(maxBlockSize, sourceCount - first);
      System.arraycopy(pool.reserveRows(blockSize), 0, block, 0, blockSize);
      for (int index = 0; index < blockSize; index++) {
        sources.loadRow(first + index, block[index]);
      }
      addBlockProduct(coefficients, first, blockSize, targets, wordCount);
    }
  }

  /** Returns a multiple of 8. Only {@link BucketMultiplier} takes more than {@link #BLOCK_SIZE}. */
  private static int selectBlockSize(Matrix coefficients, int sourceCount, int wordCount) {
    if (sourceCount <= BLOCK_SIZE || wordCount <= MAX_SHORT_ROW_WORDS) {
      return BLOCK_SIZE;
    }
    int blockCount = (sourceCount - 1) / BucketMultiplier.MAX_SOURCE_COUNT + 1;
    int blockSize = 8 * Gf256.countWords((sourceCount - 1) / blockCount + 1);
    // The symbols of narrow windows are zero in most columns.
    int targetCount = coefficients.countNonZeroWords() / Gf256.countWords(sourceCount);
    int tablePassCount =
        blockSize / BLOCK_SIZE * estimatePassCount(BLOCK_SIZE, targetCount)
            + estimatePassCount(blockSize % BLOCK_SIZE, targetCount);
    return targetCount * BucketMultiplier.estimatePassCount(blockSize) < tablePassCount
        ? blockSize
        : BLOCK_SIZE;
  }

  private static int selectGroupSize(int targetCount) {
    return targetCount < 6 ? 3 : targetCount < 16 ? 4 : MAX_GROUP_SIZE;
  }

  /** Returns the passes over a row that a block with tables costs. */
  private static int estimatePassCount(int blockSize, int targetCount) {
    int groupSize = selectGroupSize(targetCount);
    int groupCount = (blockSize + groupSize - 1) / groupSize;
    return blockSize == 0
        ? 0
        : blockSize * ((1 << groupSize) - groupSize - 1) / groupSize
            + targetCount * 8 * (1 + (groupCount + 2) / 4);
  }

  private void addBlockProduct(
      Matrix coefficients, int firstSource, int blockSize, long[][] targets, int wordCount) {
    if (wordCount <= MAX_SHORT_ROW_WORDS) {
      addShortProduct(coefficients, firstSource, blockSize, targets, wordCount);
      return;
    }
    int targetCount = 0;
    for (int row = 0; row < coefficients.getRowCount(); row++) {
      targetCount += isZeroInBlock(coefficients, row, firstSource, blockSize) ? 0 : 1;
    }
    boolean tabulated =
        blockSize <= BLOCK_SIZE
            && estimatePassCount(blockSize, targetCount)
                < targetCount * BucketMultiplier.estimatePassCount(blockSize);
    int groupSize = selectGroupSize(targetCount);
    if (tabulated) {
      buildTable(blockSize, groupSize, wordCount);
    }
    for (int row = 0; row < coefficients.getRowCount(); row++) {
      if (isZeroInBlock(coefficients, row, firstSource, blockSize)) {
        continue;
      }
      if (tabulated) {
        loadBitPlanes(coefficients, row, firstSource, blockSize);
        accumulateBitPlanes(groupSize, targets[row], wordCount);
      } else {
        buckets.addProduct(coefficients, row, firstSource, blockSize, targets[row], wordCount);
      }
    }
  }

  private static boolean isZeroInBlock(
      Matrix coefficients, int row, int firstSource, int blockSize) {
    for (int index = 0; index < blockSize; index += 8) {
      if (coefficients.getWord(row, (firstSource + index) >> 3) != 0) {
        return false;
      }
    }
    return true;
  }

  /**
   * Shares no row loop with payloads: HotSpot unrolls and vectorises a loop by its profiled trip
   * count, so coefficient vectors would slow them by up to four times (journal/receive-path.md).
   */
  private void addShortProduct(
      Matrix coefficients, int firstSource, int blockSize, long[][] targets, int wordCount) {
    for (int row = 0; row < coefficients.getRowCount(); row++) {
      loadBitPlanes(coefficients, row, firstSource, blockSize);
      for (int index = 0; index < wordCount; index += 4) {
        accumulateFourWords(index);
      }
      for (int index = 0; index < wordCount; index++) {
        targets[row][index] ^= accumulator[index];
      }
    }
  }

  private void accumulateFourWords(int index) {
    long first = 0;
    long second = 0;
    long third = 0;
    long fourth = 0;
    for (int bit = 7; bit >= 0; bit--) {
      first = Gf256.doubleWord(first);
      second = Gf256.doubleWord(second);
      third = Gf256.doubleWord(third);
      fourth = Gf256.doubleWord(fourth);
      for (long plane = bitPlanes[bit]; plane != 0; plane &= plane - 1) {
        long[] source = block[Long.numberOfTrailingZeros(plane)];
        first ^= source[index];
        second ^= source[index + 1];
        third ^= source[index + 2];
        fourth ^= source[index + 3];
      }
    }
    accumulator[index] = first;
    accumulator[index + 1] = second;
    accumulator[index + 2] = third;
    accumulator[index + 3] = fourth;
  }

  private void buildTable(int blockSize, int groupSize, int wordCount) {
    int groupCount = (blockSize + groupSize - 1) / groupSize;
    long[][] freeRows =
        pool.reserveRows(blockSize + groupCount * ((1 << groupSize) - groupSize - 1));
    int usedCount = blockSize;
    for (int index = 0; index < blockSize; index++) {
      int base = (index / groupSize) << groupSize;
      int bit = 1 << (index % groupSize);
      long[] source = block[index];
      table[base + bit] = source;
      for (int subset = 1; subset < bit; subset++) {
        long[] sum = freeRows[usedCount++];
        RowSums.storeSum(sum, table[base + subset], source, wordCount);
        table[base + bit + subset] = sum;
      }
    }
  }

  /** Sets bit j of {@code bitPlanes[b]} to bit b of the coefficient of the block's source j. */
  private void loadBitPlanes(Matrix coefficients, int row, int firstSource, int blockSize) {
    Arrays.fill(bitPlanes, 0);
    long blockMask = -1L >>> (BLOCK_SIZE - blockSize);
    for (int index = 0; index < blockSize; index += 8) {
      long word = coefficients.getWord(row, (firstSource + index) >> 3);
      for (int bit = 0; bit < 8; bit++) {
        long gathered = (((word >>> bit) & 0x0101010101010101L) * 0x0102040810204080L) >>> 56;
        bitPlanes[bit] |= (gathered << index) & blockMask;
      }
    }
  }

  private void accumulateBitPlanes(int groupSize, long[] target, int wordCount) {
    RowSums.storeRows(accumulator, table, operands, 0, listOperands(7, groupSize), wordCount);
    for (int bit = 6; bit >= 0; bit--) {
      int operandCount = listOperands(bit, groupSize);
      RowSums.storeDoubledSum(accumulator, accumulator, table[operands[0]], wordCount);
      RowSums.addRows(accumulator, table, operands, 1, operandCount, wordCount);
    }
    RowSums.storeSum(target, target, accumulator, wordCount);
  }

  /** Lists the table's rows that sum to one bit plane, and returns their number. */
  private int listOperands(int bit, int groupSize) {
    int subsetCount = 1 << groupSize;
    int operandCount = 0;
    int base = 0;
    operands[0] = 0;
    for (long plane = bitPlanes[bit]; plane != 0; plane >>>= groupSize) {
      int subset = (int) plane & (subsetCount - 1);
      if (subset != 0) {
        operands[operandCount++] = base + subset;
      }
      base += subsetCount;
    }
    return operandCount;
  }
}
