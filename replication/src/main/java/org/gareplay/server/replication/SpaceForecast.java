package org.gareplay.server.replication;

import org.gareplay.server.storage.Disk;

/** Predicts when the disk takes no more blobs, from the new ones of the last whole minute. */
final class SpaceForecast {
  private static final long WINDOW_S = 60;

  private final ReplicaContext context;
  private long windowNumber;
  private long byteCount;
  private long fileCount;
  private long lastByteCount;
  private long lastFileCount;

  SpaceForecast(ReplicaContext context) {
    this.context = context;
  }

  void addFile(int fileBytes) {
    advanceWindow();
    byteCount += fileBytes;
    fileCount++;
  }

  private void advanceWindow() {
    long number = context.getNowUs() / (WINDOW_S * 1_000_000);
    if (number != windowNumber) {
      lastByteCount = number == windowNumber + 1 ? byteCount : 0;
      lastFileCount = number == windowNumber + 1 ? fileCount : 0;
      byteCount = 0;
      fileCount = 0;
      windowNumber = number;
    }
  }

  /** Returns {@link Integer#MAX_VALUE} if no blobs arrive. */
  int estimateSecondsUntilFull() {
    advanceWindow();
    if (lastFileCount == 0) {
      return Integer.MAX_VALUE;
    }
    Disk disk = context.getDisk();
    double windowCount =
        Math.min(
            (double) (disk.getFreeBytes() - ReplicaHealth.RESERVED_BYTES) / lastByteCount,
            (double) (disk.getFreeInodeCount() - ReplicaHealth.RESERVED_INODE_COUNT)
                / lastFileCount);
    return (int) Math.max(0, windowCount * WINDOW_S);
  }
}
