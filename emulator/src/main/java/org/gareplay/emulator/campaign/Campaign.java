package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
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
 *
 * @param shrink whether a failing seed also gets a minimal scenario, in {@code seed-N/shrunk}
 */
public record Campaign(ScenarioRunner runner, Path outputDirectory, boolean shrink) {
  private static final int RECOVERED_BY_S = ScenarioGenerator.QUIET_START_S + 10;
  private static final double MIN_RECOVERED_FULL_SHARE = 0.99;
  private static final String SCENARIO_FILE_NAME = "scenario.json";
  private static final int MAX_FRAME_COUNT = 6;

  /** Load in the last second, when nothing is left to deliver, reveals a self-sustaining loop. */
  private static final Map<String, Double> IDLE_LIMITS_BY_SERIES =
      new TreeMap<>(Map.of("tower_downlink_mbps", 1.0, "airtime_share", 0.1));

  /** Any finite publication lag passes: it means that every captured segment was published. */
  private static final List<Requirement> REQUIREMENTS =
      Stream.of("tower_collapses=0", "pending_request_count=0", "publish_lag_max_ms>=0")
          .map(Requirement::parseRequirement)
          .toList();

  /**
   * Runs one seed and returns its failures. Only a failing seed keeps its scenario, history and
   * reports, in {@code outputDirectory/seed-N}.
   */
  public List<String> runSeed(long seed) throws IOException {
    Scenario scenario = ScenarioGenerator.generateScenario(seed);
    Path directory = outputDirectory.resolve("seed-" + seed);
    List<String> failures = runScenario(scenario, directory);
    if (failures.isEmpty()) {
      deleteRunFiles(directory);
    } else if (shrink) {
      shrinkScenario(scenario, failures.get(0).split(" ", 2)[0], directory.resolve("shrunk"));
    }
    return failures;
  }

  /** Removes each event and clip without which a failure of the same kind still occurs. */
  private void shrinkScenario(Scenario scenario, String failureKind, Path directory)
      throws IOException {
    Scenario smallest = scenario;
    for (String section : List.of("events", "clips")) {
      for (int index = Json.MAPPER.readTree(scenario.json()).path(section).size() - 1;
          index >= 0;
          index--) {
        ArrayNode elements = Json.MAPPER.readTree(smallest.json()).withArrayProperty(section);
        elements.remove(index);
        Scenario candidate = smallest.withValues(Map.of(section, elements.toString()));
        if (runScenario(candidate, directory).stream()
            .anyMatch(failure -> failure.startsWith(failureKind))) {
          smallest = candidate;
        }
      }
    }
    runScenario(smallest, directory);
  }

  private List<String> runScenario(Scenario scenario, Path directory) throws IOException {
    Files.createDirectories(directory);
    Files.writeString(
        directory.resolve(SCENARIO_FILE_NAME),
        Json.MAPPER.readTree(scenario.json()).toPrettyString() + "\n");
    try {
      return findFailures(runner.runScenario(scenario, directory));
    } catch (UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      return List.of(describeRootCause(e));
    }
  }

  private static String describeRootCause(Throwable error) {
    Throwable cause = error.getCause();
    return cause != null
        ? describeRootCause(cause)
        : error
            + Stream.of(error.getStackTrace())
                .limit(MAX_FRAME_COUNT)
                .map(frame -> " at " + frame)
                .collect(Collectors.joining());
  }

  private static List<String> findFailures(Report report) {
    List<String> failures = new ArrayList<>(Requirement.findFailures(REQUIREMENTS, report));
    double fullShare = report.getFullShareFrom(RECOVERED_BY_S);
    if (!(fullShare >= MIN_RECOVERED_FULL_SHARE)) {
      failures.add(
          String.format(
              Locale.ROOT,
              "full_share from %d s is %.4f, expected >= %s",
              RECOVERED_BY_S,
              fullShare,
              MIN_RECOVERED_FULL_SHARE));
    }
    IDLE_LIMITS_BY_SERIES.forEach(
        (name, limit) -> {
          JsonNode values = report.json().path("series").path(name);
          double lastValue = values.path(values.size() - 1).asDouble();
          if (lastValue > limit) {
            failures.add(
                name + " is " + lastValue + " after the last deadline, expected <= " + limit);
          }
        });
    return failures;
  }

  private static void deleteRunFiles(Path directory) throws IOException {
    for (String name :
        List.of(
            SCENARIO_FILE_NAME,
            Report.FILE_NAME,
            RunRecorder.PAGE_FILE_NAME,
            RunRecorder.HISTORY_FILE_NAME)) {
      Files.deleteIfExists(directory.resolve(name));
    }
    try (Stream<Path> remainingFiles = Files.list(directory)) {
      if (remainingFiles.findAny().isEmpty()) {
        Files.delete(directory);
      }
    }
  }
}
