package org.gareplay.emulator.simulate;

import java.util.EnumMap;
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
    PROFILE,
    EFFECTS
  }

  private final Map<Phase, Long> elapsedNs = new EnumMap<>(Phase.class);
  private long phaseStartNs = System.nanoTime();

  void endPhase(Phase phase) {
    long nowNs = System.nanoTime();
    elapsedNs.merge(phase, nowNs - phaseStartNs, Long::sum);
    phaseStartNs = nowNs;
  }

  Map<String, Double> getSecondsByPhase() {
    Map<String, Double> seconds = new LinkedHashMap<>();
    for (Phase phase : Phase.values()) {
      seconds.put(
          phase.name().toLowerCase(Locale.ROOT), toSeconds(elapsedNs.getOrDefault(phase, 0L)));
    }
    return seconds;
  }

  /** Rounds to milliseconds. */
  static double toSeconds(long durationNs) {
    return Math.round(durationNs / 1e6) / 1e3;
  }
}
