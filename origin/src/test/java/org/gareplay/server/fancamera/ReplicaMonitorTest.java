package org.gareplay.server.fancamera;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class ReplicaMonitorTest {
  private final ReplicaMonitor monitor = new ReplicaMonitor(1, 3);

  @Test
  void shouldTakeOverFromAPeerOnlyAfterSeveralSecondsAndWithSpaceOfItsOwn() {
    for (int second = 0; second < 4; second++) {
      assertThat(monitor.isDegraded(2)).isFalse();
      monitor.addSample(Set.of(0, 1));
    }
    assertThat(monitor.isDegraded(2)).isTrue();

    monitor.addSample(Set.of(0));
    assertThat(monitor.isDiskFull()).isTrue();
    assertThat(monitor.isDegraded(2)).isFalse();
  }

  @Test
  void shouldHandOverToTheNextHealthyPeer() {
    monitor.addSample(Set.of(0, 2));
    assertThat(monitor.findHealthyPeerId()).isEqualTo(2);
    monitor.addSample(Set.of(0, 1));
    assertThat(monitor.findHealthyPeerId()).isZero();
    monitor.addSample(Set.of(1));
    assertThat(monitor.findHealthyPeerId()).isEqualTo(-1);
  }
}
