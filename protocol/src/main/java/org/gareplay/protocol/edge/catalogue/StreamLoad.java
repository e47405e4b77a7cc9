package org.gareplay.protocol.edge.catalogue;

import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;

/** The smoothed size of a live stream's layers, in source symbols per second, and its bitrate. */
public record StreamLoad(double keySymbolRate, double dependentSymbolRate, double sourceMbps) {
  public static final StreamLoad UNKNOWN = new StreamLoad(0, 0, 0);
  public static final double BITS_PER_SYMBOL = 8.0 * GenerationInfo.CODED_BYTES_PER_FRAME;
  private static final double SMOOTHING = 0.3;

  /** Returns an upper bound of the tower bandwidth that one coded copy takes. */
  public double getCodedMbps() {
    return (keySymbolRate + dependentSymbolRate) * BITS_PER_SYMBOL / 1e6;
  }

  StreamLoad addSegment(Manifest manifest) {
    double keyRate = 0;
    double dependentRate = 0;
    double mbps = 0;
    for (GenerationInfo generation : manifest.generations()) {
      double rate = generation.getSymbolCount() * 1000.0 / Manifest.NOMINAL_DURATION_MS;
      mbps += 8e-3 * generation.length() / Manifest.NOMINAL_DURATION_MS;
      if (generation.keyLayer()) {
        keyRate += rate;
      } else {
        dependentRate += rate;
      }
    }
    double weight = equals(UNKNOWN) ? 1 : SMOOTHING;
    return new StreamLoad(
        keySymbolRate + weight * (keyRate - keySymbolRate),
        dependentSymbolRate + weight * (dependentRate - dependentSymbolRate),
        sourceMbps + weight * (mbps - sourceMbps));
  }
}
