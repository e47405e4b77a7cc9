package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.emulator.report.Report;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Video that is only a little late fits beside the rest, and should not yield as a backlog. */
class ShortDelayTest extends SimulationFixture {
  @Test
  @ExpectedToFail("A backlog keeps its rendition, and gets only unbooked turns and spare permits")
  void shortCutsOfOneCamera_leaveItsViewersTheirMotion() throws IOException {
    Report report =
        runTwoCameras(
            "'duration_s': 3, 'action': 'cut', 'links': ['origin'],"
                + " 'target': {'role': 'camera', 'count': 1}");

    assertThat(report.getNumber("motion_share")).isGreaterThan(0.97);
  }

  @Test
  @ExpectedToFail("The edge's own delay makes every camera seem late")
  void pausesOfTheOnlyEdge_leaveMostOfTheMotion() throws IOException {
    Report report = runTwoCameras("'duration_s': 1, 'action': 'pause', 'target': {'role': 'edge'}");

    assertThat(report.getNumber("motion_share")).isGreaterThan(0.92);
  }

  private Report runTwoCameras(String fault) throws IOException {
    String format = "'audience': 0.5, 'mbps': 4, 'segment_ms': 200, 'renditions_mbps': [2, 1, 0.4]";
    return runSampledSimulation(
        createSmallScenario(
            "seed=991",
            "duration_s=33",
            "layout.0.phones=12",
            "tower.edges_per_sector=1",
            "streams=[{'name': 'a', %s}, {'name': 'b', %s}]".formatted(format, format),
            IntStream.of(9, 16, 23)
                .mapToObj(startS -> "{'at_s': %d, %s}".formatted(startS, fault))
                .collect(Collectors.joining(", ", "events=[", "]"))));
  }
}
