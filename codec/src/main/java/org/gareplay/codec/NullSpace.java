package org.gareplay.codec;

/**
 * A basis of the vectors that are orthogonal to each held coefficient vector. Its dimension is the
 * rank deficit, and a further symbol updates it in time proportional to that deficit.
 *
 * <p>Each basis vector is a matrix column, so that one word operation updates eight of them.
 */
final class NullSpace {
  /** The coordinates at which a basis vector can be non-zero, one per matrix row. */
  private final int[] coordinates;

  /** The words of the basis. It has one further row, for the inner products with a constraint. */
  private final long[] words;

  private int dimension;

  /** Creates {@code dimension} zero vectors, which the caller must make independent. */
  NullSpace(int[] coordinates, int dimension) {
    this.coordinates = coordinates;
    this.dimension = dimension;
    words = new long[(coordinates.length + 1) * Gf256.countWords(dimension)];
  }

  /** Returns a view that is valid until this thread's next call on any instance. */
  Matrix getBasis() {
    Matrix basis = Workspace.getCurrent().nullBasis;
    basis.wrapWords(words, coordinates.length + 1, Gf256.countWords(dimension));
    return basis;
  }

  int getDimension() {
    return dimension;
  }

  /** Restricts the space to the vectors that are also orthogonal to {@code coefficients}. */
  void addConstraint(byte[] coefficients) {
    Matrix basis = getBasis();
    int productRow = coordinates.length;
    int wordCount = Gf256.countWords(dimension);
    basis.storeCombination(productRow, coefficients, coordinates, wordCount);
    for (int column = dimension - 1; column >= 0; column--) {
      if (basis.getElement(productRow, column) != 0) {
        basis.eliminateColumn(productRow, column, 0, 0, wordCount);
        removeZeroVector(basis, column);
        return;
      }
    }
  }

  /** Moves the last basis vector into {@code column}. */
  private void removeZeroVector(Matrix basis, int column) {
    dimension--;
    for (int row = 0; column != dimension && row < coordinates.length; row++) {
      int element = basis.getElement(row, dimension);
      basis.addElement(row, column, element);
      basis.addElement(row, dimension, element);
    }
  }
}
