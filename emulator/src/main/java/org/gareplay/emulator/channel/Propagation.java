package org.gareplay.emulator.channel;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.math3.special.Erf;

/**
 * Link gains: log-distance path loss, walls, lognormal shadowing and Rician block fading.
 *
 * <p>No per-link state is stored. Shadowing is a hash of the two nodes' keys, and fading is a hash
 * of the same keys and the coherence block, so both are reciprocal and independent of traffic. Each
 * hash selects one of {@value #QUANTILE_COUNT} equally likely quantiles.
 *
 * <p>Each step is a separate short loop, because the JIT compiler vectorises only those.
 */
final class Propagation {
  private static final double GAIN_AT_1_M = Decibels.toLinear(-46.7);
  private static final int QUANTILE_BITS = 12;
  private static final int QUANTILE_COUNT = 1 << QUANTILE_BITS;

  /** The power of the squared distance is rounded to a multiple of 1 / EXPONENT_SCALE. */
  private static final int EXPONENT_SCALE = 1024;

  /** Intermediate results, one element per receiver. */
  static final class Buffers {
    final float[] squaredDistances;
    private final float[] roots;
    private final float[] medianPowersMw;
    private final int[] linkHashes;
    private final int[] fadingHashes;

    Buffers(int capacity) {
      squaredDistances = new float[capacity];
      roots = new float[capacity];
      medianPowersMw = new float[capacity];
      linkHashes = new int[capacity];
      fadingHashes = new int[capacity];
    }
  }

  private final long fadingKey;
  private final long coherenceUs;
  private final List<Wall> walls;
  private final int scaledHalfExponent;
  private final float[] shadowingGains;
  private final float[] fadingGains;

  Propagation(long seed, ChannelSettings settings, List<Wall> walls) {
    this.fadingKey = CounterRandom.Stream.FADING.createKey(seed, 0);
    this.coherenceUs = Math.max(1, Math.round(settings.coherenceMs() * 1000));
    this.walls = List.copyOf(walls);
    this.scaledHalfExponent = (int) Math.round(settings.pathLossExponent() / 2 * EXPONENT_SCALE);
    this.shadowingGains = createShadowingGains(settings.shadowingDb());
    Double ricianKDb = settings.ricianKDb();
    this.fadingGains = ricianKDb == null ? createShadowingGains(0) : createFadingGains(ricianKDb);
  }

  long getFadingBlock(long timeUs) {
    return timeUs / coherenceUs;
  }

  /** Writes the power at which each of {@code receivers} receives {@code transmission}. */
  void computePowers(Transmission transmission, ReceiverBank receivers, double[] powersMw) {
    int count = receivers.size;
    Buffers buffers = receivers.buffers;
    if (receivers.environment.hasHeights) {
      computeSquaredDistancesWithHeights(transmission, receivers, buffers.squaredDistances);
    } else {
      computeSquaredDistances(transmission, receivers, buffers.squaredDistances);
    }
    computeMedianPowers((float) (transmission.powerMw * GAIN_AT_1_M), buffers, count);
    if (receivers.environment.hasBodyLosses) {
      multiplyElements(buffers.medianPowersMw, receivers.bodyGains, count);
    }
    int blockKey = (int) CounterRandom.hash(fadingKey, getFadingBlock(transmission.startUs));
    hashSums(receivers.linkKeys, transmission.linkKey, buffers.linkHashes, count);
    hashSums(buffers.linkHashes, blockKey, buffers.fadingHashes, count);
    applyRandomGains(buffers, powersMw, count);
    for (Wall wall : walls) {
      double gain = Decibels.toLinear(-wall.lossDb());
      for (int index = 0; index < count; index++) {
        if (wall.intersectsLink(
            transmission.xM, transmission.yM, receivers.xM[index], receivers.yM[index])) {
          powersMw[index] *= gain;
        }
      }
    }
  }

  /** Returns the gain between two nodes without shadowing, fading and body losses. */
  double computeMedianGain(Station first, Station second) {
    float firstX = first.bank.xM[first.bankIndex];
    float firstY = first.bank.yM[first.bankIndex];
    float secondX = second.bank.xM[second.bankIndex];
    float secondY = second.bank.yM[second.bankIndex];
    double distanceM =
        StrictMath.hypot(
            StrictMath.hypot(firstX - secondX, firstY - secondY),
            first.bank.zM[first.bankIndex] - second.bank.zM[second.bankIndex]);
    double gain =
        GAIN_AT_1_M
            / StrictMath.pow(Math.max(1, distanceM), 2.0 * scaledHalfExponent / EXPONENT_SCALE);
    for (Wall wall : walls) {
      if (wall.intersectsLink(firstX, firstY, secondX, secondY)) {
        gain *= Decibels.toLinear(-wall.lossDb());
      }
    }
    return gain;
  }

