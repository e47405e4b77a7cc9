package org.gareplay.emulator.channel;

/** Conversions between decibels and linear power ratios (or dBm and milliwatts). */
final class Decibels {
  private static final int MANTISSA_BITS = 8;
  private static final float DB_PER_OCTAVE = (float) (10 * Math.log10(2));
  private static final float[] MANTISSA_DB = new float[1 << MANTISSA_BITS];

  static {
    for (int index = 0; index < MANTISSA_DB.length; index++) {
      MANTISSA_DB[index] = (float) (10 * StrictMath.log10(1 + (index + 0.5) / MANTISSA_DB.length));
    }
  }

  private Decibels() {}

  static double toLinear(double db) {
    return StrictMath.pow(10, db / 10);
  }

  /** Returns {@code 10 log10(linear)} to within 0.01 dB. */
  static float fromLinear(double linear) {
    int bits = (int) (Double.doubleToRawLongBits(linear) >>> (52 - MANTISSA_BITS));
    int exponent = (bits >> MANTISSA_BITS) - Double.MAX_EXPONENT;
    return exponent * DB_PER_OCTAVE + MANTISSA_DB[bits & (MANTISSA_DB.length - 1)];
  }
}
