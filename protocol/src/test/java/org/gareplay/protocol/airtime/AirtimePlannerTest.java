package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AirtimePlannerTest {
  private static final RadioProfile RADIO = new RadioProfile(40, Rate.MBPS_54, 15);

  @Test
  void shouldDeriveSamePlanFromEqualMaps() {
    assertThat(createPlan(createRing(60))).isEqualTo(createPlan(createRing(60)));
  }

  @Test
  void shouldGiveEachBlockOfStandItsOwnSlot() {
    List<BlockPlan> plans = createPlan(createGrid(10, 5, 7));

    assertThat(plans).map(BlockPlan::slot).doesNotHaveDuplicates();
    assertThat(plans).noneMatch(BlockPlan::spatialReuse).allMatch(plan -> plan.coverage() > 1);
  }

  @ParameterizedTest
  @CsvSource({"55, false", "100, true"})
  void shouldPreferOwnSlotsWhileHigherRateOutweighsReuse(double spacingM, boolean expectedReuse) {
    List<BlockPlan> plans =
        AirtimePlanner.createPlans(
                new VenueMap(createGrid(2, 2, spacingM), 2), new RadioProfile(20, Rate.MBPS_54, 15))
            .get(Propagation.DEFAULT);

    assertThat(plans).map(BlockPlan::spatialReuse).containsExactly(expectedReuse, expectedReuse);
  }

  @Test
  void shouldReuseSlotsOnlyBeyondRadioRange() {
    List<VenueMap.Block> blocks = createRing(120);
    List<BlockPlan> plans = createPlan(blocks);

    assertThat(plans).allMatch(BlockPlan::spatialReuse);
    for (int first = 0; first < blocks.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (plans.get(first).slot() == plans.get(second).slot()) {
          assertThat(blocks.get(first).getDistanceM(blocks.get(second))).isGreaterThan(47);
        }
      }
    }
  }

  @Test
  void shouldPlanDistantZonesIndependently() {
    List<VenueMap.Block> stand = createGrid(4, 2, 7);
    List<VenueMap.Block> blocks = new ArrayList<>(stand);
    blocks.add(new VenueMap.Block(1000, 0, 0));
    List<BlockPlan> plans = createPlan(blocks);

    assertThat(plans.subList(0, 4)).isEqualTo(createPlan(stand));
    assertThat(plans.get(4).zone()).isNotEqualTo(plans.get(0).zone());
    assertThat(plans.get(4).airtimeShare()).isOne();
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
  void shouldProduceValidTurnsForAnyMap(int blockCount, int columnCount, double spacingM) {
    List<BlockPlan> plans = createPlan(createGrid(blockCount, columnCount, spacingM));

    assertThat(plans).hasSize(blockCount);
    for (BlockPlan plan : plans) {
      Turn turn = plan.getTurn();
      assertThat(plan.slot()).isBetween(0, plan.slotCount() - 1);
      assertThat(plan.coverage()).isFinite().isPositive();
      assertThat(turn.cycleUs()).isEqualTo(plans.get(plan.zone()).getTurn().cycleUs());
    }
  }

  @ParameterizedTest
  @CsvSource({"20, MBPS_6, 0", "80, MBPS_12, 20"})
  void shouldRespectRateAndPowerLimits(int widthMhz, Rate maxRate, int maxPowerDbm) {
    RadioProfile radio = new RadioProfile(widthMhz, maxRate, maxPowerDbm);

    assertThat(
            AirtimePlanner.createPlans(new VenueMap(createRing(60), 2), radio)
                .get(Propagation.DEFAULT))
        .allMatch(plan -> plan.rate().compareTo(maxRate) <= 0 && plan.powerDbm() <= maxPowerDbm);
  }

  @Test
  void shouldGiveOnlyOccupiedBlockOfStandAllAirtimeAndAllWork() {
    BlockPlan plan = createPlan(createGrid(10, 5, 7)).get(3).withUsedSlotCount(1);

    assertThat(plan.airtimeShare()).isOne();
    assertThat(plan.coverage()).isOne();
  }

  private static List<BlockPlan> createPlan(List<VenueMap.Block> blocks) {
    return AirtimePlanner.createPlans(new VenueMap(blocks, 2), RADIO).get(Propagation.DEFAULT);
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
  private static List<VenueMap.Block> createRing(int blockCount) {
    return IntStream.range(0, blockCount)
        .mapToDouble(index -> 2 * Math.PI * index / blockCount)
        .mapToObj(angle -> new VenueMap.Block(100 * Math.cos(angle), 100 * Math.sin(angle), 0))
        .toList();
  }
}
