package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WidthSearchTest {
  private final List<Run> runs = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"20, 20, 40 20 20", "40, 40, 40 20 40", "80, 80, 40 80", "160, 80, 40 80"})
  void selectedWidth_getsEverySeat(int sufficientMhz, int expectedMhz, String expectedWidths)
      throws IOException, InterruptedException {
    Run selected = selectRun(200, run -> run.widthMhz() >= sufficientMhz);
    assertThat(selected).isEqualTo(new Run(expectedMhz, 100, 100));
    assertThat(runs)
        .extracting(run -> Integer.toString(run.widthMhz()))
        .containsExactly(expectedWidths.split(" ", -1));
  }

  @ParameterizedTest
  @CsvSource({"20", "40", "80"})
  void arena_getsAtLeastHalfOfTheSeats(int sufficientMhz) throws IOException, InterruptedException {
    assertThat(selectRun(400, run -> run.widthMhz() >= sufficientMhz).sampleSize())
        .isBetween(50, 99);
  }

  @Test
  void optimisticSample_isOverruledByEverySeat() throws IOException, InterruptedException {
    Run selected = selectRun(200, run -> run.widthMhz() >= (run.sampleSize() == 100 ? 80 : 40));
    assertThat(selected.widthMhz()).isEqualTo(80);
  }

  @ParameterizedTest
  @CsvSource({"20, 20", "40, 40", "80, 80", "160, 80"})
  void largestGround_needsTwoRuns(int sufficientMhz, int expectedMhz)
      throws IOException, InterruptedException {
    assertThat(selectRun(1000, run -> run.widthMhz() >= sufficientMhz).widthMhz())
        .isEqualTo(expectedMhz);
    assertThat(runs).hasSize(2);
  }

  private Run selectRun(int blockCount, Predicate<Run> meetsTarget)
      throws IOException, InterruptedException {
    RunBudget budget = RunBudgetTest.createBudget(blockCount, 10);
    if (budget.includesComparison()) {
      budget.chargeRun(new Run(20, 100, budget.getScreeningSampleSize()));
    }
    WidthSearch.Simulator simulator =
        run -> {
          runs.add(run);
          budget.chargeRun(run);
          double playedMbps = meetsTarget.test(run) ? 3 : run.widthMhz() / 100.0;
          WidthResult.Stand stand = new WidthResult.Stand("A", 100, playedMbps, 1);
          return new WidthResult(run, 10, 0, List.of(), stand, List.of(stand));
        };
    List<WidthResult> results =
        new WidthSearch(RunBudgetTest.createOptions(10), budget, simulator).searchWidths();
    return WidthResult.selectResult(results, 2).run();
  }
}
