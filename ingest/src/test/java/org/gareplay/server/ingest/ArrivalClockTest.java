package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArrivalClockTest {
  @ParameterizedTest
  @CsvSource({"30,30", "25,25", "10,30", "60,15"})
  void followsTheCameraThroughJitterAndAChangeOfRate(int firstRate, int secondRate) {
    ArrivalClock clock = new ArrivalClock();
    Random random = new Random(1);
    long captureUs = 0;
    while (captureUs < 100_000_000) {
      long arrivalUs = Math.max(200_000, captureUs) + random.nextInt(5000);
      assertThat(clock.addPicture(arrivalUs) - captureUs).isBetween(-500_000L, 210_000L);
      captureUs += 1_000_000 / (captureUs < 50_000_000 ? firstRate : secondRate);
    }
    assertThat(clock.getFramesPerSecond()).isEqualTo(firstRate);
  }
}
