package org.gareplay.emulator.harness;

import java.util.ArrayDeque;

/** The frames that went on the air in the last 4 s. */
final class RecentTransmissions {
  private static final long RETENTION_US = 4_000_000;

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
}
