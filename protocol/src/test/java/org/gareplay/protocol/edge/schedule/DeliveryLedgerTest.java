package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.gareplay.protocol.airtime.AirtimePlan;
import org.gareplay.protocol.edge.coordinator.BlockReport;
import org.gareplay.protocol.edge.coordinator.SyntheticVenue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryLedgerTest {
  private static final int EPOCH_COUNT = UplinkMessage.DeliveryReport.EPOCH_COUNT;
  private static final long EPOCH_US = UplinkMessage.DeliveryReport.EPOCH_US;
  private static final long NOW_US = EPOCH_COUNT * EPOCH_US;
  private static final int PROBE_INTERVAL = 10;
  private static final int PHONE_COUNT = 20;

  private final DeliveryLedger ledger = new DeliveryLedger();
  private List<Integer> probeCounts = List.of(0, 0, 0);
  private Rate rate = Rate.MBPS_18;

  @BeforeEach
  void setFirstPlan() {
    setPlan(0);
  }

  @Test
  void shouldNotMeasureIdleHeadsAsLoss() {
    addTransmissions(epoch -> epoch < 5 ? 20 : 0);

    assertThat(measureSample(epoch -> epoch < 5 ? 140 : 0).mean()).isEqualTo(scalePercent(70));
  }

  @ParameterizedTest
  @CsvSource({"3, 65", "4, 80", "11, 80"})
  void shouldCountBurstsAsLossButNotOutages(int silentEpochCount, int expectedPercent) {
    addTransmissions(epoch -> 10);

    assertThat(measureSample(epoch -> epoch > 0 && epoch <= silentEpochCount ? 0 : 80).mean())
        .isEqualTo(scalePercent(expectedPercent));
  }

  @Test
  void shouldShowLossOfCapacityWithinOneSecond() {
    addTransmissions(epoch -> 10);
    BlockReport.Sample sample = measureSample(epoch -> epoch < 12 ? 80 : 40);

    assertThat(sample.recent()).isEqualTo(scalePercent(40));
    assertThat(sample.mean()).isEqualTo(scalePercent(70));
  }

  @Test
  void shouldIgnoreEpochsOfThePreviousPlan() {
    setPlan(8 * EPOCH_US);
    addTransmissions(epoch -> 10);

    assertThat(measureSample(epoch -> epoch < 8 ? 90 : 30).mean()).isEqualTo(scalePercent(30));
  }

  @Test
  void shouldBoundFalseCounts() {
    addTransmissions(epoch -> 10);
    probeCounts = List.of(0xffff, 800, 0xffff);
    int scale = BlockReport.Sample.SCALE;

    assertThat(measureSample(epoch -> 0xffff))
        .isEqualTo(new BlockReport.Sample(scale, scale, scale, scale, false, false, false));
  }

  @Test
  void shouldDeriveDeliveryOfNeighbouringRatesFromProbes() {
    addTransmissions(epoch -> 10);
    assertThat(measureSample(epoch -> 40).faster()).isEqualTo(BlockReport.Sample.UNKNOWN);

    probeCounts = List.of(150, 100 * (PROBE_INTERVAL - 2), 50);
    BlockReport.Sample sample = measureSample(epoch -> 40);
    assertThat(sample.slower()).isEqualTo(scalePercent(60));
    assertThat(sample.faster()).isEqualTo(scalePercent(20));
  }

  @ParameterizedTest
  @CsvSource({"100, true", "3000, false"})
  void shouldMarkOnlyRecentTopUp(int ageMs, boolean expected) {
    addTransmissions(epoch -> 10);
    ledger.addTopUp(NOW_US - 1000L * ageMs, 1);

    assertThat(measureSample(epoch -> 40).toppedUp()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"3, false, 0", "3, true, 3", "6, false, 6"})
  void shouldCountMissesOfMinorityOnlyAfterRequests(
      int missingCount, boolean requested, int expectedCount) {
    addTransmissions(epoch -> 10);
    for (int phoneId = 0; phoneId < PHONE_COUNT; phoneId++) {
      addReport(phoneId, epoch -> 80, phoneId < missingCount);
      if (requested) {
        ledger.addLiveRequest(NOW_US - 2 * SECOND_US, phoneId);
      }
    }

    assertThat(listSamples().stream().filter(BlockReport.Sample::missed)).hasSize(expectedCount);
  }

  /** Some phones receive 40 %, and claim that 80 % of the slower probes arrive. */
  @ParameterizedTest
  @CsvSource({"3, 42, 0", "3, 70, 70", "6, 42, 42"})
  void shouldDisregardMinorityWhoseClaimedGainDoesNotAppear(
      int claimantCount, int laterPercent, int expectedPercent) {
    probeCounts = List.of(200, 100 * (PROBE_INTERVAL - 2), 0);
    addTransmissions(epoch -> 10);
    addReports(claimantCount, 40);
    listSamples();

    rate = Rate.MBPS_12;
    setPlan(1);
    addTransmissions(epoch -> 10);
    addReports(claimantCount, laterPercent);

    assertThat(listSamples().get(0).mean()).isEqualTo(scalePercent(expectedPercent));
  }

  /** The first {@code weakCount} phones receive {@code weakPercent}, and the others 90 %. */
  private void addReports(int weakCount, int weakPercent) {
    for (int phoneId = 0; phoneId < PHONE_COUNT; phoneId++) {
      int frameCount = phoneId < weakCount ? weakPercent : 90;
      addReport(phoneId, epoch -> frameCount, false);
    }
  }

  private void setPlan(long measuredFromUs) {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(1, 1, 0));
    venue.runFor(SECOND_US);
    ZoneSchedule zone = venue.getSchedule().getZone(0);
    ledger.setSchedule(
        measuredFromUs,
        new ZoneSchedule(
            new AirtimePlan(1, rate, zone.plan().reuseDistanceM()),
            measuredFromUs,
            PROBE_INTERVAL,
            zone.blocks(),
            zone.delivery(),
            zone.controller(),
            zone.load()));
  }

  /** One head with a tenth of the round reports each epoch. */
  private void addTransmissions(IntUnaryOperator frameCount) {
    for (int epoch = 0; epoch < EPOCH_COUNT; epoch++) {
      ledger.addTransmissions((epoch + 1) * EPOCH_US + 1, epoch, frameCount.applyAsInt(epoch), 0.1);
    }
  }

  private BlockReport.Sample measureSample(IntUnaryOperator frameCount) {
    addReport(1, frameCount, false);
    return listSamples().get(0);
  }

  private void addReport(int phoneId, IntUnaryOperator frameCount, boolean missed) {
    ledger.addReport(
        NOW_US,
        phoneId,
        new UplinkMessage.DeliveryReport(
            EPOCH_COUNT - 1,
            IntStream.range(0, EPOCH_COUNT).map(frameCount).boxed().toList(),
            probeCounts,
            missed,
            false));
  }

  private List<BlockReport.Sample> listSamples() {
    return ledger.listSamples(NOW_US, DeliveryLedger.estimateSentCounts(List.of(ledger)));
  }

  private static int scalePercent(int percent) {
    return (int) Math.round(percent * BlockReport.Sample.SCALE / 100.0);
  }
}
