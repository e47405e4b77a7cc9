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
 */
final class Propagation {
  private static final double LOSS_AT_1_M_DB = 46.7;
  private static final int QUANTILE_BITS = 12;
  private static final int QUANTILE_COUNT = 1 << QUANTILE_BITS;

  // The path gain table is indexed by the exponent and the top 7 mantissa bits of the squared
  // distance, from 1 m to 1,000 km. At exponent 3 the error is at most 0.026 dB.
  private static final int DISTANCE_SHIFT = 16;
  private static final int FIRST_DISTANCE_INDEX = Float.floatToRawIntBits(1) >> DISTANCE_SHIFT;
  private static final int DISTANCE_INDEX_COUNT = 40 << 7;

  private final long fadingKey;
  private final long coherenceUs;
  private final List<Wall> walls;
  private final float[] pathGains;
  private final float[] shadowingGains;
  private final float[] fadingGains;

  Propagation(long seed, ChannelSettings settings, List<Wall> walls) {
    this.fadingKey = CounterRandom.Stream.FADING.createKey(seed, 0);
    this.coherenceUs = Math.max(1, Math.round(settings.coherenceMs() * 1000));
    this.walls = List.copyOf(walls);
    this.pathGains = createPathGains(settings.pathLossExponent());
    this.shadowingGains = createShadowingGains(settings.shadowingDb());
    Double ricianKDb = settings.ricianKDb();
    this.fadingGains = ricianKDb == null ? createShadowingGains(0) : createFadingGains(ricianKDb);
  }

  /** Writes the power at which each of {@code receivers} receives {@code transmission}. */
  void computePowers(Transmission transmission, ReceiverBank receivers, double[] powersMw) {
    float senderX = transmission.xM;
    float senderY = transmission.yM;
    long senderKey = transmission.linkKey;
    long blockKey = CounterRandom.hash(fadingKey, transmission.startUs / coherenceUs);
    float transmitMw = (float) transmission.powerMw;
    float[] xM = receivers.xM;
    float[] yM = receivers.yM;
    long[] linkKeys = receivers.linkKeys;
    int count = receivers.size;
    for (int index = 0; index < count; index++) {
      float deltaX = xM[index] - senderX;
      float deltaY = yM[index] - senderY;
      int distanceIndex =
          (Float.floatToRawIntBits(deltaX * deltaX + deltaY * deltaY) >> DISTANCE_SHIFT)
              - FIRST_DISTANCE_INDEX;
      long linkHash = mixBits(senderKey + linkKeys[index]);
      long fadingHash = mixBits(linkHash + blockKey);
      powersMw[index] =
          transmitMw
              * pathGains[Math.min(Math.max(distanceIndex, 0), DISTANCE_INDEX_COUNT - 1)]
              * shadowingGains[(int) (linkHash >>> (64 - QUANTILE_BITS))]
              * fadingGains[(int) (fadingHash >>> (64 - QUANTILE_BITS))];
    }
    for (Wall wall : walls) {
      double gain = Decibels.toLinear(-wall.lossDb());
      for (int index = 0; index < count; index++) {
        if (wall.intersectsLink(senderX, senderY, xM[index], yM[index])) {
          powersMw[index] *= gain;
        }
      }
    }
  }

  /** One xorshift-multiply round; sufficient because the inputs are sums of hashed keys. */
  private static long mixBits(long bits) {
    return (bits ^ (bits >>> 32)) * 0xd6e8feb86659fd93L;
  }

  private static float[] createPathGains(double exponent) {
    float[] gains = new float[DISTANCE_INDEX_COUNT];
    double gainAt1M = Decibels.toLinear(-LOSS_AT_1_M_DB);
    for (int index = 0; index < gains.length; index++) {
      int midpointBits = (2 * (FIRST_DISTANCE_INDEX + index) + 1) << (DISTANCE_SHIFT - 1);
      double squaredDistance = index == 0 ? 1 : Float.intBitsToFloat(midpointBits);
      gains[index] = (float) (gainAt1M * StrictMath.pow(squaredDistance, -exponent / 2));
    }
    return gains;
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
