package org.gareplay.emulator.channel;

/** For each receiver, the length of a union of time intervals that are added in start order. */
final class IntervalUnion {
  private final long[] lengthUs;
  private final long[] lastEndUs;

  IntervalUnion(int receiverCount) {
    lengthUs = new long[receiverCount];
    lastEndUs = new long[receiverCount];
  }

  void addInterval(int index, long startUs, long endUs) {
    long newEndUs = Math.max(endUs, lastEndUs[index]);
    lengthUs[index] += newEndUs - Math.max(startUs, lastEndUs[index]);
    lastEndUs[index] = newEndUs;
  }

  long getLengthUs(int index) {
    return lengthUs[index];
  }
}
