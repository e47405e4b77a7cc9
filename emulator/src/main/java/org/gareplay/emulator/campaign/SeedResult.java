package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.gareplay.emulator.check.Promise;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;

/**
 * The verdict on one generated scenario.
 *
 * @param failures a description of the first failure of each kind
 * @param figures the main figures of the report, as text
 * @param totals the values of {@link #TOTAL_POINTERS}; empty after an exception
 */
public record SeedResult(
    long seed,
    String properties,
    String figures,
    Map<Failure, String> failures,
    Map<String, Double> totals) {
  private static final int RECOVERED_BY_S = ScenarioGenerator.QUIET_START_S + 10;
  private static final double MIN_RECOVERED_MOTION_SHARE = 0.99;
  private static final Map<String, Double> IDLE_LIMITS_BY_SERIES =
      new TreeMap<>(Map.of("tower_downlink_mbps", 1.0, "airtime_share", 0.1));
  private static final List<String> FIGURE_KEYS =
      List.of(
          "played_mbps",
          "ideal_mbps",
          "motion_share",
          "clip_mbps",
          "clip_start_p95_ms",
          "tower_peak_mbps",
          "tower_copies",
          "failover_max_ms",
          "false_takeovers",
          "wall_s");

  private static final List<String> TOTAL_POINTERS =
      List.of(
          "/played_mbps",
          "/violation_counts/failover",
          "/late_failovers/detection_count",
          "/late_failovers/supply_count",
          "/failover_count",
          "/false_takeovers",
          "/wall_s");

  static SeedResult ofReport(Scenario scenario, Report report, Family family) {
    Map<Failure, String> failures = new EnumMap<>(Failure.class);
    for (Promise promise : EnumSet.complementOf(EnumSet.of(Promise.TOWER))) {
      report.formatViolations().stream()
          .filter(line -> line.startsWith(promise.getJsonName()))
          .findFirst()
          .ifPresent(line -> failures.put(Failure.valueOf(promise.name()), line));
    }
    Map.of(Failure.COLLAPSE, "tower_collapses", Failure.UNSERVED, "pending_request_count")
        .forEach(
            (failure, key) -> {
              if (report.getNumber(key) != 0) {
                failures.put(failure, key + " is " + report.formatFigure(key));
              }
            });
    if (Double.isNaN(report.getNumber("publish_lag_max_ms"))) {
      failures.put(Failure.UNPUBLISHED, "a captured segment was never published");
    }
    double motionShare = report.getMotionShareFrom(RECOVERED_BY_S);
    if (!(motionShare >= MIN_RECOVERED_MOTION_SHARE)) {
      failures.put(
          Failure.UNRECOVERED,
          "motion_share from " + RECOVERED_BY_S + " s is below " + MIN_RECOVERED_MOTION_SHARE);
    }
    IDLE_LIMITS_BY_SERIES.forEach(
        (name, limit) -> {
          JsonNode values = report.json().path("series").path(name);
          double lastValue = values.path(values.size() - 1).asDouble();
          if (lastValue > limit && !failures.containsKey(Failure.UNSERVED)) {
            failures.put(
                Failure.IDLE_LOAD,
                name + " is " + lastValue + " after the last deadline, expected <= " + limit);
          }
        });
    family.requirements.forEach(
        (failure, requirement) ->
            requirement.findFailure(report).ifPresent(message -> failures.put(failure, message)));
    String figures =
        FIGURE_KEYS.stream()
            .map(key -> key + "=" + report.formatFigure(key))
            .collect(
                Collectors.joining(
                    " ", String.format(Locale.ROOT, "quiet_motion=%.4f ", motionShare), ""));
    return new SeedResult(
        scenario.seed(),
        ScenarioSummary.formatProperties(scenario),
        figures,
        failures,
        TOTAL_POINTERS.stream()
            .collect(Collectors.toMap(key -> key, key -> report.json().at(key).asDouble())));
  }

  static SeedResult ofException(Scenario scenario, String description) {
    return new SeedResult(
        scenario.seed(),
        ScenarioSummary.formatProperties(scenario),
        "",
        Map.of(Failure.EXCEPTION, description),
        Map.of());
  }

  /** Returns whether no promise broke, the tower never collapsed and every request was served. */
  public boolean holds() {
    return failures.keySet().stream().noneMatch(Failure::preventsHolding);
  }

  public boolean recovers() {
    return !failures.containsKey(Failure.UNRECOVERED) && !failures.containsKey(Failure.EXCEPTION);
  }

  /** Returns one line: the verdicts, the kinds of failure, the properties, figures and messages. */
  public String formatLine() {
    String verdict =
        "seed "
            + seed
            + " holds="
            + (holds() ? "yes" : "no")
            + " recovers="
            + (recovers() ? "yes" : "no");
    if (failures.isEmpty()) {
      return String.join(" | ", verdict, properties, figures);
    }
    String kinds =
        failures.keySet().stream().map(Failure::getName).collect(Collectors.joining(","));
    return String.join(
        " | ",
        verdict + " failed=" + kinds,
        properties,
        figures,
        String.join("; ", failures.values()));
  }

  /** Returns how many seeds hold and recover, and the seeds with each kind of failure. */
  public static String formatTotals(List<SeedResult> results) {
    List<String> lines = new ArrayList<>();
    lines.add(
        "Of "
            + results.size()
            + " seeds, "
            + results.stream().filter(SeedResult::holds).count()
            + " hold and "
            + results.stream().filter(SeedResult::recovers).count()
            + " recover.");
    lines.add(
        String.format(
            Locale.ROOT,
            "Mean played_mbps %.4f; %.0f late failovers of %.0f (%.0f detection, %.0f supply); %.0f false takeovers; %.0f s of simulation.",
            summarizeFigure(results, "/played_mbps").getAverage(),
            summarizeFigure(results, "/violation_counts/failover").getSum(),
            summarizeFigure(results, "/failover_count").getSum(),
            summarizeFigure(results, "/late_failovers/detection_count").getSum(),
            summarizeFigure(results, "/late_failovers/supply_count").getSum(),
            summarizeFigure(results, "/false_takeovers").getSum(),
            summarizeFigure(results, "/wall_s").getSum()));
    for (Failure failure : Failure.values()) {
      List<String> seeds =
          results.stream()
              .filter(result -> result.failures.containsKey(failure))
              .map(SeedResult::seed)
              .sorted()
              .map(String::valueOf)
              .toList();
      lines.add(
          String.format(
                  Locale.ROOT,
                  "%-12s %5d  %s",
                  failure.getName(),
                  seeds.size(),
                  String.join(",", seeds))
              .stripTrailing());
    }
    return String.join("\n", lines);
  }

  /** A seed without the figure, for example after an exception, counts as 0. */
  private static DoubleSummaryStatistics summarizeFigure(List<SeedResult> results, String pointer) {
    return results.stream()
        .mapToDouble(result -> result.totals.getOrDefault(pointer, 0.0))
        .summaryStatistics();
  }
}
