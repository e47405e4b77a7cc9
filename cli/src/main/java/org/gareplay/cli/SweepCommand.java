package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.emulator.experiment.Sweep;
import org.gareplay.emulator.experiment.Variant;
import org.gareplay.emulator.experiment.VariantResult;
import org.gareplay.emulator.report.Comparison;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Overrides;
import org.gareplay.emulator.scenario.ProtocolKind;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "sweep",
    description =
        "Simulates every combination of scenarios, settings and seeds, and prints each figure's range over the seeds.")
final class SweepCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ExperimentOptions options;

  @Parameters(arity = "1..*", paramLabel = "SCENARIO", description = "Scenario files (JSON).")
  private List<Path> files;

  @Option(
      names = "--vary",
      paramLabel = "PATH=VALUES",
      description = "Tries each value: radio.width_mhz=20,40, or a JSON list.")
  private List<String> variations = new ArrayList<>();

  @Option(names = "--baselines", description = "Runs GaReplay and each baseline protocol.")
  private boolean baselines;

  @Option(
      names = "--require",
      paramLabel = "CONDITION",
      description = "Fails a run, like a broken promise, unless for example 'full_share>=0.999'.")
  private List<String> requirements = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Sweep sweep = options.createSweep(requirements, spec.commandLine().getErr());
    List<VariantResult> results = sweep.runVariants(readVariants());
    spec.commandLine().getOut().println(options.formatTable(results));

    Map<String, Report> firstReports = new LinkedHashMap<>();
    results.forEach(
        result ->
            firstReports.put(result.label(), result.reportsBySeed().values().iterator().next()));
    Path page = sweep.outputDirectory().resolve("compare.html");
    new Comparison(firstReports).writePage(page);
    spec.commandLine().getOut().println("Charts of the first seed: " + page);
    return results.stream().allMatch(result -> result.failedSeeds().isEmpty()) ? 0 : 1;
  }

  private List<Variant> readVariants() throws IOException {
    List<Variant> variants = new ArrayList<>();
    for (Path file : files) {
      variants.add(options.readVariant(file));
    }
    Map<String, String> valuesByPath = Overrides.parseAssignments(variations);
    if (baselines) {
      valuesByPath.put(
          "protocol",
          Stream.of(ProtocolKind.values())
              .map(ProtocolKind::getJsonName)
              .collect(Collectors.joining(",")));
    }
    for (Map.Entry<String, String> variation : valuesByPath.entrySet()) {
      variants = Variant.expandVariants(variants, variation.getKey(), variation.getValue());
    }
    return variants;
  }
}
