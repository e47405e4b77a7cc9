package org.gareplay.emulator.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.protocol.edge.EdgeStatus;
import org.junit.jupiter.api.Test;

class CapacityScorerTest {
  private static final String SCENARIO =
      """
      {"duration_s": 20, "layout": [{"shape": "disc", "radius_m": 10, "phones": 40}],
       "streams": [
        {"name": "main", "renditions_mbps": [2, 0.5], "audience": 0.5},
        {"name": "side", "renditions_mbps": [2, 0.5], "audience": 0.5}]}
      """;

  private final CapacityScorer scorer =
      new CapacityScorer(ScenarioParser.parseJson(SCENARIO, Path.of(""), List.of()).streams(), 1);

  @Test
  void shouldIgnoreTheWarmUpAndOverloadsInTheIdeal() {
    addSecond(createCluster(0, 10, 20));
    addSecond(createCluster(0, 10, 1));
    addSecond(createCluster(0, 10, 4.5));

    assertThat(scorer.getScores()).containsEntry("ideal_mbps", 0.75 * 4 + 0.25 * 0.5);
  }

  @Test
  void shouldWeightBlocksByTheirPhoneCounts() {
    addSecond();
    addSecond(createCluster(0, 30, 8), createCluster(1, 10, 1));

    assertThat(scorer.getScores()).containsEntry("ideal_mbps", 0.75 * 4 + 0.25 * 0.5);
    assertThat(scorer.getScores().get("zone_series"))
        .extracting("capacity_mbps")
        .isEqualTo(List.of(0.0, 6.25));
  }

  private void addSecond(EdgeStatus.Cluster... clusters) {
    scorer.addSecond(
        List.of(
            new EdgeStatus(
                0,
                0,
                0,
                List.of(createStream("main", 30), createStream("side", 10)),
                List.of(clusters),
                Map.of())));
  }

  private static EdgeStatus.Stream createStream(String name, int viewerCount) {
    return new EdgeStatus.Stream(name, false, null, viewerCount, 0, Map.of(), 0, 0);
  }

  private static EdgeStatus.Cluster createCluster(int block, int phoneCount, double capacityMbps) {
    return new EdgeStatus.Cluster(
        block,
        phoneCount,
        List.of(),
        24,
        2,
        1,
        1,
        Map.of(),
        new EdgeStatus.ZoneCapacity(capacityMbps, Map.of("main", 0.5), 0));
  }
}
