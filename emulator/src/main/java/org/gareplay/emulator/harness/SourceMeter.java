package org.gareplay.emulator.harness;

import java.util.ArrayDeque;
import java.util.Deque;

/** Measures the bitrate that one camera captures. */
final class SourceMeter {
  private record Chunk(long timeUs, int byteCount) {}

  private final Deque<Chunk> chunks = new ArrayDeque<>();

  void addChunk(long timeUs, int byteCount) {
    chunks.add(new Chunk(timeUs, byteCount));
    while (chunks.element().timeUs() < timeUs - RecentTransmissions.RETENTION_US) {
      chunks.remove();
    }
  }

  /** Returns the mean rate over the {@code windowUs} before {@code nowUs}. */
  double getBytesPerUs(long nowUs, long windowUs) {
    return chunks.stream()
            .filter(chunk -> chunk.timeUs() > nowUs - windowUs)
            .mapToDouble(Chunk::byteCount)
            .sum()
        / windowUs;
  }
}
