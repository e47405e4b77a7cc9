package org.gareplay.codec;

/** Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. */
final class Gf256 {
  private static final int POLYNOMIAL = 0x11d;
  private static final byte[][] PRODUCTS = new byte[256][256];
  private static final byte[] INVERSES = new byte[256];

  static {
    for (int left = 1; left < 256; left++) {
      for (int right = 1; right < 256; right++) {
        int half = PRODUCTS[left][right >> 1] & 0xff;
        int product = (half << 1) ^ ((half >> 7) * POLYNOMIAL) ^ ((right & 1) * left);
        PRODUCTS[left][right] = (byte) product;
        if (product == 1) {
          INVERSES[left] = (byte) right;
        }
      }
    }
  }

  private Gf256() {}

  static int multiplyElements(int left, int right) {
    return PRODUCTS[right][left] & 0xff;
  }

  /** Returns the products of {@code factor} with each element. The caller must not modify them. */
  static byte[] getProducts(int factor) {
    return PRODUCTS[factor];
  }

  /** Returns the multiplicative inverse of the non-zero {@code element}. */
  static int invertElement(int element) {
    return INVERSES[element] & 0xff;
  }

  /** Multiplies each of the eight elements packed in {@code word} by x. */
  static long doubleWord(long word) {
    long highBits = word & 0x8080808080808080L;
    return ((word ^ highBits) << 1) ^ ((highBits - (highBits >>> 7)) & 0x1d1d1d1d1d1d1d1dL);
  }

  /** Returns the number of words that hold {@code elementCount} packed elements. */
  static int countWords(int elementCount) {
    return (elementCount + 7) >> 3;
  }
}
