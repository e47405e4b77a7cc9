package org.gareplay.protocol.edge.catalogue;

import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;

/** The smoothed size of a rendition's layers, in source symbols per second, and its bitrate. */
public record StreamLoad(
    double keySymbolRate, double dependentSymbolRate, double sourceMbps, int sampledMs) {
  public static final StreamLoad UNKNOWN = new StreamLoad(0, 0, 0, 0);
  public static final double BITS_PER_SYMBOL = 8.0 * GenerationInfo.CODED_BYTES_PER_FRAME;

  /** Three groups of pictures, so that one key frame does not dominate. */
  private static final int WINDOW_MS = 6000;

  /** Returns an upper bound of the tower bandwidth that one coded copy takes. */
  public double getCodedMbps() {
    return (keySymbolRate + dependentSymbolRate) * BITS_PER_SYMBOL / 1e6;
  }

  StreamLoad addSegment(Manifest manifest) {
    int durationMs = Math.max(1, manifest.durationMs());
    double keyRate = 0;
    double dependentRate = 0;
    double mbps = 0;
    for (GenerationInfo generation : manifest.generations()) {
      double rate = generation.getSymbolCount() * 1000.0 / durationMs;
      mbps += 8e-3 * generation.length() / durationMs;
      if (generation.keyLayer()) {
        keyRate += rate;
      } else {
        dependentRate += rate;
      }
    }
    int windowMs = Math.max(durationMs, Math.min(WINDOW_MS, sampledMs + durationMs));
    double weight = (double) durationMs / windowMs;
    return new StreamLoad(
        keySymbolRate + weight * (keyRate - keySymbolRate),
        dependentSymbolRate + weight * (dependentRate - dependentSymbolRate),
        sourceMbps + weight * (mbps - sourceMbps),
        windowMs);
  }
}
