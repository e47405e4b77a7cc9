package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotPlannerTest {
  private static final double REUSE_DISTANCE_M = 100;

  @Test
  void shouldGiveEachBlockOfStandItsOwnSlot() {
    List<List<Integer>> slots = planSlots(TestMaps.createGrid(10, 5, 7));

    assertThat(slots).hasSize(10).doesNotHaveDuplicates().allMatch(senders -> senders.size() == 1);
  }

  @ParameterizedTest
  @CsvSource({"32, 2", "55, 2", "100, 1"})
  void shouldLetTwoBlocksShareSlotOnlyAtReuseDistance(double spacingM, int expectedSlotCount) {
    assertThat(planSlots(TestMaps.createGrid(2, 2, spacingM))).hasSize(expectedSlotCount);
  }

  @Test
  void shouldReuseSlotsOnlyBeyondRadioRange() {
    List<VenueMap.Block> ring = TestMaps.createRing(120);
    List<List<Integer>> slots = planSlots(ring);

    assertThat(slots).hasSizeLessThanOrEqualTo(30).isEqualTo(planSlots(ring));
    assertThat(getMinDistanceM(ring, slots)).isGreaterThan(0.7 * REUSE_DISTANCE_M);
  }

  @Test
  void shouldKeepSendersOfOneSlotApartInPartlyEmptyRing() {
    List<VenueMap.Block> ring = TestMaps.createRing(120);
    List<VenueMap.Block> occupied =
        IntStream.range(0, 20).mapToObj(index -> ring.get(4 * index)).toList();
    List<List<Integer>> slots = planSlots(occupied);

    assertThat(getMinDistanceM(occupied, slots)).isGreaterThan(0.7 * REUSE_DISTANCE_M);
    assertThat(slots.stream().mapToInt(List::size).average().orElseThrow())
        .isGreaterThanOrEqualTo(3.8);
  }

  @ParameterizedTest
  @CsvSource({"40, 40, 7", "120, 40, 7", "167, 13, 7", "400, 20, 7", "100, 10, 30"})
  void shouldKeepSendersOfOneSlotApartInGrid(int blockCount, int columnCount, double spacingM) {
    List<VenueMap.Block> grid = TestMaps.createGrid(blockCount, columnCount, spacingM);

    assertThat(getMinDistanceM(grid, planSlots(grid))).isGreaterThan(REUSE_DISTANCE_M / 2);
  }

  @ParameterizedTest
  @CsvSource({"4, 2", "20, 12", "20, 3", "20, 20"})
  void shouldNotShareSlotWithinEitherOfTwoStands(int firstBlockCount, int secondBlockCount) {
    List<VenueMap.Block> blocks =
        TestMaps.joinStands(
            TestMaps.createGrid(firstBlockCount, 5, 7),
            TestMaps.createGrid(secondBlockCount, 5, 7),
            90);

    assertThat(getMinDistanceM(blocks, planSlots(blocks))).isGreaterThan(REUSE_DISTANCE_M / 2);
  }

  @Test
  void shouldGiveConsecutiveSlotsToNeighboursInRing() {
    List<VenueMap.Block> ring = TestMaps.createRing(120);
    List<List<Integer>> slots = planSlots(ring);

    for (int slot = 0; slot < slots.size(); slot++) {
      List<Integer> nextSenders = slots.get((slot + 1) % slots.size());
      assertThat(slots.get(slot))
          .as("slot %d", slot)
          .allMatch(sender -> nextSenders.contains((sender + 1) % 120));
    }
  }

  @Test
  void shouldFillEverySlotForSmallStandBeyondReuseDistanceOfLargeOne() {
    List<List<Integer>> slots =
        planSlots(
            TestMaps.joinStands(TestMaps.createGrid(20, 5, 7), TestMaps.createGrid(3, 3, 7), 150));

    assertThat(slots)
        .allSatisfy(
            senders -> {
              assertThat(senders).filteredOn(block -> block < 20).hasSize(1);
              assertThat(senders).filteredOn(block -> block >= 20).hasSize(1);
            });
  }

  @Test
  void shouldGiveSmallStandMoreThanOneSlotPerBlockWithinReuseDistanceOfLargeOne() {
    List<List<Integer>> slots =
        planSlots(
            TestMaps.joinStands(TestMaps.createGrid(20, 10, 3), TestMaps.createGrid(2, 2, 3), 60));

    long smallStandCount =
        slots.stream().filter(senders -> senders.stream().anyMatch(block -> block >= 20)).count();
    assertThat((double) smallStandCount / slots.size()).isBetween(0.25, 0.5);
  }

  @Test
  void shouldSweepLongStandAlongItsAxis() {
    List<VenueMap.Block> stand = TestMaps.createGrid(120, 30, 7.5);
    List<List<Integer>> slots = planSlots(stand);

    assertThat(slots).hasSizeLessThanOrEqualTo(40);
    assertThat(getNeighbourShare(stand, slots)).isGreaterThan(0.85);
  }

  @Test
  void shouldLetStackedTiersSendAtOnceOnlyIfTheyAreFarApart() {
    assertThat(planSlots(stackTiers(10))).hasSize(20);
    assertThat(planSlots(stackTiers(100))).hasSize(10);
  }

  @Test
  void shouldKeepRoundShortAndSweepContinuousInThreeTiers() {
    List<VenueMap.Block> stadium = TestMaps.createStadium();
    List<List<Integer>> slots = SlotPlanner.planSlots(stadium, 78, Rate.MBPS_12);

    assertThat(slots).hasSizeLessThanOrEqualTo(60);
    assertThat(slots.stream().flatMap(List::stream).distinct()).hasSameSizeAs(stadium);
    assertThat(getNeighbourShare(stadium, slots)).isGreaterThan(0.85);
  }

  private static List<VenueMap.Block> stackTiers(double heightM) {
    return TestMaps.createGrid(10, 5, 7).stream()
        .flatMap(block -> Stream.of(block, new VenueMap.Block(block.xM(), block.yM(), heightM, 0)))
        .toList();
  }

  /** Returns the share of the senders that hear one of the previous slot well. */
  private static double getNeighbourShare(List<VenueMap.Block> blocks, List<List<Integer>> slots) {
    return IntStream.range(1, slots.size())
        .flatMap(
            slot ->
                slots.get(slot).stream()
                    .map(blocks::get)
                    .mapToInt(
                        sender ->
                            slots.get(slot - 1).stream()
                                    .anyMatch(other -> sender.getDistanceM(blocks.get(other)) < 22)
                                ? 1
                                : 0))
        .average()
        .orElseThrow();
  }

  private static List<List<Integer>> planSlots(List<VenueMap.Block> blocks) {
    return SlotPlanner.planSlots(blocks, REUSE_DISTANCE_M, Rate.MBPS_18);
  }

  /** Returns the shortest distance between two senders of a slot. */
  private static double getMinDistanceM(List<VenueMap.Block> blocks, List<List<Integer>> slots) {
    double distanceM = Double.POSITIVE_INFINITY;
    for (List<Integer> senders : slots) {
      for (int index = 0; index < senders.size(); index++) {
        for (int other : senders.subList(0, index)) {
          distanceM =
              Math.min(distanceM, blocks.get(senders.get(index)).getDistanceM(blocks.get(other)));
        }
      }
    }
    return distanceM;
  }
}
