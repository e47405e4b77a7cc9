package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class EventLoopTest {
  @Test
  void timersRunInOrderOfTheirDueTimesAndNeverEarly() throws InterruptedException {
    record Firing(int delayMs, long elapsedNs) {}
    BlockingQueue<Firing> firings = new LinkedBlockingQueue<>();
    try (EventLoop loop = new EventLoop("test")) {
      loop.execute(
          () -> {
            long startNs = System.nanoTime();
            for (int delayMs : new int[] {30, 10, 20}) {
              loop.scheduleTask(
                  startNs + 1_000_000L * delayMs,
                  () -> firings.add(new Firing(delayMs, System.nanoTime() - startNs)));
            }
          });
      for (int delayMs : new int[] {10, 20, 30}) {
        Firing firing = firings.take();
        assertThat(firing.delayMs()).isEqualTo(delayMs);
        assertThat(firing.elapsedNs()).isGreaterThanOrEqualTo(1_000_000L * delayMs);
      }
    }
  }

  @Test
  void idleThreadStealsATimerThatIsDueBehindABlockedTask() throws Exception {
    CompletableFuture<Thread> blockedThread = new CompletableFuture<>();
    CompletableFuture<Thread> stealingThread = new CompletableFuture<>();
    try (EventLoop loop = new EventLoop("test", 2, Thread.NORM_PRIORITY)) {
      loop.execute(
          () -> {
            long nowNs = System.nanoTime();
            loop.scheduleTask(
                nowNs - 1,
                () -> {
                  blockedThread.complete(Thread.currentThread());
                  var unused = stealingThread.join();
                });
            loop.scheduleTask(nowNs, () -> stealingThread.complete(Thread.currentThread()));
          });
      assertThat(stealingThread.get()).isNotSameAs(blockedThread.get());
    }
  }
}
