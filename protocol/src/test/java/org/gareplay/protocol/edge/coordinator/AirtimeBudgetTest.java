package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AirtimeBudgetTest {
  /** The weakest phones receive 10 Mbit/s on average. */
  @ParameterizedTest
  @CsvSource({
    "0.25, false, 1, 2000, 2000, 8965",
    "0.25, false, 4, 200, 2000, 7618",
    "0.25, false, 4, 200, 3000, 7618",
    "0.25, false, 4, 200, 1000, 6418",
    "0.25, true, 0, 200, 2000, 9500",
    "0.25, true, 1, 200, 2000, 9500",
    "0.25, true, 2, 200, 2000, 8550",
    "0.25, true, 4, 200, 2000, 8075",
    "0.27, true, 1, 200, 1000, 8800",
    "0.27, true, 4, 200, 1000, 7480",
    "0.27, false, 4, 200, 2000, 7618",
    "0.1, false, 4, 200, 2000, 4000"
  })
  void shouldDeductSegmentsAndShortDelayAndFollowLastSecond(
      double recentShare,
      boolean spatialReuse,
      int cameraCount,
      int segmentMs,
      int playoutDelayMs,
      double expectedKbps) {
    Directory.Entry camera =
        new Directory.Entry(1, "live", false, new StreamFormat(segmentMs, 2000, List.of(4000)));

    assertThat(
            AirtimeBudget.getGoodputKbps(
                new Delivery(recentShare, 0.25, 0.4, 0.5, 0.5, 1, 1, true),
                40_000,
                spatialReuse,
                new ZoneDemands(
                    Collections.nCopies(cameraCount, camera), Map.of(), List.of(), playoutDelayMs)))
        .isCloseTo(expectedKbps, within(1.0));
  }

  @ParameterizedTest
  @CsvSource({"1, 9496", "100, 9120", "500, 8550"})
  void shouldReserveLittleForCameraWithFewViewers(int viewerCount, double expectedKbps) {
    StreamFormat format = new StreamFormat(200, 2000, List.of(4000));
    ZoneDemands demands =
        new ZoneDemands(
            List.of(
                new Directory.Entry(1, "live", false, format),
                new Directory.Entry(2, "wide", false, format)),
            Map.of(1, 1000 - viewerCount, 2, viewerCount),
            List.of(),
            2000);

    assertThat(
            AirtimeBudget.getGoodputKbps(
                new Delivery(0.25, 0.25, 0.4, 0.5, 0.5, 1, 1, true), 40_000, true, demands))
        .isCloseTo(expectedKbps, within(1.0));
  }
}
