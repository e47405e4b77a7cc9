package org.gareplay.emulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.experiment.ScenarioRunner;
import org.gareplay.emulator.json.Json;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.ScenarioEvent;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CampaignTest {
  private static final ScenarioGenerator.Options WHOLE_ENVELOPE =
      ScenarioGenerator.Options.WHOLE_ENVELOPE;
  private static final String PASSING_REPORT =
      """
      {"violations": [], "tower_collapses": 0, "pending_request_count": 0, "publish_lag_max_ms": 10,
       "series": {"airtime_share": [0.9, 0], "outcomes": [[20, 0, 0, 10, 0], [40, 1, 0, 0, 9]]}}
      """;

  @TempDir Path directory;

  @Test
  void passingSeedKeepsNoHistory() throws IOException {
    SeedResult result = runWithReport(PASSING_REPORT);

    assertThat(result.formatLine()).startsWith("seed 1 holds=yes recovers=yes | layout=");
    assertThat(directory.resolve("seed-1").toFile().list())
        .containsExactlyInAnyOrder("scenario.json", "report.json");
  }

  @Test
  void summaryMergesShardsAndCountsUnfinishedSeedsAsFailures() throws IOException {
    createCampaign("a", PASSING_REPORT.replace("{", "{\"played_mbps\": 3, ")).runSeed(1);
    SeedResult collapsed =
        createCampaign("b", PASSING_REPORT.replace("collapses\": 0", "collapses\": 1")).runSeed(2);
    Campaign interrupted = createCampaign("b", PASSING_REPORT);
    interrupted.runSeed(3);
    interrupted.writeSeed(3);

    List<SeedResult> results = Campaign.readResults(directory, Family.ENVELOPE);

    assertThat(results.get(1)).isEqualTo(collapsed);
    assertThat(SeedResult.formatTotals(results))
        .startsWith("Of 3 seeds, 1 hold and 2 recover.\nMean played_mbps 1.0000;")
        .containsPattern("exception +1  3")
        .containsPattern("collapse +1  2");
    createCampaign("c", PASSING_REPORT).runSeed(1);
    assertThatThrownBy(() -> Campaign.readResults(directory, Family.ENVELOPE))
        .hasMessageContaining("seed 1 occurs twice");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "violations": []           | "violations": [{"promise": "failover"}] | FAILOVER    | false | true
      "tower_collapses": 0       | "tower_collapses": 1                    | COLLAPSE    | false | true
      "pending_request_count": 0 | "pending_request_count": 2              | UNSERVED    | false | true
      [40, 1, 0, 0, 9]           | [40, 1, 1, 0, 8]                        | UNRECOVERED | true  | false
      "publish_lag_max_ms": 10   | "publish_lag_max_ms": null              | UNPUBLISHED | true  | true
      [0.9, 0]                   | [0.9, 0.4]                              | IDLE_LOAD   | true  | true
      """)
  void eachKindOfFailureIsCountedSeparately(
      String original,
      String replacement,
      Failure expectedFailure,
      boolean expectedToHold,
      boolean expectedToRecover)
      throws IOException {
    SeedResult result = runWithReport(PASSING_REPORT.replace(original, replacement));

    assertThat(result.failures()).containsOnlyKeys(expectedFailure);
    assertThat(result.holds()).isEqualTo(expectedToHold);
    assertThat(result.recovers()).isEqualTo(expectedToRecover);
    assertThat(SeedResult.formatTotals(List.of(result)))
        .containsPattern(expectedFailure.getName() + " +1  1");
  }

  @ParameterizedTest
  @CsvSource({
    "0.998, 2000, ''",
    "0.997, 2000, frozen",
    "1, 2001, late_replay",
    "1, null, late_replay"
  })
  void goalFamilyAlsoBoundsMotionAndTheStartOfReplays(
      double motionShare, String clipStartMs, String expectedFailures) throws IOException {
    runWithReport(
        PASSING_REPORT.replace(
            "{",
            "{\"motion_share\": "
                + motionShare
                + ", \"clip_start_p95_ms\": "
                + clipStartMs
                + ", "));

    SeedResult result = Campaign.readResults(directory, Family.GOAL).get(0);

    assertThat(result.holds()).isTrue();
    assertThat(String.join(",", result.failures().keySet().stream().map(Failure::getName).toList()))
        .isEqualTo(expectedFailures);
  }

  @Test
  void seedThatThrowsKeepsItsScenario() throws IOException {
    ScenarioRunner runner =
        (scenario, output) -> {
          throw new IllegalStateException(new AssertionError("overflow"));
        };

    SeedResult result = new Campaign(runner, directory, WHOLE_ENVELOPE, false).runSeed(7);

    assertThat(result.holds()).isFalse();
    assertThat(result.failures().get(Failure.EXCEPTION))
        .startsWith("java.lang.AssertionError: overflow");
    assertThat(Campaign.readResults(directory, Family.ENVELOPE)).containsExactly(result);
    assertThat(ScenarioParser.readFile(directory.resolve("seed-7/scenario.json"), List.of()).json())
        .isEqualTo(ScenarioGenerator.generateScenario(7, WHOLE_ENVELOPE).json());
  }

  @Test
  void shrinkingKeepsOnlyTheEventThatCausesTheFailure() throws IOException {
    List<ScenarioEvent> events = ScenarioGenerator.generateScenario(6, WHOLE_ENVELOPE).events();
    ScenarioEvent cause = events.get(events.size() - 1);
    Report passingReport = new Report(Json.MAPPER.readTree(PASSING_REPORT));
    ScenarioRunner runner =
        (scenario, output) -> {
          if (scenario.events().contains(cause)) {
            throw new ArithmeticException();
          }
          return passingReport;
        };

    new Campaign(runner, directory, WHOLE_ENVELOPE, true).runSeed(6);

    assertThat(
            ScenarioParser.readFile(directory.resolve("seed-6/shrunk/scenario.json"), List.of())
                .events())
        .containsExactly(cause);
  }

  private SeedResult runWithReport(String json) throws IOException {
    return createCampaign("", json).runSeed(1);
  }

  private Campaign createCampaign(String shard, String reportJson) {
    ScenarioRunner runner =
        (scenario, output) -> {
          Files.writeString(output.resolve("history.jsonl"), "");
          return Report.readFile(Files.writeString(output.resolve("report.json"), reportJson));
        };
    return new Campaign(runner, directory.resolve(shard), WHOLE_ENVELOPE, false);
  }
}
