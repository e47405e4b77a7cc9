package org.gareplay.emulator.channel;

import java.util.Arrays;

/**
 * The receiver-side base loss of a partition's phones: a two-state Markov process in continuous
 * time whose bad state drops every frame. The state sequence depends only on the seed, the phone
 * and the times of {@link #setLoss} calls.
 */
final class BaseLoss {
  private final long seed;
  private final int firstPhone;
  private final double[] shares;
  private final double[] burstUs;
  private final long[] randomStates;
  private final double[] transitionUs;
  private final long[] badMask;

  /** The phones whose losses are independent per transmission. */
  private final long[] independentMask;

  /** The earliest of {@link #transitionUs} in each word of the masks. */
  private final double[] wordTransitionUs;

  BaseLoss(long seed, int firstPhone, int phoneCount) {
    this.seed = seed;
    this.firstPhone = firstPhone;
    shares = new double[phoneCount];
    burstUs = new double[phoneCount];
    randomStates = new long[phoneCount];
    transitionUs = new double[phoneCount];
    Arrays.fill(transitionUs, Double.POSITIVE_INFINITY);
    badMask = BitMasks.createMask(phoneCount);
    independentMask = BitMasks.createMask(phoneCount);
    wordTransitionUs = new double[badMask.length];
  }

  /** Restarts a phone's process from its stationary distribution. */
  void setLoss(int index, double share, double meanBurstUs, long nowUs) {
    shares[index] = share;
    burstUs[index] = meanBurstUs;
    long phoneKey = CounterRandom.Stream.BASE_LOSS.createKey(seed, firstPhone + index);
    randomStates[index] = CounterRandom.hash(phoneKey, nowUs);
    boolean hasBursts = share > 0 && share < 1 && meanBurstUs >= 1;
    BitMasks.setBit(independentMask, index, share > 0 && !hasBursts);
    BitMasks.setBit(badMask, index, hasBursts && drawUniform(index) < share);
    transitionUs[index] = hasBursts ? nowUs + drawStateDurationUs(index) : Double.POSITIVE_INFINITY;
    wordTransitionUs[index / Long.SIZE] = 0;
  }

  /**
   * Returns one word of the mask of phones that lose the transmission that ends at {@code timeUs}.
   *
   * @param lossKey the key of the draws for losses that are independent per transmission
   */
  long getLostMask(int word, long timeUs, long lossKey) {
    if (timeUs >= wordTransitionUs[word]) {
      advanceStates(word, (double) timeUs);
    }
    long lost = badMask[word];
    for (long bits = independentMask[word]; bits != 0; bits &= bits - 1) {
      int index = BitMasks.getLowestIndex(word, bits);
      double uniform = CounterRandom.drawUniform(lossKey, firstPhone + index);
      lost |= BitMasks.getSignBit(uniform - shares[index]) << index;
    }
    return lost;
  }

  private void advanceStates(int word, double timeUs) {
    double earliestUs = Double.POSITIVE_INFINITY;
    int endIndex = Math.min(shares.length, (word + 1) * Long.SIZE);
    for (int index = word * Long.SIZE; index < endIndex; index++) {
      while (transitionUs[index] <= timeUs) {
        badMask[word] ^= 1L << index;
        transitionUs[index] += drawStateDurationUs(index);
      }
      if (transitionUs[index] < earliestUs) {
        earliestUs = transitionUs[index];
      }
    }
    wordTransitionUs[word] = earliestUs;
  }

  private double drawStateDurationUs(int index) {
    double meanUs = burstUs[index] * (BitMasks.getBit(badMask, index) ? 1 : 1 / shares[index] - 1);
    return -meanUs * Math.log(1 - drawUniform(index));
  }

  private double drawUniform(int index) {
    return CounterRandom.drawUniform(seed, randomStates[index]++);
  }
}
