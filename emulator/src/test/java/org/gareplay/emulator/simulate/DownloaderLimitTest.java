package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sector's edges together stay within one downloader of three quarters of its limit. */
class DownloaderLimitTest extends SimulationFixture {
  private static final String JAMMING =
      "{'at_s': 5, 'action': 'interfere', 'power_dbm': 25, 'x_m': 5, 'y_m': 5}";

  private void assertWithinLimit(int limit, String... assignments) throws IOException {
    Report report = runSampledSimulation(createSmallScenario(assignments));
    assertThat(report.json().at("/tower_counters/peak_downloader_count").asInt())
        .isBetween(limit / 2, 3 * limit / 4 + 1);
  }

  /** The jamming makes the phones of four blocks ask their edges for top-ups. */
  @ParameterizedTest
  @CsvSource({"pause, 1.5, 1", "pause, 1.5, 2", "pause, 4, 3", "crash, 4, 4", "crash, 4, 5"})
  void edgeFailsAndReturns_whileTopUpsFillThePermits(String action, double durationS, int seed)
      throws IOException {
    assertWithinLimit(
        16,
        "seed=" + seed,
        "duration_s=16",
        "layout=[{'shape': 'grid', 'columns': 2, 'rows': 2, 'width_m': 8, 'height_m': 8,"
            + " 'phones': 15}]",
        "tower.downloader_limit=16",
        "streams.0.segment_ms=200",
        "streams.0.renditions_mbps=[0.5, 0.2]",
        "events=[%s, {'at_s': 8.4, 'action': '%s', 'duration_s': %s, 'target': {'role': 'edge', 'count': 1}}]"
            .formatted(JAMMING, action, durationS));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void stallsOfUpToThreeSeconds_deliverTheStripesOfReplacedHeads(int seed) throws IOException {
    assertWithinLimit(
        10,
        "seed=" + seed,
        "duration_s=15",
        "layout=[{'shape': 'grid', 'columns': 3, 'rows': 1, 'width_m': 10, 'height_m': 10,"
            + " 'phones': 12}]",
        "tower.downloader_limit=10",
        "tower.edges_per_sector=1",
        "streams.0.segment_ms=1000",
        "events=[{'at_s': 5, 'action': 'set', 'duration_s': 8,"
            + " 'values': {'tower.stall_ms': [1000, 3000], 'tower.stall_gap_s': 1}}]");
  }
}
