package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadGuardTest {
  private static final long PICTURE_US = 40_000;

  @ParameterizedTest
  @CsvSource({"40000,10000,10000", "50000,7900,8100", "160000,2400,2600"})
  void boundsDelayAndSkipsOnlyWhatEncodersCannotTake(long encodingUs, int minCount, int maxCount) {
    OverloadGuard guard = new OverloadGuard(Duration.ofSeconds(3));
    long nowUs = 0;
    int encodedCount = 0;
    for (long captureUs = 0; captureUs < 10_000 * PICTURE_US; captureUs += PICTURE_US) {
      nowUs = Math.max(nowUs, captureUs);
      if (guard.admitPicture(captureUs)) {
        assertThat(nowUs - captureUs).isLessThanOrEqualTo(3_000_000);
        guard.addEncodingTime(encodingUs);
        nowUs += encodingUs;
        encodedCount++;
      }
    }
    assertThat(encodedCount).isBetween(minCount, maxCount);
  }
}
