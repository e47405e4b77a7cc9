package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.gareplay.emulator.realtime.Emulation;
import org.gareplay.emulator.realtime.EmulationOptions;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options and the run that {@code emulate} and {@code medium} share, as a picocli mixin. */
final class RealTimeOptions {
  private static final int PROGRESS_INTERVAL_S = 10;

  @Mixin private ScenarioOptions scenarioOptions;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Directory for report.json, report.html, history.jsonl and logs.")
  private Path outputDirectory;

  @Option(
      names = "--phones-per-process",
      paramLabel = "N",
      description = "With 1, crash and pause are SIGKILL and SIGSTOP (default: ${DEFAULT-VALUE}).")
  private int phonesPerProcess = EmulationOptions.DEFAULT_PHONES_PER_PROCESS;

  @Option(
      names = "--no-jit-warmup",
      description = "Starts sooner, with cold JVMs that lag in the first seconds.")
  private boolean skipWarmUp;

  private double nextProgressS = PROGRESS_INTERVAL_S;

  /** Runs the scenario, prints the summary and returns the exit code. */
  int runScenario(CommandLine command, EmulationOptions.@Nullable Network network)
      throws IOException {
    Scenario scenario = scenarioOptions.readScenario();
    try (Emulation emulation =
        Emulation.start(
            scenario,
            new EmulationOptions(outputDirectory, phonesPerProcess, !skipWarmUp, false, network))) {
      Report report =
          emulation.awaitReport(
              timeS -> {
                if (timeS >= nextProgressS) {
                  nextProgressS += PROGRESS_INTERVAL_S;
                  command
                      .getErr()
                      .printf(
                          Locale.ROOT,
                          "emulated %d of %.0f s%n",
                          (int) timeS,
                          scenario.durationS());
                }
              });
      command.getOut().println(report.formatSummary());
      return report.getExitCode();
    }
  }
}
