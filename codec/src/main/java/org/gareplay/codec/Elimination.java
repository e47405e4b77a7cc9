package org.gareplay.codec;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Gaussian elimination on coefficients alone. A held source symbol is already the pivot of its
 * column, so the matrix has one row per other symbol and one column per missing source symbol.
 */
final class Elimination {
  /** The empty set of symbol indices; never modified. */
  static final BitSet NO_SYMBOLS = new BitSet();

  private static final int MISSING = -1;

  final int[] knownColumns = new int[SymbolFormat.MAX_SYMBOL_COUNT];
  final int[] missingColumns = new int[SymbolFormat.MAX_SYMBOL_COUNT];
  int knownCount;
  int missingCount;
  int codedCount;

  private final int[] sourceIndices = new int[SymbolFormat.MAX_SYMBOL_COUNT];
  private final int[] codedIndices = new int[CoefficientSource.MAX_HELD_COUNT];
  private final int[] pivotColumns = new int[SymbolFormat.MAX_SYMBOL_COUNT];
  private final int[] freeColumns = new int[SymbolFormat.MAX_SYMBOL_COUNT];
  private final CoefficientVector vector = new CoefficientVector();
  private final Matrix matrix = new Matrix();
  private int pivotCount;

  /** Reduces to row echelon form and returns the rank. */
  int computeRank(CoefficientSource symbols) {
    classifySymbols(symbols, NO_SYMBOLS);
    int wordCount = Gf256.countWords(missingCount);
    loadMatrix(symbols, wordCount);
    for (int column = 0; column < missingCount; column++) {
      if (matrix.selectPivot(pivotCount, column)) {
        matrix.eliminateColumn(pivotCount, column, pivotCount, column >> 3, wordCount);
        pivotColumns[pivotCount++] = column;
      } else {
        freeColumns[column - pivotCount] = column;
      }
    }
    return knownCount + pivotCount;
  }

  /** Returns the null space of the rank-deficient matrix of the latest {@link #computeRank}. */
  NullSpace extractNullSpace() {
    // Back substitution changes no earlier pivot column, so it can start at the first free one.
    int wordCount = Gf256.countWords(missingCount);
    for (int row = pivotCount - 1; row > 0; row--) {
      matrix.eliminateColumn(row, pivotColumns[row], 0, freeColumns[0] >> 3, wordCount);
    }
    NullSpace nullSpace =
        new NullSpace(Arrays.copyOf(missingColumns, missingCount), missingCount - pivotCount);
    Matrix basis = nullSpace.getBasis();
    for (int index = 0; index < nullSpace.getDimension(); index++) {
      basis.addElement(freeColumns[index], index, 1);
      for (int row = 0; row < pivotCount; row++) {
        basis.addElement(pivotColumns[row], index, matrix.getElement(row, freeColumns[index]));
      }
    }
    return nullSpace;
  }

  /**
   * Runs Gauss-Jordan elimination and records the row operations, for {@link #copyTransform}.
   * Returns false if the symbols outside {@code excluded} do not have full rank.
   */
  boolean invertMatrix(CoefficientSource symbols, BitSet excluded) {
    classifySymbols(symbols, excluded);
    if (codedCount < missingCount) {
      return false;
    }
    int wordCount = Gf256.countWords(missingCount);
    loadMatrix(symbols, 2 * wordCount);
    for (int column = 0; column < missingCount; column++) {
      if (!matrix.selectPivot(column, column)) {
        return false;
      }
      // A row gets its identity element on becoming a pivot, which keeps the non-zero span short.
      matrix.addElement(column, 8 * wordCount + column, 1);
      matrix.eliminateColumn(column, column, 0, column >> 3, wordCount + (column >> 3) + 1);
      pivotCount++;
    }
    return true;
  }

  /**
   * Copies rows of the transform, whose columns are the pivot rows. A row below {@code
   * missingCount} yields that missing source symbol; a later one predicts its own surplus symbol.
   */
  void copyTransform(int firstRow, int rowCount, Matrix output) {
    int wordCount = Gf256.countWords(missingCount);
    output.resetSize(rowCount, wordCount);
    for (int row = 0; row < rowCount; row++) {
      for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
        output.setWord(row, wordIndex, matrix.getWord(firstRow + row, wordCount + wordIndex));
      }
    }
  }

  /** Returns the index of the symbol that holds the source symbol of a known column. */
  int getSourceIndex(int column) {
    return sourceIndices[column];
  }

  /** Returns the index of the symbol in matrix row {@code row}. Pivot rows come first. */
  int getCodedIndex(int row) {
    return codedIndices[matrix.getOriginalRow(row)];
  }

  /** Returns the indices of the symbols that did not become pivots. */
  BitSet getDependentSymbols() {
    BitSet dependent = new BitSet();
    for (int row = pivotCount; row < codedCount; row++) {
      dependent.set(getCodedIndex(row));
    }
    return dependent;
  }

  private void classifySymbols(CoefficientSource symbols, BitSet excluded) {
    Arrays.fill(sourceIndices, 0, symbols.format.symbolCount(), MISSING);
    codedCount = 0;
    for (int index = 0; index < symbols.getHeldCount(); index++) {
      if (excluded.get(index)) {
        continue;
      }
      int symbolId = symbols.getSymbolId(index);
      if (symbols.format.isSourceSymbol(symbolId) && sourceIndices[symbolId] == MISSING) {
        sourceIndices[symbolId] = index;
      } else {
        codedIndices[codedCount++] = index;
      }
    }
    knownCount = 0;
    missingCount = 0;
    for (int column = 0; column < symbols.format.symbolCount(); column++) {
      if (sourceIndices[column] == MISSING) {
        missingColumns[missingCount++] = column;
      } else {
        knownColumns[knownCount++] = column;
      }
    }
  }

  private void loadMatrix(CoefficientSource symbols, int wordsPerRow) {
    pivotCount = 0;
    matrix.resetSize(codedCount, wordsPerRow);
    for (int row = 0; row < codedCount; row++) {
      vector.loadHeld(symbols, codedIndices[row]);
      vector.gatherColumns(missingColumns, missingCount, matrix, row);
    }
  }
}
