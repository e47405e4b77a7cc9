package org.gareplay.protocol.edge.coordinator;

import java.util.ArrayDeque;
import java.util.Deque;

/** Follows a falling capacity at once, and a rising one only after it has lasted. */
final class CapacityFilter {
  /** With the measurement's own delay, a recovered channel is used again within 10 s. */
  private static final long HOLD_US = 5_000_000;

  /** A smaller rise is noise, and would make a steady channel switch renditions. */
  private static final double RISE_FACTOR = 1.05;

  private record Sample(long timeUs, double kbps) {}

  /** The samples that can still be the minimum of the hold time, in ascending order. */
  private final Deque<Sample> minima = new ArrayDeque<>();

  private final long startedAtUs;
  private double kbps;

  CapacityFilter(long nowUs, double kbps) {
    startedAtUs = nowUs;
    this.kbps = kbps;
  }

  double getKbps() {
    return kbps;
  }

  void addSample(long nowUs, double sampleKbps) {
    while (!minima.isEmpty() && minima.getLast().kbps >= sampleKbps) {
      minima.removeLast();
    }
    minima.addLast(new Sample(nowUs, sampleKbps));
    // The first samples show clocks, heads and a plan that are still settling.
    long holdUs = Math.min(HOLD_US, (nowUs - startedAtUs) / 4);
    while (nowUs - minima.getFirst().timeUs > holdUs) {
      minima.removeFirst();
    }
    double lowestKbps = minima.getFirst().kbps;
    if (lowestKbps < kbps || lowestKbps > RISE_FACTOR * kbps) {
      kbps = lowestKbps;
    }
  }
}
