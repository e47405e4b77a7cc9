package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TowerCongestionTest {
  private static final String SCENARIO =
      """
      {"layout": [{"shape": "disc", "radius_m": 12, "phones": 100}],
       "streams": [{"name": "live", "mbps": 1}], "duration_s": 14,
       "events": [
         {"at_s": 6, "duration_s": 4, "action": "set", "values": {"tower.sector_mbps": 0.15}}]}
      """;

  @Test
  void videoQueuedForRemovedHeadsDoesNotCollapseTheSector(@TempDir Path directory)
      throws IOException {
    Report report =
        Simulation.runSimulation(
            ScenarioParser.parseJson(SCENARIO, directory, List.of()), directory, 1);

    assertThat(report.getNumber("tower_collapses")).isZero();
    assertThat(report.formatViolations()).isEmpty();
  }
}
