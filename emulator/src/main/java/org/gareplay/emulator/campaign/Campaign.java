package org.gareplay.emulator.campaign;

import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.report.RunRecorder;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;

/**
 * Runs the generated scenarios of one {@link Family}.
 *
 * @param shrink whether a failing seed also gets a minimal scenario, in {@code seed-N/shrunk}
 */
public record Campaign(
    ScenarioRunner runner,
    Path outputDirectory,
    ScenarioGenerator.Options options,
    boolean shrink) {
  private static final String SCENARIO_FILE_NAME = "scenario.json";
  private static final String EXCEPTION_FILE_NAME = "exception.txt";
  private static final Pattern SEED_DIRECTORY_NAME = Pattern.compile("seed-\\d+");
  private static final int MAX_FRAME_COUNT = 6;

  /**
   * Runs one seed in {@code outputDirectory/seed-N}. Only a failing seed keeps its history and its
   * page beside its scenario and report.
   */
  public SeedResult runSeed(long seed) throws IOException {
    Scenario scenario = ScenarioGenerator.generateScenario(seed, options);
    Path directory = getSeedDirectory(seed);
    SeedResult result = runScenario(scenario, directory);
    if (result.failures().isEmpty()) {
      deleteFiles(directory, RunRecorder.PAGE_FILE_NAME, RunRecorder.HISTORY_FILE_NAME);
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

  /** Orders seeds by descending phone count, so that no long run starts last. */
  public List<Long> sortByCost(List<Long> seeds) {
    Map<Long, Integer> phoneCounts = new HashMap<>();
    seeds.forEach(
        seed ->
            phoneCounts.put(
                seed, ScenarioGenerator.generateScenario(seed, options).getPhoneCount()));
    return seeds.stream().sorted(Comparator.comparing(phoneCounts::get).reversed()).toList();
  }

  /**
   * Judges every {@code seed-N} directory at any depth below {@code root}, whichever machine or
   * build ran it. A seed without a report counts as an exception.
   */
  public static List<SeedResult> readResults(Path root, Family family) throws IOException {
    List<Path> directories;
    try (Stream<Path> paths = Files.walk(root.toRealPath())) {
      directories =
          paths
              .filter(path -> Files.isRegularFile(path.resolve(SCENARIO_FILE_NAME)))
              .filter(path -> SEED_DIRECTORY_NAME.matcher(path.getFileName().toString()).matches())
              .toList();
    }
    Map<Long, SeedResult> results = new TreeMap<>();
    for (Path directory : directories) {
      SeedResult result = readResult(directory, family);
      if (results.put(result.seed(), result) != null) {
        throw new IllegalArgumentException(
            directory + ": seed " + result.seed() + " occurs twice below " + root);
      }
    }
    if (results.isEmpty()) {
      throw new IllegalArgumentException(root + ": found no seed-N/" + SCENARIO_FILE_NAME);
    }
    return List.copyOf(results.values());
  }

  private static SeedResult readResult(Path directory, Family family) throws IOException {
    Scenario scenario = ScenarioParser.readFile(directory.resolve(SCENARIO_FILE_NAME), List.of());
    if (Files.exists(directory.resolve(Report.FILE_NAME))) {
      return SeedResult.ofReport(scenario, Report.readFile(directory), family);
    }
    Path exceptionFile = directory.resolve(EXCEPTION_FILE_NAME);
    return SeedResult.ofException(
        scenario,
        Files.exists(exceptionFile) ? Files.readString(exceptionFile) : "the run did not finish");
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
      return SeedResult.ofReport(
          scenario, runner.runScenario(scenario, directory), options.family());
    } catch (UncheckedIOException e) {
      throw e;
    } catch (RuntimeException | AssertionError e) {
      String description = describeRootCause(e);
      Files.writeString(directory.resolve(EXCEPTION_FILE_NAME), description);
      return SeedResult.ofException(scenario, description);
    }
  }

  private static String describeRootCause(Throwable error) {
    Throwable cause = error.getCause();
    return cause != null
        ? describeRootCause(cause)
        : Stream.of(error.getStackTrace())
            .limit(MAX_FRAME_COUNT)
            .map(frame -> " at " + frame)
            .collect(Collectors.joining("", error.toString(), ""));
  }

  /**
   * Also deletes the verdict of an earlier run, which {@link #readResults} would take for this
   * one's.
   */
  private static Path writeScenario(Scenario scenario, Path directory) throws IOException {
    Files.createDirectories(directory);
    deleteFiles(directory, Report.FILE_NAME, EXCEPTION_FILE_NAME);
    return Files.writeString(
        directory.resolve(SCENARIO_FILE_NAME),
        Json.MAPPER.readTree(scenario.json()).toPrettyString() + "\n");
  }

  private static void deleteFiles(Path directory, String... names) throws IOException {
    for (String name : names) {
      Files.deleteIfExists(directory.resolve(name));
    }
  }
}
