package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunBudgetTest {
  private static final SeatBlock BLOCK =
      SeatBlock.createBlock(Collections.nCopies(100, new Seat(0, 0, 0, "", "")), "A");
  private static final Run FULL_RUN = new Run(20, 100, 100);

  @Test
  void smallGround_hasEverySeatInEveryRun() {
    RunBudget budget = createBudget(15, 10);
    assertThat(budget.getSampleSize()).isEqualTo(100);
    assertThat(budget.getDurationS()).isEqualTo(44);
  }

  @Test
  void largerGround_keepsOneRunWithEverySeat() {
    RunBudget budget = createBudget(200, 10);
    assertThat(budget.getSampleSize()).isBetween(10, 99);
    for (int count = 0; count < 3 + TowerSearch.RUN_COUNT; count++) {
      assertThat(budget.canAfford(FULL_RUN)).isTrue();
      budget.chargeRun(new Run(20, 100, budget.getSampleSize()));
    }
    budget.chargeRun(FULL_RUN);
    assertThat(budget.canAfford(FULL_RUN)).isFalse();
  }

  @Test
  void arena_confirmsWithTheLargestAffordableSample() {
    RunBudget budget = createBudget(400, 10);
    for (int count = 0; count < 3; count++) {
      budget.chargeRun(new Run(20, 100, budget.getSampleSize()));
    }
    int sampleSize = budget.getConfirmationSampleSize();
    assertThat(sampleSize).isBetween(50, 99);
    assertThat(budget.canAfford(new Run(20, 100, sampleSize))).isTrue();
    assertThat(budget.canAfford(new Run(20, 100, sampleSize + 1))).isFalse();
  }

  @Test
  void largestGround_namesTheTimeLimitThatIncludesEverySeat() {
    RunBudget budget = createBudget(1000, 10);
    assertThat(budget.canAfford(FULL_RUN)).isFalse();
    assertThat(budget.getConfirmationSampleSize()).isZero();
    assertThat(createBudget(1000, budget.getFullTimeLimitMin()).getSampleSize()).isEqualTo(100);
  }

  private static RunBudget createBudget(int blockCount, int timeLimitMin) {
    return new RunBudget(
        new Ground(List.of(Collections.nCopies(blockCount, BLOCK))),
        new Planner.Options(List.of(20, 40, 80), null, null, 2, 100, timeLimitMin, 1));
  }
}
