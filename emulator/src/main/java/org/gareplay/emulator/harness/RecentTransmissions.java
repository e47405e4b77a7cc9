package org.gareplay.emulator.harness;

import java.util.ArrayDeque;

/** The frames that went on the air in the last 4 s. */
final class RecentTransmissions {
  static final long RETENTION_US = 4_000_000;

  /** Over a shorter time, one turn on the air would overstate a rate. */
  private static final long MIN_RATE_WINDOW_US = 1_000_000;

  private record Entry(long timeUs, int sender, int byteCount) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final int phoneCount;

  RecentTransmissions(int phoneCount) {
    this.phoneCount = phoneCount;
  }

  void addFrame(long timeUs, int sender, int byteCount) {
    entries.add(new Entry(timeUs, sender, byteCount));
    while (entries.element().timeUs() < timeUs - RETENTION_US) {
      entries.remove();
    }
  }

  /** Returns the bytes that each phone sent in the 4 s before {@code nowUs}. */
  long[] countRetainedBytes(long nowUs) {
    return countBytesSince(nowUs - RETENTION_US);
  }

  long[] countBytesSince(long startUs) {
    long[] byteCounts = new long[phoneCount];
    for (Entry entry : entries) {
      if (entry.timeUs() >= startUs) {
        byteCounts[entry.sender()] += entry.byteCount();
      }
    }
    return byteCounts;
  }

  /** Returns one phone's mean rate since {@code startUs}, over at most the retained 4 s. */
  double getBytesPerUs(int phone, long startUs, long nowUs) {
    long fromUs = Math.max(startUs, nowUs - RETENTION_US);
    long byteCount = 0;
    for (Entry entry : entries) {
      byteCount += entry.sender() == phone && entry.timeUs() >= fromUs ? entry.byteCount() : 0;
    }
    return byteCount / (double) Math.max(MIN_RATE_WINDOW_US, nowUs - fromUs);
  }
}
