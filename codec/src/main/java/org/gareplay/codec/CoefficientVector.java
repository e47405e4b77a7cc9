package org.gareplay.codec;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable buffer for the coefficient vector of one symbol. */
final class CoefficientVector {
  final byte[] elements = new byte[SymbolFormat.MAX_SYMBOL_COUNT];
  private final ByteBuffer view = ByteBuffer.wrap(elements).order(ByteOrder.LITTLE_ENDIAN);

  /**
   * Loads the vector that the non-negative {@code symbolId} implies. A dense vector is the
   * little-endian output of SplitMix64 seeded with the identifier, with each 0 replaced by 1. This
   * mapping is part of the wire format.
   */
  void loadImplicit(int symbolId, int symbolCount) {
    if (symbolId < symbolCount) {
      Arrays.fill(elements, 0, symbolCount, (byte) 0);
      elements[symbolId] = 1;
      return;
    }
    for (int offset = 0; offset < symbolCount; offset += 8) {
      long word = computeSplitMix64(symbolId, offset >> 3);
      long nonZeroFlags = ((word & 0x7f7f7f7f7f7f7f7fL) + 0x7f7f7f7f7f7f7f7fL) | word;
      view.putLong(offset, word | ((~nonZeroFlags >>> 7) & 0x0101010101010101L));
    }
  }

  /** Returns output {@code index}, counted from 0, of SplitMix64 with {@code seed}. */
  static long computeSplitMix64(long seed, int index) {
    long state = seed + (index + 1L) * 0x9e3779b97f4a7c15L;
    long word = (state ^ (state >>> 30)) * 0xbf58476d1ce4e5b9L;
    word = (word ^ (word >>> 27)) * 0x94d049bb133111ebL;
    return word ^ (word >>> 31);
  }

  void loadEncoded(byte[] symbol, int symbolCount) {
    int symbolId = SymbolFormat.readSymbolId(symbol, 0);
    if (symbolId == SymbolFormat.RECODED_SYMBOL_ID) {
      System.arraycopy(symbol, SymbolFormat.ID_BYTES, elements, 0, symbolCount);
    } else {
      loadImplicit(symbolId, symbolCount);
    }
  }

  void loadHeld(CoefficientSource symbols, int index) {
    int symbolId = symbols.getSymbolId(index);
    if (symbolId == SymbolFormat.RECODED_SYMBOL_ID) {
      symbols.copyExplicitVector(index, elements);
    } else {
      loadImplicit(symbolId, symbols.format.symbolCount());
    }
  }

  /** Returns eight packed elements. Elements beyond the symbol count are unspecified. */
  long getWord(int wordIndex) {
    return view.getLong(8 * wordIndex);
  }

  /** Adds the first {@code elementCount} elements to a matrix row, from {@code firstColumn} on. */
  void addToRow(int elementCount, Matrix matrix, int row, int firstColumn) {
    int shift = 8 * (firstColumn & 7);
    for (int index = 0; index < elementCount; index += 8) {
      long word = getWord(index >> 3) & (-1L >>> (8 * Math.max(0, index + 8 - elementCount)));
      int wordIndex = (firstColumn + index) >> 3;
      matrix.addWord(row, wordIndex, word << shift);
      if (shift > 0 && word >>> (64 - shift) != 0) {
        matrix.addWord(row, wordIndex + 1, word >>> (64 - shift));
      }
    }
  }

  /** Packs the elements at the first {@code columnCount} of {@code columns} into a matrix row. */
  void gatherColumns(int[] columns, int columnCount, Matrix matrix, int row) {
    long word = 0;
    for (int index = 0; index < columnCount; index++) {
      word = (word >>> 8) | ((long) elements[columns[index]] << 56);
      if ((index & 7) == 7) {
        matrix.setWord(row, index >> 3, word);
      }
    }
    if ((columnCount & 7) != 0) {
      matrix.setWord(row, columnCount >> 3, word >>> (64 - 8 * (columnCount & 7)));
    }
  }
}
