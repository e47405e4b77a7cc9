package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.edge.roster.Head;
import org.gareplay.protocol.edge.roster.TestHeads;
import org.gareplay.protocol.edge.session.Session;
import org.gareplay.protocol.tower.UplinkMessage.Heartbeat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TowerMeterTest {
  private static final long TICK_US = 20_000;
  private static final double DECLARED_MBPS = 100;
  private static final int HEAD_COUNT = 5;

  private final TowerMeter meter = new TowerMeter();
  private final List<Head> heads =
      IntStream.range(0, HEAD_COUNT).mapToObj(TestHeads::createHead).toList();
  private double servedShare = 1;
  private double sentMbps = DECLARED_MBPS * 2;
  private long nowUs;

  @BeforeEach
  void runWithoutLag() {
    runFor(5 * SECOND_US, 0, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void shouldNotMeasureDemandAsCapacityUnlessMostHeadsLag(int laggingCount) {
    runFor(10 * SECOND_US, laggingCount, 2);

    assertThat(meter.isCongested()).isFalse();
    assertThat(meter.getMbps(DECLARED_MBPS)).isEqualTo(DECLARED_MBPS);
  }

  @ParameterizedTest
  @CsvSource({"1, 8", "0.5, 16"})
  void shouldMeasureConfirmedBitrateWhileMostHeadsLag(double share, double expectedMbps) {
    servedShare = share;
    runFor(3 * SECOND_US, 3, 8);

    assertThat(meter.isCongested()).isTrue();
    assertThat(meter.getMbps(DECLARED_MBPS)).isCloseTo(expectedMbps, withinPercentage(5));
    assertThat(meter.getMbps(5)).isEqualTo(5);
  }

  @Test
  void shouldKeepRoomForLowestRenditionWhenOtherTrafficCrowdsOutStripes() {
    runFor(10 * SECOND_US, HEAD_COUNT, 0.01);

    assertThat(meter.getMbps(DECLARED_MBPS)).isBetween(1.0, 2.0);
  }

  @Test
  void shouldBoundCapacityBySentBitrateBeforeAnyStripeIsConfirmed() {
    sentMbps = 6;
    runFor(10 * SECOND_US, 0, 6);
    assertThat(meter.getCautiousMbps()).isInfinite();
    runFor(SECOND_US, HEAD_COUNT, 0);

    assertThat(meter.getMbps(DECLARED_MBPS)).isCloseTo(6, withinPercentage(5));
    assertThat(meter.getCautiousMbps()).isCloseTo(6, withinPercentage(5));
  }

  @Test
  void shouldNotBoundCapacityWhileHeadsAreSilent() {
    for (long endUs = nowUs + SECOND_US; nowUs < endUs; nowUs += TICK_US) {
      meter.addSample(nowUs, 0, 0, heads, servedShare);
    }

    assertThat(meter.getCautiousMbps()).isInfinite();
  }

  @Test
  void shouldLimitRecordsOnlyDuringFirstSeconds() {
    TowerMeter restarted = new TowerMeter();
    restarted.addSample(nowUs, 0, 0, List.of(), 1);
    assertThat(restarted.getRecordMbps()).isEqualTo(3);

    restarted.addSample(nowUs + 6 * SECOND_US, 0, 0, List.of(), 1);
    assertThat(restarted.getRecordMbps()).isGreaterThan(DECLARED_MBPS);
  }

  @Test
  void shouldReturnGraduallyToDeclaredCapacity() {
    runFor(3 * SECOND_US, HEAD_COUNT, 25);
    runFor(SECOND_US / 2, 0, 2);
    assertThat(meter.isCongested()).isFalse();
    assertThat(meter.getMbps(DECLARED_MBPS)).isBetween(25.0, 50.0);

    runFor(10 * SECOND_US, 0, 2);
    assertThat(meter.getMbps(DECLARED_MBPS)).isEqualTo(DECLARED_MBPS);
  }

  @Test
  void shouldReturnFromStarvationWithinTenSeconds() {
    runFor(3 * SECOND_US, HEAD_COUNT, 2);

    runFor(10 * SECOND_US, 0, 2);

    assertThat(meter.getMbps(DECLARED_MBPS)).isEqualTo(DECLARED_MBPS);
  }

  @Test
  void shouldNotMeasureStallAsCapacity() {
    runFor(3 * SECOND_US, HEAD_COUNT, 0);

    assertThat(meter.getMbps(DECLARED_MBPS)).isEqualTo(DECLARED_MBPS);
  }

  @Test
  void shouldNotMeasureDemandOfRemainingHeadsWhileMostAreSilent() {
    for (long endUs = nowUs + 2 * SECOND_US; nowUs < endUs; nowUs += TICK_US) {
      meter.addSample(nowUs, toBytes(0.2), toBytes(0.5), heads, servedShare);
    }

    assertThat(meter.isCongested()).isTrue();
    assertThat(meter.getMbps(DECLARED_MBPS)).isEqualTo(DECLARED_MBPS);
  }

  /** The heads' first heartbeats after the stall arrive in different ticks, each with 50 kB. */
  @Test
  void shouldNotMeasureEndOfStallAsCapacity() {
    runFor(3 * SECOND_US, HEAD_COUNT, 0);
    for (int laggingCount = HEAD_COUNT - 1; laggingCount >= 0; laggingCount--) {
      runFor(TICK_US, laggingCount, 20);
    }

    assertThat(meter.getMbps(DECLARED_MBPS)).isGreaterThanOrEqualTo(20);
  }

  /**
   * The first {@code laggingCount} heads confirm nothing newer than they have, or than 1.2 s ago.
   */
  private void runFor(long durationUs, int laggingCount, double confirmedMbps) {
    for (long endUs = nowUs + durationUs; nowUs < endUs; ) {
      nowUs += TICK_US;
      for (int index = 0; index < HEAD_COUNT; index++) {
        Session session = heads.get(index).session;
        int holdMs = index < laggingCount ? 1150 : 0;
        long confirmedAtUs = nowUs - 1000L * holdMs - session.roundTrip.getMinimumUs();
        TestHeads.receiveHeartbeat(
            nowUs,
            heads.get(index),
            new Heartbeat(
                nowUs, nowUs, confirmedAtUs, holdMs, 0, -1, 0, List.of(), List.of(), null));
      }
      meter.addSample(nowUs, toBytes(confirmedMbps), toBytes(sentMbps), heads, servedShare);
    }
  }

  private static long toBytes(double mbps) {
    return (long) (mbps * TICK_US / Byte.SIZE);
  }
}
