package org.gareplay.emulator.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.stat.correlation.PearsonsCorrelation;
import org.gareplay.emulator.channel.ChannelFixture.Delivery;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PropagationTest {
  private static final double RSSI_AT_1_M_DBM = 15 - 46.7;

  private final ChannelFixture fixture = new ChannelFixture();

  @ParameterizedTest
  @ValueSource(doubles = {1.6, 2, 2.5, 2.7, 3, 4})
  void followsLogDistanceLaw(double exponent) {
    fixture.pathLossExponent = exponent;
    fixture.createChannel(0, 0.2, 10);

    assertThat(measureGainsDb(0, 0))
        .containsExactly(new double[] {0, -10 * exponent}, within(0.03));
  }

  @Test
  void wallAttenuatesOnlyLinksThatCrossIt() {
    fixture.walls = List.of(new Wall(5, -1, 5, 1, 12));
    Channel channel = fixture.createChannel(0, -10, 10);
    assertThat(measureGainsDb(0, 0)).containsExactly(new double[] {-30, -42}, within(0.03));

    channel.setPosition(2, 8, 6);
    assertThat(measureGainsDb(0, 1000)).containsExactly(new double[] {-30, -30}, within(0.03));
  }

  @Test
  void consecutiveFramesOfOneSenderFollowEachChangeOfTheLink() {
    Channel channel = fixture.createChannel(0, 1);
    int[] powersDbm = {15, 15, 5, 5, 5};
    for (int index = 0; index < powersDbm.length; index++) {
      if (index == 3) {
        channel.setPosition(1, 10, 0);
      }
      fixture.sendFrame(0, 3000L * index, Rate.MBPS_6, powersDbm[index]);
      fixture.runUntil(3000L * (index + 1));
    }
    fixture.runUntil(20_000);

    assertThat(
            fixture.deliveries.stream()
                .mapToDouble(delivery -> delivery.rssiDbm() - RSSI_AT_1_M_DBM)
                .toArray())
        .containsExactly(new double[] {0, 0, -10, -40, -40}, within(0.03));
  }

  @Test
  void shadowingIsFixedSymmetricAndIndependentPerLink() {
    fixture.shadowingDb = 4;
    fixture.createChannel(new double[10_000]);
    double[] first = measureGainsDb(0, 0);
    double[] second = measureGainsDb(1, 1000);

    assertThat(StatUtils.mean(first)).isCloseTo(0, within(0.15));
    assertThat(Math.sqrt(StatUtils.variance(first))).isCloseTo(4, within(0.15));
    assertThat(second[0]).isEqualTo(first[0]);
    assertThat(new PearsonsCorrelation().correlation(first, second)).isCloseTo(0, within(0.04));
    assertThat(measureGainsDb(0, 1_000_000)).isEqualTo(first);
  }

  @Test
  void fadingIsRicianAndChangesOncePerCoherenceTime() {
    fixture.ricianKDb = 6.0;
    fixture.createChannel(new double[10_000]);
    double[] first = measureGainsDb(0, 0);
    double[] gains = Arrays.stream(first).map(Decibels::toLinear).toArray();
    double kFactor = Decibels.toLinear(6);

    assertThat(StatUtils.mean(gains)).isCloseTo(1, within(0.025));
    assertThat(StatUtils.variance(gains))
        .isCloseTo((1 + 2 * kFactor) / Math.pow(1 + kFactor, 2), within(0.025));
    assertThat(measureGainsDb(1, 1000)[0]).isEqualTo(first[0]);
    assertThat(measureGainsDb(0, 49_000)).isEqualTo(first);
    assertThat(new PearsonsCorrelation().correlation(first, measureGainsDb(0, 50_000)))
        .isCloseTo(0, within(0.04));
  }

  /** Returns each receiver's gain relative to 1 m, in receiver order. */
  private double[] measureGainsDb(int sender, long timeUs) {
    fixture.deliveries.clear();
    fixture.sendFrame(sender, timeUs);
    fixture.runUntil(timeUs + 1000);
    return fixture.deliveries.stream()
        .mapToDouble(Delivery::rssiDbm)
        .map(rssiDbm -> rssiDbm - RSSI_AT_1_M_DBM)
        .toArray();
  }
}
