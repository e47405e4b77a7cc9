package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The default ladder at 30 frames per second, on hosts whose load is as the plan estimates. */
class LevelGovernorTest {
  private static final EncodingPlan PLAN =
      new EncodingPlan(
          VideoFormat.DEFAULT, 30, /* live= */ true, /* upload= */ false, /* compact= */ false);

  @ParameterizedTest
  @CsvSource({"3,0", "4.2,1", "8,3", "16,5"})
  void settlesAtTheBestLevelWithSlack(double coreCount, int expectedLevel) {
    assertThat(listLevels(300, second -> coreCount).subList(4, 300)).containsOnly(expectedLevel);
  }

  @Test
  void stepsDownAtOnceAndReturnsLater() {
    List<Integer> levels = listLevels(60, second -> second >= 10 && second < 20 ? 5 : 16);

    assertThat(levels.subList(10, 34)).containsOnly(EncodingPlan.BASE_LEVEL);
    assertThat(levels.subList(35, 60)).containsOnly(EncodingPlan.LEVEL_COUNT - 1);
  }

  @Test
  void keepsTheBaseLevelThroughABriefOverload() {
    assertThat(listLevels(20, second -> second == 0 ? 2.7 : 4.2))
        .containsOnly(EncodingPlan.BASE_LEVEL);
  }

  @ParameterizedTest
  @CsvSource({"3.8,1", "2.5,0"})
  void skipsTheBaseLevelOnlyIfItIsClearlyTooSlow(double coreCount, int expectedLevel) {
    assertThat(listLevels(11, second -> second < 10 ? 16 : coreCount)).endsWith(expectedLevel);
  }

  @Test
  void stopsFollowingALoadThatRecurs() {
    List<Integer> levels = listLevels(600, second -> second % 40 == 39 ? 5 : 16);

    assertThat(levels.subList(120, 600)).containsOnly(EncodingPlan.BASE_LEVEL);
  }

  private static List<Integer> listLevels(int seconds, IntToDoubleFunction coreCounts) {
    LevelGovernor governor = new LevelGovernor(PLAN::estimateCoreCount);
    List<Integer> levels = new ArrayList<>();
    for (int second = 0, level = EncodingPlan.BASE_LEVEL; second < seconds; second++) {
      level =
          governor.chooseLevel(
              level, PLAN.estimateCoreCount(level) / coreCounts.applyAsDouble(second));
      levels.add(level);
    }
    return levels;
  }
}
