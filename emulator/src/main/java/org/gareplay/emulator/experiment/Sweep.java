package org.gareplay.emulator.experiment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;

/**
 * Runs variants of scenarios on several seeds.
 *
 * @param seeds if empty, each scenario runs on its own seed
 * @param progress receives one line per finished run, from any thread
 */
public record Sweep(
    ScenarioRunner runner,
    Path outputDirectory,
    int jobCount,
    List<Long> seeds,
    List<Requirement> requirements,
    Consumer<String> progress) {
  private record Run(Variant variant, long seed) {}

  /** Writes each run to {@code outputDirectory/VARIANT/seed-N}. */
  public List<VariantResult> runVariants(List<Variant> variants)
      throws IOException, InterruptedException {
    Set<String> directoryNames = new HashSet<>();
    List<Run> runs = new ArrayList<>();
    for (Variant variant : variants) {
      if (!directoryNames.add(variant.getDirectoryName())) {
        throw new IllegalArgumentException("two variants have the same name: " + variant.label());
      }
      if (!seeds.isEmpty() && variant.label().contains(" seed=")) {
        throw new IllegalArgumentException(
            "--seeds would override the varied seed of " + variant.label() + "; omit one of them");
      }
      getSeeds(variant).forEach(seed -> runs.add(new Run(variant, seed)));
    }
    Iterator<Report> reports = ParallelJobs.runJobs(jobCount, runs, this::executeRun).iterator();
    List<VariantResult> results = new ArrayList<>();
    for (Variant variant : variants) {
      Map<Long, Report> reportsBySeed = new LinkedHashMap<>();
      getSeeds(variant).forEach(seed -> reportsBySeed.put(seed, reports.next()));
      List<Long> failedSeeds =
          reportsBySeed.entrySet().stream()
              .filter(entry -> !Requirement.findFailures(requirements, entry.getValue()).isEmpty())
              .map(Map.Entry::getKey)
              .toList();
      results.add(new VariantResult(variant.label(), reportsBySeed, failedSeeds));
    }
    return results;
  }

  private List<Long> getSeeds(Variant variant) {
    return seeds.isEmpty() ? List.of(variant.scenario().seed()) : seeds;
  }

  private Report executeRun(Run run) throws IOException {
    Scenario scenario = run.variant.scenario().withValues(Map.of("seed", Long.toString(run.seed)));
    Report report =
        runner.runScenario(
            scenario,
            outputDirectory.resolve(run.variant.getDirectoryName()).resolve("seed-" + run.seed));
    List<String> failures = Requirement.findFailures(requirements, report);
    progress.accept(
        run.variant.label()
            + ", seed "
            + run.seed
            + ": "
            + (failures.isEmpty() ? "passed" : String.join("; ", failures)));
    return report;
  }
}
