package org.gareplay.player;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Delivers the segments {@code first..end - 1} in real time, the first one at once. */
final class TestCamera implements AutoCloseable {
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ScheduledFuture<?> task;

  TestCamera(int segmentMs, int first, int end, IntConsumer deliverSegment) {
    AtomicInteger next = new AtomicInteger(first);
    Runnable deliverNext =
        () -> {
          if (next.get() < end) {
            deliverSegment.accept(next.getAndIncrement());
          }
        };
    task = timer.scheduleAtFixedRate(deliverNext, 0, segmentMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    boolean running = task.cancel(false);
    timer.shutdown();
    assert running : "the delivery of a segment failed";
  }
}
