package org.gareplay.codec;

import java.util.Arrays;

/** Collects weighted payload rows, and sums them in one call of the kernel. */
final class RowCombination {
  private final int wordCount;
  private long[][] rows = new long[16][];
  private int[] weights = new int[16];
  private int rowCount;

  RowCombination(int symbolBytes) {
    wordCount = symbolBytes / 8;
  }

  void clear() {
    rowCount = 0;
  }

  void addTerm(int weight, long[] row) {
    if (rowCount == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rowCount);
      weights = Arrays.copyOf(weights, 2 * rowCount);
    }
    rows[rowCount] = row;
    weights[rowCount++] = weight;
  }

  /** Returns {@code factor} times the sum of the terms. The result may be one of their rows. */
  long[] computeSum(int factor) {
    if (rowCount == 1 && Gf256.multiplyElements(factor, weights[0]) == 1) {
      return rows[0];
    }
    Workspace workspace = Workspace.getCurrent();
    workspace.coefficients.resetSize(1, Gf256.countWords(rowCount));
    for (int index = 0; index < rowCount; index++) {
      workspace.coefficients.addElement(0, index, Gf256.multiplyElements(factor, weights[index]));
    }
    long[][] sums = {new long[wordCount]};
    workspace.multiplier.addProduct(workspace.coefficients, rows, rowCount, sums, wordCount);
    return sums[0];
  }

  /** Adds each term's weight times {@code source} to that term's row. */
  void addToEachRow(long[] source) {
    if (rowCount == 0) {
      return;
    }
    // Rows 0 to 15 hold the multiples of the low nibble, rows 16 to 31 those of the high one.
    long[][] multiples = Workspace.getCurrent().sourcePool.reserveRows(32);
    long[] power = source;
    for (int bit = 0; bit < 8; bit++) {
      int base = bit < 4 ? 0 : 16;
      int step = 1 << (bit & 3);
      long[] next = multiples[base + step];
      if (bit == 0) {
        System.arraycopy(source, 0, next, 0, wordCount);
      } else {
        storeDouble(next, power);
      }
      power = next;
      for (int lower = 1; lower < step; lower++) {
        long[] sum = multiples[base + step + lower];
        Arrays.fill(sum, 0, wordCount, 0);
        addTwoRows(sum, power, multiples[base + lower]);
      }
    }
    Arrays.fill(multiples[0], 0);
    Arrays.fill(multiples[16], 0);
    for (int index = 0; index < rowCount; index++) {
      addTwoRows(
          rows[index], multiples[weights[index] & 15], multiples[16 + (weights[index] >> 4)]);
    }
  }

  private void storeDouble(long[] product, long[] row) {
    for (int index = 0; index < wordCount; index++) {
      product[index] = Gf256.doubleWord(row[index]);
    }
  }

  private void addTwoRows(long[] sum, long[] first, long[] second) {
    for (int index = 0; index < wordCount; index++) {
      sum[index] ^= first[index] ^ second[index];
    }
  }

  long[] packPayload(byte[] bytes, int offset, int length) {
    long[] row = new long[wordCount];
    Workspace.getCurrent().packer.packBytes(bytes, offset, length, row, wordCount);
    return row;
  }

  byte[] computePayload() {
    byte[] payload = new byte[8 * wordCount];
    Workspace.getCurrent().packer.unpackWords(computeSum(1), payload, 0, payload.length);
    return payload;
  }
}
