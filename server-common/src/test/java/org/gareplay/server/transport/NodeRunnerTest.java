package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeRunnerTest {
  @TempDir Path directory;

  @Test
  void shouldRunADueTimerAfterOneOfManyRequests() throws IOException {
    try (NodeRunner runner = new NodeRunner("test", directory, () -> 0)) {
      AtomicInteger requestCount = new AtomicInteger();
      CompletableFuture<Integer> countAtTimer = new CompletableFuture<>();
      runner.submitEvent(
          nowUs -> {
            for (int index = 0; index < 100; index++) {
              runner.submitRequest(requestUs -> requestCount.incrementAndGet());
            }
            var unused =
                runner
                    .getLoop()
                    .schedule(() -> countAtTimer.complete(requestCount.get()), 0, TimeUnit.SECONDS);
          });

      assertThat(countAtTimer.join()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void shouldStopAfterAnyFailureOfASync() throws IOException {
    try (NodeRunner runner = new NodeRunner("test", directory, () -> 0)) {
      runner.getDisk().beginSync();
      // A closed disk rejects the sync's tasks, which is not an I/O error.
      runner.getDisk().close();
      runner.requestSync(0, nowUs -> {});

      assertThat(runner.getTermination().handle((result, failure) -> failure != null))
          .succeedsWithin(Duration.ofSeconds(60))
          .isEqualTo(true);
    }
  }
}
