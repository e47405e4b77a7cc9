package org.gareplay.protocol.phone.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProtocolClockTest {
  /** The origin's clock minus the phone's. */
  private static final long OFFSET_US = 1_800_000_000_000_000L;

  private final ProtocolClock clock = new ProtocolClock();
  private long nowUs = 5_000_000;

  @Test
  void shouldCombineFastestUplinkAndFastestDownlink() {
    addRoundTrip(2000, 80_000, OFFSET_US);
    addRoundTrip(90_000, 2000, OFFSET_US);

    assertThat(getErrorUs()).isCloseTo(0, within(100L));
  }

  @ParameterizedTest
  @CsvSource({"0, 100000", "100000, 0", "25000, 25000", "100000, 800000"})
  void shouldNeverEstimateDeadlineLateOnAsymmetricLink(long uplinkUs, long downlinkUs) {
    addRoundTrip(uplinkUs, downlinkUs, OFFSET_US);
    long deadlineUs = nowUs + SEGMENT_US;

    assertThat(clock.getEarliestLocalUs((deadlineUs + OFFSET_US) / 1000))
        .isBetween(deadlineUs - uplinkUs - downlinkUs, deadlineUs);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_000_000, 3_000_000})
  void shouldFollowStepOfServerClock(long stepUs) {
    addRoundTrip(10_000, 10_000, OFFSET_US);
    addRoundTrip(10_000, 10_000, OFFSET_US + stepUs);

    assertThat(getErrorUs()).isCloseTo(stepUs, within(100L));
  }

  @ParameterizedTest
  @ValueSource(ints = {-80, 80})
  void shouldTrackOscillatorDrift(int driftPpm) {
    long driftUs = 0;
    for (int count = 0; count < 600; count++) {
      nowUs += SECOND_US - 20_000;
      driftUs += driftPpm;
      addRoundTrip(10_000, 10_000, OFFSET_US + driftUs);
    }

    assertThat(getErrorUs()).isCloseTo(driftUs, within(500L));
  }

  @Test
  void shouldUseNewestSignedTimeWithoutRoundTrip() {
    clock.addSignedTime(nowUs, (nowUs + OFFSET_US) / 1000 - 50, true);
    clock.addSignedTime(nowUs, (nowUs + OFFSET_US) / 1000 - 60_000, true);

    assertThat(clock.isConfirmed()).isFalse();
    assertThat(clock.getEarliestTimeUs(nowUs)).isEqualTo(nowUs + OFFSET_US - 50_000);
    assertThat(clock.getEarliestLocalUs((nowUs + OFFSET_US) / 1000))
        .isBetween(nowUs - SECOND_US, nowUs);
  }

  @Test
  void shouldNotMoveDeadlinesByAnswerThatWaitedInPausedEdge() {
    addRoundTrip(5 * SECOND_US, 20_000, OFFSET_US);

    assertThat(clock.isConfirmed()).isFalse();
    assertThat(clock.getEarliestLocalUs((nowUs + OFFSET_US) / 1000))
        .isBetween(nowUs - SECOND_US / 2, nowUs);
  }

  @ParameterizedTest
  @CsvSource({"false, 5, false", "true, 2, false", "true, 3, true"})
  void shouldBeConfirmedOnlyByThreeTimelinesInRealTime(
      boolean timeline, int count, boolean expected) {
    for (int index = 0; index < count; index++) {
      nowUs += SECOND_US;
      clock.addSignedTime(nowUs, (nowUs + OFFSET_US) / 1000, timeline);
    }

    assertThat(clock.isConfirmed()).isEqualTo(expected);
  }

  @Test
  void shouldNotMoveDeadlineByWholeShortPlayoutDelay() {
    clock.setPlayoutDelayMs(400);
    addRoundTrip(380_000, 20_000, OFFSET_US);

    assertThat(clock.getEarliestLocalUs((nowUs + OFFSET_US) / 1000))
        .isBetween(nowUs - 300_000, nowUs);
  }

  @Test
  void shouldFollowSignedJumpOfMatchTime() {
    addRoundTrip(10_000, 10_000, OFFSET_US);
    clock.addSignedTime(nowUs, (nowUs + OFFSET_US) / 1000 + 600_000, true);

    assertThat(clock.getEarliestTimeUs(nowUs)).isEqualTo(nowUs + OFFSET_US + 600 * SECOND_US);
  }

  @ParameterizedTest
  @CsvSource({"100000, 300000", "300000, 100000", "280000, 290000"})
  void shouldAlignWithHeadsWhateverOwnDelaysAndSendJitter(long uplinkUs, long downlinkUs) {
    addRoundTrip(uplinkUs, downlinkUs, OFFSET_US);
    overhearClocks(10_000, -102_000, -110_000, -180_000, -140_000);

    assertThat(getTurnErrorUs()).isCloseTo(-110_000, within(1000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {-300_000, 300_000})
  void shouldIgnoreOneFalseClockAmongHeads(int errorUs) {
    addRoundTrip(10_000, 10_000, OFFSET_US);
    overhearClocks(1, -10_000, errorUs, -10_000, -10_000);

    assertThat(getTurnErrorUs()).isCloseTo(-10_000, within(1000L));
  }

  @ParameterizedTest
  @ValueSource(ints = {-300_000, 300_000})
  void shouldBoundShiftAndKeepDeadlinesWhenAllOverheardClocksAreFalse(int errorUs) {
    addRoundTrip(25_000, 25_000, OFFSET_US);
    long expectedLocalUs = clock.getEarliestLocalUs(OFFSET_US / 1000);
    overhearClocks(1, errorUs, errorUs, errorUs, errorUs, errorUs);

    assertThat(getTurnErrorUs()).isBetween(-50_000L, 0L);
    assertThat(clock.getEarliestLocalUs(OFFSET_US / 1000)).isEqualTo(expectedLocalUs);
  }

  @Test
  void shouldFollowOnlyHeadInRange() {
    addRoundTrip(150_000, 150_000, OFFSET_US);
    overhearClocks(1, -110_000);

    assertThat(getTurnErrorUs()).isCloseTo(-110_000, within(100L));
  }

  @Test
  void shouldPassOnOnlyClockThatTwoSendersShow() {
    addRoundTrip(25_000, 25_000, OFFSET_US);
    overhearClocks(1, -1000, -22_000);

    assertThat(clock.getFrameClockUs(nowUs) - (int) (nowUs + OFFSET_US))
        .isCloseTo(-22_000, within(100));
  }

  private void addRoundTrip(long uplinkUs, long downlinkUs, long offsetUs) {
    long sentAtUs = nowUs;
    nowUs += uplinkUs + downlinkUs;
    clock.addRoundTrip(sentAtUs, nowUs, sentAtUs + uplinkUs + offsetUs);
  }

  /** Receives frames for 2 s; the clock of sender {@code i} is off by {@code errorsUs[i]}. */
  private void overhearClocks(int jitterUs, int... errorsUs) {
    Random random = new Random(1);
    for (int count = 0; count < 100; count++) {
      nowUs += 20_000;
      for (int senderId = 0; senderId < errorsUs.length; senderId++) {
        clock.addOverheardClock(
            nowUs,
            senderId,
            (int) (nowUs + OFFSET_US + errorsUs[senderId] - random.nextInt(jitterUs)));
      }
    }
  }

  private long getErrorUs() {
    return clock.getTowerTimeUs(nowUs) - nowUs - OFFSET_US;
  }

  private long getTurnErrorUs() {
    return clock.getTimeUs(nowUs) - nowUs - OFFSET_US;
  }
}
