package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.server.message.MatchClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MatchClockTest {
  private static final long OFFSET_US = 5_000_000;

  private final MatchClock clock = new MatchClock();

  @BeforeEach
  void addTightSample() {
    clock.addSample(0, 200, OFFSET_US + 100);
  }

  @Test
  void shouldMoveOnlyAsFarAsADelayedReplyProves() {
    clock.addSample(1000, 401_000, OFFSET_US + 401_000 + 2000);

    assertThat(clock.toMatchUs(401_000)).isEqualTo(OFFSET_US + 401_000 + 2000);
    assertThat(clock.getWitnessUs(401_000)).isEqualTo(MatchClock.UNKNOWN);
  }

  @Test
  void shouldStandStillInsteadOfRunningBackwards() {
    clock.addSample(1000, 1200, OFFSET_US + 1100 - 3000);

    assertThat(clock.toMatchUs(1200)).isEqualTo(OFFSET_US + 1200);
    assertThat(clock.toMatchUs(4200)).isEqualTo(OFFSET_US + 1200);
    assertThat(clock.toMatchUs(4201)).isEqualTo(OFFSET_US + 1201);
    assertThat(clock.getBackwardStepCount()).isZero();
  }

  @Test
  void shouldNotWitnessTheLeadOfAnEarlierEstimate() {
    MatchClock restarted = new MatchClock();
    restarted.addSample(0, 600_000, OFFSET_US + 599_900);
    restarted.addSample(610_000, 610_200, OFFSET_US + 610_100);

    assertThat(restarted.toMatchUs(610_200)).isGreaterThan(OFFSET_US + 800_000);
    assertThat(restarted.getWitnessUs(610_200)).isEqualTo(OFFSET_US + 610_100);
  }
}
