package org.gareplay.emulator.realtime.radio;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Converts between this process's {@link System#nanoTime} and the medium's. Each probe bounds the
 * offset from both sides, and the estimate is the midpoint of the recent bounds. Processes on one
 * machine share the clock, so the estimate is exactly 0 while the bounds allow it.
 */
public final class MediumClock {
  static final int SAMPLE_COUNT = 32;

  private record Bounds(long lowerNs, long upperNs) {}

  private final Deque<Bounds> samples = new ArrayDeque<>();
  private volatile long offsetNs;
  private volatile long uncertaintyNs;

  synchronized void addSample(long sentAtNs, long mediumTimeNs, long receivedAtNs) {
    if (isSynchronised()) {
      samples.remove();
    }
    samples.add(new Bounds(mediumTimeNs - receivedAtNs, mediumTimeNs - sentAtNs));
    long lowerNs = Long.MIN_VALUE;
    long upperNs = Long.MAX_VALUE;
    for (Bounds sample : samples) {
      lowerNs = Math.max(lowerNs, sample.lowerNs);
      upperNs = Math.min(upperNs, sample.upperNs);
    }
    boolean sharedClock = lowerNs <= 0 && upperNs >= 0;
    offsetNs = sharedClock ? 0 : lowerNs + (upperNs - lowerNs) / 2;
    uncertaintyNs = sharedClock ? 0 : Math.abs(upperNs - lowerNs) / 2;
  }

  synchronized boolean isSynchronised() {
    return samples.size() == SAMPLE_COUNT;
  }

  public long toMediumNs(long localNs) {
    return localNs + offsetNs;
  }

  public long toLocalNs(long mediumNs) {
    return mediumNs - offsetNs;
  }

  public long getUncertaintyUs() {
    return uncertaintyNs / 1000;
  }
}
