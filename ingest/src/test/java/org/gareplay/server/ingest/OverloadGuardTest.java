package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadGuardTest {
  private static final long TIMESTAMP_STEP_US = 40_000;
  private static final long DECODING_US = 2000;

  @ParameterizedTest
  @CsvSource({
    "40000,38000,100,100",
    "40040,10000,100,100",
    "40000,48000,75,82",
    "40000,158000,22,26",
    "50000,10000,90,99"
  })
  void boundsDelayAndSkipsLittleElse(
      long captureStepUs, long encodingUs, int minPercent, int maxPercent) {
    OverloadGuard guard = new OverloadGuard(Duration.ofSeconds(3));
    long nowUs = 0;
    int encodedCount = 0;
    for (int index = 0; index < 10_000; index++) {
      long captureUs = index * captureStepUs;
      nowUs = Math.max(nowUs, captureUs) + DECODING_US;
      if (guard.admitPicture(nowUs, index * TIMESTAMP_STEP_US)) {
        assertThat(nowUs - captureUs).isLessThan(4_000_000);
        nowUs += encodingUs;
        encodedCount++;
      }
    }
    assertThat(encodedCount).isBetween(100 * minPercent, 100 * maxPercent);
  }

  @Test
  void skipsNothingAfterAPauseThatExceedsAShortInputTimeout() {
    OverloadGuard guard = new OverloadGuard(Duration.ofSeconds(1));
    long nowUs = 0;
    for (int index = 0; index < 100; index++) {
      nowUs = Math.max(nowUs, index * TIMESTAMP_STEP_US) + (index == 1 ? 2_000_000 : DECODING_US);

      assertThat(guard.admitPicture(nowUs, index * TIMESTAMP_STEP_US)).isTrue();
    }
  }
}
