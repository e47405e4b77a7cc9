package org.gareplay.emulator.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class HistoryPipelineTest {
  @Test
  void sink_receivesOnlyFlushedEventsInOrder() {
    List<Long> timesUs = new ArrayList<>();
    HistoryPipeline pipeline =
        new HistoryPipeline(event -> timesUs.add(event.timeUs()), ForkJoinPool.commonPool());

    for (long nowUs = 0; nowUs < 20_000; nowUs += 2) {
      pipeline.accept(new HistoryEvent.TowerCollapsed(nowUs + 11));
      pipeline.accept(new HistoryEvent.TowerCollapsed(nowUs));
      pipeline.flushBefore(nowUs + 2);
    }
    pipeline.awaitFlushes();

    assertThat(timesUs).hasSize(19_995).isSorted().endsWith(19_999L);
  }

  @Test
  void sinkException_reachesCaller() {
    UncheckedIOException failure = new UncheckedIOException(new IOException("disk full"));
    HistoryPipeline pipeline =
        new HistoryPipeline(
            event -> {
              throw failure;
            },
            ForkJoinPool.commonPool());
    pipeline.accept(new HistoryEvent.TowerCollapsed(0));
    pipeline.flushBefore(1);

    assertThatThrownBy(pipeline::awaitFlushes).isSameAs(failure);
  }
}
