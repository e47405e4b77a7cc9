package org.gareplay.emulator.channel;

import java.util.Arrays;
import org.apache.commons.math3.special.Erf;
import org.gareplay.protocol.radio.Rate;

/**
 * The NIST OFDM error model: the uncoded bit error rate of the constellation, then a union bound
 * for the convolutional code.
 *
 * <p>Errors are accumulated as a hazard, {@code -ln P(no error)}, which adds up over intervals of
 * constant SINR.
 */
final class ErrorModel {
  /** The distance spectrum of the 802.11 convolutional code at one puncturing rate. */
  private static final class Code {
    final int inputBits;
    final int freeDistance;
    final int distanceStep;
    final int[] weights;

    Code(int inputBits, int freeDistance, int distanceStep, int... weights) {
      this.inputBits = inputBits;
      this.freeDistance = freeDistance;
      this.distanceStep = distanceStep;
      this.weights = weights;
    }

    double computeBitErrorRate(double uncodedRate) {
      double bhattacharyya = Math.sqrt(4 * uncodedRate * (1 - uncodedRate));
      double step = StrictMath.pow(bhattacharyya, distanceStep);
      double sum = 0;
      for (int index = weights.length - 1; index >= 0; index--) {
        sum = sum * step + weights[index];
      }
      return Math.min(0.5, sum * StrictMath.pow(bhattacharyya, freeDistance) / (2 * inputBits));
    }
  }

  private static final Code ONE_HALF =
      new Code(1, 10, 2, 36, 211, 1404, 11633, 77433, 502690, 3322763, 21292910, 134365911);
  private static final Code TWO_THIRDS =
      new Code(2, 6, 1, 3, 70, 285, 1276, 6160, 27128, 117019, 498860, 2103891, 8784123);
  private static final Code THREE_QUARTERS =
      new Code(
          3, 5, 1, 42, 201, 1492, 10469, 62935, 379644, 2253373, 13073811, 75152755, 428005675);

  // The table is indexed by the exponent and the top 7 mantissa bits of 1 / SINR, which gives steps
  // of at most 0.034 dB from +30 dB down to -3 dB.
  private static final int INDEX_SHIFT = 45;
  private static final int FIRST_INDEX = getRawIndex(0x1p-10);
  private static final int CURVE_LENGTH = getRawIndex(2) - FIRST_INDEX;
  private static final float[] HAZARD_PER_US = createTable();

  /** Below this hazard, fewer than one frame in a million has an error. */
  private static final double NEGLIGIBLE_HAZARD_PER_US = 4e-10;

  private static final double[] ERROR_FREE_SINRS =
      Arrays.stream(Rate.values()).mapToDouble(ErrorModel::findErrorFreeSinr).toArray();

  /** At this hazard, the success probability is below the resolution of a draw. */
  static final float MAX_HAZARD = 37;

  private ErrorModel() {}

  /** Returns the bit error rate after decoding, at the linear {@code sinr}. */
  static double computeBitErrorRate(Rate rate, double sinr) {
    double uncodedRate =
        switch (rate) {
          case MBPS_6, MBPS_9 -> Erf.erfc(Math.sqrt(sinr)) / 2;
          case MBPS_12, MBPS_18 -> Erf.erfc(Math.sqrt(sinr / 2)) / 2;
          case MBPS_24, MBPS_36 -> Erf.erfc(Math.sqrt(sinr / 10)) * 3 / 8;
          case MBPS_48, MBPS_54 -> Erf.erfc(Math.sqrt(sinr / 42)) * 7 / 24;
        };
    Code code =
        switch (rate) {
          case MBPS_6, MBPS_12, MBPS_24 -> ONE_HALF;
          case MBPS_48 -> TWO_THIRDS;
          case MBPS_9, MBPS_18, MBPS_36, MBPS_54 -> THREE_QUARTERS;
        };
    return code.computeBitErrorRate(uncodedRate);
  }

  /** Returns the {@code curveOffset} that selects {@code rate} in {@link #getHazardPerUs}. */
  @SuppressWarnings("EnumOrdinal") // The table is built from the same enum at run time.
  static int getCurveOffset(Rate rate) {
    return rate.ordinal() * CURVE_LENGTH;
  }

  /** Returns the hazard of one microsecond of payload on a 20 MHz channel. */
  static float getHazardPerUs(int curveOffset, double inverseSinr) {
    int index = Math.min(Math.max(getRawIndex(inverseSinr) - FIRST_INDEX, 0), CURVE_LENGTH - 1);
    return HAZARD_PER_US[curveOffset + index];
  }

  /** Returns whether a frame with the given hazard decodes, for a {@code uniform} in [0, 1). */
  static boolean isDecoded(double hazard, double uniform) {
    // 1 - h <= exp(-h) <= 1 / (1 + h), so the exponential is rarely needed.
    return uniform < 1 - hazard || (uniform * (1 + hazard) < 1 && uniform < Math.exp(-hazard));
  }

  /** Returns the linear SINR above which frames decode without a draw. */
  static double getErrorFreeSinr(int curveOffset) {
    return ERROR_FREE_SINRS[curveOffset / CURVE_LENGTH];
  }

  private static double findErrorFreeSinr(Rate rate) {
    int index = 0;
    while (HAZARD_PER_US[getCurveOffset(rate) + index] < NEGLIGIBLE_HAZARD_PER_US) {
      index++;
    }
    return 1 / Double.longBitsToDouble((long) (FIRST_INDEX + index) << INDEX_SHIFT);
  }

  private static int getRawIndex(double value) {
    return (int) (Double.doubleToRawLongBits(value) >> INDEX_SHIFT);
  }

  private static float[] createTable() {
    float[] table = new float[Rate.values().length * CURVE_LENGTH];
    for (Rate rate : Rate.values()) {
      for (int index = CURVE_LENGTH - 1; index > 0; index--) {
        long midpointBits = (2L * (FIRST_INDEX + index) + 1) << (INDEX_SHIFT - 1);
        double bitErrorRate = computeBitErrorRate(rate, 1 / Double.longBitsToDouble(midpointBits));
        if (bitErrorRate < 1e-16) {
          break;
        }
        table[getCurveOffset(rate) + index] =
            (float) (-StrictMath.log1p(-bitErrorRate) * rate.getMbps());
      }
    }
    return table;
  }
}
