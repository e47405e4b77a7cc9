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

  /** 1 in the good state and 0 in the bad state, so that callers need no branch. */
  private final byte[] states;

  private final double[] transitionUs;

  BaseLoss(long seed, int firstPhone, int phoneCount) {
    this.seed = seed;
    this.firstPhone = firstPhone;
    shares = new double[phoneCount];
    burstUs = new double[phoneCount];
    randomStates = new long[phoneCount];
    states = new byte[phoneCount];
    transitionUs = new double[phoneCount];
  }

  /** Restarts a phone's process from its stationary distribution. */
  void setLoss(int index, double share, double meanBurstUs, long nowUs) {
    shares[index] = share;
    burstUs[index] = share > 0 && share < 1 && meanBurstUs >= 1 ? meanBurstUs : 0;
    long phoneKey = CounterRandom.Stream.BASE_LOSS.createKey(seed, firstPhone + index);
    randomStates[index] = CounterRandom.hash(phoneKey, nowUs);
    // The first transition is at nowUs, and inverts this state.
    states[index] = (byte) (drawUniform(index) < share ? 1 : 0);
    transitionUs[index] = (double) nowUs;
  }

  /** Removes the receivers that lose the frame that ends at {@code timeUs}. */
  void removeLost(IndexList receivers, long timeUs, long frameKey) {
    int count = 0;
    for (int position = 0; position < receivers.size; position++) {
      int index = receivers.indexes[position];
      receivers.indexes[count] = index;
      count += countKept(index, timeUs, frameKey);
    }
    receivers.size = count;
  }

  /**
   * Returns 0 if a phone loses the frame that ends at {@code timeUs}, else 1.
   *
   * @param frameKey the key of the draw if losses are independent per frame
   */
  int countKept(int index, long timeUs, long frameKey) {
    return timeUs < transitionUs[index] ? states[index] : drawState(index, timeUs, frameKey);
  }

  private int drawState(int index, long timeUs, long frameKey) {
    if (burstUs[index] == 0) {
      return CounterRandom.drawUniform(frameKey, firstPhone + index) < shares[index] ? 0 : 1;
    }
    while (timeUs >= transitionUs[index]) {
      states[index] ^= 1;
      double meanUs = burstUs[index] * (states[index] == 0 ? 1 : 1 / shares[index] - 1);
      transitionUs[index] -= meanUs * Math.log(1 - drawUniform(index));
    }
    return states[index];
  }

  private double drawUniform(int index) {
    return CounterRandom.drawUniform(seed, randomStates[index]++);
  }
}
