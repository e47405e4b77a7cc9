package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.simulate.Simulation;
import org.gareplay.emulator.simulate.SimulationOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code simulate} command. */
@Command(name = "simulate", description = "Runs a scenario in virtual time.")
final class SimulateCommand implements Callable<Integer> {
  static final int MAX_THREAD_COUNT = 256;

  @Spec private CommandSpec spec;
  @Mixin private ScenarioOptions scenarioOptions;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Directory for report.json, report.html and history.jsonl.")
  private Path outputDirectory;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description =
          "Thread count, which does not change the result (default: one per 25 phones, at most one per core).")
  private @Nullable Integer threadCount;

  @Option(
      names = "--payload",
      paramLabel = "MODE",
      description =
          "Which phones decode real bytes: all, sample (one per cluster), count (sample with approximate ranks), or auto (default: all up to 1,000 phones).")
  private SimulationOptions.PayloadMode payloadMode = SimulationOptions.PayloadMode.AUTO;

  @Option(
      names = "--phone-csv",
      description = "Also writes phones.csv, with diagnostics per phone.")
  private boolean phoneCsv;

  @Option(
      names = "--trace",
      split = ",",
      paramLabel = "FROM_S,TO_S",
      hideParamSyntax = true,
      description = "Also writes transmissions.csv, with every frame in this time range.")
  private List<Double> traceTimesS = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Scenario scenario = scenarioOptions.readScenario();
    ProgressPrinter progress = new ProgressPrinter(spec.commandLine().getErr());
    SimulationOptions options =
        new SimulationOptions(
            outputDirectory,
            getThreadCount(scenario),
            payloadMode,
            phoneCsv,
            getTraceRange(),
            timeS ->
                progress.printProgress(
                    timeS / scenario.durationS(),
                    String.format(Locale.ROOT, "%.1f of %.0f s", timeS, scenario.durationS())));
    Report report = Simulation.runSimulation(scenario, options);
    spec.commandLine().getOut().println(report.formatSummary());
    return report.getExitCode();
  }

  private int getThreadCount(Scenario scenario) {
    if (threadCount == null) {
      return Math.max(
          1, Math.min(Runtime.getRuntime().availableProcessors(), scenario.getPhoneCount() / 25));
    }
    if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
      throw new IllegalArgumentException(
          "--threads must be from 1 to " + MAX_THREAD_COUNT + ", got " + threadCount);
    }
    return threadCount;
  }

  private @Nullable Range getTraceRange() {
    if (traceTimesS.isEmpty()) {
      return null;
    }
    if (traceTimesS.size() != 2 || !(traceTimesS.get(0) < traceTimesS.get(1))) {
      throw new IllegalArgumentException(
          "--trace must be FROM_S,TO_S with FROM_S < TO_S, got " + traceTimesS);
    }
    return new Range(traceTimesS.get(0), traceTimesS.get(1));
  }
}
