package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;

/** A head that is its own replacement must have video to send when its fault ends. */
class ReturningHeadTest {
  private static final int SCENE_BYTES = 400_000;

  private final TestNetwork network = new TestNetwork();

  private TestPhone startHead(int phoneCount) {
    network.enrolViewers(phoneCount);
    for (int count = 0; count < 3; count++) {
      streamSegment(SCENE_BYTES);
    }
    TestPhone head = network.listHeads().get(0);
    head.clearTraffic();
    return head;
  }

  private void streamSegment(int byteCount) {
    network.origin.publishSegment(
        network.origin.captureSegment(TestOrigin.LIVE_ID, byteCount, false));
    network.runFor(TestNetwork.SEGMENT_US);
  }

  /** Returns the payload that {@code head} has recoded without a stripe. */
  private static int countRecodedBytes(TestPhone head) {
    return head.listBroadcasts(FrameBody.Data.class).stream()
        .filter(frame -> frame.probe() == null)
        .mapToInt(FrameBody.Data::length)
        .sum();
  }

  @Test
  void shouldRepeatLiveVideoInQuietSceneWithoutStandby() {
    TestPhone head = startHead(1);
    streamSegment(SCENE_BYTES);
    assertThat(countRecodedBytes(head)).isZero();
    int byteCount =
        head.listBroadcasts(FrameBody.Data.class).stream().mapToInt(FrameBody.Data::length).sum();
    head.clearTraffic();

    streamSegment(SCENE_BYTES / 50);
    assertThat(countRecodedBytes(head)).isBetween(byteCount / 16, byteCount / 2);
  }

  @Test
  void shouldRepeatNothingInQuietSceneBesideStandbys() {
    TestPhone head = startHead(12);
    streamSegment(SCENE_BYTES / 50);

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
  void shouldRecodeAfterShortSuspension() {
    TestPhone head = startHead(12);
    head.running = false;
    network.runFor(120_000);
    head.running = true;
    network.runFor(SECOND_US / 4);

    assertThat(countRecodedBytes(head)).isPositive();
  }

  @Test
  void shouldRecodeExpiredVideoWhenReceiverReturnsInGapOfStream() {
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

    assertThat(countRecodedBytes(head)).isPositive();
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
