package org.gareplay.emulator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ground meets its target of 2 Mbit/s from 40 MHz and 12 Mbit/s per sector. */
class TowerSearchTest {
  private final List<Run> runs = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(doubles = {1, 5, 11, 13, 100, 5000})
  void answer_isIndependentOfTheDeclaredCapacity(double declaredMbps)
      throws IOException, InterruptedException {
    assertThat(findCapacity(declaredMbps, 100, List.of(20, 40, 80)))
        .isEqualTo(new TowerSearch.Result(40, 100, 10, 15, true));
    assertThat(runs).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(2 + TowerSearch.RUN_COUNT);
  }

  @Test
  void narrowChannel_hasNoSufficientCapacity() throws IOException, InterruptedException {
    assertThat(findCapacity(100, 100, List.of(20)))
        .isEqualTo(new TowerSearch.Result(20, 0, 1000, 0, true));
  }

  @Test
  void timeLimit_leavesTheKnownBounds() throws IOException, InterruptedException {
    assertThat(findCapacity(100, 0, List.of(40)))
        .isEqualTo(new TowerSearch.Result(40, 100, 0, 100, false));
    assertThat(findCapacity(5, 0, List.of(40)))
        .isEqualTo(new TowerSearch.Result(40, 0, 0, 0, false));
    assertThat(findCapacity(100, 2, List.of(40)))
        .isEqualTo(new TowerSearch.Result(40, 100, 7, 30, false));
  }

  private TowerSearch.Result findCapacity(
      double declaredMbps, int maxRunCount, List<Integer> widthsMhz)
      throws IOException, InterruptedException {
    List<WidthResult> knownResults =
        widthsMhz.stream().map(width -> createResult(new Run(width, declaredMbps, 100))).toList();
    TowerSearch.Simulator simulator =
        run -> runs.size() < maxRunCount && runs.add(run) ? createResult(run) : null;
    return new TowerSearch(knownResults, 100, 2, simulator).findCapacity(widthsMhz);
  }

  private static WidthResult createResult(Run run) {
    double playedMbps = run.widthMhz() >= 40 && run.sectorMbps() >= 12 ? 3 : 1;
    WidthResult.Stand stand = new WidthResult.Stand("A", 100, playedMbps, 1);
    return new WidthResult(run, run.sectorMbps(), 0, List.of(), stand, List.of(stand));
  }
}
