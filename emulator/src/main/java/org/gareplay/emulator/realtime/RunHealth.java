package org.gareplay.emulator.realtime;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.gareplay.emulator.harness.NodeId;
import org.gareplay.emulator.realtime.control.HostHealth;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.node.NodeProcess;
import org.gareplay.emulator.realtime.radio.LagCounter;
import org.gareplay.emulator.scenario.Scenario;

/** Reports whether the machines kept up with real time after the scenario's warm-up. */
final class RunHealth {
  private static final long WINDOW_TOLERANCE_US = 5000;
  private static final double MAX_LATE_SHARE = 0.05;

  private final long warmupUs;
  private final LagCounter windowLag = new LagCounter(WINDOW_TOLERANCE_US);
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Map<NodeId.Kind, Long> cpuMsByKind = new EnumMap<>(NodeId.Kind.class);
  private final long initialCpuMs = NodeProcess.getCpuMs();
  private HostHealth hosts = HostHealth.ZERO;
  private LagCounter.Totals frames = LagCounter.Totals.ZERO;
  private long droppedInputCount;
  private long exceptionCount;

  RunHealth(Scenario scenario) {
    warmupUs = Math.round(1e6 * scenario.warmupS());
  }

  void addWarning(String warning) {
    warnings.add(warning);
  }

  void addWindow(long timeUs, long lagUs, LagCounter.Totals frameLag, long lostDatagramCount) {
    droppedInputCount += lostDatagramCount;
    if (timeUs >= warmupUs) {
      windowLag.recordLag(lagUs);
      frames = frames.mergeWith(frameLag);
    }
  }

  void addStatus(NodeId.Kind kind, Message.Status status, HostHealth health) {
    cpuMsByKind.merge(kind, status.cpuMs(), Long::sum);
    droppedInputCount += health.droppedInputCount();
    exceptionCount += health.exceptionCount();
    if (status.timeUs() >= warmupUs) {
      hosts = hosts.mergeWith(health);
    }
  }

  /** Returns the {@code real_time} object of report.json, and completes {@link #getWarnings}. */
  Map<String, Object> finishFigures(double durationS) {
    int earlierWarningCount = warnings.size();
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put(
        "medium_windows",
        describeLag(windowLag.drainTotals(), "The medium", "channel windows ran over 5 ms late"));
    figures.put(
        "frames_to_medium",
        describeLag(
            frames, "The link to the medium", "frames arrived after their transmission time"));
    figures.put(
        "sender_timers",
        describeLag(
            hosts.senderTimers(), "The phone processes", "senders' timers ran over 1 ms late"));
    figures.put(
        "receptions",
        describeLag(
            hosts.receptions(),
            "The phone processes",
            "received frames were handled over 20 ms late"));
    if (droppedInputCount > 0) {
      warnings.add(
          droppedInputCount
              + " datagrams or frames were lost between processes, through overload or a partition, in addition to the channel model's losses.");
    }
    figures.put("kept_up", warnings.size() == earlierWarningCount);
    figures.put("dropped_input_count", droppedInputCount);
    figures.put("clock_uncertainty_ms", hosts.clockUncertaintyUs() / 1e3);
    Map<String, Double> cores = new LinkedHashMap<>();
    cores.put("medium", (NodeProcess.getCpuMs() - initialCpuMs) / 1e3 / durationS);
    cpuMsByKind.forEach(
        (kind, cpuMs) -> cores.put(kind.name().toLowerCase(Locale.ROOT), cpuMs / 1e3 / durationS));
    figures.put("cpu_cores", cores);
    if (exceptionCount > 0) {
      warnings.add(
          "Phones threw " + exceptionCount + " exceptions; see the phone processes' logs.");
    }
    return figures;
  }

  List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  private Map<String, Number> describeLag(
      LagCounter.Totals totals, String subject, String symptom) {
    if (totals.computeLateShare() > MAX_LATE_SHARE) {
      warnings.add(
          String.format(
              Locale.ROOT,
              "%s could not keep up with real time: %.1f %% of %s (worst %.0f ms). This lag is not radio loss, but can lower the results.",
              subject,
              100 * totals.computeLateShare(),
              symptom,
              totals.maxUs() / 1e3));
    }
    return new TreeMap<>(
        Map.of(
            "count",
            totals.count(),
            "late_share",
            totals.computeLateShare(),
            "max_ms",
            totals.maxUs() / 1e3));
  }
}
