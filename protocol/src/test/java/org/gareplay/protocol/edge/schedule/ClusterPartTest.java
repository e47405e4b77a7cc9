package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.edge.coordinator.SyntheticVenue;
import org.gareplay.protocol.edge.coordinator.VenueSchedule;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Any map yields valid turns, from the coordinator's schedule to the heads' assignments. */
class ClusterPartTest {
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
  void shouldYieldValidTurnsForGrid(int blockCount, int columnCount, double spacingM) {
    checkSchedule(
        new SyntheticVenue(TestMaps.createGrid(blockCount, columnCount, spacingM)), blockCount);
  }

  @Property(tries = 100, seed = "1")
  void shouldYieldValidTurnsForAnyMapRadioAndOccupancy(
      @ForAll @IntRange(min = 1, max = 60) int blockCount,
      @ForAll @IntRange(max = 500) int extentM,
      @ForAll @IntRange(max = 100) int occupiedPercent,
      @ForAll Rate maxRate,
      @ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SyntheticVenue venue =
        new SyntheticVenue(
            Stream.generate(
                    () ->
                        new VenueMap.Block(
                            extentM * random.nextDouble(), extentM * random.nextDouble(), 0))
                .limit(blockCount)
                .toList());
    venue.radio = new RadioProfile(20 << random.nextInt(3), maxRate, random.nextInt(-10, 31));
    int[] percentiles = random.ints(blockCount, 0, 100).toArray();
    venue.headCounts = block -> percentiles[block] < occupiedPercent ? 5 : 0;
    venue.runFor(6 * SECOND_US);

    checkSchedule(venue, blockCount);
  }

  private static void checkSchedule(SyntheticVenue venue, int blockCount) {
    venue.runFor(SECOND_US / 2);
    VenueSchedule schedule = venue.getSchedule();
    venue.replaceCoordinator();

    assertThat(venue.getSchedule().zones())
        .map(ZoneSchedule::blocks)
        .isEqualTo(schedule.zones().stream().map(ZoneSchedule::blocks).toList());
    assertThat(
            schedule.zones().stream()
                .flatMap(zone -> zone.blocks().stream())
                .map(ZoneSchedule.Block::id)
                .sorted())
        .isEqualTo(IntStream.range(0, blockCount).boxed().toList());
    for (ZoneSchedule zone : schedule.zones()) {
      assertThat(
              zone.blocks().stream().flatMap(block -> block.slots().stream()).distinct().sorted())
          .isEqualTo(IntStream.range(0, zone.plan().slotCount()).boxed().toList());
      zone.blocks().forEach(block -> checkTurns(new ClusterPart(zone, block, venue.radio)));
    }
  }

  private static void checkTurns(ClusterPart part) {
    ClusterSchedule schedule = part.createSchedule(1);
    DownlinkMessage assignment =
        new DownlinkMessage.HeadAssignment(schedule, List.of(1), List.of());

    assertThat(DownlinkMessage.parseMessage(assignment.toBytes())).isEqualTo(assignment);
    assertThat(schedule.slots()).isNotEmpty().isSorted().doesNotHaveDuplicates();
    assertThat(schedule.powerDbm()).isEqualTo(part.radio().maxPowerDbm());
    assertThat(schedule.rate()).isLessThanOrEqualTo(part.radio().maxRate());
    assertThat(schedule.getTurnUs())
        .isGreaterThanOrEqualTo(
            AirtimePlan.getTransmissionUs(part.radio(), schedule.rate(), AirtimePlan.SYMBOL_BYTES));
    for (int headCount = 1;
        headCount <= DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
        headCount++) {
      List<Turn> turns = new ArrayList<>();
      for (int position = 0; position < headCount; position++) {
        turns.addAll(schedule.listTurns(position, headCount));
      }
      turns.sort(Comparator.comparingInt(Turn::offsetUs));
      int endUs = 0;
      for (Turn turn : turns) {
        assertThat(turn.offsetUs()).isGreaterThanOrEqualTo(endUs);
        endUs = turn.offsetUs() + turn.lengthUs();
      }
      assertThat(turns).map(Turn::cycleUs).containsOnly(turns.get(0).cycleUs());
      assertThat(endUs).isLessThanOrEqualTo(turns.get(0).cycleUs());
    }
  }
}
