package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.TreeMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.emulator.experiment.Requirement;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.RunRecorder;
import org.gareplay.emulator.scenario.Scenario;

/**
 * Runs generated fault scenarios. A seed passes if the promises hold throughout, the tower never
 * collapses, and the system has fully recovered soon after the last fault.
 */
public record Campaign(ScenarioRunner runner, Path outputDirectory) {
  private static final int RECOVERED_BY_S = ScenarioGenerator.QUIET_START_S + 10;
  private static final double MIN_RECOVERED_FULL_SHARE = 0.99;
  private static final String SCENARIO_FILE_NAME = "scenario.json";
  private static final int MAX_FRAME_COUNT = 6;

  /** Load in the last second, when nothing is left to deliver, reveals a self-sustaining loop. */
  private static final Map<String, Double> IDLE_LIMITS_BY_SERIES = new TreeMap<>(Map.of("tower_downlink_mbps", 1.0, "airtime_share", 0.1));

  /** Any finite publication lag passes: it means that every captured segment was published. */
  private static final List<Requirement> REQUIREMENTS =
      Stream.of("tower_collapses=0", "recovered_share=1", "clip_complete_share=1", "publish_lag_max_ms>=0").map(Requirement::parseRequirement).toList();

  /**
   * Runs one seed and returns its failures. Only a failing seed keeps its scenario, history and
   * reports, in {@code outputDirectory/seed-N}.
   */
  public List<String> runSeed(long seed) throws IOException {
    Scenario scenario = ScenarioGenerator.generateScenario(seed);
    Path directory = Files.createDirectories(outputDirectory.resolve("seed-" + seed));
    Files.writeString(directory.resolve(SCENARIO_FILE_NAME), Json.MAPPER.readTree(scenario.json()).toPrettyString() + "\n");
    Report report;
    try {
      report = runner.runScenario(scenario, directory);
    } catch (UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      return List.of(describeRootCause(e));
    }
    List<String> failures = findFailures(report);
    if (failures.isEmpty()) {
      deleteRunFiles(directory);
    }
    return failures;
  }

  private static String describeRootCause(Throwable error) {
    Throwable cause = error.getCause();
    return cause != null ? describeRootCause(cause)
        : error + Stream.of(error.getStackTrace()).limit(MAX_FRAME_COUNT).map(frame -> " at " + frame).collect(Collectors.joining());
  }

  private static List<String> findFailures(Report report) {
    List<String> failures = new ArrayList<>(Requirement.findFailures(REQUIREMENTS, report));
    double fullShare = report.getFullShareFrom(RECOVERED_BY_S);
    if (!(fullShare >= MIN_RECOVERED_FULL_SHARE)) {
      failures.add(String.format(Locale.ROOT, "full_share from %d s is %.4f, expected >= %s", RECOVERED_BY_S, fullShare, MIN_RECOVERED_FULL_SHARE));
    }
    IDLE_LIMITS_BY_SERIES.forEach((name, limit) -> {
      JsonNode values = report.json().path("series").path(name);
      double lastValue = values.path(values.size() - 1).asDouble();
      if (lastValue > limit) {
        failures.add(name + " is " + lastValue + " after the last deadline, expected <= " + limit);
      }
    });
    return failures;
  }

  private static void deleteRunFiles(Path directory) throws IOException {
    for (String name : List.of(SCENARIO_FILE_NAME, Report.FILE_NAME, RunRecorder.PAGE_FILE_NAME, RunRecorder.HISTORY_FILE_NAME)) {
      Files.deleteIfExists(directory.resolve(name));
    }
    try (Stream<Path> remainingFiles = Files.list(directory)) {
      if (remainingFiles.findAny().isEmpty()) {
        Files.delete(directory);
      }
    }
  }
}
