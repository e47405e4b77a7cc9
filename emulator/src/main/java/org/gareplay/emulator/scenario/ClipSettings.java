package org.gareplay.emulator.scenario;

import org.jspecify.annotations.Nullable;

/**
 * One replay of a scenario.
 *
 * @param durationS the length of the clip, also if it is a cut
 * @param from the live segments that it is cut from, or null for an upload at {@link #MBPS}
 */
public record ClipSettings(
    String name,
    double atS,
    double durationS,
    @Nullable Source from,
    double audience,
    double medianDelayS,
    Encoding encoding) {
  public static final double MBPS = 4;

  /** Segments {@code first} to {@code last} of a live stream, both inclusive. */
  public record Source(String stream, int first, int last) {}

  /** A phone's request for the clip, at {@code atS} after the start of the run. */
  public record Request(int phone, double atS) {}

  /** Returns the number of segments of an upload. */
  public int getUploadSegmentCount() {
    return (int) Math.ceil(Math.ceil(1000 * durationS) / encoding.segmentMs());
  }
}
