package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.radio.Turn;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TurnTest {
  private static final Turn TURN = new Turn(20_000, 5000, 4999);

  @ParameterizedTest
  @CsvSource({"0, 5000", "5000, 5000", "9998, 5000", "9999, 25000", "-14000, -15000", "-1, 5000"})
  void shouldFindCurrentOrNextWindow(long timeUs, long expectedStartUs) {
    assertThat(TURN.getStartUs(timeUs)).isEqualTo(expectedStartUs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void shouldDivideWindowWithoutOverlap(int partCount) {
    int endUs = TURN.offsetUs();
    for (int index = 0; index < partCount; index++) {
      Turn part = TURN.getPart(index, partCount);
      assertThat(part.offsetUs()).isBetween(endUs, endUs + 1);
      endUs = part.offsetUs() + part.lengthUs();
    }
    assertThat(endUs).isBetween(9998, 9999);
  }
}
