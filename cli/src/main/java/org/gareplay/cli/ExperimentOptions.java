package org.gareplay.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.emulator.experiment.Requirement;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.experiment.Sweep;
import org.gareplay.emulator.experiment.Variant;
import org.gareplay.emulator.experiment.VariantResult;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.ScenarioParser;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code sweep} and {@code search} share, as a picocli mixin. */
final class ExperimentOptions {
  @Mixin private BatchOptions batch;

  @Option(
      names = "--set",
      paramLabel = "PATH=VALUE",
      description = "Overrides a scenario value in every run.")
  private List<String> assignments = new ArrayList<>();

  @Option(
      names = "--keys",
      split = ",",
      paramLabel = "KEY",
      defaultValue =
          "full_share,wait_p99_ms,tower_copies,tower_collapses,collision_share,control_airtime_share,air_bytes_per_source_byte",
      description = "The report keys that the table shows (default: ${DEFAULT-VALUE}).")
  private List<String> keys;

  Variant readVariant(Path file) throws IOException {
    return new Variant(
        String.valueOf(file.getFileName()).replaceFirst("\\.json$", ""),
        ScenarioParser.readFile(file, assignments));
  }

  Sweep createSweep(List<String> requirements, PrintWriter progress) {
    ScenarioRunner simulator = batch.createRunner();
    ScenarioRunner runner =
        (scenario, directory) -> {
          Report report = simulator.runScenario(scenario, directory);
          // Rejects a misspelt key after the first run instead of the last.
          keys.forEach(report::getNumber);
          return report;
        };
    return new Sweep(
        runner,
        batch.getOutputDirectory(),
        batch.getJobCount(),
        batch.getSeeds(),
        requirements.stream().map(Requirement::parseRequirement).toList(),
        progress::println);
  }

  String formatTable(List<VariantResult> results) {
    return VariantResult.formatTable(results, keys);
  }
}
