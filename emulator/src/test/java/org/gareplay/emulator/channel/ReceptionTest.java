package org.gareplay.emulator.channel;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.Map;
import org.gareplay.emulator.channel.ChannelFixture.Delivery;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.CsvSource;

class ReceptionTest {
  private final ChannelFixture fixture = new ChannelFixture();

  @ParameterizedTest
  @CsvFileSource(resources = "/ns3/per_thresholds.csv", numLinesToSkip = 1)
  void errorCurveMatchesNs3(int rateMbps, int psduBytes, double snrDb) {
    int curveOffset = ErrorModel.getCurveOffset(Rate.findAtMost(rateMbps));
    double hazardPerUs = ErrorModel.getHazardPerUs(curveOffset, Decibels.toLinear(-snrDb));

    assertThat(1 - Math.exp(-hazardPerUs * 8 * psduBytes / rateMbps)).isCloseTo(0.1, within(0.006));
  }

  /** 15 dBm falls to -82 dBm at 47.5 m, and to -76 dBm at 29.9 m. */
  @ParameterizedTest
  @CsvSource({"20, 47, 48", "80, 29.5, 30.5"})
  void detectionThresholdRisesWithWidth(int widthMhz, double insideM, double outsideM) {
    Channel channel = fixture.createChannel(0, insideM, outsideM);
    fixture.widthMhz = widthMhz;
    channel.setSettings(fixture.createSettings());
    fixture.sendFrame(0, 0, Rate.MBPS_6, 15);
    fixture.runUntil(5000);

    assertThat(fixture.deliveries).extracting(Delivery::receiver).containsExactly(1);
  }

  @Test
  void selectsStrongestSimultaneousPreambleAndIsHalfDuplex() {
    fixture.createChannel(30, 2, 0);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, 3);
    fixture.runUntil(5000);

