package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The coordinator's choice of rendition and rate for one stand, on synthetic reports. */
class RateControlTest {
  private static final int BLOCK_COUNT = 10;
  private static final int TOP_KBPS = SyntheticVenue.LADDER_KBPS.get(0);

  /** A delivery at which the top rendition fits with little to spare. */
  private static final double SUFFICIENT_SHARE = 0.34;

  /** Long enough for a plan to settle and for every transient to end. */
  private static final long SETTLED_US = 30 * SECOND_US;

  private final SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(BLOCK_COUNT, 5, 7));

  private final TestOrigin origin = new TestNetwork().origin;

  @BeforeEach
  void settleAtTopRendition() {
    venue.setDelivery(SUFFICIENT_SHARE);
    venue.runFor(SETTLED_US);
    assertThat(venue.getLiveKbps(0)).isEqualTo(TOP_KBPS);
  }

  @Test
  void shouldFallWithNextScheduleWhenCapacityHalves() {
    venue.setDelivery(SUFFICIENT_SHARE / 2);
    venue.runFor(SECOND_US / 5);

    assertThat(venue.getLiveKbps(0)).isBetween(1600, (int) getGoodputKbps(SUFFICIENT_SHARE / 2));
  }

  @Test
  void shouldClimbWithinSecondsButNotOnOneReport() {
    venue.setDelivery(SUFFICIENT_SHARE / 2);
    venue.runFor(SETTLED_US);
    venue.setDelivery(SUFFICIENT_SHARE);

    assertThat(venue.runFor(SECOND_US / 2)).doesNotContain(TOP_KBPS);
    assertThat(venue.runFor(9 * SECOND_US)).isSorted().endsWith(TOP_KBPS);
  }

  @Test
  void shouldClimbWithinTenSecondsAfterFallWithMisses() {
    setPhones(
        25,
        SyntheticVenue.createSample(SUFFICIENT_SHARE / 2, true, true, false),
        SUFFICIENT_SHARE / 2);
    venue.runFor(2 * SECOND_US);
    venue.setDelivery(SUFFICIENT_SHARE / 2);
    venue.runFor(5 * SECOND_US);
    venue.setDelivery(SUFFICIENT_SHARE);

    assertThat(venue.runFor(10 * SECOND_US)).endsWith(TOP_KBPS);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void shouldStepDownOneRenditionOnTopUpDemandOrMissesAndReturn(boolean toppedUp, boolean missed) {
    setPhones(
        10,
        SyntheticVenue.createSample(SUFFICIENT_SHARE, toppedUp, missed, false),
        SUFFICIENT_SHARE);
    assertThat(venue.runFor(SECOND_US)).as("the misses of one fault").containsOnly(TOP_KBPS);
    venue.runFor(SECOND_US);

    // Phones report on the previous load for another playout delay.
    assertThat(venue.runFor(2 * SECOND_US)).containsOnly(3200);
    venue.setDelivery(SUFFICIENT_SHARE);
    assertThat(venue.runFor(SETTLED_US)).isSorted().endsWith(TOP_KBPS);
  }

  /** For 5 s, phones report on the time without heads. Far below the goodput, that takes 10 s. */
  @ParameterizedTest
  @CsvSource({"0.34, 3200", "0.9, 4000"})
  void shouldStepDownSoonAfterColdStartOnlyNearGoodput(double share, int expectedKbps) {
    SyntheticVenue starting = new SyntheticVenue(TestMaps.createGrid(BLOCK_COUNT, 5, 7));
    starting.setMisses(share);

    assertThat(starting.runFor(5 * SECOND_US)).endsWith(TOP_KBPS);
    assertThat(starting.runFor(4 * SECOND_US)).endsWith(expectedKbps);
  }

  /** Ten of 100 phones receive everything, but report and request what weak ones do. */
  @Test
  @ExpectedToFail("The same reports from weak phones must lower the rendition")
  void shouldKeepRenditionBesidePhonesThatImitateWeakOnes() {
    setPhones(
        10, SyntheticVenue.createSample(SUFFICIENT_SHARE, true, true, false), SUFFICIENT_SHARE);

    assertThat(venue.runFor(SETTLED_US)).containsOnly(TOP_KBPS);
  }

  @Test
  void shouldReopenFeedbackAndCutOptionalFramesAfterLastingMissesUnderSpatialReuse() {
    SyntheticVenue bowl = new SyntheticVenue(TestMaps.createGrid(40, 40, 7));
    bowl.setDelivery(0.06);
    bowl.runFor(SETTLED_US);
    assertThat(bowl.getSchedule().getZone(0).load().spare().contentionPercent()).isZero();

    bowl.setMisses(0.1);
    bowl.runFor(SETTLED_US);

    Load load = bowl.getSchedule().getZone(0).load();
    assertThat(load.spare().contentionPercent()).isPositive();
    assertThat(load.optionalShare()).isLessThan(0.5);
  }

  @Test
  void shouldOpenFeedbackInsteadOfDoublingRedundancyAfterMissesInSparseBlocks() {
    venue.samples =
        block -> Collections.nCopies(10, SyntheticVenue.createSample(0.1, false, true, false));

    venue.runFor(2 * SETTLED_US);

    Load load = venue.getSchedule().getZone(0).load();
    assertThat(load.redundancy()).isLessThan(12);
    assertThat(load.optionalShare()).isGreaterThan(0.4);
    assertThat(load.spare().contentionPercent()).isGreaterThanOrEqualTo(30);
  }

  @Test
  void shouldNotDoubleRedundancyWhileCrowdWaitsForSavedVideo() {
    venue.setMisses(0.5);
    venue.runFor(2 * SETTLED_US);
    assertThat(venue.getSchedule().getZone(0).load().redundancy()).isGreaterThan(4);

    setPhones(
        SyntheticVenue.PHONES_PER_BLOCK, SyntheticVenue.createSample(0.5, false, true, true), 0.5);
    venue.runFor(SECOND_US);

    assertThat(venue.getSchedule().getZone(0).load().redundancy()).isLessThan(2.2);
  }

  @Test
  void shouldReachLowestRenditionUnderLastingMissesDespiteIdleAirtime() {
    setPhones(10, SyntheticVenue.createSample(0.9, false, true, false), 0.9);

    assertThat(venue.runFor(SETTLED_US)).endsWith(Collections.min(SyntheticVenue.LADDER_KBPS));
  }

  @Test
  void shouldIgnoreTopUpsThatLeavePermitsFree() {
    setPhones(
        1, SyntheticVenue.createSample(SUFFICIENT_SHARE, true, false, false), SUFFICIENT_SHARE);

    assertThat(venue.runFor(SETTLED_US)).containsOnly(TOP_KBPS);
  }

  @ParameterizedTest
  @CsvSource({"5, 0", "5, 0.2", "5, 1", "500, 0.2"})
  void shouldIgnoreOneFalseReport(int phoneCount, double claimedShare) {
    List<BlockReport.Sample> samples =
        new ArrayList<>(
            Collections.nCopies(
                phoneCount, SyntheticVenue.createSample(SUFFICIENT_SHARE, false, false, false)));
    venue.samples = block -> block == 0 ? List.copyOf(samples) : List.of();
    venue.runFor(SETTLED_US);
    ZoneSchedule expected = getZone();
    samples.set(0, SyntheticVenue.createSample(claimedShare, true, true, true));
    venue.runFor(SETTLED_US);

    assertThat(getZone().load()).isEqualTo(expected.load());
    assertThat(getZone().plan()).isEqualTo(expected.plan());
  }

  @Test
  void shouldServeWeakBlockInsteadOfDroppingItAsOutlier() {
    venue.samples = block -> SyntheticVenue.createSamples(block == 7 ? 0.15 : 0.8);
    venue.runFor(SETTLED_US);

    assertThat((double) venue.getLiveKbps(7)).isLessThan(getGoodputKbps(0.15));
    assertThat(getZone().load().redundancy()).isGreaterThan(1 / 0.15);
  }

  @Test
  void shouldLeaveBlockThatWalkedAwayToItsSuppliers() {
    venue.remoteGroups = block -> block == 7;
    venue.samples = block -> SyntheticVenue.createSamples(block == 7 ? 0.15 : 0.8);

    assertThat(venue.runFor(SETTLED_US)).containsOnly(TOP_KBPS);
    assertThat(getZone().load().redundancy()).isLessThan(2);
  }

  @Test
  void shouldLeaveShadowedPhonesOfEachBlockToNeighboursAndTower() {
    setPhones(8, SyntheticVenue.createSample(0.05, false, false, false), SUFFICIENT_SHARE);

    assertThat(venue.runFor(SETTLED_US)).containsOnly(TOP_KBPS);
  }

  @Test
  void shouldStepDownOnTopUpDemandOfUnreachedPhones() {
    setPhones(8, SyntheticVenue.createSample(0.05, true, false, false), SUFFICIENT_SHARE);

    assertThat(venue.runFor(3 * SECOND_US)).endsWith(3200);
  }

  @Test
  void shouldLeaveAirtimeToMembersWhoRelayToHalfOfThePhones() {
    setPhones(25, SyntheticVenue.createSample(0.05, false, false, false), SUFFICIENT_SHARE);

    assertThat(venue.runFor(SECOND_US)).endsWith(1600);
  }

  @ParameterizedTest
  @CsvSource({"100000, 10", "100, 1"})
  void shouldSupplyLowRenditionMoreOftenAfterMissesIfTowerHasRoom(
      int towerKbps, double expectedFactor) {
    assertThat(getZone().load().supplyFactor()).isEqualTo(1);
    venue.towerKbps = block -> towerKbps;
    setPhones(10, SyntheticVenue.createSample(0.9, false, true, false), 0.9);
    venue.runFor(SETTLED_US);

    assertThat(getZone().load().supplyFactor()).isEqualTo(expectedFactor);
  }

  @Test
  void shouldNotMeasureOutageAsCapacity() {
    setPhones(45, SyntheticVenue.createSample(0, true, true, false), 0.05);

    assertThat(venue.runFor(5 * SECOND_US)).containsOnly(TOP_KBPS);
  }

  @ParameterizedTest
  @CsvSource({"2, true", "5, false"})
  void shouldBlameLoadForMissesOnlyIfPublicationWasSteady(int gapSeconds, boolean lowered) {
    addSegments(venue, 1_000_000);
    venue.runFor(gapSeconds * SECOND_US);
    setPhones(
        45, SyntheticVenue.createSample(SUFFICIENT_SHARE, true, true, false), SUFFICIENT_SHARE);
    for (int count = 0; count < 2; count++) {
      addSegments(venue, 1_000_000);
      venue.runFor(2 * SECOND_US);
    }

    assertThat(venue.getLiveKbps(0) < TOP_KBPS).isEqualTo(lowered);
  }

  @Test
  void shouldKeepMeasuringWhileMostPhonesAreUnreached() {
    setPhones(30, SyntheticVenue.createSample(0.02, false, false, false), SUFFICIENT_SHARE / 2);

    assertThat(venue.runFor(SECOND_US)).last().isNotEqualTo(TOP_KBPS);
  }

  @Test
  void shouldLimitRenditionToSlowDownlinksOfOneBlock() {
    venue.towerKbps = block -> block == 7 ? 700 : 100_000;
    venue.runFor(SETTLED_US);

    assertSuppliedWithin(700 * BLOCK_COUNT);
  }

  @Test
  void shouldContinueFromScheduleOfPreviousCoordinator() {
    setPhones(
        10, SyntheticVenue.createSample(SUFFICIENT_SHARE, true, false, false), SUFFICIENT_SHARE);
    venue.runFor(2 * SECOND_US);
    venue.setDelivery(SUFFICIENT_SHARE);
    ZoneSchedule previous = getZone();
    int expectedKbps = venue.getLiveKbps(0);
    venue.replaceCoordinator();

    assertThat(venue.runFor(2 * SECOND_US)).containsOnly(expectedKbps).doesNotContain(TOP_KBPS);
    assertThat(venue.getSchedule().coordinatorId()).isEqualTo(1);
    assertThat(getZone().controller()).isNotEqualTo(previous.controller());
    assertThat(getZone().blocks()).isEqualTo(previous.blocks());
    assertThat(getZone().measuredFromUs()).isEqualTo(previous.measuredFromUs());
  }

  @Test
  void shouldFallWithinOneGroupOfPicturesDuringChangeOfCoordinator() {
    venue.replaceCoordinator();
    venue.setDelivery(SUFFICIENT_SHARE / 2);
    venue.runFor(2 * SECOND_US);

    assertThat((double) venue.getLiveKbps(0)).isLessThan(getGoodputKbps(SUFFICIENT_SHARE / 2));
  }

  @ParameterizedTest
  @CsvSource({"0.34, 1, 5", "0.5, 1, 3", "0.9, 1, 0", "0.9, 3, 2"})
  void shouldRelayUnallocatedCamerasOnlyInSpareCapacity(
      double share, int cameraCount, int expectedRendition) {
    venue.setDelivery(share);
    venue.runFor(SETTLED_US);
    List<Directory.Entry> streams = new ArrayList<>(venue.directory.streams());
    StreamFormat format = streams.get(0).format();
    for (int index = 1; index <= cameraCount; index++) {
      streams.add(new Directory.Entry(LIVE_ID + index, "camera-" + index, false, format));
    }
    Directory directory = new Directory(1, 2, 2000, streams);

    assertThat(streams.subList(1, streams.size()))
        .map(camera -> getZone().load().selectRendition(directory, camera))
        .containsOnly(expectedRendition);
  }

  @Test
  void shouldPlanWithNominalBitratesInQuietScene() {
    venue.setDelivery(SUFFICIENT_SHARE / 2);
    venue.runFor(SETTLED_US);
    int expectedKbps = venue.getLiveKbps(0);
    addSegments(venue, 12_000);

    assertThat(venue.runFor(SETTLED_US)).containsOnly(expectedKbps);
  }

  @Test
  void shouldPlanWithMeasuredBitrateOfRenditionThatExceedsItsNominalOne() {
    addSegments(venue, 1_500_000);

    assertThat(venue.runFor(SECOND_US)).endsWith(3200);
  }

  @Test
  void shouldLimitRenditionToTowerSupply() {
    venue.towerKbps = block -> 700;
    venue.runFor(SETTLED_US);

    assertSuppliedWithin(700 * BLOCK_COUNT);
  }

  @Test
  void shouldGiveReplaysAirtimeInProportionToAudience() {
    List<Integer> liveKbps = new ArrayList<>();
    List<Integer> replayKbps = new ArrayList<>();
    for (int fetchingCount : List.of(0, 10, 25)) {
      setPhones(
          fetchingCount,
          SyntheticVenue.createSample(SUFFICIENT_SHARE, false, false, true),
          SUFFICIENT_SHARE);
      venue.runFor(SECOND_US);
      liveKbps.add(venue.getLiveKbps(0));
      replayKbps.add(getZone().load().spare().replayKbps());
    }

    assertThat(liveKbps).doesNotHaveDuplicates().isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(replayKbps).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void shouldKeepMovingVideoWhileEveryPhoneFetchesReplays() {
    setPhones(
        SyntheticVenue.PHONES_PER_BLOCK,
        SyntheticVenue.createSample(SUFFICIENT_SHARE, false, false, true),
        SUFFICIENT_SHARE);
    venue.runFor(SECOND_US);

    assertThat(getZone().load().getAllocation(LIVE_ID).runLength())
        .isEqualTo(Allocation.UNLIMITED_RUN);
  }

  @Test
  void shouldEndSheddingWhileMostPhonesReportOnlyMisses() {
    venue.setDelivery(0.01);
    venue.runFor(SETTLED_US);
    assertThat(Allocation.isAnyShed(getZone().load().allocations())).isTrue();

    setPhones(40, SyntheticVenue.createSample(0, false, true, false), 0.8);
    venue.runFor(SECOND_US);

    assertThat(Allocation.isAnyShed(getZone().load().allocations())).isFalse();
  }

  @Test
  void shouldSupplyOnlyWhatHeadsCannotRecodeUnlessTheTowerIsIdle() {
    assertThat(getZone().load().supplyRatio()).isEqualTo(getZone().load().redundancy());

    venue.towerKbps = block -> 2000;

    assertThat(venue.runFor(SETTLED_US)).containsOnly(TOP_KBPS);
    assertThat(getZone().load().supplyRatio()).isBetween(1.5, 0.7 * getZone().load().redundancy());
  }

  @Test
  void shouldKeepContentionOpenWhileLayersAreShed() {
    venue.setDelivery(0.01);
    venue.runFor(SETTLED_US);

    assertThat(getZone().load().spare().contentionPercent()).isPositive();
  }

  @Test
  void shouldGrantContentionOnlyFromSpareAirtime() {
    assertThat(getZone().load().spare().contentionPercent()).isZero();

    venue.setDelivery(0.9);
    venue.runFor(SECOND_US);
    assertThat(getZone().load().spare().contentionPercent()).isGreaterThan(10);
  }

  @Test
  void shouldCloseContentionOnFullChannelWhoseSendersHearEachOther() {
    SyntheticVenue stand = new SyntheticVenue(TestMaps.createGrid(BLOCK_COUNT, 5, 7));
    stand.radio = new RadioProfile(20, Rate.MBPS_6, 15);
    stand.setDelivery(0.8);
    stand.runFor(SETTLED_US);

    ZoneSchedule zone = stand.getSchedule().getZone(0);
    assertThat(zone.delivery().medianShare()).isGreaterThan(0.7);
    assertThat(zone.load().spare().contentionPercent()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1", "0.5"})
  void shouldCloseContentionOnFullChannelWithSpatialReuse(double deliveryFactor) {
    SyntheticVenue bowl = new SyntheticVenue(TestMaps.createGrid(40, 50, 50));
    bowl.hearing = (block, other) -> true;
    bowl.setDelivery(deliveryFactor * SUFFICIENT_SHARE);
    bowl.runFor(SETTLED_US);

    ZoneSchedule zone = bowl.getSchedule().getZone(0);
    assertThat(zone.hasSpatialReuse()).isTrue();
    assertThat(zone.load().spare().contentionPercent()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"130, 100, 90, 1", "130, 100, 50, 0", "200, 100, 20, -1"})
  void shouldMoveToRateWhoseProbesDeliverMost(
      int slower, int planned, int faster, int expectedSign) {
    Rate previous = getZone().plan().rate();
    setProbedSamples(slower, planned, faster);
    venue.runFor(SECOND_US / 5);

    assertThat(Integer.signum(getZone().plan().rate().compareTo(previous))).isEqualTo(expectedSign);
  }

  /** The probes of each rate promise a gain at the other one. */
  @Test
  void shouldNotAlternateBetweenRates() {
    Rate fastRate = getZone().plan().rate();
    venue.samples =
        block ->
            Collections.nCopies(
                SyntheticVenue.PHONES_PER_BLOCK,
                getZone().plan().rate() == fastRate
                    ? new BlockReport.Sample(100, 100, 200, 20, false, false, false)
                    : new BlockReport.Sample(100, 100, 110, 85, false, false, false));
    venue.runFor(SECOND_US / 5);
    ZoneSchedule slowed = getZone();

    venue.runFor(15 * SECOND_US);

    assertThat(slowed.plan().rate()).isLessThan(fastRate);
    assertThat(getZone().measuredFromUs()).isEqualTo(slowed.measuredFromUs());
  }

  @Test
  void shouldStepDownOnMissesWhileNewRateIsUnmeasured() {
    setProbedSamples(130, 100, 90);
    venue.runFor(SECOND_US / 5);
    setPhones(5, SyntheticVenue.createSample(0, false, true, false), 0);

    assertThat(venue.runFor(2 * SECOND_US)).endsWith(3200);
  }

  @Test
  void shouldRaiseRedundancyForFasterRateBeforeItIsMeasured() {
    setProbedSamples(130, 100, 85);
    venue.runFor(SECOND_US / 5);

    assertThat(getZone().load().redundancy()).isGreaterThan(BlockReport.Sample.SCALE / 85.0);
  }

  @ParameterizedTest
  @CsvSource({"2, 0, true", "1, 1, false"})
  void shouldDisregardOnlyOneReachedAndOneUnreachedMiss(
      int reachedCount, int unreachedCount, boolean lowered) {
    List<BlockReport.Sample> samples = new ArrayList<>(SyntheticVenue.createSamples(0.5));
    samples.addAll(
        Collections.nCopies(reachedCount, SyntheticVenue.createSample(0.5, false, true, false)));
    samples.addAll(
        Collections.nCopies(unreachedCount, SyntheticVenue.createSample(0.1, false, true, false)));
    venue.samples = block -> block == 0 ? samples : List.of();

    assertThat(venue.runFor(3 * SECOND_US)).last().matches(kbps -> kbps < TOP_KBPS == lowered);
  }

  @Test
  void shouldEndSlowStartOnlyOnceQuietSceneHasEnded() {
    SyntheticVenue starting = new SyntheticVenue(TestMaps.createGrid(BLOCK_COUNT, 5, 7));
    starting.setDelivery(SUFFICIENT_SHARE);
    addSegments(starting, 12_000);
    assertThat(starting.runFor(SETTLED_US)).allMatch(kbps -> kbps <= 2400);

    addSegments(starting, 1_000_000);

    assertThat(starting.runFor(5 * SECOND_US)).isSorted().endsWith(TOP_KBPS);
  }

  private void assertSuppliedWithin(int towerKbps) {
    Load load = getZone().load();
    assertThat(venue.getLiveKbps(0)).isBetween(1600, TOP_KBPS - 1);
    assertThat(load.supplyRatio()).isGreaterThanOrEqualTo(1.5);
    assertThat(load.kbps() * load.supplyRatio() * load.supplyFactor()).isLessThan(towerKbps);
  }

  private void setProbedSamples(int slower, int planned, int faster) {
    venue.samples =
        block ->
            Collections.nCopies(
                SyntheticVenue.PHONES_PER_BLOCK,
                new BlockReport.Sample(planned, planned, slower, faster, false, false, false));
  }

  private ZoneSchedule getZone() {
    return venue.getSchedule().getZone(0);
  }

  private double getGoodputKbps(double share) {
    return share * AirtimePlan.getChannelKbps(venue.radio, getZone().plan().rate());
  }

  /** Lets {@code phoneCount} phones of each block report {@code sample}. */
  private void setPhones(int phoneCount, BlockReport.Sample sample, double otherShare) {
    List<BlockReport.Sample> samples = new ArrayList<>(SyntheticVenue.createSamples(otherShare));
    Collections.fill(samples.subList(0, phoneCount), sample);
    venue.samples = block -> samples;
  }

  /** Publishes 2 s of the top rendition with {@code byteCount} bytes each, twice. */
  private void addSegments(SyntheticVenue target, int byteCount) {
    for (int count = 0; count < 2; count++) {
      target.addManifest(origin.captureSegment(LIVE_ID, byteCount, false).getManifest());
    }
  }
}
