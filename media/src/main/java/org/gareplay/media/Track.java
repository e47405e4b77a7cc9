package org.gareplay.media;

/**
 * A track's identity and the sample defaults of its {@code trex} box.
 *
 * @param timescale ticks per second
 */
record Track(int id, int timescale, int defaultDuration, int defaultSize, int defaultFlags) {
  long convertToMs(long ticks) {
    return Math.round(ticks * 1000.0 / timescale);
  }

  long convertToTicks(int durationMs) {
    return (long) durationMs * timescale / 1000;
  }
}
