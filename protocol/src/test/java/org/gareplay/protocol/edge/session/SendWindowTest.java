package org.gareplay.protocol.edge.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.gareplay.protocol.edge.roster.TestHeads;
import org.gareplay.protocol.radio.RadioProfile;
import org.junit.jupiter.api.Test;

/** The link's round trip is 50 ms, so the window covers an interval of 450 ms. */
class SendWindowTest {
  private static final long ROUND_TRIP_US = 50_000;
  private static final long INTERVAL_US = 450_000;

  private final SendWindow window = new SendWindow();
  private final Session session = TestHeads.createHead(0).session;
  private long nowUs = SECOND_US;

  /** Sends {@code byteCount} bytes that are confirmed after {@code delayUs}. */
  private long transferBytes(int byteCount, long delayUs, boolean queued) {
    long sentAtUs = nowUs;
    window.addTransfer(sentAtUs, session, byteCount);
    nowUs += delayUs;
    TestHeads.confirmMessages(nowUs, session, sentAtUs);
    return window.updateWindow(nowUs, queued);
  }

  private long countUnconfirmedBytes() {
    return window.countUnconfirmedBytes(other -> true);
  }

  @Test
  void shouldAssume600KbpsUntilMeasured() {
    window.addTransfer(nowUs, session, 1);
    assertThat(window.getLimitBytes()).isEqualTo(600_000 / 8 * INTERVAL_US / SECOND_US);
  }

  @Test
  void shouldUseAnAssumedCapacityOnlyUntilAQueueMeasuresIt() {
    window.assumeCapacity(8000);
    transferBytes(20_000, ROUND_TRIP_US, false);
    assertThat(window.getLimitBytes()).isEqualTo(8_000_000 / 8 * INTERVAL_US / SECOND_US);

    transferBytes(20_000, ROUND_TRIP_US, true);
    assertThat(window.getLimitBytes()).isEqualTo(40_000);
  }

  @Test
  void shouldCountBytesUntilTheirSessionConfirmsThem() {
    Session other = TestHeads.createSession(1);
    window.addTransfer(nowUs, session, 1000);
    window.addTransfer(nowUs, other, 200);
    window.addTransfer(nowUs + 1, session, 30);
    nowUs += ROUND_TRIP_US;
    assertThat(window.updateWindow(nowUs, false)).isZero();

    TestHeads.confirmMessages(nowUs, session, nowUs - ROUND_TRIP_US);
    assertThat(window.updateWindow(nowUs, false)).isEqualTo(1000);
    assertThat(window.updateWindow(nowUs, false)).isZero();
    assertThat(countUnconfirmedBytes()).isEqualTo(230);
    assertThat(window.countUnconfirmedBytes(other::equals)).isEqualTo(200);
  }

  @Test
  void shouldGrowToTheBytesConfirmedWithinOneInterval() {
    for (int index = 0; index < 20; index++) {
      transferBytes(50_000, 100_000, false);
    }
    assertThat(window.getLimitBytes()).isEqualTo(5 * 50_000);
  }

  @Test
  void shouldKeepItsLimitInAQuietScene() {
    transferBytes(200_000, ROUND_TRIP_US, false);
    nowUs += 10 * SECOND_US;
    transferBytes(1000, ROUND_TRIP_US, false);
    assertThat(window.getLimitBytes()).isEqualTo(200_000);
  }

  @Test
  void shouldFallToTheCurrentRateBehindAQueue() {
    transferBytes(200_000, ROUND_TRIP_US, false);
    nowUs += SECOND_US;
    transferBytes(10_000, ROUND_TRIP_US, true);
    assertThat(window.getLimitBytes()).isEqualTo(10_000);
  }

  @Test
  void shouldCreditOnlyOneIntervalOfASlowTransfer() {
    assertThat(transferBytes(400_000, 8 * INTERVAL_US, false)).isEqualTo(400_000);
    assertThat(window.getLimitBytes()).isEqualTo(50_000);

    nowUs += SECOND_US;
    transferBytes(10_000, ROUND_TRIP_US, true);
    assertThat(window.getLimitBytes()).isEqualTo(10_000);
  }

  @Test
  void shouldKeepFourFramesOnABlockedLink() {
    window.addTransfer(nowUs, session, 1000);
    window.updateWindow(nowUs + SECOND_US, true);
    assertThat(window.getLimitBytes()).isEqualTo(4 * RadioProfile.MAX_FRAME_BYTES);
  }

  @Test
  void shouldForgetAnUnconfirmedTransferAfterSixSecondsWithoutCredit() {
    window.addTransfer(nowUs, session, 500_000);
    long limitBytes = window.getLimitBytes();
    window.updateWindow(nowUs + 6 * SECOND_US, false);
    assertThat(countUnconfirmedBytes()).isEqualTo(500_000);

    assertThat(window.updateWindow(nowUs + 6 * SECOND_US + 1, false)).isZero();
    assertThat(countUnconfirmedBytes()).isZero();
    assertThat(window.getLimitBytes()).isEqualTo(limitBytes);
  }
}
