package org.gareplay.emulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.emulator.scenario.Target;
import org.gareplay.emulator.simulate.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CampaignTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void seedPassesAndLeavesNoFiles(long seed) throws IOException {
    Campaign campaign =
        new Campaign(
            (scenario, output) -> Simulation.runSimulation(scenario, output, 1), directory, false);

    assertThat(campaign.runSeed(seed)).isEmpty();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void generatedScenariosCoverEveryActionRoleAndClusterSize() {
    List<Scenario> scenarios =
        IntStream.range(0, 300).mapToObj(ScenarioGenerator::generateScenario).toList();
    List<ScenarioEvent> events =
        scenarios.stream().flatMap(scenario -> scenario.events().stream()).toList();

    assertThat(events.stream().map(event -> event.action().getJsonName()).distinct())
        .hasSameSizeAs(Action.class.getPermittedSubclasses());
    assertThat(events).extracting(event -> event.target().role()).contains(Target.Role.values());
    assertThat(scenarios.stream().map(scenario -> scenario.layout().get(0).getPhoneCount(0)))
        .contains(1, 250);
    assertThat(events)
        .filteredOn(event -> event.durationS() != null)
        .allMatch(
            event ->
                event.atS().max() + event.durationS().max() <= ScenarioGenerator.QUIET_START_S);
  }

  @Test
  void seedThatThrowsKeepsItsScenario() throws IOException {
    Campaign campaign =
        new Campaign(
            (scenario, output) -> {
              throw new IllegalStateException(new ArithmeticException("overflow"));
            },
            directory,
            false);

    assertThat(campaign.runSeed(7))
        .singleElement()
        .asString()
        .startsWith("java.lang.ArithmeticException: overflow");
    assertThat(ScenarioParser.readFile(directory.resolve("seed-7/scenario.json"), List.of()).json())
        .isEqualTo(ScenarioGenerator.generateScenario(7).json());
  }

  @Test
  void shrinkingKeepsOnlyTheEventThatCausesTheFailure() throws IOException {
    ScenarioEvent cause = ScenarioGenerator.generateScenario(6).events().get(2);
    ScenarioRunner runner =
        (scenario, output) -> {
          throw scenario.events().contains(cause)
              ? new ArithmeticException()
              : new IllegalStateException();
        };

    new Campaign(runner, directory, true).runSeed(6);

    assertThat(
            ScenarioParser.readFile(directory.resolve("seed-6/shrunk/scenario.json"), List.of())
                .events())
        .containsExactly(cause);
  }

  @Test
  void seedFailsIfTheQuietPhaseDoesNotRecover() throws IOException {
    Report report =
        new Report(
            Json.MAPPER.readTree(
                """
        {"violations": [], "tower_collapses": 0, "pending_request_count": 2,
         "publish_lag_max_ms": 10,
         "series": {"airtime_share": [0.9, 0.4], "outcomes": [[20, 0, 0, 10], [40, 9, 1, 0]]}}
        """));

    assertThat(new Campaign((scenario, output) -> report, directory, false).runSeed(1))
        .containsExactly(
            "pending_request_count is 2, expected = 0",
            "full_share from 32 s is 0.9000, expected >= 0.99",
            "airtime_share is 0.4 after the last deadline, expected <= 0.1");
  }
}
