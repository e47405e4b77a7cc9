package org.gareplay.emulator.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;

class ImpairmentTest {
  /** 15 dBm minus the path loss over 10 m. */
  private static final double RSSI_AT_10_M_DBM = -61.7;

  private final ChannelFixture fixture = new ChannelFixture();

  @Test
  void bodyLossesOfBothEndsAndBiasesAddUp() {
    Channel channel = fixture.createChannel(0, 10);
    channel.setImpairments(0, new RadioImpairments(2, 1.5, 20, 0));
    channel.setImpairments(1, new RadioImpairments(3, 20, -6, 0));
    assertRssi(15, RSSI_AT_10_M_DBM - 2 + 1.5 - 3 - 6);
  }

  @Test
  void rssiBiasDoesNotChangeReception() {
    fixture.createChannel(0, 10).setImpairments(1, new RadioImpairments(0, 0, -50, 0));
    assertRssi(15, RSSI_AT_10_M_DBM - 50);
  }

  @Test
  void heightAddsToTheDistance() {
    fixture.createChannel(0, 6).setHeight(0, 8);
    assertRssi(15, RSSI_AT_10_M_DBM);
  }

  @Test
  void withoutPowerControl_framesLeaveAtMaximumPower() {
    fixture.powerControl = false;
    assertThat(fixture.createChannel(0, 10).getRadioProfile().powerControl()).isFalse();
    assertRssi(-10, RSSI_AT_10_M_DBM);
  }

  @Test
  void withoutRssi_framesArriveUnmeasured() {
    fixture.rssi = false;
    assertThat(fixture.createChannel(0, 10).getRadioProfile().rssi()).isFalse();
    fixture.sendFrame(0, 0);
    fixture.runUntil(2000);
    assertThat(fixture.getDeliveries(1).get(0).rssiDbm()).isNaN();
  }

  @Test
  void sendJitterIsUniformAndKeepsTheOrder() {
    fixture.createChannel(0, 10).setImpairments(0, new RadioImpairments(0, 0, 0, 10));
    for (int index = 0; index < 400; index++) {
      fixture.sendFrame(0, index * 20_000L, Rate.MBPS_24, 15);
      fixture.sendFrame(0, index * 20_000L, Rate.MBPS_24, 14);
      fixture.runUntil((index + 1) * 20_000L);
    }
    List<Long> delaysUs = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      ChannelFixture.Start first = fixture.starts.get(2 * index);
      assertThat(first.frame().powerDbm()).isEqualTo(15);
      delaysUs.add(first.timeUs() - index * 20_000L - Station.DIFS_US);
    }
    assertThat(delaysUs).allSatisfy(delayUs -> assertThat(delayUs).isBetween(0L, 10_000L));
    assertThat(delaysUs.stream().mapToLong(Long::longValue).average().orElseThrow())
        .isCloseTo(5000, within(500.0));
  }

  @Test
  void scanningRadioReceivesNothingAndSendsAfterwards() {
    Channel channel = fixture.createChannel(0, 10);
    fixture.sendFrame(0, 0);
    fixture.runUntil(10);
    channel.setScanning(0, true);
    fixture.sendFrame(0, 10);
    fixture.sendFrame(1, 10);
    fixture.runUntil(100_000);
    channel.setScanning(0, false);
    fixture.runUntil(110_000);
    assertThat(fixture.starts).extracting(ChannelFixture.Start::sender).containsExactly(1, 0, 0);
    assertThat(fixture.starts.get(1).timeUs()).isEqualTo(100_000 + Station.DIFS_US);
    assertThat(fixture.getDeliveries(0)).isEmpty();
  }

  @Test
  void rangeAccountsForBodyLossAndWalls() {
    fixture.walls = List.of(new Wall(-5, -1, -5, 1, 30));
    Channel channel = fixture.createChannel(0, 45, 50, -10, 44);
    channel.setImpairments(4, new RadioImpairments(3, 0, 0, 0));
    assertThat(IntStream.rangeClosed(1, 4).filter(phone -> channel.isInRange(0, phone)))
        .containsExactly(1);
  }

  private void assertRssi(int powerDbm, double expectedDbm) {
    fixture.sendFrame(0, 0, Rate.MBPS_6, powerDbm);
    fixture.runUntil(5000);
    assertThat((double) fixture.getDeliveries(1).get(0).rssiDbm())
        .isCloseTo(expectedDbm, within(0.05));
  }
}
