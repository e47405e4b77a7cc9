package org.gareplay.emulator.channel;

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
  private final boolean[] isBad;
  private final double[] transitionUs;

  BaseLoss(long seed, int firstPhone, int phoneCount) {
    this.seed = seed;
    this.firstPhone = firstPhone;
    shares = new double[phoneCount];
    burstUs = new double[phoneCount];
    randomStates = new long[phoneCount];
    isBad = new boolean[phoneCount];
    transitionUs = new double[phoneCount];
  }

  /** Restarts a phone's process from its stationary distribution. */
  void setLoss(int index, double share, double meanBurstUs, long nowUs) {
    shares[index] = share;
    burstUs[index] = share > 0 && share < 1 && meanBurstUs >= 1 ? meanBurstUs : 0;
    long phoneKey = CounterRandom.Stream.BASE_LOSS.createKey(seed, firstPhone + index);
    randomStates[index] = CounterRandom.hash(phoneKey, nowUs);
    // The first transition is at nowUs, and inverts this state.
    isBad[index] = drawUniform(index) >= share;
    transitionUs[index] = (double) nowUs;
  }

  /**
   * Returns whether the frame that ends at {@code timeUs} is dropped.
   *
   * @param frameKey the key of the draw if losses are independent per frame
   */
  boolean isLost(int index, long timeUs, long frameKey) {
    if (timeUs < transitionUs[index]) {
      return isBad[index];
    }
    if (burstUs[index] == 0) {
      return CounterRandom.drawUniform(frameKey, firstPhone + index) < shares[index];
    }
    while (timeUs >= transitionUs[index]) {
      isBad[index] = !isBad[index];
      double meanUs = burstUs[index] * (isBad[index] ? 1 : 1 / shares[index] - 1);
      transitionUs[index] -= meanUs * Math.log(1 - drawUniform(index));
    }
    return isBad[index];
  }

  private double drawUniform(int index) {
    return CounterRandom.drawUniform(seed, randomStates[index]++);
  }
}
