package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.testing.TestMaps;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
  private static final List<Integer> FIRST_STAND = List.of(0, 1, 2, 3);
  private static final List<Integer> SECOND_STAND = List.of(4, 5);
  private static final List<Integer> ALL_BLOCKS = List.of(0, 1, 2, 3, 4, 5);

  @ParameterizedTest
  @CsvSource({"20, 1", "1000, 2"})
  void shouldStartFromZonesOfMap(double offsetM, int expectedZoneCount) {
    assertThat(createVenue(offsetM).listZones()).hasSize(expectedZoneCount);
  }

  @Test
  void shouldSplitStandsThatDoNotHearEachOtherAndRateThemSeparately() {
    SyntheticVenue venue = createVenue(20);
    venue.hearing = TopologyTest::isSameStand;
    venue.samples = block -> SyntheticVenue.createSamples(FIRST_STAND.contains(block) ? 0.1 : 0.7);
    venue.runFor(20 * SECOND_US);

    assertThat(venue.listZones()).containsExactly(FIRST_STAND, SECOND_STAND);
    assertThat(venue.getSchedule().zones())
        .map(zone -> zone.plan().slotCount())
        .containsExactly(4, 2);
    assertThat(venue.getLiveKbps(0)).isLessThan(1600);
    assertThat(venue.getLiveKbps(4)).isEqualTo(4000);
  }

  @Test
  void shouldKeepAdjacentBlocksTogetherWhereverTheirHeadsAre() {
    SyntheticVenue venue = createVenue(20);
    venue.hearing = Integer::equals;
    venue.runFor(20 * SECOND_US);

    assertThat(venue.listZones()).containsExactly(FIRST_STAND, SECOND_STAND);
  }

  @Test
  void shouldMergeWithFaintNeighbourOnlyAfterMissesAndKeepTheLargerZonesBudget() {
    SyntheticVenue venue = createVenue(20);
    venue.hearing = (listener, sender) -> true;
    venue.heardShare = (listener, sender) -> isSameStand(listener, sender) ? 1 : 0.1;
    venue.setDelivery(0.7);
    venue.runFor(20 * SECOND_US);
    assertThat(venue.listZones()).containsExactly(FIRST_STAND, SECOND_STAND);

    venue.samples =
        block ->
            Collections.nCopies(
                block == 0 ? 500 : 10, SyntheticVenue.createSample(0.7, false, block == 0, false));
    venue.runFor(2 * SECOND_US);

    assertThat(venue.listZones()).containsExactly(ALL_BLOCKS);
    RadioController controller = venue.getSchedule().getZone(5).controller();
    assertThat(controller.budgetShare() / controller.protection()).isLessThan(0.5);
  }

  @Test
  void shouldNotRaiseBitrateForPlanThatIsNotYetMeasured() {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(12, 12, 7));
    venue.hearing = (listener, sender) -> true;
    venue.setDelivery(0.1);
    venue.runFor(10 * SECOND_US);
    int expectedKbps = venue.getLiveKbps(0);
    AirtimePlan previous = venue.getSchedule().getZone(0).plan();
    venue.samples = block -> List.of();
    venue.hearing = Integer::equals;

    assertThat(venue.runFor(3 * SECOND_US)).allMatch(kbps -> kbps <= expectedKbps);
    assertThat(venue.getSchedule().getZone(0).plan()).isNotEqualTo(previous);
    assertThat(venue.getSchedule().getZone(0).delivery().measured()).isFalse();
  }

  @Test
  void shouldStartThreeTiersAtSlowerRateWithTheRedundancyThatTheMapPredicts() {
    SyntheticVenue stadium = new SyntheticVenue(TestMaps.createStadium());
    SyntheticVenue ring = new SyntheticVenue(TestMaps.createRing(120));
    stadium.radio = new RadioProfile(80, Rate.MBPS_54, 15);
    stadium.runFor(SECOND_US / 2);
    ring.runFor(SECOND_US / 2);

    ZoneSchedule deep = stadium.getSchedule().getZone(0);
    ZoneSchedule shallow = ring.getSchedule().getZone(0);
    assertThat(deep.plan().rate()).isEqualTo(Rate.MBPS_12);
    assertThat(shallow.plan().rate()).isEqualTo(Rate.MBPS_18);
    assertThat(deep.load().redundancy()).isGreaterThan(1.5 * shallow.load().redundancy());
  }

  /** The ring's blocks are 5.2 m apart, and the first reuse distance is 125 m. */
  @ParameterizedTest
  @CsvSource({"8, false", "5, true"})
  void shouldShortenReuseDistanceOnlyIfInterferenceDoesNotExplainTheReach(
      int heardOffset, boolean shortened) {
    SyntheticVenue ring = new SyntheticVenue(TestMaps.createRing(120));
    ring.hearing =
        (listener, sender) ->
            Math.floorMod(sender - listener + heardOffset, 120) <= 2 * heardOffset;
    ring.runFor(5 * SECOND_US);

    assertThat(ring.getSchedule().getZone(0).plan().reuseDistanceM() < 100).isEqualTo(shortened);
  }

  @Test
  void shouldMergeStandsThatHearEachOtherAtOnce() {
    SyntheticVenue venue = createVenue(80);
    assertThat(venue.listZones()).containsExactly(FIRST_STAND, SECOND_STAND);
    venue.hearing = (listener, sender) -> true;
    venue.runFor(SECOND_US / 2);

    assertThat(venue.listZones()).containsExactly(ALL_BLOCKS);
    assertThat(venue.getSchedule().getZone(0).blocks())
        .flatMap(ZoneSchedule.Block::slots)
        .doesNotHaveDuplicates();
  }

  @Test
  void shouldNotRelyOnSlotsOfJoiningBlocksUntilTheyAreMeasured() {
    SyntheticVenue venue = createVenue(20);
    venue.hearing = TopologyTest::isSameStand;
    venue.setDelivery(0.3);
    venue.runFor(20 * SECOND_US);
    ZoneSchedule previous = venue.getSchedule().getZone(0);

    venue.samples = block -> List.of();
    venue.hearing = (listener, sender) -> true;
    venue.runFor(SECOND_US / 2);

    ZoneSchedule merged = venue.getSchedule().getZone(0);
    assertThat(merged.controller().capacityKbps())
        .isBetween(1.0, 0.7 * previous.controller().capacityKbps());
    assertThat(merged.load().redundancy()).isGreaterThan(1.4 * previous.load().redundancy());
  }

  @Test
  void shouldKeepZoneWhileLinkIsIntermittentAndSplitOnceItHasEnded() {
    SyntheticVenue venue = createMeasuredVenue();
    venue.hearing = TopologyTest::isSameStand;

    venue.runFor(20 * SECOND_US);
    assertThat(venue.listZones()).containsExactly(ALL_BLOCKS);

    venue.runFor(20 * SECOND_US);
    assertThat(venue.listZones()).containsExactly(FIRST_STAND, SECOND_STAND);
  }

  @Test
  void shouldKeepMeasuredZonesAcrossChangeOfCoordinator() {
    SyntheticVenue venue = createVenue(20);
    venue.hearing = TopologyTest::isSameStand;
    venue.runFor(10 * SECOND_US);
    venue.replaceCoordinator();

    for (int step = 0; step < 50; step++) {
      venue.runFor(SECOND_US / 10);
      assertThat(venue.listZones()).containsExactly(FIRST_STAND, SECOND_STAND);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 10})
  void shouldNotSplitZoneDuringRadioOutage(int outageSeconds) {
    SyntheticVenue venue = createMeasuredVenue();
    runOutage(venue, outageSeconds);

    assertThat(venue.listZones()).containsExactly(ALL_BLOCKS);
  }

  @Test
  void shouldKeepPlanAndControllerDuringRadioOutage() {
    SyntheticVenue venue = createMeasuredVenue();
    ZoneSchedule expected = venue.getSchedule().getZone(0);
    runOutage(venue, 2);

    assertThat(venue.getSchedule().getZone(0).plan()).isEqualTo(expected.plan());
    assertThat(venue.getSchedule().getZone(0).controller()).isEqualTo(expected.controller());
  }

  @Test
  void shouldGiveWholeRoundToOccupiedBlocks() {
    SyntheticVenue venue = createVenue(20);
    venue.headCounts = block -> block == 1 || block == 5 ? 5 : 0;
    venue.runFor(5 * SECOND_US);

    ZoneSchedule zone = venue.getSchedule().getZone(0);
    assertThat(zone.blocks())
        .filteredOn(ZoneSchedule.Block::occupied)
        .map(zone::getSlotShare)
        .containsExactly(0.5, 0.5);
  }

  private static boolean isSameStand(int listener, int sender) {
    return FIRST_STAND.contains(listener) == FIRST_STAND.contains(sender);
  }

  private static SyntheticVenue createVenue(double offsetM) {
    SyntheticVenue venue =
        new SyntheticVenue(
            TestMaps.joinStands(
                TestMaps.createGrid(4, 2, 7), TestMaps.createGrid(2, 2, 7), offsetM));
    venue.runFor(SECOND_US);
    return venue;
  }

  private static SyntheticVenue createMeasuredVenue() {
    SyntheticVenue venue = createVenue(20);
    venue.hearing = (listener, sender) -> true;
    venue.setDelivery(0.2);
    venue.runFor(10 * SECOND_US);
    return venue;
  }

  /** Heads go on transmitting, and no phone receives a frame, not even from its own block. */
  private static void runOutage(SyntheticVenue venue, int seconds) {
    venue.hearing = (listener, sender) -> false;
    venue.setDelivery(0);
    venue.runFor(seconds * SECOND_US);
  }
}
