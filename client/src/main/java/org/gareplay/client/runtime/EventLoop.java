package org.gareplay.client.runtime;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks and due timers in one FIFO order, so that neither starves the other. It waits with
 * {@link LockSupport#parkNanos}, because a selector's 1 ms resolution is as long as a radio turn.
 */
public final class EventLoop implements Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);

  private record Timer(long dueNs, Runnable task) {}

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Worker[] workers;
  private volatile boolean closed;

  /** Creates a loop with one thread, whose tasks never overlap. */
  public EventLoop(String name) {
    this(name, 1, Thread.NORM_PRIORITY);
  }

  /** Creates a loop whose threads share its tasks. */
  @SuppressWarnings("ThreadPriorityCheck") // Priority affects only latency.
  EventLoop(String name, int threadCount, int priority) {
    workers = new Worker[threadCount];
    Arrays.setAll(workers, index -> new Worker("gareplay-" + name));
    for (Worker worker : workers) {
      worker.setDaemon(true);
      worker.setPriority(priority);
      worker.start();
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    for (Worker worker : workers) {
      if (worker.parked) {
        worker.parked = false;
        LockSupport.unpark(worker);
        return;
      }
    }
  }

  /** Runs {@code task} once {@link System#nanoTime} reaches {@code dueNs}. */
  public void scheduleTask(long dueNs, Runnable task) {
    if (isCurrentThread()) {
      ((Worker) Thread.currentThread()).timers.add(new Timer(dueNs, task));
    } else {
      execute(() -> scheduleTask(dueNs, task));
    }
  }

  /** Stops the threads after their current tasks, and discards the others. */
  @Override
  public void close() {
    closed = true;
    Arrays.stream(workers).forEach(LockSupport::unpark);
  }

  boolean isCurrentThread() {
    return Thread.currentThread() instanceof Worker worker && worker.getLoop() == this;
  }

  private final class Worker extends Thread {
    final PriorityQueue<Timer> timers =
        new PriorityQueue<>((left, right) -> Long.signum(left.dueNs - right.dueNs));
    volatile boolean parked;

    Worker(String name) {
      super(name);
    }

    EventLoop getLoop() {
      return EventLoop.this;
    }

    @Override
    public void run() {
      while (!closed) {
        long nowNs = System.nanoTime();
        while (!timers.isEmpty() && timers.element().dueNs - nowNs <= 0) {
          tasks.add(timers.remove().task);
        }
        Runnable task = tasks.poll();
        if (task != null) {
          runTask(task);
          continue;
        }
        parked = true;
        if (tasks.isEmpty()) {
          LockSupport.parkNanos(timers.isEmpty() ? Long.MAX_VALUE : timers.element().dueNs - nowNs);
        }
        parked = false;
      }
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
