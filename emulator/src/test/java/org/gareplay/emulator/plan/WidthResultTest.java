package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.gareplay.emulator.report.ClusterScore;
import org.gareplay.emulator.scenario.Range;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WidthResultTest {
  private static final List<SeatBlock> BLOCKS =
      List.of(
          createBlock("A", 30), createBlock("A", 10), createBlock("A", 2), createBlock("B", 40));

  @Test
  void standMeans_weighScoredBlocksBySeatCount() {
    assertThat(createResult(20, 1, 0.5).stands())
        .containsExactly(
            new WidthResult.Stand("A", 42, 3.5, 1), new WidthResult.Stand("B", 40, 1, 0.5));
  }

  @ParameterizedTest
  @CsvSource({"1, 40, true", "2.5, 80, true", "3.2, 80, false"})
  void selection_requiresBitrateAndMotionInEveryStand(
      double targetMbps, int expectedWidthMhz, boolean expectedSuccess) {
    WidthResult selected =
        WidthResult.selectResult(
            List.of(createResult(20, 1.5, 0.9), createResult(40, 2, 1), createResult(80, 3, 1)),
            targetMbps);
    assertThat(selected.run().widthMhz()).isEqualTo(expectedWidthMhz);
    assertThat(selected.meetsTarget(targetMbps)).isEqualTo(expectedSuccess);
  }

  private static WidthResult createResult(int widthMhz, double lastMbps, double lastMotionShare) {
    return WidthResult.createResult(
        new Run(widthMhz, 100, 10),
        10,
        0,
        BLOCKS,
        List.of(
            new ClusterScore(9, 4, 4, 1),
            new ClusterScore(9, 2, 2, 1),
            new ClusterScore(0, 0, 0, 0),
            new ClusterScore(9, lastMbps, lastMbps, lastMotionShare)),
        new Range(1, 1));
  }

  private static SeatBlock createBlock(String stand, int seatCount) {
    return SeatBlock.createBlock(Collections.nCopies(seatCount, new Seat(0, 0, 0, "", "")), stand);
  }
}
