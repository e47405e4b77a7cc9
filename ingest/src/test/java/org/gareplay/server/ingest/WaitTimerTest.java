package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class WaitTimerTest {
  private static final long SECOND_NS = 1_000_000_000;

  private long nowNs;
  private final WaitTimer timer = new WaitTimer(() -> nowNs);

  @Test
  void timesOutOnASilentSource() {
    assertThatThrownBy(() -> timer.awaitResult(this::awaitNothing, 3 * SECOND_NS))
        .isInstanceOf(TimeoutException.class);
    assertThat(nowNs).isEqualTo(3 * SECOND_NS);
  }

  @Test
  void doesNotCountAPauseOfTheProcess() throws Exception {
    WaitTimer.TimedWait<String> wait =
        timeoutNs -> {
          nowNs += nowNs == 0 ? 4 * SECOND_NS : 0;
          return nowNs > 5 * SECOND_NS ? "picture" : awaitNothing(timeoutNs);
        };

    assertThat(timer.awaitResult(wait, 3 * SECOND_NS)).isEqualTo("picture");
    assertThat(timer.getTotalNs()).isLessThan(3 * SECOND_NS / 2);
  }

  private String awaitNothing(long timeoutNs) throws TimeoutException {
    nowNs += timeoutNs;
    throw new TimeoutException();
  }
}
