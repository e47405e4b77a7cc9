package org.gareplay.codec;

/** Arithmetic in GF(2^8) modulo x^8 + x^4 + x^3 + x^2 + 1. */
final class Gf256 {
  private static final int POLYNOMIAL = 0x11d;
  private static final int GROUP_ORDER = 255;

  /** Indexes the zero-filled tail of POWERS, so that a product with 0 needs no branch. */
  private static final int LOGARITHM_OF_ZERO = 2 * GROUP_ORDER;

  private static final byte[] POWERS = new byte[2 * LOGARITHM_OF_ZERO + 1];
  private static final int[] LOGARITHMS = new int[256];

  static {
    int power = 1;
    for (int exponent = 0; exponent < GROUP_ORDER; exponent++) {
      POWERS[exponent] = (byte) power;
      POWERS[exponent + GROUP_ORDER] = (byte) power;
      LOGARITHMS[power] = exponent;
      power = (power << 1) ^ ((power >> 7) * POLYNOMIAL);
    }
    LOGARITHMS[0] = LOGARITHM_OF_ZERO;
  }

  private Gf256() {}

  static int multiplyElements(int left, int right) {
    return POWERS[LOGARITHMS[left] + LOGARITHMS[right]] & 0xff;
  }

  /** Returns the multiplicative inverse of the non-zero {@code element}. */
  static int invertElement(int element) {
    return POWERS[GROUP_ORDER - LOGARITHMS[element]] & 0xff;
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
