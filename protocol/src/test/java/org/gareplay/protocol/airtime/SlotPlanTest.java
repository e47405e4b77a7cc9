package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotPlanTest {
  private static final double REUSE_DISTANCE_M = 100;

  @Test
  void shouldGiveEachBlockOfStandItsOwnSlot() {
    SlotAssigner assigner = new SlotAssigner(createGrid(10, 5, 7));

    assertThat(assigner.assignSlots(assigner.findSlotCount(REUSE_DISTANCE_M)))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({"32, 2", "55, 2", "100, 1"})
  void shouldLetTwoBlocksShareSlotOnlyAtReuseDistance(double spacingM, int expectedSlotCount) {
    assertThat(new SlotAssigner(createGrid(2, 2, spacingM)).findSlotCount(REUSE_DISTANCE_M))
        .isEqualTo(expectedSlotCount);
  }

  @Test
  void shouldReuseSlotsOnlyBeyondRadioRange() {
    Zone ring = createRing(120);
    int[] slots = assignSlots(ring);

    assertThat(Arrays.stream(slots).max().orElseThrow()).isLessThan(30);
    assertThat(
            getMinDistanceM(ring, Arrays.stream(slots).mapToObj(List::of).toList(), block -> true))
        .isGreaterThan(47);
    assertThat(assignSlots(createRing(120))).isEqualTo(slots);
  }

  @Test
  void shouldSeparateDistantBlocksIntoZones() {
    List<VenueMap.Block> blocks = new ArrayList<>(createGrid(4, 2, 7));
    blocks.add(1, new VenueMap.Block(1000, 0, 0));

    assertThat(Zone.listZones(new VenueMap(blocks, 2)))
        .map(Zone::blockIds)
        .containsExactly(List.of(0, 2, 3, 4), List.of(1));
  }

  @ParameterizedTest(name = "{0} blocks in {1} columns, {2} m apart")
  @CsvSource({
    "1, 1, 0",
    "2, 2, 0",
    "166, 13, 0",
    "2, 2, 129",
    "40, 40, 100",
    "167, 13, 7",
    "4096, 64, 7",
    "4096, 64, 1000"
  })
  void shouldAssignValidSlotsForAnyMap(int blockCount, int columnCount, double spacingM) {
    List<Zone> zones =
        Zone.listZones(new VenueMap(createGrid(blockCount, columnCount, spacingM), 2));

    assertThat(zones.stream().flatMap(zone -> zone.blockIds().stream()))
        .hasSize(blockCount)
        .doesNotHaveDuplicates();
    for (Zone zone : zones) {
      SlotAssigner assigner = new SlotAssigner(zone.blocks());
      int slotCount = assigner.findSlotCount(REUSE_DISTANCE_M);
      assertThat(Arrays.stream(assigner.assignSlots(slotCount)).distinct().sorted())
          .containsExactlyElementsOf(IntStream.range(0, slotCount).boxed().toList());
    }
  }

  @Test
  void shouldDivideEmptyBlocksSlotsByHeadCount() {
    Zone stand = Zone.listZones(new VenueMap(createGrid(12, 6, 7), 2)).get(0);
    int[] headCounts = new int[12];
    headCounts[3] = 4;
    headCounts[7] = 2;

    List<List<Integer>> slots = SlotInheritance.listSlots(stand, assignSlots(stand), headCounts);

    assertThat(slots.get(3)).hasSize(8).doesNotContainAnyElementsOf(slots.get(7));
    assertThat(slots.get(7)).hasSize(4);
  }

  @Test
  void shouldKeepHeirsOfOneSlotApart() {
    Zone ring = createRing(120);
    int[] homeSlots = assignSlots(ring);
    int[] headCounts =
        IntStream.range(0, 120).map(block -> block % 4 == 0 && block < 80 ? 5 : 0).toArray();

    List<List<Integer>> slots = SlotInheritance.listSlots(ring, homeSlots, headCounts);

    assertThat(getMinDistanceM(ring, slots, block -> headCounts[block] > 0))
        .isGreaterThan(0.7 * REUSE_DISTANCE_M);
    assertThat(
            IntStream.range(0, 120)
                .filter(block -> headCounts[block] > 0)
                .map(block -> slots.get(block).size())
                .sum())
        .isGreaterThanOrEqualTo(76);
  }

  private static int[] assignSlots(Zone zone) {
    SlotAssigner assigner = new SlotAssigner(zone.blocks());
    return assigner.assignSlots(assigner.findSlotCount(REUSE_DISTANCE_M));
  }

  /** Returns the shortest distance between two senders of a slot. */
  private static double getMinDistanceM(
      Zone zone, List<List<Integer>> slots, IntPredicate isSender) {
    int[] senders = IntStream.range(0, slots.size()).filter(isSender).toArray();
    double distanceM = Double.POSITIVE_INFINITY;
    for (int first : senders) {
      for (int second : senders) {
        if (first < second && !Collections.disjoint(slots.get(first), slots.get(second))) {
          distanceM = Math.min(distanceM, zone.getDistanceM(first, second));
        }
      }
    }
    return distanceM;
  }

  private static List<VenueMap.Block> createGrid(int blockCount, int columnCount, double spacingM) {
    return IntStream.range(0, blockCount)
        .mapToObj(
            index ->
                new VenueMap.Block(
                    spacingM * (index % columnCount),
                    spacingM * Math.floorDiv(index, columnCount),
                    0))
        .toList();
  }

  /** Returns blocks on a circle with a radius of 100 m. */
  private static Zone createRing(int blockCount) {
    List<VenueMap.Block> blocks =
        IntStream.range(0, blockCount)
            .mapToDouble(index -> 2 * Math.PI * index / blockCount)
            .mapToObj(angle -> new VenueMap.Block(100 * Math.cos(angle), 100 * Math.sin(angle), 0))
            .toList();
    return Zone.listZones(new VenueMap(blocks, 2)).get(0);
  }
}
