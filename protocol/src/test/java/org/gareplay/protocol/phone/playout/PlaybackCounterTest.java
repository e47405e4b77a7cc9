package org.gareplay.protocol.phone.playout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.tower.PlaybackReport;
import org.junit.jupiter.api.Test;

class PlaybackCounterTest {
  @Test
  void shouldReportEachStreamByItselfAfterSeveralSwitches() {
    PlaybackCounter counter = new PlaybackCounter();
    counter.addOutcome(1, Outcome.FULL, 10);
    counter.addOutcome(2, Outcome.SKIPPED, 0);
    counter.addOutcome(3, Outcome.FULL, 30);

    assertThat(counter.takeReport(3)).isEqualTo(new PlaybackReport(3, 1, List.of(1, 0, 0, 0), 10));
    assertThat(counter.hasOtherStream(3)).isTrue();
    assertThat(counter.takeReport(3)).isEqualTo(new PlaybackReport(3, 2, List.of(0, 0, 0, 1), 0));
    assertThat(counter.hasOtherStream(3)).isFalse();
    assertThat(counter.takeReport(3)).isEqualTo(new PlaybackReport(3, List.of(1, 0, 0, 0), 30));
    assertThat(counter.takeReport(3).hasOutcomes()).isFalse();
  }
}
