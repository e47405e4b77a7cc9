package org.gareplay.emulator.scenario;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.media.StreamFormat;

/**
 * How a stream or a clip is segmented, and its renditions below the top one.
 *
 * @param lowerMbps the bitrates of renditions 1 and up, descending
 */
public record Encoding(int segmentMs, int gopMs, List<Double> lowerMbps) {
  public static final Encoding DEFAULT = new Encoding(2000, 2000, List.of());

  public int getSegmentsPerGop() {
    return gopMs / segmentMs;
  }

  /** Returns the number of the key-frame segment that {@code segment} depends on. */
  public int getGopStart(int segment) {
    return segment - segment % getSegmentsPerGop();
  }

  public List<Double> listMbps(double topMbps) {
    return Stream.concat(Stream.of(topMbps), lowerMbps.stream()).toList();
  }

  public StreamFormat toFormat(double topMbps) {
    return new StreamFormat(
        segmentMs,
        gopMs,
        listMbps(topMbps).stream().map(mbps -> (int) Math.round(1000 * mbps)).toList());
  }
}
