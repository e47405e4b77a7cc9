package org.gareplay.server.ingest;

import java.util.ArrayDeque;
import java.util.Queue;

/** Measures how long one encoder process takes for a picture. Thread-safe. */
final class LoadMeter {
  private final boolean lookahead;
  private final Queue<Long> inputTimesNs = new ArrayDeque<>();
  private long busyNs;
  private int frameCount;

  /** With {@code lookahead}, a frame also waits for later pictures, which is no work. */
  LoadMeter(boolean lookahead) {
    this.lookahead = lookahead;
  }

  synchronized void recordInput(long nowNs) {
    if (lookahead) {
      inputTimesNs.clear();
    }
    inputTimesNs.add(nowNs);
  }

  /** Records a frame for which the reader has waited since {@code waitStartNs}. */
  synchronized void recordOutput(long waitStartNs, long nowNs) {
    Long inputNs = lookahead ? inputTimesNs.peek() : inputTimesNs.poll();
    if (inputNs != null) {
      busyNs += Math.max(0, Math.min(nowNs - inputNs, nowNs - waitStartNs));
      frameCount++;
    }
  }

  /** Returns the mean time of the frames since the previous call, or 0 without any. */
  synchronized double takeMeanSeconds() {
    double seconds = busyNs / 1e9 / Math.max(1, frameCount);
    busyNs = 0;
    frameCount = 0;
    return seconds;
  }
}
