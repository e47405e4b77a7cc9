package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.RunRecorder;
import org.gareplay.emulator.scenario.Scenario;

/**
 * Runs generated scenarios of the operating envelope.
 *
 * @param shrink whether a failing seed also gets a minimal scenario, in {@code seed-N/shrunk}
 */
public record Campaign(
    ScenarioRunner runner,
    Path outputDirectory,
    ScenarioGenerator.Options options,
    boolean shrink) {
  private static final String SCENARIO_FILE_NAME = "scenario.json";

  /**
   * Runs one seed. Only a failing seed keeps its scenario, history and reports, in {@code
   * outputDirectory/seed-N}.
   */
  public SeedResult runSeed(long seed) throws IOException {
    Scenario scenario = ScenarioGenerator.generateScenario(seed, options);
    Path directory = getSeedDirectory(seed);
    SeedResult result = runScenario(scenario, directory);
    if (result.failures().isEmpty()) {
      deleteRunFiles(directory);
    } else if (shrink) {
      shrinkScenario(
          scenario, result.failures().keySet().iterator().next(), directory.resolve("shrunk"));
    }
    return result;
  }

  /** Writes a seed's scenario without running it, and returns the file. */
  public Path writeSeed(long seed) throws IOException {
    return writeScenario(ScenarioGenerator.generateScenario(seed, options), getSeedDirectory(seed));
  }

  private Path getSeedDirectory(long seed) {
    return outputDirectory.resolve("seed-" + seed);
  }

  /** Removes each event and clip without which a failure of the same kind still occurs. */
  private void shrinkScenario(Scenario scenario, Failure failure, Path directory)
      throws IOException {
    Scenario smallest = scenario;
    for (String section : List.of("events", "clips")) {
      for (int index = Json.MAPPER.readTree(scenario.json()).path(section).size() - 1;
          index >= 0;
          index--) {
        ArrayNode elements = Json.MAPPER.readTree(smallest.json()).withArrayProperty(section);
        elements.remove(index);
        Scenario candidate = smallest.withValues(Map.of(section, elements.toString()));
        if (runScenario(candidate, directory).failures().containsKey(failure)) {
          smallest = candidate;
        }
      }
    }
    runScenario(smallest, directory);
  }

  private SeedResult runScenario(Scenario scenario, Path directory) throws IOException {
    writeScenario(scenario, directory);
    try {
      return SeedResult.ofReport(scenario, runner.runScenario(scenario, directory));
    } catch (UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      return SeedResult.ofException(scenario, e);
    }
  }

  private static Path writeScenario(Scenario scenario, Path directory) throws IOException {
    Files.createDirectories(directory);
    return Files.writeString(
        directory.resolve(SCENARIO_FILE_NAME),
        Json.MAPPER.readTree(scenario.json()).toPrettyString() + "\n");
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
