package org.gareplay.protocol.edge.coordinator;

/** The recent highest value of one count per block. */
final class PeakCounts {
  /** A block keeps a count for this long, in which its phones may find another edge. */
  private static final long HOLD_US = 5_000_000;

  private final int[] counts;
  private final long[] countedAtUs;

  PeakCounts(int blockCount) {
    counts = new int[blockCount];
    countedAtUs = new long[blockCount];
  }

  void addCount(long nowUs, int block, int count) {
    if (count >= counts[block] || nowUs - countedAtUs[block] > HOLD_US) {
      counts[block] = count;
      countedAtUs[block] = nowUs;
    }
  }

  int getCount(int block) {
    return counts[block];
  }
}
