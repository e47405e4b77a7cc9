package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.tower.ClusterSchedule;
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
    ClusterSchedule schedule = new ClusterSchedule(4, 5000, List.of(1), Rate.MBPS_18, 15, 0, 0);
    int endUs = 5000;
    for (int index = 0; index < partCount; index++) {
      Turn part = schedule.listTurns(index, partCount).get(0);
      assertThat(part.offsetUs()).isBetween(endUs, endUs + 1);
      endUs = part.offsetUs() + part.lengthUs();
    }
    assertThat(endUs).isBetween(9999, 10_000);
  }
}
