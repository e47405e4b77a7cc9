package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.gareplay.protocol.edge.coordinator.ZoneReport;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryLedgerTest {
  private static final int EPOCH_COUNT = UplinkMessage.DeliveryReport.EPOCH_COUNT;

  private final DeliveryLedger ledger = new DeliveryLedger();

  /** One head with a tenth of the cycle reports each epoch. */
  private void addTransmissions(IntUnaryOperator frameCount) {
    for (int epoch = 0; epoch < EPOCH_COUNT; epoch++) {
      ledger.addTransmissions(
          (epoch + 1) * UplinkMessage.DeliveryReport.EPOCH_US,
          epoch,
          frameCount.applyAsInt(epoch),
          0.1);
    }
  }

  private ZoneReport.Deliveries measure(IntUnaryOperator frameCount) {
    ledger.addReport(
        1,
        new UplinkMessage.DeliveryReport(
            EPOCH_COUNT - 1,
            IntStream.range(0, EPOCH_COUNT).map(frameCount).boxed().toList(),
            false));
    return ledger.measureDeliveries();
  }

  @Test
  void shouldNotMeasureIdleHeadsAsLoss() {
    addTransmissions(epoch -> epoch < 5 ? 20 : 0);

    assertThat(measure(epoch -> epoch < 5 ? 140 : 0).permilles()).containsExactly(700);
  }

  @ParameterizedTest
  @CsvSource({"3, 650", "4, 800", "12, 800"})
  void shouldCountBurstsAsLossButNotOutages(int silentEpochCount, int expectedPermille) {
    addTransmissions(epoch -> 10);

    assertThat(measure(epoch -> epoch < silentEpochCount ? 0 : 80).permilles())
        .containsExactly(expectedPermille);
  }

  @Test
  void shouldShowLossOfCapacityWithinOneSecond() {
    addTransmissions(epoch -> 10);

    ZoneReport.Deliveries deliveries = measure(epoch -> epoch < 12 ? 80 : 40);

    assertThat(deliveries.recentCount()).isEqualTo(160);
    assertThat(deliveries.expectedCount()).isEqualTo(280);
  }

  @Test
  void shouldIgnoreEpochsOfThePreviousPlan() {
    ledger.discardBefore(8 * UplinkMessage.DeliveryReport.EPOCH_US - 1);
    addTransmissions(epoch -> 10);

    assertThat(measure(epoch -> epoch < 8 ? 90 : 30).permilles()).containsExactly(300);
  }

  @Test
  void shouldBoundFalseCounts() {
    addTransmissions(epoch -> 10);

    ZoneReport.Deliveries deliveries = measure(epoch -> 0xffff);

    assertThat(deliveries.permilles()).containsExactly(1000);
    assertThat(deliveries.recentCount()).isEqualTo(deliveries.expectedCount());
  }
}
