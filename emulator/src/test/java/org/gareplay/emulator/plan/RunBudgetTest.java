package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunBudgetTest {
  private static final SeatBlock BLOCK =
      SeatBlock.createBlock(Collections.nCopies(100, new Seat(0, 0, 0, "", "")), "A");

  @Test
  void smallGround_hasEverySeatInEveryRun() {
    RunBudget budget = createBudget(15, 10);
    assertThat(budget.coversAllWidths()).isTrue();
    assertThat(budget.findAffordableSampleSize(TowerSearch.RUN_COUNT)).isEqualTo(100);
    assertThat(budget.getDurationS()).isEqualTo(44);
  }

  @Test
  void largerGround_keepsOneRunWithEverySeat() {
    RunBudget budget = createBudget(200, 10);
    assertThat(budget.coversAllWidths()).isFalse();
    int sampleSize = budget.getScreeningSampleSize();
    assertThat(sampleSize).isBetween(11, 99);
    budget.chargeRun(new Run(40, 100, sampleSize));
    budget.chargeRun(new Run(20, 100, sampleSize));
    assertThat(budget.findAffordableSampleSize(1)).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"15, true", "200, true", "300, true", "400, false", "1000, false"})
  void comparison_runsOnlyIfHalfOfTheSeatsStillFit(int blockCount, boolean expected) {
    RunBudget budget = createBudget(blockCount, 10);
    assertThat(budget.includesComparison()).isEqualTo(expected);
    assertThat(createBudget(blockCount, budget.getFullTimeLimitMin()).includesComparison())
        .isTrue();
    if (expected) {
      for (int count = 0; count < 3; count++) {
        budget.chargeRun(new Run(20, 100, budget.getScreeningSampleSize()));
      }
      assertThat(budget.canAfford(new Run(20, 100, 50))).isTrue();
    }
  }

  @Test
  void arena_getsTheLargestAffordableSample() {
    RunBudget budget = createBudget(400, 10);
    budget.chargeRun(new Run(40, 100, budget.getScreeningSampleSize()));
    int sampleSize = budget.findAffordableSampleSize(1);
    assertThat(budget.canAfford(new Run(20, 100, sampleSize))).isTrue();
    assertThat(budget.canAfford(new Run(20, 100, sampleSize + 1))).isFalse();
  }

  @Test
  void largestGround_namesTheTimeLimitThatIncludesEverySeat() {
    RunBudget budget = createBudget(1000, 10);
    assertThat(budget.canAfford(new Run(20, 100, 100))).isFalse();
    RunBudget fullBudget = createBudget(1000, budget.getFullTimeLimitMin());
    assertThat(fullBudget.coversAllWidths()).isTrue();
    assertThat(fullBudget.findAffordableSampleSize(TowerSearch.RUN_COUNT)).isEqualTo(100);
  }

  @Test
  void groundAboveThePhoneLimit_isSampled() {
    assertThat(createBudget(1250, 10_000).getMaxSampleSize()).isEqualTo(80);
  }

  static Planner.Options createOptions(int timeLimitMin) {
    return new Planner.Options(
        PlannedRadio.createLinux(true),
        PlannedRadio.createAndroid(12),
        List.of(20, 40, 80),
        null,
        null,
        2,
        100,
        timeLimitMin,
        1);
  }

  static RunBudget createBudget(int blockCount, int timeLimitMin) {
    return new RunBudget(
        new Ground(List.of(Collections.nCopies(blockCount, BLOCK))), createOptions(timeLimitMin));
  }
}
