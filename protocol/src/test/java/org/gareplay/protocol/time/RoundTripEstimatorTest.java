package org.gareplay.protocol.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class RoundTripEstimatorTest {
  private final RoundTripEstimator estimator = new RoundTripEstimator();

  private void addSamples(int count, long roundTripUs) {
    for (int index = 0; index < count; index++) {
      estimator.addSample(roundTripUs);
    }
  }

  @Test
  void shouldStartAsRfc6298Specifies() {
    assertThat(estimator.getTimeoutUs()).isCloseTo(1_000_000, within(2L));
    estimator.addSample(100_000);
    assertThat(estimator.getTimeoutUs()).isEqualTo(300_000);
  }

  @Test
  void shouldFollowLastingRiseButHardlyOneStall() {
    addSamples(50, 60_000);
    estimator.addSample(5_000_000);
    assertThat(estimator.getTimeoutUs()).isLessThan(300_000);

    addSamples(50, 800_000);
    assertThat(estimator.getTimeoutUs()).isBetween(800_000L, 900_000L);
    assertThat(estimator.getMinimumUs()).isLessThan(200_000);
  }
}
