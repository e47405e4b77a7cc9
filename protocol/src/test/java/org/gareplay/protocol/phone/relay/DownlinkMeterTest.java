package org.gareplay.protocol.phone.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;

class DownlinkMeterTest {
  private final DownlinkMeter meter = new DownlinkMeter();
  private long nowUs;

  @Test
  void shouldForgetLowRateWhileBurstsAreTooSmallToMeasure() {
    receiveBursts(10, 20);
    assertThat(meter.getKbps()).isBetween(180, 220);

    receiveBursts(20, 1);
    assertThat(meter.getKbps()).isGreaterThan(4000);

    receiveBursts(2, 20);
    assertThat(meter.getKbps()).isBetween(180, 220);
  }

  @Test
  void shouldRiseSlowlyAboveRateThatWasMeasuredAgain() {
    receiveBursts(10, 20);
    receiveBursts(8, 1);
    receiveBursts(2, 20);
    receiveBursts(20, 1);

    assertThat(meter.getKbps()).isBetween(220, 400);
  }

  @Test
  void shouldKeepRateAcrossPauseWithoutVideo() {
    receiveBursts(10, 20);
    receiveBursts(1, 1);
    nowUs += 60_000_000;

    receiveBursts(2, 1);

    assertThat(meter.getKbps()).isBetween(180, 220);
  }

  /** An overloaded tower slows the bursts, and the edge withholds video between them. */
  @Test
  void shouldForgetRateThatWasMeasuredTwiceInOneOverload() {
    receiveBursts(10, 20);
    receiveBursts(1, 1);
    nowUs += 4_000_000;
    receiveBursts(2, 20);

    receiveBursts(20, 1);

    assertThat(meter.getKbps()).isGreaterThan(4000);
  }

  @Test
  void shouldForgetRateThatRefutedARiseDuringAShortOverload() {
    receiveBursts(1, 20);
    receiveBursts(5, 1);
    receiveBursts(1, 20);

    receiveBursts(20, 1);

    assertThat(meter.getKbps()).isGreaterThan(1000);
  }

  /** Receives one burst per second, of stripes of 1,000 bytes that arrive at 200 kbit/s. */
  private void receiveBursts(int burstCount, int stripeCount) {
    for (int burst = 0; burst < burstCount; burst++) {
      nowUs += 1_000_000;
      for (int index = 0; index < stripeCount; index++) {
        meter.addStripe(
            nowUs + 40_000L * index,
            new DownlinkMessage.Stripe(1, nowUs, true, 1, List.of(new byte[1000])));
      }
    }
  }
}
