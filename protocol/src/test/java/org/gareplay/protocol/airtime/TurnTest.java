package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.SpareAirtime;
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
  @CsvSource({"0, 5000", "9999, 12000", "12999, 12000", "13000, 25000"})
  void shouldFindEarliestOfSeveralTurns(long timeUs, long expectedStartUs) {
    assertThat(Turn.findStartUs(List.of(new Turn(20_000, 12_000, 1000), TURN), timeUs))
        .isEqualTo(expectedStartUs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void shouldGiveEachTurnOfOwnedSlotsToExactlyOneHead(int headCount) {
    ClusterSchedule schedule =
        new ClusterSchedule(
            4, 5000, List.of(1, 2), Rate.MBPS_18, 15, 0, 48, SpareAirtime.UNLIMITED);
    List<Turn> turns =
        IntStream.range(0, headCount)
            .boxed()
            .flatMap(position -> schedule.listTurns(position, headCount).stream())
            .toList();

    for (int timeUs = 0; timeUs < 2 * schedule.getCycleUs(); timeUs++) {
      long nowUs = timeUs;
      boolean owned =
          schedule.slots().contains(timeUs / schedule.getTurnUs() % schedule.slotCount());
      assertThat(turns.stream().filter(turn -> turn.getStartUs(nowUs) <= nowUs).count())
          .isEqualTo(owned ? 1 : 0);
    }
  }
}
