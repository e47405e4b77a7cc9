package org.gareplay.codec;

/**
 * A basis of the vectors that are orthogonal to each held coefficient vector. Its dimension is the
 * rank deficit, and a further symbol updates it in time proportional to that deficit.
 */
final class NullSpace {
  private final byte[][] basis;
  private int dimension;

  NullSpace(byte[][] basis) {
    this.basis = basis;
    dimension = basis.length;
  }

  int getDimension() {
    return dimension;
  }

  /** Restricts the space to the vectors that are also orthogonal to {@code coefficients}. */
  void addConstraint(byte[] coefficients) {
    byte[] pivot = null;
    int pivotInverse = 0;
    for (int row = dimension - 1; row >= 0; row--) {
      int product = computeInnerProduct(basis[row], coefficients);
      if (product == 0) {
        continue;
      }
      if (pivot == null) {
        pivot = basis[row];
        pivotInverse = Gf256.invertElement(product);
        basis[row] = basis[--dimension];
      } else {
        addMultiple(basis[row], pivot, Gf256.multiplyElements(product, pivotInverse));
      }
    }
  }

  private static int computeInnerProduct(byte[] vector, byte[] coefficients) {
    int sum = 0;
    for (int index = 0; index < vector.length; index++) {
      sum ^= Gf256.multiplyElements(vector[index] & 0xff, coefficients[index] & 0xff);
    }
    return sum;
  }

  private static void addMultiple(byte[] target, byte[] source, int factor) {
    byte[] products = Gf256.getProducts(factor);
    for (int index = 0; index < target.length; index++) {
      target[index] ^= products[source[index] & 0xff];
    }
  }
}
