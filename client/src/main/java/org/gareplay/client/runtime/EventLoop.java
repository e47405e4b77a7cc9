package org.gareplay.client.runtime;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks and due timers in one FIFO order, so that neither starves the other. It waits with
 * {@link LockSupport#parkNanos}, because a selector's 1 ms resolution is as long as a radio turn.
 *
 * <p>With several threads, a timer stays on the thread that set it, whose cache holds its data,
 * unless that thread falls behind another.
 */
public final class EventLoop implements Executor, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(EventLoop.class);
  private static final long TICK_INTERVAL_NS = 4_000_000;

  /** A thread steals a task that has been due for this much longer than its own next one. */
  private static final long STEALING_THRESHOLD_NS = 3_000_000;

  private record Task(long dueNs, Runnable action) {}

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
    Worker worker = drawWorker();
    worker.dueTasks.add(new Task(System.nanoTime(), task));
    if (worker.parked) {
      worker.parked = false;
      LockSupport.unpark(worker);
    }
  }

  /** Runs {@code task} once {@link System#nanoTime} reaches {@code dueNs}. */
  public void scheduleTask(long dueNs, Runnable task) {
    if (isCurrentThread()) {
      ((Worker) Thread.currentThread()).timers.add(new Task(dueNs, task));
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

  /**
   * Returns the time to the next tick of the current thread, or 0 outside the loop. Periodic tasks
   * of one thread thereby share a wakeup, while different threads wake at different times.
   */
  long getTickDelayNs(long nowNs) {
    if (!isCurrentThread()) {
      return 0;
    }
    long originNs = ((Worker) Thread.currentThread()).tickOriginNs;
    return TICK_INTERVAL_NS - Math.floorMod(nowNs - originNs, TICK_INTERVAL_NS);
  }

  private Worker drawWorker() {
    return workers[ThreadLocalRandom.current().nextInt(workers.length)];
  }

  private final class Worker extends Thread {
    final PriorityQueue<Task> timers =
        new PriorityQueue<>((left, right) -> Long.signum(left.dueNs - right.dueNs));
    final Queue<Task> dueTasks = new ConcurrentLinkedQueue<>();
    final long tickOriginNs = ThreadLocalRandom.current().nextInt();
    volatile boolean parked;

    Worker(String name) {
      super(name);
    }

    EventLoop getLoop() {
      return EventLoop.this;
    }

    @Override
    public void run() {
      long maxParkNs = workers.length == 1 ? Long.MAX_VALUE : TICK_INTERVAL_NS;
      while (!closed) {
        long nowNs = System.nanoTime();
        while (!timers.isEmpty() && timers.element().dueNs - nowNs <= 0) {
          dueTasks.add(timers.remove());
        }
        Task task = pollTask(nowNs);
        if (task != null) {
          runTask(task.action);
          continue;
        }
        parked = true;
        if (dueTasks.isEmpty()) {
          LockSupport.parkNanos(
              timers.isEmpty() ? maxParkNs : Math.min(maxParkNs, timers.element().dueNs - nowNs));
        }
        parked = false;
      }
    }

    /** An idle thread inspects all others, a late one a random other, and a punctual one none. */
    private @Nullable Task pollTask(long nowNs) {
      Worker source = this;
      if (dueTasks.isEmpty()) {
        for (Worker worker : workers) {
          source = selectLaterWorker(source, worker, nowNs);
        }
      } else if (getLagNs(nowNs) > STEALING_THRESHOLD_NS) {
        source = selectLaterWorker(source, drawWorker(), nowNs);
      }
      return source.dueTasks.poll();
    }

    long getLagNs(long nowNs) {
      Task next = dueTasks.peek();
      return next == null ? 0 : nowNs - next.dueNs;
    }
  }

  private static Worker selectLaterWorker(Worker preferred, Worker other, long nowNs) {
    return other.getLagNs(nowNs) - preferred.getLagNs(nowNs) > STEALING_THRESHOLD_NS
        ? other
        : preferred;
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      LOGGER.error("event loop task failed", e);
    }
  }
}
