package org.gareplay.emulator.simulate;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stand-ins get the downloader permits of heads whose tower links are cut. */
class RepeatedHeadCutTest extends SimulationFixture {
  @ParameterizedTest
  @CsvSource({"64, 12, 10, 1.5, 4", "63, 10, 12, 2, 3"})
  void repeatedCutsOfThreeHeads_keepFailoverTimeAndMotion(
      int seed, int downloaderLimit, double firstCutAtS, double intervalS, int cutCount)
      throws IOException {
    String events =
        IntStream.range(0, cutCount)
            .mapToObj(
                index ->
                    "{'at_s': %s, 'action': 'cut', 'links': ['tower'], 'target': {'role': 'head', 'count': 3}}"
                        .formatted(firstCutAtS + index * intervalS))
            .collect(Collectors.joining(", ", "events=[", "]"));

    Report report =
        runSampledScenario(
            createSmallScenario(
                "seed=" + seed,
                "layout=[{'shape': 'disc', 'radius_m': 12.5, 'phones': 20}]",
                "tower.downloader_limit=" + downloaderLimit,
                "phones.downlink_mbps=3",
                "streams=[{'name': 'live', 'mbps': 4, 'segment_ms': 1000, 'renditions_mbps': [2, 1, 0.4]}]",
                events));

    assertAtMost(report, "failover_max_ms", 1000);
    assertAtLeast(report, "motion_share", 0.95);
  }
}
