package org.gareplay.emulator.channel;

/**
 * Sets of receivers as arrays of 64-bit words. Fading makes per-receiver conditions unpredictable,
 * so the hot loops build and combine masks instead of branching.
 */
final class BitMasks {
  private BitMasks() {}

  static int getWordCount(int bitCount) {
    return (bitCount + Long.SIZE - 1) / Long.SIZE;
  }

  static long[] createMask(int bitCount) {
    return new long[getWordCount(bitCount)];
  }

  static boolean getBit(long[] mask, int index) {
    return (mask[index >> 6] & (1L << index)) != 0;
  }

  static void setBit(long[] mask, int index, boolean value) {
    mask[index >> 6] = value ? mask[index >> 6] | (1L << index) : mask[index >> 6] & ~(1L << index);
  }

  /** Returns the receiver index of the lowest set bit of {@code bits}. */
  static int getLowestIndex(int word, long bits) {
    return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
  }

  /** Returns 1 if {@code value} is negative, else 0. */
  static long getSignBit(double value) {
    return Double.doubleToRawLongBits(value) >>> 63;
  }
}
