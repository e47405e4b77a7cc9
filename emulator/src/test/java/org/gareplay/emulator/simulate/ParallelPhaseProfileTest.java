package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ParallelPhaseProfileTest {
  private static final long SECOND_NS = 1_000_000_000;

  @Test
  void shouldAttributeTheTailToTheLastTask() {
    List<String> kinds = new ArrayList<>(Collections.nCopies(9, "phones"));
    kinds.add("edge");
    ParallelPhaseProfile profile = new ParallelPhaseProfile(10, kinds);
    for (int index = 0; index < 9; index++) {
      profile.recordTask(index, 0, (index + 1) * SECOND_NS);
    }
    profile.recordTask(9, 0, 20 * SECOND_NS);
    profile.recordWindow(0);

    assertThat(profile.createSummary())
        .containsEntry("finished_p50_s", 5.0)
        .containsEntry("finished_p90_s", 9.0)
        .containsEntry("finished_last_s", 20.0)
        .containsEntry("busy_until_p90_s", 54.0)
        .containsEntry("busy_s_by_task", Map.of("phones", 45.0, "edge", 20.0))
        .containsEntry("tail_s_by_task", Map.of("phones", 0.0, "edge", 11.0));
  }
}
