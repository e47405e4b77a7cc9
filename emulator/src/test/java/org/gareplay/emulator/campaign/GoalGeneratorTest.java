package org.gareplay.emulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.Scenario;
import org.junit.jupiter.api.Test;

class GoalGeneratorTest {
  private static final ScenarioGenerator.Options OPTIONS =
      new ScenarioGenerator.Options(Family.GOAL, false, null);
  private static final List<Scenario> SCENARIOS =
      IntStream.range(0, 200)
          .mapToObj(seed -> ScenarioGenerator.generateScenario(seed, OPTIONS))
          .toList();

  @Test
  void scenariosSpanCamerasWidthsAndDelays() {
    assertThat(SCENARIOS.stream().map(scenario -> scenario.streams().size()).distinct())
        .containsExactlyInAnyOrder(2, 3, 4, 5, 6, 7, 8);
    assertThat(SCENARIOS.stream().map(scenario -> scenario.radio().widthMhz()).distinct())
        .containsExactlyInAnyOrder(20, 40, 80);
    assertThat(SCENARIOS).extracting(Scenario::playoutDelayMs).contains(1000, 3000);
    assertThat(SCENARIOS).allMatch(scenario -> scenario.clips().size() >= 2);
  }

  @Test
  void faultsEndBeforeTheQuietPhase() {
    assertThat(SCENARIOS.stream().flatMap(scenario -> scenario.events().stream()))
        .filteredOn(event -> event.durationS() != null)
        .isNotEmpty()
        .allMatch(
            event ->
                event.atS().max() + event.durationS().max() <= ScenarioGenerator.QUIET_START_S);
  }

  @Test
  void seedDeterminesTheScenario() {
    assertThat(ScenarioGenerator.generateScenario(7, OPTIONS).json())
        .isEqualTo(SCENARIOS.get(7).json());
  }
}
