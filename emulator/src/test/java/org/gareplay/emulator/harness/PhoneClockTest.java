package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PhoneClockTest {
  @ParameterizedTest
  @ValueSource(doubles = {-500, -50, 0, 37.5, 500})
  void timerConversion_isNeverEarlyAndNeverLate(double driftPpm) {
    PhoneClock clock = new PhoneClock(-400_000, driftPpm);
    long startUs = clock.readLocalUs(0);
    for (long localUs = startUs + 10; localUs < startUs + 3_600_000_000L; localUs += 999_983) {
      long trueUs = clock.toTrueUs(localUs);
      assertThat(clock.readLocalUs(trueUs - 1)).isLessThan(localUs);
      assertThat(clock.readLocalUs(trueUs)).isGreaterThanOrEqualTo(localUs);
    }
    assertThat(clock.readLocalUs(4_000_000_000L) - startUs - 4e9)
        .isBetween(4000 * driftPpm - 1, 4000 * driftPpm + 1);
  }

  @Test
  void backwardStep_stallsClock() {
    PhoneClock clock = new PhoneClock(0, 0);
    long readingUs = clock.readLocalUs(5000);
    clock.setError(5000, -1000, 0);
    assertThat(clock.readLocalUs(5500)).isEqualTo(readingUs);
    assertThat(clock.readLocalUs(6200)).isEqualTo(readingUs + 200);
  }
}
