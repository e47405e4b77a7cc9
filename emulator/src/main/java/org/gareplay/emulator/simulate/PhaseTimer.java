package org.gareplay.emulator.simulate;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** Attributes wall time to the phases of a window, which shows what limits a parallel run. */
final class PhaseTimer {
  /** All phases but {@link #NODES} are serial. */
  enum Phase {
    HARNESS,
    TOWER,
    MEDIUM_ACCESS,
    NODES,
    EFFECTS
  }

  private final long[] elapsedNs = new long[Phase.values().length];
  private long phaseStartNs = System.nanoTime();

  void endPhase(Phase phase) {
    long nowNs = System.nanoTime();
    elapsedNs[phase.ordinal()] += nowNs - phaseStartNs;
    phaseStartNs = nowNs;
  }

  Map<String, Double> getSecondsByPhase() {
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (Phase phase : Phase.values()) {
      seconds.put(
          phase.name().toLowerCase(Locale.ROOT),
          Math.round(elapsedNs[phase.ordinal()] / 1e6) / 1e3);
    }
    return seconds;
  }
}