  private static void computeSquaredDistancesWithHeights(
      Transmission transmission, ReceiverBank receivers, float[] squaredDistances) {
    for (int index = 0; index < receivers.size; index++) {
      float deltaX = receivers.xM[index] - transmission.xM;
      float deltaY = receivers.yM[index] - transmission.yM;
      float deltaZ = receivers.zM[index] - transmission.zM;
      squaredDistances[index] = Math.max(1f, deltaX * deltaX + deltaY * deltaY + deltaZ * deltaZ);
    }
  }

  private static void computeSquaredDistances(
      Transmission transmission, ReceiverBank receivers, float[] squaredDistances) {
    float senderX = transmission.xM;
    float senderY = transmission.yM;
    float[] xM = receivers.xM;
    float[] yM = receivers.yM;
    int count = receivers.size;
    for (int index = 0; index < count; index++) {
      float deltaX = xM[index] - senderX;
      float deltaY = yM[index] - senderY;
      squaredDistances[index] = Math.max(1f, deltaX * deltaX + deltaY * deltaY);
    }
  }

  /** Raises to the path loss exponent with one square root per fractional binary digit. */
  private void computeMedianPowers(float powerAt1MMw, Buffers buffers, int count) {
    Arrays.fill(buffers.medianPowersMw, 0, count, powerAt1MMw);
    float[] factors = buffers.squaredDistances;
    int digit = EXPONENT_SCALE;
    int remainder = scaledHalfExponent;
    while (remainder > 0) {
      if (remainder >= digit) {
        divideElements(buffers.medianPowersMw, factors, count);
        remainder -= digit;
      } else {
        computeSquareRoots(factors, buffers.roots, count);
        factors = buffers.roots;
        digit /= 2;
      }
    }
  }

  private static void multiplyElements(float[] values, float[] factors, int count) {
    for (int index = 0; index < count; index++) {
      values[index] *= factors[index];
    }
  }

  private static void divideElements(float[] values, float[] divisors, int count) {
    for (int index = 0; index < count; index++) {
      values[index] /= divisors[index];
    }
  }

  private static void computeSquareRoots(float[] values, float[] roots, int count) {
    for (int index = 0; index < count; index++) {
      roots[index] = (float) Math.sqrt(values[index]);
    }
  }

  private static void hashSums(int[] keys, int addend, int[] hashes, int count) {
    for (int index = 0; index < count; index++) {
      int bits = keys[index] + addend;
      bits = (bits ^ (bits >>> 16)) * 0x85ebca6b;
      hashes[index] = (bits ^ (bits >>> 13)) * 0xc2b2ae35;
    }
  }

  private void applyRandomGains(Buffers buffers, double[] powersMw, int count) {
    float[] medianPowersMw = buffers.medianPowersMw;
    int[] linkHashes = buffers.linkHashes;
    int[] fadingHashes = buffers.fadingHashes;
    float[] shadowing = shadowingGains;
    float[] fading = fadingGains;
    for (int index = 0; index < count; index++) {
      powersMw[index] =
          medianPowersMw[index]
              * shadowing[linkHashes[index] >>> (32 - QUANTILE_BITS)]
              * fading[fadingHashes[index] >>> (32 - QUANTILE_BITS)];
    }
  }

  private static float[] createShadowingGains(double deviationDb) {
    double[] normal = createNormalQuantiles(QUANTILE_COUNT);
    float[] gains = new float[QUANTILE_COUNT];
    for (int index = 0; index < gains.length; index++) {
      gains[index] = (float) Decibels.toLinear(deviationDb * normal[index]);
    }
    return gains;
  }

  /** Integrates the unit-mean Rician power over a grid of in-phase and quadrature quantiles. */
  private static float[] createFadingGains(double kFactorDb) {
    double kFactor = Decibels.toLinear(kFactorDb);
    double lineOfSight = Math.sqrt(kFactor / (kFactor + 1));
    double scatter = Math.sqrt(0.5 / (kFactor + 1));
    double[] inPhase = createNormalQuantiles(1024);
    double[] quadrature = Arrays.copyOf(createNormalQuantiles(128), 64);
    float[] samples = new float[inPhase.length * quadrature.length];
    for (int index = 0; index < samples.length; index++) {
      double real = lineOfSight + scatter * inPhase[index % inPhase.length];
      double imaginary = scatter * quadrature[index / inPhase.length];
      samples[index] = (float) (real * real + imaginary * imaginary);
    }
    Arrays.sort(samples);
    int stride = samples.length / QUANTILE_COUNT;
    float[] gains = new float[QUANTILE_COUNT];
    for (int index = 0; index < gains.length; index++) {
      gains[index] = samples[index * stride + stride / 2];
    }
    return gains;
  }

  private static double[] createNormalQuantiles(int count) {
    double[] quantiles = new double[count];
    Arrays.setAll(quantiles, index -> Math.sqrt(2) * Erf.erfInv((2 * index + 1.0) / count - 1));
    return quantiles;
  }
}
