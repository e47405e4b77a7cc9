package org.gareplay.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.simulate.Simulation;
import picocli.CommandLine.Option;

/** The options of commands that run many simulations, as a picocli mixin. */
final class BatchOptions {
  private static final int MAX_SEED_COUNT = 100_000;
  private static final int MAX_THREAD_COUNT = 256;
  private static final Pattern SEED_RANGE =
      Pattern.compile("(\\d{1,18})(?:(?:-|\\.\\.)(\\d{1,18}))?");

  @Option(names = "--out", required = true, paramLabel = "DIR", description = "Output directory.")
  private Path outputDirectory;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "SEEDS",
      description = "Seeds and inclusive ranges, for example 1-10,42.")
  private List<String> seedRanges = new ArrayList<>();

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Simulations at a time (default: ${DEFAULT-VALUE}).")
  private int jobCount = Math.min(4, Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads per simulation (default: ${DEFAULT-VALUE}).")
  private int threadCount = 1;

  Path getOutputDirectory() {
    return outputDirectory;
  }

  int getJobCount() {
    return checkCount("--jobs", jobCount);
  }

  ScenarioRunner createRunner() {
    checkCount("--threads", threadCount);
    return (scenario, directory) -> Simulation.runSimulation(scenario, directory, threadCount);
  }

  /** Returns the distinct seeds in the order given; empty without {@code --seeds}. */
  List<Long> getSeeds() {
    Set<Long> seeds = new LinkedHashSet<>();
    for (String range : seedRanges) {
      Matcher matcher = SEED_RANGE.matcher(range);
      if (!matcher.matches()) {
        throw new IllegalArgumentException(
            "--seeds: expected N or FIRST-LAST, got \"" + range + "\"");
      }
      long first = Long.parseLong(matcher.group(1));
      long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
      if (last < first || seeds.size() + last - first >= MAX_SEED_COUNT) {
        throw new IllegalArgumentException(
            "--seeds: expected FIRST <= LAST and at most "
                + MAX_SEED_COUNT
                + " seeds, got "
                + range);
      }
      LongStream.rangeClosed(first, last).forEach(seeds::add);
    }
    return List.copyOf(seeds);
  }

  private static int checkCount(String option, int count) {
    if (count < 1 || count > MAX_THREAD_COUNT) {
      throw new IllegalArgumentException(
          option + ": expected 1 to " + MAX_THREAD_COUNT + ", got " + count);
    }
    return count;
  }
}
