package org.gareplay.codec;

import java.util.Arrays;

/** A reusable row-major matrix over GF(2^8), with eight elements per little-endian word. */
final class Matrix {
  private long[] words = new long[0];
  private int[] originalRows = new int[0];
  private int rowCount;
  private int wordsPerRow;

  /** Per word of the pivot row, its products with the 16 low and the 16 high nibbles. */
  private long[] multiples = new long[0];

  /** Resizes the matrix and sets each element to 0. */
  void resetSize(int newRowCount, int newWordsPerRow) {
    rowCount = newRowCount;
    wordsPerRow = newWordsPerRow;
    if (words.length < rowCount * wordsPerRow) {
      words = new long[2 * rowCount * wordsPerRow];
    }
    if (originalRows.length < rowCount) {
      originalRows = new int[2 * rowCount];
    }
    if (multiples.length < 32 * wordsPerRow) {
      multiples = new long[64 * wordsPerRow];
    }
    Arrays.fill(words, 0, rowCount * wordsPerRow, 0);
    for (int row = 0; row < rowCount; row++) {
      originalRows[row] = row;
    }
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the index that {@code row} had before any row swap. */
  int getOriginalRow(int row) {
    return originalRows[row];
  }

  long getWord(int row, int wordIndex) {
    return words[row * wordsPerRow + wordIndex];
  }

  void setWord(int row, int wordIndex, long word) {
    words[row * wordsPerRow + wordIndex] = word;
  }

  int getElement(int row, int column) {
    return (int) (getWord(row, column >> 3) >>> (8 * (column & 7))) & 0xff;
  }

  void addElement(int row, int column, int element) {
    setWord(row, column >> 3, getWord(row, column >> 3) ^ ((long) element << (8 * (column & 7))));
  }

  /**
   * Swaps the first row at or below {@code pivotRow} that is non-zero in {@code column} into {@code
   * pivotRow}. Returns false if there is none.
   */
  boolean selectPivot(int pivotRow, int column) {
    for (int row = pivotRow; row < rowCount; row++) {
      if (getElement(row, column) != 0) {
        if (row != pivotRow) {
          swapRows(row, pivotRow);
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Scales the pivot to 1 and clears {@code column} in each other row from {@code firstRow} on. The
   * pivot row must be zero outside the words from {@code firstWord} to before {@code endWord}.
   */
  void eliminateColumn(int pivotRow, int column, int firstRow, int firstWord, int endWord) {
    int inverse = Gf256.invertElement(getElement(pivotRow, column));
    for (int wordIndex = firstWord; wordIndex < endWord; wordIndex++) {
      long word = tabulateNibble(getWord(pivotRow, wordIndex), 32 * wordIndex);
      tabulateNibble(word, 32 * wordIndex + 16);
    }
    for (int row = firstRow; row < rowCount; row++) {
      int factor =
          row == pivotRow ? inverse ^ 1 : Gf256.multiplyElements(getElement(row, column), inverse);
      int low = factor & 15;
      int high = 16 + (factor >> 4);
      int base = row * wordsPerRow;
      for (int index = firstWord; index < endWord; index++) {
        words[base + index] ^= multiples[32 * index + low] ^ multiples[32 * index + high];
      }
    }
  }

  private long tabulateNibble(long word, int base) {
    long power = word;
    for (int size = 1; size < 16; size *= 2) {
      for (int index = 0; index < size; index++) {
        multiples[base + size + index] = multiples[base + index] ^ power;
      }
      power = Gf256.doubleWord(power);
    }
    return power;
  }

  private void swapRows(int first, int second) {
    for (int wordIndex = 0; wordIndex < wordsPerRow; wordIndex++) {
      long word = getWord(first, wordIndex);
      setWord(first, wordIndex, getWord(second, wordIndex));
      setWord(second, wordIndex, word);
    }
    int originalRow = originalRows[first];
    originalRows[first] = originalRows[second];
    originalRows[second] = originalRow;
  }
}
