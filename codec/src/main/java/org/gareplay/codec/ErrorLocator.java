package org.gareplay.codec;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Locates symbols with wrong payloads by Metzner-Kapturowski decoding.
 *
 * <p>Each symbol beyond full rank yields a parity check: a combination of held symbols whose
 * coefficient vectors cancel. The same combination of payloads is its syndrome. If the payload
 * errors are linearly independent, no check with a zero syndrome involves a wrong symbol, so t
 * errors are located with little more than t + 1 surplus symbols. Dependent errors must be covered
 * by a set of symbols that the caller excludes.
 */
public final class ErrorLocator {
  /** Row i holds the syndrome of check i, then the weight of each held symbol in it. */
  private final Matrix checks = new Matrix();

  private final int heldCount;
  private final int syndromeWords;

  /** The first syndromeRank checks have independent syndromes; the others have zero syndromes. */
  private final int syndromeRank;

  /** Returns a locator for the currently held symbols, or null if they do not have full rank. */
  public static @Nullable ErrorLocator analyzeSymbols(Decoder decoder) {
    Workspace workspace = Workspace.getCurrent();
    return workspace.elimination.invertMatrix(decoder, Elimination.NO_SYMBOLS)
        ? new ErrorLocator(decoder, workspace)
        : null;
  }

  private ErrorLocator(Decoder decoder, Workspace workspace) {
    heldCount = decoder.getHeldCount();
    syndromeWords = decoder.format.symbolBytes() / 8;
    int wordCount = syndromeWords + Gf256.countWords(heldCount);
    Elimination elimination = workspace.elimination;
    int pivotCount = elimination.missingCount;
    long[][] coded = decoder.subtractKnownSymbols(workspace, elimination.codedCount, wordCount);
    long[][] surplus = Arrays.copyOfRange(coded, pivotCount, elimination.codedCount);
    elimination.copyTransform(pivotCount, surplus.length, workspace.coefficients);
    workspace.multiplier.addProduct(workspace.coefficients, coded, pivotCount, surplus, wordCount);
    checks.resetSize(surplus.length, wordCount);
    for (int row = 0; row < surplus.length; row++) {
      for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
        checks.setWord(row, wordIndex, surplus[row][wordIndex]);
      }
    }
    int rank = 0;
    for (int column = 0; column < 8 * syndromeWords; column++) {
      if (checks.selectPivot(rank, column)) {
        checks.eliminateColumn(rank, column, rank, column >> 3, wordCount);
        rank++;
      }
    }
    syndromeRank = rank;
  }

  /**
   * Returns a superset of {@code excluded} without which the held symbols satisfy every remaining
   * parity check, or null if the surplus does not determine one. The result is a candidate: the
   * caller must decode without it and authenticate the content.
   */
  public @Nullable BitSet locateErrors(BitSet excluded) {
    if (excluded.cardinality() > checks.getRowCount()) {
      return null;
    }
    int weightWords = Gf256.countWords(heldCount);
    int wordCount = weightWords + Gf256.countWords(syndromeRank);
    Matrix matrix = copyCompressedChecks(weightWords, wordCount);
    int rank = 0;
    for (int index = excluded.nextSetBit(0); index >= 0; index = excluded.nextSetBit(index + 1)) {
      if (!matrix.selectPivot(rank, index)) {
        return null; // The remaining symbols do not have full rank.
      }
      matrix.eliminateColumn(rank, index, rank, 0, wordCount);
      rank++;
    }
    for (int column = 8 * weightWords; column < 8 * weightWords + syndromeRank; column++) {
      if (matrix.selectPivot(rank, column)) {
        matrix.eliminateColumn(rank, column, rank, 0, wordCount);
        rank++;
      }
    }
    if (rank == excluded.cardinality()) {
      return excluded;
    }
    BitSet suspects = findUncheckedSymbols(matrix, rank);
    return suspects.cardinality() == rank ? suspects : null;
  }

  /** Copies the weights, followed by each syndrome's coordinates in the basis of syndromes. */
  private Matrix copyCompressedChecks(int weightWords, int wordCount) {
    Matrix matrix = Workspace.getCurrent().coefficients;
    matrix.resetSize(checks.getRowCount(), wordCount);
    for (int row = 0; row < checks.getRowCount(); row++) {
      for (int wordIndex = 0; wordIndex < weightWords; wordIndex++) {
        matrix.setWord(row, wordIndex, checks.getWord(row, syndromeWords + wordIndex));
      }
      if (row < syndromeRank) {
        matrix.addElement(row, 8 * weightWords + row, 1);
      }
    }
    return matrix;
  }

  /** Returns the symbols that have zero weight in each check from {@code firstRow} on. */
  private BitSet findUncheckedSymbols(Matrix matrix, int firstRow) {
    BitSet unchecked = new BitSet(heldCount);
    for (int index = 0; index < heldCount; index++) {
      if (!matrix.selectPivot(firstRow, index)) {
        unchecked.set(index);
      }
    }
    return unchecked;
  }
}
