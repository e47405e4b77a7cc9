package org.gareplay.emulator.tower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.scenario.OutageSettings;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.TowerSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TowerTest {
  private static final int PHONES_PER_SECTOR = 200;
  private static final long DELAY_US = 20_000;
  private static final byte[] ONE_MEGABIT = new byte[125_000];

  private record Delivery(long timeUs, int phone, int edgeId, int byteCount) {}

  private final List<Delivery> downlinks = new ArrayList<>();
  private final List<Delivery> uplinks = new ArrayList<>();
  private Tower tower = createTower(100, Range.of(20));

  @Test
  void singleMessage_takesTransferTimePlusDelay() {
    tower.sendDownlink(1000, 3, 0, ONE_MEGABIT, true);
    tower.sendUplink(1000, 0, 2, new byte[100]);
    runUntil(1_000_000);
    assertThat(downlinks).containsExactly(new Delivery(1000 + 125_000 + DELAY_US, 0, 3, 125_000));
    assertThat(uplinks).containsExactly(new Delivery(1000 + 1600 + DELAY_US, 0, 2, 100));
    assertThat(tower.getDownloadUs(0)).isEqualTo(125_000);
    assertThat(tower.getTotals()).isEqualTo(new TowerTotals(125_000, 125_000, 100, 1, 1, 0, 1));
  }

  @Test
  void congestedSector_givesMaxMinFairShares() {
    tower = createTower(9, Range.of(20));
    tower.setPhoneRates(0, 2, 1, 1);
    for (int phone : new int[] {0, 1, 2, PHONES_PER_SECTOR}) {
      tower.sendDownlink(0, 0, phone, ONE_MEGABIT, true);
    }
    runUntil(2_000_000);
    assertThat(downlinks).extracting(Delivery::phone).containsExactly(PHONES_PER_SECTOR, 0, 1, 2);
    assertThat(downlinks)
        .extracting(delivery -> delivery.timeUs() - DELAY_US)
        .containsExactly(125_000L, 250_000L, 250_000L, 1_000_000L);
  }

  @Test
  void rateChange_appliesToTransferInProgress() {
    tower.setPhoneRates(0, 0, 1, 1);
    tower.sendDownlink(0, 0, 0, ONE_MEGABIT, true);
    tower.setPhoneRates(500_000, 0, 10, 1);
    runUntil(600_000);
    assertThat(downlinks).extracting(Delivery::timeUs).containsExactly(550_000 + DELAY_US);
  }

  @Test
  void randomDelays_preserveOrder() {
    tower = createTower(100, new Range(20, 40));
    for (int index = 1; index <= 500; index++) {
      tower.sendDownlink(index * 1000L, 0, 0, new byte[index], false);
    }
    runUntil(1_000_000);
    assertThat(downlinks).extracting(Delivery::byteCount).hasSize(500).isSorted();
    assertThat(downlinks)
        .allSatisfy(
            delivery ->
                assertThat(delivery.timeUs() - 1001L * delivery.byteCount())
                    .isBetween(20_000L, 40_000L));
  }

  @Test
  void cut_dropsQueuedAndInFlightMessages() {
    tower.sendDownlink(0, 0, 0, new byte[1], false);
    tower.sendDownlink(0, 0, 0, ONE_MEGABIT, true);
    tower.setConnected(5000, 0, false);
    tower.sendUplink(6000, 0, 0, new byte[2]);
    tower.setConnected(7000, 0, true);
    tower.sendDownlink(8000, 0, 0, new byte[3], false);
    runUntil(1_000_000);
    assertThat(downlinks).extracting(Delivery::byteCount).containsExactly(3);
    assertThat(uplinks).isEmpty();
  }

  @Test
  void noCoverageOrDisconnectedEdge_deliversNothing() {
    tower.setPhoneRates(0, 0, 0, 0.5);
    tower.setEdgeConnected(1, false);
    for (int id = 0; id < 2; id++) {
      tower.sendDownlink(0, id, id, new byte[1], false);
      tower.sendUplink(0, id, id, new byte[1]);
    }
    runUntil(1_000_000);
    assertThat(downlinks).isEmpty();
    assertThat(uplinks).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "40, 1000, true, 0",
    "41, 1000, true, 1",
    "200, 1000, false, 0",
    "200, 25000, true, 0",
    "200, 24900, true, 1"
  })
  void collapse_requiresMoreVideoDownloadersInOneSecondThanTheLimit(
      int phoneCount, long intervalUs, boolean isVideo, int expectedCollapseCount) {
    for (int phone = 0; phone < phoneCount; phone++) {
      tower.sendDownlink(phone * intervalUs, 0, phone, new byte[100], isVideo);
    }
    runUntil(6_000_000);
    assertThat(tower.getTotals().collapseCount()).isEqualTo(expectedCollapseCount);
  }

  @Test
  void collapse_disablesOneSectorForTenSeconds() {
    for (int phone = 0; phone < 41; phone++) {
      tower.sendDownlink(0, 0, phone, new byte[100], true);
    }
    runUntil(10_000_000);
    assertThat(downlinks).isEmpty();
    assertThat(tower.isReachable(100)).isFalse();
    assertThat(tower.isReachable(PHONES_PER_SECTOR)).isTrue();
    tower.sendDownlink(10_001_000, 0, 0, new byte[100], true);
    runUntil(11_000_000);
    assertThat(downlinks).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 25", "129, 25", "130, 26", "1000, 200"})
  void downloaderLimit_isTwentyPercentButAtLeast25(int phoneCount, int expectedLimit) {
    assertThat(TowerSettings.getDefaultDownloaderLimit(phoneCount)).isEqualTo(expectedLimit);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 0"})
  void explicitDownloaderLimit_replacesTheDefault(int limit, int expectedCollapseCount) {
    TowerSettings settings =
        new TowerSettings(1, 2, 100, limit, new Range(20, 20), OutageSettings.NONE);
    tower = new Tower(settings, new int[3], 1);
    for (int phone = 0; phone < 3; phone++) {
      tower.setPhoneRates(0, phone, 8, 0.5);
      tower.sendDownlink(0, 0, phone, new byte[100], true);
    }
    runUntil(1_000_000);
    assertThat(tower.getTotals().collapseCount()).isEqualTo(expectedCollapseCount);
  }

  @Test
  void transferAcrossSecondBoundary_isSplitBetweenSamples() {
    tower.sendDownlink(900_000, 0, 0, ONE_MEGABIT, true);
    runUntil(2_000_000);
    assertThat(tower.getDownlinkMbps(0)).containsExactly(new double[] {0.8, 0}, within(1e-9));
    assertThat(tower.getDownlinkMbps(1)).containsExactly(new double[] {0.2, 0}, within(1e-9));
  }

  @Test
  void stall_holdsQueuedAndInFlightMessagesOfOnePhoneInOrder() {
    tower = createTower(100, Range.of(30));
    tower.sendDownlink(0, 0, 0, new byte[1000], false);
    tower.sendUplink(0, 0, 0, new byte[100]);
    tower.sendDownlink(0, 0, 1, new byte[1000], false);
    tower.startStall(10_000, 0, 500_000);
    tower.sendDownlink(20_000, 0, 0, new byte[2000], false);
    runUntil(500_000);
    tower.endStall(500_000, 0);
    runUntil(1_000_000);
    assertThat(downlinks)
        .containsExactly(
            new Delivery(31_000, 1, 0, 1000),
            new Delivery(500_000, 0, 0, 1000),
            new Delivery(532_000, 0, 0, 2000));
    assertThat(uplinks).containsExactly(new Delivery(500_000, 0, 0, 100));
  }

  private static Tower createTower(double sectorMbps, Range delayMs) {
    int[] sectors =
        IntStream.range(0, 2 * PHONES_PER_SECTOR).map(phone -> phone / PHONES_PER_SECTOR).toArray();
    Tower tower =
        new Tower(
            new TowerSettings(2, 2, sectorMbps, null, delayMs, OutageSettings.NONE), sectors, 1);
    for (int phone = 0; phone < sectors.length; phone++) {
      tower.setPhoneRates(0, phone, 8, 0.5);
    }
    return tower;
  }

  private void runUntil(long endUs) {
    tower.advanceTo(endUs);
    tower.deliverMessages(
        endUs,
        new TowerListener() {
          @Override
          public void onDownlinkMessage(long arrivalUs, int edgeId, int phone, byte[] message) {
            downlinks.add(new Delivery(arrivalUs, phone, edgeId, message.length));
          }

          @Override
          public void onUplinkMessage(long arrivalUs, int phone, int edgeId, byte[] message) {
            uplinks.add(new Delivery(arrivalUs, phone, edgeId, message.length));
          }
        });
  }
}
