package org.gareplay.protocol.edge;

import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;

/** The smoothed size of a live stream's layers, in source symbols per second. */
record StreamLoad(double keySymbolRate, double dependentSymbolRate) {
  static final StreamLoad UNKNOWN = new StreamLoad(0, 0);
  private static final double SMOOTHING = 0.3;

  StreamLoad addSegment(Manifest manifest) {
    double keyRate = 0;
    double dependentRate = 0;
    for (GenerationInfo generation : manifest.generations()) {
      double rate = generation.getSymbolCount() * 1000.0 / Manifest.NOMINAL_DURATION_MS;
      if (generation.keyLayer()) {
        keyRate += rate;
      } else {
        dependentRate += rate;
      }
    }
    double weight = equals(UNKNOWN) ? 1 : SMOOTHING;
    return new StreamLoad(
        keySymbolRate + weight * (keyRate - keySymbolRate),
        dependentSymbolRate + weight * (dependentRate - dependentSymbolRate));
  }
}
