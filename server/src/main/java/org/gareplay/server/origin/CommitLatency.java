package org.gareplay.server.origin;

import java.util.ArrayDeque;

/** Predicts the time from proposal to commit. The median keeps one stall out of later deadlines. */
final class CommitLatency {
  private static final int SAMPLE_COUNT = 3;

  private final ArrayDeque<Long> samplesMs = new ArrayDeque<>();

  void addSample(long latencyMs) {
    if (samplesMs.size() == SAMPLE_COUNT) {
      samplesMs.remove();
    }
    samplesMs.add(latencyMs);
  }

  long estimateMs(long defaultMs) {
    return samplesMs.isEmpty()
        ? defaultMs
        : samplesMs.stream().sorted().toList().get((samplesMs.size() - 1) / 2);
  }
}
