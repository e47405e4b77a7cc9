package org.gareplay.emulator.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExperimentTest {
  private static final Variant BASE =
      new Variant(
          "disc",
          ScenarioParser.parseJson(
              "{\"layout\": [{\"shape\": \"disc\", \"radius_m\": 5, \"phones\": 3}]}",
              Path.of(""),
              List.of()));

  private final Sweep sweep =
      new Sweep(
          ExperimentTest::runModel,
          Path.of("unused"),
          2,
          List.of(1L, 2L),
          List.of(Requirement.parseRequirement("full_share>=0.999")),
          line -> {});

  /** Passes up to 7.3 Mbit/s on seed 2 and 8.3 on seed 1, and down to a delay of 620 ms. */
  private static Report runModel(Scenario scenario, Path outputDirectory) {
    boolean passes =
        scenario.streams().get(0).mbps() <= 9.3 - scenario.seed()
            && scenario.playoutDelayMs() >= 620;
    assertThat(outputDirectory.getFileName()).hasToString("seed-" + scenario.seed());
    return new Report(
        Json.MAPPER
            .createObjectNode()
            .put("full_share", passes ? 1 : 0.5)
            .put("wait_p99_ms", passes ? Double.valueOf(90) : null));
  }

  @Test
  void sweepReportsTheRangeOverSeedsOfEachCombination() throws Exception {
    List<Variant> variants =
        Variant.expandVariants(
            Variant.expandVariants(List.of(BASE), "phones.loss", "[[0, 0.1], 0.3]"),
            "streams.0.mbps",
            "4,8");

    List<VariantResult> results = sweep.runVariants(variants);

    assertThat(results)
        .extracting(result -> result.formatRange("wait_p99_ms"))
        .containsExactly("90", "90..null", "90", "90..null");
    assertThat(results.get(1).label()).isEqualTo("disc phones.loss=[0,0.1] streams.0.mbps=8");
    assertThat(results.get(1).failedSeeds()).containsExactly(2L);
  }

  @ParameterizedTest
  @CsvSource({
    "streams.0.mbps, 4, 16, 0.25, 7.25",
    "streams.0.mbps, 1, 5, 1, 5",
    "streams.0.mbps, 9, 16, 1,",
    "playout_delay_ms, 2000, 200, 50, 650"
  })
  void searchFindsTheHardestValueThatPassesOnEverySeed(
      String path, BigDecimal from, BigDecimal to, BigDecimal step, String expectedLimit)
      throws Exception {
    assertThat(new LimitSearch(path, from, to, step).findLimit(sweep, BASE).limit())
        .isEqualTo(expectedLimit);
  }

  @Test
  void nullFigureMeetsNoRequirement() {
    Report report = new Report(Json.MAPPER.createObjectNode().putNull("wait_p99_ms"));

    assertThat(
            Requirement.findFailures(
                List.of(Requirement.parseRequirement("wait_p99_ms<=250")), report))
        .containsExactly("wait_p99_ms is null, expected <= 250");
  }
}
