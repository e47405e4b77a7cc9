package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PlanTest {
  @Test
  void sufficientDeclaredCapacity_isTheAnswerIfItIsBelowTheCandidate() {
    assertThat(createPlan(25, 3, 3).formatSummary())
        .contains("Tower: 25 Mbit/s per sector meets the target at 20 MHz, and 20 does not");
  }

  @Test
  void insufficientTower_selectsTheWidthOfItsRemedy() {
    assertThat(createPlan(3, 0.4, 0.5).getSelectedResult().run().widthMhz()).isEqualTo(20);
  }

  @Test
  void summary_labelsEachFigureWithItsTowerAndShowsTheRecommendedOne() {
    assertThat(createPlan(100, 3, 4).formatSummary())
        .containsSubsequence(
            "100 Mbit/s per sector:\n20 MHz, 1 phones: mean 3.00",
            "30 Mbit/s per sector:\n20 MHz, 1 phones: mean 2.50",
            "Tower: 30 Mbit/s per sector meets",
            "Android app, which was not simulated")
        .doesNotContain("mean 1.50");
    assertThat(createPlan(25, 3, 4).formatSummary()).doesNotContain("mean 2.50");
  }

  private static Plan createPlan(double sectorMbps, double narrowMbps, double wideMbps) {
    return new Plan(
        Ground.divideSeats(List.of(new Seat(0, 0, 0, "A", ""))),
        new Planner.Options(
            PlannedRadio.createLinux(true),
            PlannedRadio.createAndroid(12),
            List.of(20, 40),
            null,
            null,
            2,
            sectorMbps,
            10,
            1),
        44,
        1,
        Map.of(),
        List.of(
            createResult(new Run(20, sectorMbps, 1), narrowMbps),
            createResult(new Run(40, sectorMbps, 1), wideMbps)),
        new TowerSearch.Result(20, 1, 20, 30, true),
        List.of(createResult(new Run(20, 20, 1), 1.5), createResult(new Run(20, 30, 1), 2.5)),
        null,
        1);
  }

  private static WidthResult createResult(Run run, double playedMbps) {
    WidthResult.Stand stand = new WidthResult.Stand("A", 1, playedMbps, 1);
    return new WidthResult(run, 0, 0, List.of(), stand, List.of(stand));
  }
}
