package org.gareplay.emulator.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WindowExecutorTest {
  @ParameterizedTest
  @CsvSource({"1, 10", "4, 3", "4, 101", "48, 101"})
  void runsEveryTaskOncePerBatch(int threadCount, int taskCount) {
    int[] runCounts = new int[taskCount];
    try (WindowExecutor executor = new WindowExecutor(threadCount)) {
      for (int batch = 0; batch < 500; batch++) {
        executor.runTasks(taskCount, index -> runCounts[index]++);
      }
    }

    assertThat(runCounts).containsOnly(500);
  }

  @Test
  void stealsTasksFromBlockedThread() {
    AtomicInteger completedCount = new AtomicInteger();
    CompletableFuture<Boolean> othersCompleted = new CompletableFuture<>();
    try (WindowExecutor executor = new WindowExecutor(2)) {
      executor.runTasks(
          10,
          index -> {
            if (index == 0) {
              othersCompleted.join();
            } else if (completedCount.incrementAndGet() == 9) {
              othersCompleted.complete(true);
            }
          });
    }

    assertThat(completedCount).hasValue(9);
  }

  @Test
  void finishTasks_waitsForEveryStartedBatch() {
    int[] runCountsByThread = new int[4];
    try (WindowExecutor executor = new WindowExecutor(runCountsByThread.length)) {
      for (int window = 1; window <= 500; window++) {
        executor.startTasks(7, (threadIndex, taskIndex) -> runCountsByThread[threadIndex]++);
        executor.startTasks(3, (threadIndex, taskIndex) -> runCountsByThread[threadIndex]++);
        executor.finishTasks();

        assertThat(IntStream.of(runCountsByThread).sum()).isEqualTo(10 * window);
      }
    }
  }

  @Test
  void backgroundJob_delaysNoBatch() {
    CompletableFuture<Boolean> batchFinished = new CompletableFuture<>();
    try (WindowExecutor executor = new WindowExecutor(2)) {
      CompletableFuture<Boolean> job =
          CompletableFuture.supplyAsync(batchFinished::join, executor.getBackgroundExecutor(0));
      executor.runTasks(10, index -> {});
      batchFinished.complete(true);

      assertThat(job.join()).isTrue();
    }
  }

  @Test
  void rethrowsTaskException() {
    try (WindowExecutor executor = new WindowExecutor(3)) {
      assertThatIllegalStateException()
          .isThrownBy(
              () ->
                  executor.runTasks(
                      9,
                      index -> {
                        if (index == 7) {
                          throw new IllegalStateException("task 7 failed");
                        }
                      }))
          .withMessage("task 7 failed");
    }
  }
}
