package org.gareplay.emulator.history;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * A {@link ReorderBuffer} that runs, with its sink, in batches on an executor. At most one batch
 * runs at a time. A later call rethrows the sink's exception. Only one thread may call it.
 */
public final class HistoryPipeline implements Consumer<HistoryEvent> {
  private static final int MIN_BATCH_EVENT_COUNT = 1024;

  /** With this many events queued, {@link #flushBefore} waits for the running batch. */
  private static final int MAX_BATCH_EVENT_COUNT = 500_000;

  /** The events that were added between two flushes, and the time of the second. */
  private record Flush(List<HistoryEvent> events, long beforeUs) {}

  private final ReorderBuffer buffer;
  private final Executor executor;
  private final List<HistoryEvent> events = new ArrayList<>();
  private List<Flush> flushes = new ArrayList<>();
  private int queuedEventCount;
  private CompletableFuture<?> runningBatch = CompletableFuture.completedFuture(null);

  public HistoryPipeline(Consumer<HistoryEvent> sink, Executor executor) {
    this.buffer = new ReorderBuffer(sink);
    this.executor = executor;
  }

  @Override
  public void accept(HistoryEvent event) {
    events.add(event);
  }

  /** Queues a {@link ReorderBuffer#flushBefore}. */
  public void flushBefore(long timeUs) {
    queuedEventCount += events.size();
    flushes.add(new Flush(List.copyOf(events), timeUs));
    events.clear();
    if (queuedEventCount + flushes.size() >= MIN_BATCH_EVENT_COUNT
        && (runningBatch.isDone() || queuedEventCount >= MAX_BATCH_EVENT_COUNT)) {
      startBatch();
    }
  }

  /** Waits until the sink has received the events of all flushes. */
  public void awaitFlushes() {
    startBatch();
    awaitBatch();
  }

  private void startBatch() {
    awaitBatch();
    List<Flush> batch = flushes;
    flushes = new ArrayList<>();
    queuedEventCount = 0;
    runningBatch = CompletableFuture.runAsync(() -> batch.forEach(this::runFlush), executor);
  }

  private void runFlush(Flush flush) {
    flush.events().forEach(buffer);
    buffer.flushBefore(flush.beforeUs());
  }

  private void awaitBatch() {
    try {
      runningBatch.join();
    } catch (CompletionException e) {
      // The exception is reported once, and the history ends at it.
      runningBatch = CompletableFuture.completedFuture(null);
      flushes.clear();
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
