package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateDetectionTest extends HarnessFixture {
  @ParameterizedTest
  @CsvSource({"10, 0", "9, 1"})
  void unreplacedHeadIsAViolationOnlyIfACandidateRemains(
      int lostPhoneCount, int expectedViolationCount) throws IOException {
    startRun("");
    transmitAsHead(4, 0, 100);
    advanceTo(7);

    harness.applyAction(
        IntStream.range(0, lostPhoneCount).mapToObj(NodeId::ofPhone).toList(),
        new Action.Crash(false, true),
        5_000_000);

    assertThat(finishRun().json().at("/violation_counts/failover").asInt(-1))
        .isEqualTo(expectedViolationCount);
  }

  @Test
  void outputsBetweenACrashAndTheRestartAreNotInTheHistory() throws IOException {
    startRun("{'at_s': 5, 'duration_s': 1, 'action': 'crash'}");
    advanceTo(7);

    for (long timeUs : List.of(4_999_000L, 5_004_000L, 6_500_000L)) {
      int segment = (int) (timeUs / 200_000);
      harness.onPhoneOutput(
          new PhoneOutput.Played(timeUs, 0, "live", segment, Outcome.SKIPPED, 0, null, timeUs));
    }
    finishRun();

    assertThat(readEvents(HistoryEvent.Played.class))
        .extracting(HistoryEvent.Played::timeUs)
        .containsExactly(4_999_000L, 6_500_000L);
  }

  @Test
  void clockRunsUntilTheLastCandidateIsLostEvenIfThatIsDetectedFirst() throws IOException {
    startRun("");
    transmitAsHead(4, 0, 100);
    advanceTo(7);
    Action crash = new Action.Crash(false, true);

    harness.applyAction(List.of(NodeId.ofPhone(9)), crash, 6_500_000);
    harness.applyAction(IntStream.range(0, 9).mapToObj(NodeId::ofPhone).toList(), crash, 5_000_000);

    assertThat(finishRun().json().at("/violation_counts/failover").asInt(-1)).isEqualTo(1);
  }
}
