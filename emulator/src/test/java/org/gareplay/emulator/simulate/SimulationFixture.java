package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.emulator.harness.Histories;
import org.gareplay.emulator.harness.ProtocolPlugins;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.plugin.ProtocolPlugin;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.io.TempDir;

/** Runs the files in scenarios/. In assignments, single quotes stand for double quotes. */
abstract class SimulationFixture {
  static final int THREAD_COUNT = Math.min(4, Runtime.getRuntime().availableProcessors());

  @TempDir Path outputDirectory;

  static Scenario readScenario(String name, String... assignments) throws IOException {
    return ScenarioParser.readFile(
        Path.of("..", "scenarios", name + ".json"),
        Stream.of(assignments).map(text -> text.replace('\'', '"')).toList());
  }

  /** Returns one cluster of 20 phones that watch 1 Mbit/s for 24 s. */
  static Scenario createSmallScenario(String... assignments) throws IOException {
    Stream<String> defaults = Stream.of("layout.0.phones=20", "streams.0.mbps=1", "duration_s=24");
    return readScenario(
        "cluster", Stream.concat(defaults, Stream.of(assignments)).toArray(String[]::new));
  }

  /** Runs with real bytes on every phone, and requires that the promises and the tower hold. */
  Report runScenario(Scenario scenario) throws IOException {
    return runScenario(scenario, ProtocolPlugins.getPlugin(scenario.protocol()));
  }

  Report runScenario(Scenario scenario, ProtocolPlugin plugin) throws IOException {
    int threadCount = scenario.getPhoneCount() < 100 ? 1 : THREAD_COUNT;
    Report report =
        Simulation.runSimulation(
            scenario, SimulationOptions.createDefault(outputDirectory, threadCount), plugin);
    assertThat(report.formatViolations()).isEmpty();
    assertThat(report.getNumber("tower_collapses")).isZero();
    return report;
  }

  /**
   * Like {@link #runScenario}, but four times faster: one phone per cluster decodes real bytes.
   * {@link DeterminismTest} shows that only the other phones' hashes are missing from the history.
   */
  Report runSampledScenario(Scenario scenario) throws IOException {
    Report report = runSampledSimulation(scenario);
    assertThat(report.formatViolations()).singleElement().asString().contains("without sha256");
    return report;
  }

  /** Like {@link #runSampledScenario}, but leaves the violations to the caller. */
  Report runSampledSimulation(Scenario scenario) throws IOException {
    Report report =
        Simulation.runSimulation(
            scenario,
            new SimulationOptions(
                outputDirectory,
                1,
                SimulationOptions.PayloadMode.SAMPLE,
                false,
                null,
                timeS -> {}));
    assertThat(report.getNumber("tower_collapses")).isZero();
    return report;
  }

  <T extends HistoryEvent> List<T> readEvents(Class<T> type) throws IOException {
    return Histories.readEvents(outputDirectory, type);
  }

  /** Returns a phone's outcomes by segment. */
  Map<Integer, Outcome> readOutcomes(int phone) throws IOException {
    return readEvents(HistoryEvent.Played.class).stream()
        .filter(played -> played.phone() == phone)
        .collect(Collectors.toMap(HistoryEvent.Played::segment, HistoryEvent.Played::outcome));
  }

  static void assertAtLeast(Report report, String key, double minimum) {
    assertThat(report.getNumber(key)).as(key).isNotNaN().isGreaterThanOrEqualTo(minimum);
  }

  static void assertAtMost(Report report, String key, double maximum) {
    assertThat(report.getNumber(key)).as(key).isNotNaN().isLessThanOrEqualTo(maximum);
  }
}
