package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class InputQueueTest {
  private static final int TASK_COUNT = 10_000;

  private final EventLoop loop = EventLoops.createEventLoop("consumer");
  private final InputQueue inputs = new InputQueue(loop);

  /** Confined to the loop until {@link #awaitTasks} returns. */
  private final List<Integer> completedIndexes = new ArrayList<>();

  @AfterEach
  void stopThread() {
    EventLoops.stopEventLoop(loop);
  }

  @Test
  void runsTimerBeforeBacklogAndKeepsOrder() throws Exception {
    CompletableFuture<Integer> countAtTimer = new CompletableFuture<>();
    loop.submit(
            () -> {
              for (int index = 0; index < TASK_COUNT; index++) {
                Integer completedIndex = index;
                inputs.execute(() -> completedIndexes.add(completedIndex));
              }
              var unused =
                  loop.schedule(
                      () -> countAtTimer.complete(completedIndexes.size()),
                      0,
                      TimeUnit.NANOSECONDS);
            })
        .get();
    awaitTasks();

    assertThat(countAtTimer.get()).isLessThan(TASK_COUNT / 10);
    assertThat(completedIndexes).isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
  }

  @Test
  void continuesAfterFailedTask() throws Exception {
    loop.submit(
            () -> {
              inputs.execute(
                  () -> {
                    throw new IllegalStateException("expected by the test");
                  });
              inputs.execute(() -> completedIndexes.add(1));
            })
        .get();
    awaitTasks();

    assertThat(completedIndexes).containsExactly(1);
  }

  private void awaitTasks() {
    CompletableFuture.runAsync(() -> {}, inputs).join();
  }
}
