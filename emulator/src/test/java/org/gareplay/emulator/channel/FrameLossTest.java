package org.gareplay.emulator.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.BitSet;
import java.util.List;
import org.gareplay.emulator.channel.ChannelFixture.Delivery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FrameLossTest {
  private final ChannelFixture fixture = new ChannelFixture();

  /** Sampling at 1 ms lengthens a 10 ms burst to 10.7 frames; independent losses give 1 / 0.7. */
  @ParameterizedTest
  @CsvSource({"10, 10.7", "0, 1.43"})
  void baseLossHasConfiguredShareAndBurstLength(double burstMs, double expectedBurstFrames) {
    int frameCount = 100_000;
    fixture.createChannel(0, 1).setBaseLoss(1, 0.3, burstMs);
    BitSet received = sendPeriodically(fixture, frameCount, 1);
    long burstCount = received.stream().filter(index -> !received.get(index + 1)).count();
    double lostCount = frameCount - received.cardinality();

    assertThat(lostCount / frameCount).isCloseTo(0.3, within(0.02));
    assertThat(lostCount / burstCount).isCloseTo(expectedBurstFrames, withinPercentage(7));
  }

  @Test
  void lossBurstsDoNotDependOnTraffic() {
    ChannelFixture sparseFixture = new ChannelFixture();
    fixture.createChannel(0, 1).setBaseLoss(1, 0.3, 10);
    sparseFixture.createChannel(0, 1).setBaseLoss(1, 0.3, 10);
    BitSet dense = sendPeriodically(fixture, 5000, 1);
    BitSet sparse = sendPeriodically(sparseFixture, 5000, 37);

    assertThat(sparse.stream().toArray())
        .isNotEmpty()
        .isEqualTo(dense.stream().filter(timeMs -> timeMs % 37 == 0).toArray());
  }

  @Test
  void corruptsCopiesAndLeavesOriginalIntact() {
    fixture.corruptShare = 0.2;
    fixture.createChannel(0, 1);
    sendPeriodically(fixture, 2000, 1);
    List<byte[]> corrupted =
        fixture.deliveries.stream()
            .map(Delivery::frame)
            .filter(frame -> frame.attachment() == null)
            .map(Frame::payload)
            .toList();

    assertThat(corrupted)
        .hasSizeBetween(340, 460)
        .doesNotContain(new byte[1400])
        .anyMatch(payload -> payload.length < 1400)
        .anyMatch(payload -> payload.length == 1400);
    assertThat(fixture.starts)
        .allSatisfy(start -> assertThat(start.frame().payload()).isEqualTo(new byte[1400]));
  }

  @Test
  void repeatsFramesImmediatelyAndLate() {
    fixture.duplicateShare = 1;
    fixture.lateShare = 1;
    Channel channel = fixture.createChannel(0, 1, 2);
    fixture.sendFrame(0, 0);
    fixture.runUntil(2_000_000);
    assertThat(fixture.getDeliveries(1)).extracting(Delivery::timeUs).containsExactly(546L, 546L);

    channel.setPowered(2, false);
    fixture.runUntil(6_001_000);
    assertThat(fixture.getDeliveries(1)).hasSize(3);
    assertThat(fixture.getDeliveries(2)).hasSize(2);
  }

  /** Returns the milliseconds in which a frame was delivered. */
  private static BitSet sendPeriodically(ChannelFixture target, int durationMs, int periodMs) {
    for (long timeMs = 0; timeMs < durationMs; timeMs += periodMs) {
      target.sendFrame(0, timeMs * 1000);
      target.runUntil(timeMs * 1000 + 1000);
    }
    BitSet received = new BitSet();
    target.deliveries.forEach(delivery -> received.set((int) (delivery.timeUs() / 1000)));
    return received;
  }
}
