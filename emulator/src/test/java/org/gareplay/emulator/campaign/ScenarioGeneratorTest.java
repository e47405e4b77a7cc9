package org.gareplay.emulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.scenario.Encoding;
import org.gareplay.emulator.scenario.Point;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.Target;
import org.gareplay.emulator.scenario.Venue;
import org.junit.jupiter.api.Test;

class ScenarioGeneratorTest {
  private static final List<Scenario> SCENARIOS =
      IntStream.range(0, 400)
          .mapToObj(
              seed ->
                  ScenarioGenerator.generateScenario(
                      seed, ScenarioGenerator.Options.WHOLE_ENVELOPE))
          .toList();

  @Test
  void eventsCoverEveryActionAndRoleAndEndBeforeTheQuietPhase() {
    List<ScenarioEvent> events =
        SCENARIOS.stream().flatMap(scenario -> scenario.events().stream()).toList();

    assertThat(events.stream().map(event -> event.action().getJsonName()).distinct())
        .hasSameSizeAs(Action.class.getPermittedSubclasses());
    assertThat(events).extracting(event -> event.target().role()).contains(Target.Role.values());
    assertThat(events)
        .filteredOn(event -> event.durationS() != null && !isQuietScene(event))
        .allMatch(
            event ->
                event.atS().max() + event.durationS().max() <= ScenarioGenerator.QUIET_START_S);
  }

  @Test
  void layoutsSpanTheEnvelope() {
    assertThat(SCENARIOS).filteredOn(scenario -> scenario.getClusterCount() > 50).hasSize(100);
    assertSpan(Scenario::getClusterCount, 1, 400);
    assertThat(
            SCENARIOS.stream()
                .flatMap(scenario -> scenario.drawVenue().clusters().stream())
                .map(Venue.Cluster::phoneCount)
                .distinct())
        .contains(0, 1, 250)
        .allMatch(count -> count <= 250);
    assertSpan(
        scenario ->
            scenario.drawVenue().clusters().stream()
                    .filter(block -> block.phoneCount() == 0)
                    .count()
                / (double) scenario.getClusterCount(),
        0,
        0.7);
  }

  @Test
  void medianOccupiedBlockHasSixtyPhonesInAThirdOfTheSeeds() {
    assertThat(SCENARIOS)
        .filteredOn(
            scenario -> {
              List<Venue.Cluster> blocks = scenario.drawVenue().clusters();
              return 2 * blocks.stream().filter(block -> block.phoneCount() >= 60).count()
                  > blocks.stream().filter(block -> block.phoneCount() > 0).count();
            })
        .hasSizeGreaterThan(SCENARIOS.size() / 3);
    assertThat(SCENARIOS).allMatch(scenario -> scenario.getPhoneCount() <= 2400);
  }

  @Test
  void standsAroundAPitchAreSeparateAndUnequal() {
    List<Scenario> grounds =
        SCENARIOS.stream()
            .filter(
                scenario -> ScenarioSummary.formatProperties(scenario).startsWith("layout=stands"))
            .toList();

    assertThat(grounds).hasSizeGreaterThan(SCENARIOS.size() / 5);
    for (Scenario ground : grounds) {
      List<Point> centres =
          ground.drawVenue().clusters().stream().map(Venue.Cluster::centre).toList();
      assertThat(centres).doesNotHaveDuplicates();
      assertThat(centres)
          .allMatch(centre -> Math.abs(centre.xM()) > 20 || Math.abs(centre.yM()) > 13);
      assertThat(centres).anyMatch(centre -> centre.yM() < -13);
      assertThat(centres)
          .filteredOn(centre -> centre.yM() > 13)
          .hasSizeGreaterThan(centres.size() / 2);
    }
  }

  @Test
  void quietScenesOccurBeforeAndAfterTheFaultsEnd() {
    assertThat(SCENARIOS.stream().flatMap(scenario -> scenario.events().stream()))
        .filteredOn(ScenarioGeneratorTest::isQuietScene)
        .anyMatch(event -> event.atS().max() < ScenarioGenerator.QUIET_START_S)
        .anyMatch(event -> event.atS().min() > ScenarioGenerator.QUIET_START_S + 10);
  }

  @Test
  void propertiesSpanTheEnvelope() {
    assertSpan(scenario -> scenario.radio().maxRate().getMbps(), 6, 54);
    assertSpan(scenario -> scenario.radio().pathLossExponent(), 2.5, 4);
    assertSpan(scenario -> scenario.radio().shadowingDb(), 2, 8);
    assertSpan(scenario -> scenario.phones().loss().max(), 0.1, 0.3);
    assertSpan(scenario -> scenario.phones().lossBurstMs().max(), 0, 200);
    assertSpan(scenario -> scenario.phones().rssiBiasDb().min(), -6, 6);
    assertSpan(scenario -> scenario.phones().downlinkMbps().min(), 1, 8);
    assertSpan(scenario -> scenario.tower().delayMs().max(), 16, 300);
    assertSpan(scenario -> scenario.declared().downloaderLimitFactor(), 0.7, 1.3);
  }

  @Test
  void optionsChangeOnlyTheEncoding() {
    assertThat(SCENARIOS)
        .extracting(scenario -> scenario.streams().get(0).encoding().segmentMs())
        .containsOnly(200, 2000);
    for (Scenario scenario : SCENARIOS.subList(0, 20)) {
      Scenario narrowed =
          ScenarioGenerator.generateScenario(
              scenario.seed(), new ScenarioGenerator.Options(Family.ENVELOPE, true, 2000));
      assertThat(scenario.streams().get(0).encoding().lowerMbps()).endsWith(0.4);
      assertThat(narrowed.streams().get(0).encoding()).isEqualTo(Encoding.DEFAULT);
      assertThat(narrowed.events()).isEqualTo(scenario.events());
    }
  }

  private static boolean isQuietScene(ScenarioEvent event) {
    return event.action().equals(new Action.SetValues(Map.of("streams.0.size_factor", "0.05")));
  }

  private static void assertSpan(ToDoubleFunction<Scenario> property, double min, double max) {
    double tolerance = 0.02 * (max - min);
    assertThat(SCENARIOS.stream().mapToDouble(property).min().orElseThrow())
        .isBetween(min, min + tolerance);
    assertThat(SCENARIOS.stream().mapToDouble(property).max().orElseThrow())
        .isBetween(max - tolerance, max);
  }
}
