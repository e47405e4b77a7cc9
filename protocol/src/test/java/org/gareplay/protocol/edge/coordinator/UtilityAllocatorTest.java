package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.edge.coordinator.UtilityAllocator.DECLINED;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UtilityAllocatorTest {
  private static final List<Integer> LADDER_KBPS = List.of(4000, 3200, 2400, 1600, 800, 400);

  /** Bitrates in steps of 100 kbit/s are exact; others may waste a bucket per demand. */
  @ParameterizedTest
  @CsvSource({"100, 1", "1, 0.994"})
  void shouldMatchBruteForce(int stepKbps, double comparedCapacityShare) {
    SplittableRandom random = new SplittableRandom(stepKbps);
    for (int count = 0; count < 1000; count++) {
      List<Demand> demands = new ArrayList<>();
      for (int id = random.nextInt(1, 7); id > 0; id--) {
        List<Integer> ladder =
            random
                .ints(random.nextInt(1, 5), 1, 5000 / stepKbps)
                .mapToObj(steps -> steps * stepKbps)
                .sorted(Comparator.reverseOrder())
                .toList();
        int floorKbps = random.nextBoolean() ? 0 : ladder.get(random.nextInt(ladder.size()));
        demands.add(new Demand(id, ladder, random.nextInt(1000), floorKbps));
      }
      int[] currentKbps = random.ints(demands.size(), 0, 4000).toArray();
      int freeKbps = random.nextInt(12_000);
      int floorsKbps = demands.stream().mapToInt(Demand::floorKbps).sum();

      int[] renditions =
          UtilityAllocator.allocateRenditions(demands, currentKbps, floorsKbps + freeKbps);

      double utility = 0;
      int totalKbps = 0;
      for (int index = 0; index < demands.size(); index++) {
        int kbps = demands.get(index).getKbps(renditions[index]);
        assertThat(kbps).isGreaterThanOrEqualTo(demands.get(index).floorKbps());
        utility += getUtility(demands.get(index), kbps, currentKbps[index]);
        totalKbps += kbps;
      }
      assertThat(totalKbps).isLessThanOrEqualTo(floorsKbps + freeKbps);
      double bestUtility =
          findBestUtility(demands, currentKbps, 0, floorsKbps + comparedCapacityShare * freeKbps);
      assertThat(Math.min(utility, bestUtility))
          .as("%s", demands)
          .isCloseTo(bestUtility, within(0.01));
    }
  }

  @Test
  void shouldFollowAudienceInsteadOfOrder() {
    assertThat(
            allocate(11_000, createCamera(5), createCamera(9), createCamera(22), createCamera(63)))
        .containsExactly(5, 2, 0, 0);
  }

  @Test
  void shouldBreakTiesByOrder() {
    assertThat(allocate(5600, createCamera(50), createCamera(50))).containsExactly(1, 2);
    assertThat(allocate(4400, createCamera(9), createCamera(9), createCamera(9)))
        .containsExactly(2, 3, 5);
  }

  @ParameterizedTest
  @CsvSource({"55, 1, 2", "70, 2, 1"})
  void shouldKeepRenditionsUntilAudiencesDifferClearly(
      int secondAudience, int expectedFirst, int expectedSecond) {
    assertThat(
            UtilityAllocator.allocateRenditions(
                List.of(createCamera(50), createCamera(secondAudience)),
                new int[] {3200, 2400},
                5600))
        .containsExactly(expectedFirst, expectedSecond);
  }

  @ParameterizedTest
  @CsvSource({"1200, 5, 5, 5", "2400, 3, 5, 5", "4800, 2, 3, 4", "9200, 2, 2, 0"})
  void shouldGrantLowestRenditionsAndThenFloorsInOrder(
      int capacityKbps, int expectedFirst, int expectedSecond, int expectedThird) {
    Demand floored = new Demand(1, LADDER_KBPS, 1, 2000);

    assertThat(allocate(capacityKbps, floored, floored, createCamera(1000)))
        .containsExactly(expectedFirst, expectedSecond, expectedThird);
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 0, -1", "100, 0, 3, 2", "1, 400, 1, 4"})
  void shouldDeclineOnlyRareClipWithoutFloor(
      int audience, int floorKbps, int expectedCamera, int expectedClip) {
    assertThat(allocate(4000, createCamera(90), new Demand(2, LADDER_KBPS, audience, floorKbps)))
        .containsExactly(expectedCamera, expectedClip);
  }

  private static Demand createCamera(int audience) {
    return new Demand(1, LADDER_KBPS, audience, 1);
  }

  private static int[] allocate(int capacityKbps, Demand... demands) {
    return UtilityAllocator.allocateRenditions(
        List.of(demands), new int[demands.length], capacityKbps);
  }

  private static double getUtility(Demand demand, int kbps, int currentKbps) {
    return demand.audience()
        * (Math.sqrt(kbps)
            + UtilityAllocator.RETENTION_WEIGHT * Math.sqrt(Math.min(kbps, currentKbps)));
  }

  private static double findBestUtility(
      List<Demand> demands, int[] currentKbps, int index, double freeKbps) {
    if (index == demands.size()) {
      return 0;
    }
    Demand demand = demands.get(index);
    return IntStream.range(DECLINED, demand.renditionKbps().size())
        .map(demand::getKbps)
        .filter(kbps -> kbps >= demand.floorKbps() && kbps <= freeKbps)
        .mapToDouble(
            kbps ->
                getUtility(demand, kbps, currentKbps[index])
                    + findBestUtility(demands, currentKbps, index + 1, freeKbps - kbps))
        .max()
        .orElse(Double.NEGATIVE_INFINITY);
  }
}
