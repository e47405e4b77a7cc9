package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.gareplay.protocol.edge.coordinator.BlockReport;
import org.gareplay.protocol.edge.coordinator.SyntheticVenue;
import org.gareplay.protocol.edge.coordinator.ZoneSchedule;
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

  private final DeliveryLedger ledger = new DeliveryLedger();
  private List<Integer> probeCounts = List.of(0, 0, 0);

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

  private void setPlan(long measuredFromUs) {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(1, 1, 0));
    venue.runFor(SECOND_US);
    ZoneSchedule zone = venue.getSchedule().getZone(0);
    ledger.setSchedule(
        measuredFromUs,
        new ZoneSchedule(
            zone.plan(),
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
    ledger.addReport(
        NOW_US,
        1,
        new UplinkMessage.DeliveryReport(
            EPOCH_COUNT - 1,
            IntStream.range(0, EPOCH_COUNT).map(frameCount).boxed().toList(),
            probeCounts,
            false,
            false));
    return ledger.listSamples(NOW_US, DeliveryLedger.estimateSentCounts(List.of(ledger))).get(0);
  }

  private static int scalePercent(int percent) {
    return (int) Math.round(percent * BlockReport.Sample.SCALE / 100.0);
  }
}
