package org.gareplay.emulator.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.gareplay.emulator.channel.ChannelFixture.Delivery;
import org.gareplay.emulator.channel.ChannelFixture.Start;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MediumAccessTest {
  private final ChannelFixture fixture = new ChannelFixture();

  @Test
  void transmitsAfterHostLatencyAndDifsOnIdleMedium() {
    fixture.hostLatencyUs = 500;
    Channel channel = fixture.createChannel(0, 5);
    fixture.sendFrame(0, 100);
    assertThat(channel.getNextEventUs()).isEqualTo(600);
    fixture.runUntil(5000);

    assertThat(fixture.starts).extracting(Start::timeUs).containsExactly(634L);
    assertThat(fixture.deliveries).extracting(Delivery::timeUs).containsExactly(634L + 512);
    assertThat(channel.getQueuedFrameCount(0, 633)).isOne();
    assertThat(channel.getQueuedFrameCount(0, 634)).isZero();
    assertThat(channel.getNextEventUs()).isEqualTo(Long.MAX_VALUE);
  }

  /** The first frame ends at 546. At 47 m, its preamble is detected but its payload fails. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "DIFS after a decoded frame, 1, 5, 200, 34",
    "EIFS after a payload error, 1, 47.4, 200, 94",
    "post-transmission backoff, 0, 5, 546, 34"
  })
  void defersByInterframeSpaceAndBackoff(
      String description, int sender, double distanceM, int arrivalUs, int expectedSpaceUs) {
    fixture.createChannel(0, distanceM);
    Set<Long> gapsUs = new HashSet<>();
    for (long timeUs = 0; timeUs < 500_000; timeUs += 2500) {
      fixture.starts.clear();
      fixture.sendFrame(0, timeUs);
      fixture.runUntil(timeUs + arrivalUs);
      fixture.sendFrame(sender, timeUs + arrivalUs);
      fixture.runUntil(timeUs + 2500);
      gapsUs.add(fixture.starts.get(1).timeUs() - timeUs - 546);
    }

    assertThat(gapsUs)
        .as(description)
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(0, 15).mapToObj(slots -> expectedSpaceUs + 9 * slots).toList());
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 2"})
  void collidesOnlyWithinDetectionTime(int offsetUs, int expectedDecodedCount) {
    fixture.createChannel(-5, 5, 0);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, offsetUs);
    fixture.runUntil(5000);

    assertThat(fixture.getDeliveries(2)).hasSize(expectedDecodedCount);
  }

  /** The interferer arrives at -71 dBm, without a preamble. */
  @ParameterizedTest
  @CsvSource({"-82, 10034, 10169", "-62, 1034, 1034"})
  void defersToEnergyAboveBusyThreshold(double busyDbm, long minStartUs, long maxStartUs) {
    fixture.busyDbm = busyDbm;
    fixture.createChannel(0, 1).addInterferer(new Interferer(20, 0, 15, 10_000, 50_000, false));
    fixture.sendFrame(0, 1000);
    fixture.runUntil(20_000);

    assertThat(fixture.starts.get(0).timeUs()).isBetween(minStartUs, maxStartUs);
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "false, 0"})
  void interfererDefersOnlyWithCarrierSense(boolean carrierSense, int expectedDecodedCount) {
    fixture.createChannel(0, 10).addInterferer(new Interferer(12, 0, 15, 1000, 5000, carrierSense));
    fixture.sendFrame(0, 4800);
    fixture.runUntil(9000);

    assertThat(fixture.deliveries).hasSize(expectedDecodedCount);
  }

  @Test
  void resumesAfterContinuousInterfererIsRemoved() {
    Channel channel = fixture.createChannel(0, 5);
    int id = channel.addInterferer(new Interferer(1, 0, 20, 100_000, 100_000, false));
    fixture.sendFrame(0, 100);
    fixture.runUntil(250_100);
    assertThat(fixture.starts).isEmpty();

    channel.removeInterferer(id);
    fixture.runUntil(253_000);
    assertThat(fixture.getDecodedSenders(1)).containsExactly(0);
  }

  @Test
  void aggregatesConsecutiveFramesOfEqualRateAndPower() {
    fixture.widthMhz = 40;
    Channel channel = fixture.createChannel(0, 5);
    for (int count = 0; count < 3; count++) {
      fixture.sendFrame(0, 0);
    }
    fixture.sendFrame(0, 0, Rate.MBPS_24, 10);
    fixture.sendFrame(0, 0, Rate.MBPS_12, 10);
    fixture.runUntil(10_000);

    assertThat(channel.getTotals().transmissionCount()).isEqualTo(4);
    assertThat(fixture.deliveries).hasSize(5).extracting(Delivery::timeUs).startsWith(546L, 546L);
  }

  /** At 24 Mbit/s, a frame lasts 512 microseconds at 20 MHz, 268 at 40 and 144 at 80. */
  @ParameterizedTest
  @CsvSource({"40, true, false, 268", "80, true, false, 144", "80, false, true, 512"})
  void radioWithoutAggregationOrRateControlSendsSingleFrames(
      int widthMhz, boolean rateControl, boolean aggregation, long expectedDurationUs) {
    fixture.widthMhz = widthMhz;
    fixture.maxRate = Rate.MBPS_24;
    fixture.rateControl = rateControl;
    fixture.aggregation = aggregation;
    Channel channel = fixture.createChannel(0, 5);
    for (int count = 0; count < 4; count++) {
      fixture.sendFrame(0, 0);
    }
    fixture.runUntil(10_000);

    assertThat(channel.getTotals().transmissionCount()).isEqualTo(4);
    assertThat(channel.getUsage(0).transmitUs()).isEqualTo(4 * expectedDurationUs);
    assertThat(fixture.deliveries).hasSize(4);
  }

  @Test
  void enforcesRatePowerAndSizeLimits() {
    fixture.maxRate = Rate.MBPS_24;
    fixture.createChannel(0, 10);
    fixture.sendFrame(0, 0, Rate.MBPS_54, 30);
    fixture.runUntil(1000);

    assertThat(fixture.deliveries.get(0).timeUs()).isEqualTo(546);
    assertThat(fixture.deliveries.get(0).rssiDbm()).isCloseTo(-61.7f, within(0.02f));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new Frame(new byte[1473], 0, Rate.MBPS_6, 0))
        .withMessageContaining("1472");
  }

  @Test
  void dropsFramesBeyondQueueCapacity() {
    Channel channel = fixture.createChannel(0, 5);
    for (int count = 0; count < Channel.MAX_QUEUED_FRAMES + 3; count++) {
      fixture.sendFrame(0, 0);
    }
    fixture.runUntil(1_000_000);

    assertThat(channel.getTotals().queueDropCount()).isEqualTo(3);
    assertThat(fixture.deliveries).hasSize(Channel.MAX_QUEUED_FRAMES);
  }

  @Test
  void poweredOffPhoneLosesItsQueueAndReceivesNothing() {
    Channel channel = fixture.createChannel(0, 5);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(0, 0);
    fixture.runUntil(100);
    channel.setPowered(0, false);
    fixture.sendFrame(0, 100);
    fixture.sendFrame(1, 100);
    fixture.runUntil(5000);
    channel.setPowered(0, true);
    fixture.sendFrame(0, 5000);
    fixture.runUntil(10_000);

    assertThat(fixture.starts).extracting(Start::sender).containsExactly(0, 1, 0);
    assertThat(fixture.getDeliveries(0)).isEmpty();
  }

  @Test
  void cutTransmitterDrainsItsQueueSilently() {
    Channel channel = fixture.createChannel(0, 5);
    channel.setTransmitCut(0, true);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, 2000);
    fixture.runUntil(5000);

    assertThat(channel.getQueuedFrameCount(0, 5000)).isZero();
    assertThat(fixture.starts).extracting(Start::sender).containsExactly(1);
    assertThat(fixture.deliveries).extracting(Delivery::receiver).containsExactly(0);
  }

  @Test
  void cutReceiverNeitherDecodesNorDefers() {
    fixture.createChannel(0, 5).setReceiveCut(1, true);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, 100);
    fixture.sendFrame(0, 3000);
    fixture.runUntil(5000);

    assertThat(fixture.starts).extracting(Start::timeUs).containsExactly(34L, 134L, 3034L);
    assertThat(fixture.deliveries).isEmpty();
  }
}
