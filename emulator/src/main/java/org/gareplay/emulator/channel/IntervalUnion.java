package org.gareplay.emulator.channel;

/** For each receiver, the length of a union of time intervals that are added in start order. */
final class IntervalUnion {
  private final long[] lengthUs;
  private final long[] lastEndUs;

  IntervalUnion(int receiverCount) {
    lengthUs = new long[receiverCount];
    lastEndUs = new long[receiverCount];
  }

  /** Adds an interval for each receiver in the bit mask {@code receivers}. */
  void addInterval(long[] receivers, long startUs, long endUs) {
    for (int word = 0; word < receivers.length; word++) {
      for (long bits = receivers[word]; bits != 0; bits &= bits - 1) {
        int index = BitMasks.getLowestIndex(word, bits);
        long previousEndUs = lastEndUs[index];
        long newEndUs = Math.max(endUs, previousEndUs);
        lengthUs[index] += newEndUs - Math.max(startUs, previousEndUs);
        lastEndUs[index] = newEndUs;
      }
    }
  }

  long getLengthUs(int index) {
    return lengthUs[index];
  }
}
