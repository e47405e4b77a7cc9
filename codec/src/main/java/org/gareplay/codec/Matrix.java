package org.gareplay.codec;

import java.util.Arrays;

/**
 * A reusable matrix over GF(2^8). A little-endian word packs eight elements of a row. Words are
 * stored column-major, so that the inner loop of elimination runs over all rows and is long.
 */
final class Matrix {
  private long[] words = new long[0];
  private int[] originalRows = new int[0];
  private int rowCount;
  private int wordsPerRow;

  private byte[] factors = new byte[0];

  /** For each row that an elimination step changes, its index above 8 bits of its factor. */
  private int[] updates = new int[0];

  /** The products of one word of the pivot row with the 16 low and the 16 high nibbles. */
  private final long[] lowMultiples = new long[16];

  private final long[] highMultiples = new long[16];

  /** Resizes the matrix and sets each element to 0. */
  void resetSize(int newRowCount, int newWordsPerRow) {
    int wordCount = newRowCount * newWordsPerRow;
    wrapWords(
        words.length < wordCount ? new long[2 * wordCount] : words, newRowCount, newWordsPerRow);
    Arrays.fill(words, 0, wordCount, 0);
    for (int row = 0; row < rowCount; row++) {
      originalRows[row] = row;
    }
  }

  /** Operates on {@code newWords} from now on, so that their owner needs no scratch memory. */
  void wrapWords(long[] newWords, int newRowCount, int newWordsPerRow) {
    words = newWords;
    rowCount = newRowCount;
    wordsPerRow = newWordsPerRow;
    if (originalRows.length < rowCount) {
      originalRows = new int[2 * rowCount];
      factors = new byte[2 * rowCount];
      updates = new int[2 * rowCount];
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
    return words[wordIndex * rowCount + row];
  }

  void setWord(int row, int wordIndex, long word) {
    words[wordIndex * rowCount + row] = word;
  }

  void addWord(int row, int wordIndex, long word) {
    words[wordIndex * rowCount + row] ^= word;
  }

  int getElement(int row, int column) {
    return (int) (getWord(row, column >> 3) >>> (8 * (column & 7))) & 0xff;
  }

  void addElement(int row, int column, int element) {
    addWord(row, column >> 3, (long) element << (8 * (column & 7)));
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
    byte[] products = Gf256.getProducts(inverse);
    // In a joint system, most rows are zero in the columns of other generations.
    int updateCount = 0;
    for (int row = firstRow; row < rowCount; row++) {
      int factor = row == pivotRow ? inverse ^ 1 : products[getElement(row, column)] & 0xff;
      if (factor != 0) {
        updates[updateCount++] = row << 8 | factor;
      }
    }
    for (int wordIndex = firstWord; wordIndex < endWord; wordIndex++) {
      long word = getWord(pivotRow, wordIndex);
      if (word != 0) {
        addMultiples(word, wordIndex * rowCount, updateCount);
      }
    }
  }

  /**
   * Sets the first {@code wordCount} words of {@code targetRow} to a linear combination of the rows
   * above it, in which row i has the factor {@code elements[indices[i]]}.
   */
  void storeCombination(int targetRow, byte[] elements, int[] indices, int wordCount) {
    int firstRow = targetRow;
    int endRow = 0;
    for (int row = 0; row < targetRow; row++) {
      factors[row] = elements[indices[row]];
      if (factors[row] != 0) {
        firstRow = Math.min(firstRow, row);
        endRow = row + 1;
      }
    }
    // Words whose factors share a nibble are summed first, and each sum is multiplied once.
    long[] low = lowMultiples;
    long[] high = highMultiples;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      Arrays.fill(low, 0);
      Arrays.fill(high, 0);
      for (int row = firstRow; row < endRow; row++) {
        long word = getWord(row, wordIndex);
        low[factors[row] & (low.length - 1)] ^= word;
        high[(factors[row] >> 4) & (high.length - 1)] ^= word;
      }
      setWord(targetRow, wordIndex, foldNibble(foldNibble(0, high), low));
    }
  }

  /** Returns 16 times {@code word} plus i times each {@code sums[i]}. Overwrites {@code sums}. */
  private static long foldNibble(long word, long[] sums) {
    long result = word;
    for (int bit = 8; bit > 0; bit >>= 1) {
      result = Gf256.doubleWord(result);
      for (int index = 0; index < bit; index++) {
        result ^= sums[bit + index];
        sums[index] ^= sums[bit + index];
      }
    }
    return result;
  }

  private void addMultiples(long word, int base, int updateCount) {
    tabulateNibble(tabulateNibble(word, lowMultiples), highMultiples);
    // Masking with the length removes both bounds checks from the loop.
    long[] low = lowMultiples;
    long[] high = highMultiples;
    for (int index = 0; index < updateCount; index++) {
      int update = updates[index];
      words[base + (update >> 8)] ^=
          low[update & (low.length - 1)] ^ high[(update >> 4) & (high.length - 1)];
    }
  }

  /** Stores the products of {@code word} with 0 to 15 and returns its product with 16. */
  private static long tabulateNibble(long word, long[] multiples) {
    long times2 = Gf256.doubleWord(word);
    long times4 = Gf256.doubleWord(times2);
    long times8 = Gf256.doubleWord(times4);
    storeFourSums(multiples, 0, 0, word, times2);
    storeFourSums(multiples, 4, times4, word, times2);
    storeFourSums(multiples, 8, times8, word, times2);
    storeFourSums(multiples, 12, times8 ^ times4, word, times2);
    return Gf256.doubleWord(times8);
  }

  private static void storeFourSums(
      long[] multiples, int index, long common, long first, long second) {
    multiples[index] = common;
    multiples[index + 1] = common ^ first;
    multiples[index + 2] = common ^ second;
    multiples[index + 3] = common ^ first ^ second;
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
