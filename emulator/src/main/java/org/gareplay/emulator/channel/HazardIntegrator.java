package org.gareplay.emulator.channel;

/** Sums the error hazard of one frame over its intervals of constant SINR, for some receivers. */
final class HazardIntegrator {
  private final double[] inverseSignalMw;
  private final double[] inverseSinrs;
  private final float[] hazards;
  private int count;

  HazardIntegrator(int capacity) {
    inverseSignalMw = new double[capacity];
    inverseSinrs = new double[capacity];
    hazards = new float[capacity];
  }

  /** Resets the hazards. {@code totalMw} includes {@code signalMw} and excludes the noise. */
  void startFrame(IndexList receivers, double[] signalMw, double[] totalMw, double noiseMw) {
    count = receivers.size;
    for (int position = 0; position < count; position++) {
      int index = receivers.indexes[position];
      inverseSignalMw[position] = 1 / signalMw[index];
      inverseSinrs[position] = (totalMw[index] + noiseMw) * inverseSignalMw[position] - 1;
      hazards[position] = 0;
    }
  }

  /** Adds an interval at the current SINRs. */
  void addInterval(Transmission transmission, int durationUs) {
    int curveOffset = transmission.curveOffset;
    float weight = durationUs * transmission.widthFactor;
    for (int position = 0; position < count; position++) {
      hazards[position] += weight * ErrorModel.getHazardPerUs(curveOffset, inverseSinrs[position]);
    }
  }

  /** Adds {@code sign} times another signal to the interference. */
  void addPowers(IndexList receivers, double[] powersMw, double sign) {
    for (int position = 0; position < count; position++) {
      inverseSinrs[position] += sign * powersMw[receivers.indexes[position]] * inverseSignalMw[position];
    }
  }

  float getHazard(int position) {
    return hazards[position];
  }
}
