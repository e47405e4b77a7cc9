package org.gareplay.server.transport;

import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks in order on an event loop, which serves its own sockets and timers between batches.
 * Netty runs queued tasks for up to a second before it polls again, so a backlog of phones'
 * messages would delay the origin's video, and make the edge appear stale. See
 * journal/crowd-load.md.
 */
final class InputQueue implements Executor {
  /** About 1 ms of phones' messages. */
  private static final int DEFAULT_BATCH_SIZE = 128;

  private final EventLoop loop;
  private final int batchSize;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean batchPending = new AtomicBoolean();

  InputQueue(EventLoop loop) {
    this(loop, DEFAULT_BATCH_SIZE);
  }

  InputQueue(EventLoop loop, int batchSize) {
    this.loop = loop;
    this.batchSize = batchSize;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (batchPending.compareAndSet(false, true)) {
      try {
        loop.execute(this::runBatch);
      } catch (RejectedExecutionException expected) {
        // The loop has shut down, and the I/O threads follow it.
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The scheduled task only submits another.
  private void runBatch() {
    try {
      Runnable task;
      for (int count = 0; count < batchSize && (task = tasks.poll()) != null; count++) {
        task.run();
      }
    } finally {
      batchPending.set(false);
      if (!tasks.isEmpty() && batchPending.compareAndSet(false, true)) {
        // Unlike a submitted task, a scheduled one waits for the next poll.
        loop.schedule(() -> loop.execute(this::runBatch), 0, TimeUnit.NANOSECONDS);
      }
    }
  }
}
