package org.gareplay.client.runtime;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread that runs tasks and due timers in one FIFO order, so that neither starves the other.
 * It waits with {@link LockSupport#parkNanos}, because a selector's 1 ms resolution is as long as a
 * radio turn.
 */
public final class EventLoop implements Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);

  private record Timer(long dueNs, Runnable task) {}

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((left, right) -> Long.signum(left.dueNs - right.dueNs));
  private final Thread thread;
  private volatile boolean parked;
  private volatile boolean closed;

  public EventLoop(String name) {
    thread = Threads.startDaemon(name, this::runLoop);
  }

  boolean isCurrentThread() {
    return Thread.currentThread() == thread;
  }

  void lowerPriority() {
    thread.setPriority(Thread.MIN_PRIORITY);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (parked) {
      parked = false;
      LockSupport.unpark(thread);
    }
  }

  /** Runs {@code task} once {@link System#nanoTime} reaches {@code dueNs}. */
  public void scheduleTask(long dueNs, Runnable task) {
    if (isCurrentThread()) {
      timers.add(new Timer(dueNs, task));
    } else {
      execute(() -> scheduleTask(dueNs, task));
    }
  }

  /** Stops the thread after its current task, and discards the others. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  private void runLoop() {
    while (!closed) {
      Timer timer = timers.peek();
      long delayNs = timer == null ? Long.MAX_VALUE : timer.dueNs - System.nanoTime();
      if (delayNs <= 0) {
        tasks.add(timers.remove().task);
        continue;
      }
      Runnable task = tasks.poll();
      if (task != null) {
        runTask(task);
        continue;
      }
      parked = true;
      if (tasks.isEmpty()) {
        LockSupport.parkNanos(delayNs);
      }
      parked = false;
    }
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOGGER.error("event loop task failed", e);
    }
  }
}
