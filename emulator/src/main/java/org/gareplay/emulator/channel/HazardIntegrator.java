package org.gareplay.emulator.channel;

import java.util.Arrays;

/** Sums the error hazard of one frame over its intervals of constant SINR, latest first. */
final class HazardIntegrator {
  private double[][] changesMw = new double[16][];
  private double[] signs = new double[16];
  private float[] weights = new float[16];
  private int intervalCount;

  void clearIntervals() {
    intervalCount = 0;
  }

  /**
   * Appends the next earlier interval.
   *
   * @param weight its duration in microseconds, times the channel's width factor
   * @param powersMw the signal that started or ended at the interval's start
   * @param sign -1 if that signal started, 1 if it ended
   */
  void addInterval(float weight, double[] powersMw, int sign) {
    if (intervalCount == weights.length) {
      changesMw = Arrays.copyOf(changesMw, 2 * intervalCount);
      signs = Arrays.copyOf(signs, 2 * intervalCount);
      weights = Arrays.copyOf(weights, 2 * intervalCount);
    }
    changesMw[intervalCount] = powersMw;
    signs[intervalCount] = sign;
    weights[intervalCount++] = weight;
  }

  /** Returns the hazard at one receiver, given its interference plus noise at the frame's end. */
  float computeHazard(int index, int curveOffset, double signalMw, double finalInterferenceMw) {
    double inverseSignalMw = 1 / signalMw;
    double interferenceMw = finalInterferenceMw;
    float hazard = 0;
    for (int interval = 0; interval < intervalCount && hazard < ErrorModel.MAX_HAZARD; interval++) {
      hazard +=
          weights[interval]
              * ErrorModel.getHazardPerUs(curveOffset, interferenceMw * inverseSignalMw);
      interferenceMw += signs[interval] * changesMw[interval][index];
    }
    return hazard;
  }
}
