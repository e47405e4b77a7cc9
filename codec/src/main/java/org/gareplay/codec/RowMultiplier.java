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

  private final RowPool blockPool = new RowPool();
  private final RowPool tablePool = new RowPool();
  private final long[][] table = new long[(BLOCK_SIZE / MAX_GROUP_SIZE + 1) << MAX_GROUP_SIZE][];
  private final long[][] block = new long[BLOCK_SIZE][];
  private final long[][] operands = new long[BLOCK_SIZE + 4][];
  private final long[] bitPlanes = new long[8];
  private final long[] zeroRow = new long[RowPool.ROW_WORDS];
  private final long[] accumulator = new long[RowPool.ROW_WORDS];

  /** Adds {@code coefficients[i][j] * sources[j]} to {@code targets[i]}, for each matrix row i. */
  void addProduct(
      Matrix coefficients, long[][] sources, int sourceCount, long[][] targets, int wordCount) {
    for (int first = 0; first < sourceCount; first += BLOCK_SIZE) {
      int blockSize = Math.min(BLOCK_SIZE, sourceCount - first);
      System.arraycopy(sources, first, block, 0, blockSize);
      addBlockProduct(coefficients, first, blockSize, targets, wordCount);
    }
  }

  /** Loads one block of sources at a time, so that all blocks share the same cache lines. */
  void addProduct(
      Matrix coefficients, RowLoader sources, int sourceCount, long[][] targets, int wordCount) {
    long[][] rows = blockPool.reserveRows(Math.min(BLOCK_SIZE, sourceCount));
    for (int first = 0;
        first < sourceCount && coefficients.getRowCount() > 0;
        first += BLOCK_SIZE) {
      int blockSize = Math.min(BLOCK_SIZE, sourceCount - first);
      for (int index = 0; index < blockSize; index++) {
        block[index] = rows[index];
        sources.loadRow(first + index, rows[index]);
      }
      addBlockProduct(coefficients, first, blockSize, targets, wordCount);
    }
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
    int groupSize =
        targetCount < 2
            ? 1
            : targetCount < 4 ? 2 : targetCount < 7 ? 3 : targetCount < 16 ? 4 : MAX_GROUP_SIZE;
    buildTable(blockSize, groupSize, wordCount);
    for (int row = 0; row < coefficients.getRowCount(); row++) {
      if (!isZeroInBlock(coefficients, row, firstSource, blockSize)) {
        loadBitPlanes(coefficients, row, firstSource, blockSize);
        accumulateBitPlanes(groupSize, wordCount);
        storeSum(targets[row], targets[row], accumulator, wordCount);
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
    long[][] freeRows = tablePool.reserveRows(groupCount * ((1 << groupSize) - groupSize - 1));
    int usedCount = 0;
    for (int index = 0; index < blockSize; index++) {
      int base = (index / groupSize) << groupSize;
      int bit = 1 << (index % groupSize);
      long[] source = block[index];
      table[base + bit] = source;
      for (int subset = 1; subset < bit; subset++) {
        long[] sum = freeRows[usedCount++];
        storeSum(sum, table[base + subset], source, wordCount);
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

  private void accumulateBitPlanes(int groupSize, int wordCount) {
    Arrays.fill(accumulator, 0, wordCount, 0);
    int subsetCount = 1 << groupSize;
    for (int bit = 7; bit >= 0; bit--) {
      int operandCount = 0;
      int base = 0;
      for (long plane = bitPlanes[bit]; plane != 0; plane >>>= groupSize) {
        int subset = (int) plane & (subsetCount - 1);
        if (subset != 0) {
          operands[operandCount++] = table[base + subset];
        }
        base += subsetCount;
      }
      while (operandCount % 4 != 1) {
        operands[operandCount++] = zeroRow;
      }
      doubleAndAddRow(accumulator, operands[0], wordCount);
      for (int index = 1; index < operandCount; index += 4) {
        addFourRows(accumulator, operands, index, wordCount);
      }
    }
  }

  private static void storeSum(long[] sum, long[] left, long[] right, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      sum[index] = left[index] ^ right[index];
    }
  }

  private static void addFourRows(long[] sum, long[][] rows, int firstRow, int wordCount) {
    long[] first = rows[firstRow];
    long[] second = rows[firstRow + 1];
    long[] third = rows[firstRow + 2];
    long[] fourth = rows[firstRow + 3];
    for (int index = 0; index < wordCount; index++) {
      sum[index] ^= first[index] ^ second[index] ^ third[index] ^ fourth[index];
    }
  }

  static void doubleAndAddRow(long[] sum, long[] row, int wordCount) {
    for (int index = 0; index < wordCount; index++) {
      sum[index] = Gf256.doubleWord(sum[index]) ^ row[index];
    }
  }
}