    assertThat(fixture.getDecodedSenders(2)).containsExactly(1);
    assertThat(fixture.deliveries).hasSize(1);
  }

  /** The second frame is 14.3 dB stronger, from a hidden sender. */
  @ParameterizedTest
  @CsvSource({"10, 1", "15, 0", ", 0"})
  void capturesOnlyAboveMargin(Double captureDb, int expectedDecodedCount) {
    fixture.captureDb = captureDb;
    fixture.createChannel(-45, 15, 0);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, 200, Rate.MBPS_6, 15);
    fixture.runUntil(5000);

    assertThat(fixture.getDecodedSenders(2)).hasSize(expectedDecodedCount).doesNotContain(0);
  }

  /** A second frame, 14.3 dB stronger, starts 10 microseconds into the header or after it. */
  @ParameterizedTest
  @CsvSource({"10, 10", "30, 512"})
  void headerErrorReleasesReceiver(int offsetUs, long expectedReceiveUs) {
    Channel channel = fixture.createChannel(-45, 15, 0);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, offsetUs);
    fixture.runUntil(5000);

    assertThat(channel.getUsage(2).receiveUs()).isEqualTo(expectedReceiveUs);
  }

  /** Each distant sender arrives 12 dB below the noise. */
  @ParameterizedTest
  @CsvSource({"1, 1", "150, 0"})
  void sumsInterferenceFromUndetectableSenders(int distantCount, int expectedDecodedCount) {
    double[] xM = new double[2 + distantCount];
    Arrays.fill(xM, 300);
    xM[0] = 0;
    xM[1] = -30;
    fixture.createChannel(xM);
    fixture.sendFrame(1, 0);
    for (int sender = 2; sender < xM.length; sender++) {
      fixture.sendFrame(sender, 100);
    }
    fixture.runUntil(5000);

    assertThat(fixture.getDeliveries(0)).hasSize(expectedDecodedCount);
  }

  /** The payload spans 54 to 546; two equal interferers span 100 to 300 and 290 to 490. */
  @Test
  void multipliesSuccessRatesOfConstantSinrIntervals() {
    Channel channel = fixture.createChannel(-30, 0);
    int frameCount = 8000;
    fixture.sendFrame(0, 0);
    for (long startUs : new long[] {100, 290}) {
      fixture.runUntil(startUs);
      channel.addInterferer(new Interferer(100, 0, 15, 200, 1000, false));
    }
    for (long timeUs = 1000; timeUs < frameCount * 1000L; timeUs += 1000) {
      fixture.sendFrame(0, timeUs);
      fixture.runUntil(timeUs + 1000);
    }

    double expectedShare =
        computeSuccessRate(0, 102) * computeSuccessRate(1, 380) * computeSuccessRate(2, 10);
    assertThat(expectedShare).isBetween(0.1, 0.9);
    assertThat((double) fixture.deliveries.size() / frameCount)
        .isCloseTo(expectedShare, within(0.025));
  }

  /** The aggregate spans 34 to 546. */
  @ParameterizedTest
  @CsvSource({"40, 100, 0", "40, 400, 0", "40, 600, 2", "80, 100, 0", "80, 480, 0", "80, 600, 4"})
  void burstDestroysEveryFrameOfAggregate(int widthMhz, long burstStartUs, int expectedCount) {
    fixture.widthMhz = widthMhz;
    Channel channel = fixture.createChannel(0, 10);
    for (int count = 0; count < widthMhz / 20; count++) {
      fixture.sendFrame(0, 0);
    }
    fixture.runUntil(burstStartUs);
    channel.addInterferer(new Interferer(12, 0, 15, 50, 100_000, false));
    fixture.runUntil(5000);

    assertThat(fixture.deliveries).hasSize(expectedCount).allMatch(each -> each.timeUs() == 546);
    assertThat(channel.getTotals().collisionCount()).isEqualTo(widthMhz / 20 - expectedCount);
  }

  /** At 20.5 m, noise destroys some aggregates; at 5 m, only base loss does. */
  @ParameterizedTest
  @CsvSource({"20.5, 0, 0", "5, 0.3, 0", "5, 0.3, 0.2"})
  void framesOfAggregateArriveTogetherOrNotAtAll(double distanceM, double loss, double burstMs) {
    fixture.widthMhz = 80;
    fixture.createChannel(0, distanceM).setBaseLoss(1, loss, burstMs);
    int transmissionCount = 4000;
    for (long timeUs = 0; timeUs < transmissionCount * 1000L; timeUs += 1000) {
      for (int count = 0; count < 4; count++) {
        fixture.sendFrame(0, timeUs, Rate.MBPS_36, 15);
      }
      fixture.runUntil(timeUs + 1000);
    }

    Map<Long, Long> frameCountsByMs =
        fixture.deliveries.stream().collect(groupingBy(each -> each.timeUs() / 1000, counting()));
    double snr = Math.pow(10, (15 - 46.7 + 94) / 10) / Math.pow(distanceM, 3) / 4;
    double bitErrorRate = ErrorModel.computeBitErrorRate(Rate.MBPS_36, snr);
    double expectedShare = (1 - loss) * Math.pow(1 - bitErrorRate, 8 * 4 * (1400 + 64));
    assertThat(expectedShare).isBetween(0.1, 0.9);
    assertThat(frameCountsByMs.values()).containsOnly(4L);
    assertThat((double) frameCountsByMs.size() / transmissionCount)
        .isCloseTo(expectedShare, within(0.03));
  }

  /** Only phone 2 counts: phone 3 has total base loss, and phone 4 is beyond 25 m. */
  @Test
  void countsCollisionsAmongNearReceptionsThatWouldSucceedAlone() {
    Channel channel = fixture.createChannel(-24, 24, 0, 0, 54);
    channel.setBaseLoss(3, 1, 10);
    fixture.sendFrame(0, 0);
    fixture.sendFrame(1, 100);
    fixture.sendFrame(1, 3000);
    fixture.sendFrame(1, 6000, Rate.MBPS_54, 9);
    fixture.runUntil(10_000);

    assertThat(channel.getTotals()).isEqualTo(new ChannelTotals(4, 4, 5600, 0, 0, 2, 3, 2));
  }

  @Test
  void countsOverlappingAirtimeOnceAndControlProRata() {
    Channel channel = fixture.createChannel(-30, 30, 0);
    channel.send(0, 0, new Frame(new byte[1400], 350, Rate.MBPS_24, 15));
    channel.send(1, 200, new Frame(new byte[1400], 1400, Rate.MBPS_24, 15));
    fixture.runUntil(5000);

    assertThat(channel.getUsage(0)).isEqualTo(new RadioUsage(512, 0, 0, 0));
    assertThat(channel.getUsage(2)).isEqualTo(new RadioUsage(0, 512, 712, 128 + 512));
  }

  private static double computeSuccessRate(int interfererCount, int durationUs) {
    double powerAt1MMw = Math.pow(10, (15 - 46.7) / 10);
    double interferenceMw = Math.pow(10, -9.4) + interfererCount * powerAt1MMw / Math.pow(100, 3);
    double sinr = powerAt1MMw / Math.pow(30, 3) / interferenceMw;
    return Math.pow(1 - ErrorModel.computeBitErrorRate(Rate.MBPS_24, sinr), 24.0 * durationUs);
  }
}
