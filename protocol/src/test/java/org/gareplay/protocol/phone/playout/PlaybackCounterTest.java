package org.gareplay.protocol.phone.playout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.tower.PlaybackReport;
import org.junit.jupiter.api.Test;

class PlaybackCounterTest {
  @Test
  void shouldReportEachStreamByItselfAfterSeveralSwitches() {
    PlaybackCounter counter = new PlaybackCounter();
    counter.addOutcome(1, Outcome.FULL, 10, 0);
    counter.addOutcome(2, Outcome.SKIPPED, 0, 0);
    counter.addOutcome(3, Outcome.FULL, 30, 0);

    assertThat(counter.takeReport(3)).isEqualTo(new PlaybackReport(3, 1, List.of(1, 0, 0, 0), 10));
    assertThat(counter.hasOtherStream(3)).isTrue();
    assertThat(counter.takeReport(3)).isEqualTo(new PlaybackReport(3, 2, List.of(0, 0, 0, 1), 0));
    assertThat(counter.hasOtherStream(3)).isFalse();
    assertThat(counter.takeReport(3)).isEqualTo(new PlaybackReport(3, List.of(1, 0, 0, 0), 30));
    assertThat(counter.takeReport(3).hasOutcomes()).isFalse();
  }

  @Test
  void shouldReportTheDelayOfPicturesAndEachPlayOnce() {
    PlaybackCounter counter = new PlaybackCounter();
    counter.addOutcome(1, Outcome.FULL, 10, 400);
    counter.addOutcome(1, Outcome.KEY_ONLY, 1, 2200);
    counter.addOutcome(1, Outcome.SKIPPED, 0, 9000);
    IntStream.rangeClosed(1, 9).forEach(counter::addClipPlay);

    PlaybackReport report = counter.takeReport(1);
    assertThat(report.delayMs()).isEqualTo(1300);
    assertThat(report.clipSequences()).containsExactly(1, 2, 3, 4, 5, 6, 7, 8);
    assertThat(counter.takeReport(1).clipSequences()).containsExactly(9);
    assertThat(counter.takeReport(1).isEmpty()).isTrue();
  }
}
