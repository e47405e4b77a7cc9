package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the bytes that phones receive, so that no figure of the planner enters the limit. */
class TowerLimitTest {
  private static final int TOP_SEGMENT_BYTES = 15_000;
  private static final int MEASURED_SECONDS = 5;

  private final TestNetwork network = new TestNetwork();

  @ParameterizedTest
  @CsvSource({"350, REDUCED", "500, REDUCED", "2000, FULL"})
  void shouldPlayEverySegmentWithinTheSectorsBitrate(int sectorKbps, Outcome expectedOutcome) {
    TestOrigin origin = network.origin;
    origin.format = new StreamFormat(200, 1000, List.of(600, 300, 200, 150));
    origin.publishDirectory(false);
    network.edges.forEach(edge -> edge.setCapacity(TestNetwork.RADIO, sectorKbps / 1000.0, 25));
    network.radioLossShare = 0.5;
    network.enrolViewers(8);
    network.repeatTask(
        SECOND_US / 5,
        () ->
            origin.publishSegment(
                origin.captureSegment(TestOrigin.LIVE_ID, TOP_SEGMENT_BYTES, false)));
    network.runFor(3 * SECOND_US);
    network.phones.forEach(TestPhone::clearTraffic);

    network.runFor(MEASURED_SECONDS * SECOND_US);

    assertThat(8 * network.sumTowerVideoBytes() / MEASURED_SECONDS / 1000).isLessThan(sectorKbps);
    assertThat(network.phones)
        .allSatisfy(
            phone ->
                assertThat(phone.listOutcomes())
                    .hasSizeGreaterThanOrEqualTo(5 * MEASURED_SECONDS)
                    .doesNotContain(Outcome.KEY_ONLY, Outcome.SKIPPED)
                    .endsWith(expectedOutcome));
  }
}
