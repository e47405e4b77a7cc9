package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A head that returns from a fault gets the stripes that it missed, and sends no padding. */
class ReturningHeadTest {
  private static final int SCENE_BYTES = 400_000;

  private final TestNetwork network = new TestNetwork();

  private TestPhone startHead(int phoneCount) {
    network.enrolViewers(phoneCount);
    for (int count = 0; count < 3; count++) {
      network.streamSegment(SCENE_BYTES);
    }
    TestPhone head = network.listHeads().get(0);
    head.clearTraffic();
    return head;
  }

  /** Returns the payload that {@code head} has recoded without a stripe. */
  private static int countRecodedBytes(TestPhone head) {
    return head.listBroadcasts(FrameBody.Data.class).stream()
        .filter(frame -> frame.probe() == null)
        .mapToInt(FrameBody.Data::length)
        .sum();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void shouldRepeatNothingInQuietScene(int phoneCount) {
    TestPhone head = startHead(phoneCount);
    network.streamSegment(SCENE_BYTES / 50);

    assertThat(countRecodedBytes(head)).isZero();
  }

  @Test
  void shouldRepeatNothingAfterLastDeadline() {
    TestPhone head = startHead(1);
    network.runFor(SECOND_US / 2);
    head.clearTraffic();
    network.runFor(3 * SECOND_US);

    assertThat(countRecodedBytes(head)).isZero();
  }

  @Test
  void shouldRepeatNothingAfterShortSuspension() {
    TestPhone head = startHead(12);
    head.running = false;
    network.runFor(120_000);
    head.running = true;
    network.runFor(SECOND_US / 4);

    assertThat(countRecodedBytes(head)).isZero();
  }

  @Test
  void shouldNotRecodeExpiredVideoWhenReceiverReturnsInGapOfStream() {
    network.enrolViewers(2);
    network.runFor(3 * SECOND_US);
    network.startLiveSegment();
    network.runFor(2 * SECOND_US);
    TestPhone head = network.listHeads().get(0);
    head.receiveFilter = frame -> false;
    network.runFor(SECOND_US / 2);
    head.clearTraffic();
    head.receiveFilter = frame -> true;
    network.runFor(SECOND_US / 2);

    assertThat(countRecodedBytes(head)).isZero();
  }

  @Test
  void shouldResendStripesThatRestartedHeadMissed() {
    TestPhone head = startHead(1);
    head.running = false;
    network.runFor(13 * SECOND_US / 10);
    network.startLiveSegment();
    head.running = true;
    head.restartProcess();
    head.subscribeStream("live");
    head.clearTraffic();
    network.runFor(SECOND_US / 2);

    assertThat(head.listDownlink(DownlinkMessage.Stripe.class))
        .anyMatch(stripe -> stripe.live() && !stripe.optional() && stripe.quota() > 0);
  }
}
