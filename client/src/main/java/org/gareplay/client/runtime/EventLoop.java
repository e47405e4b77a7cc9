package org.gareplay.client.runtime;

import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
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
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((left, right) -> Long.signum(left.dueNs - right.dueNs));
  private final long tickOriginNs = ThreadLocalRandom.current().nextInt();
  private final Thread thread;
  private volatile boolean parked;
  private volatile boolean closed;

  /** Creates a loop with one thread, whose tasks never overlap. */
  public EventLoop(String name) {
    this(name, Thread.NORM_PRIORITY);
  }

  @SuppressWarnings("ThreadPriorityCheck") // Priority affects only latency.
  EventLoop(String name, int priority) {
    thread = new Thread(this::runLoop, "gareplay-" + name);
    thread.setDaemon(true);
    thread.setPriority(priority);
    thread.start();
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

  boolean isCurrentThread() {
    return Thread.currentThread() == thread;
  }

  /**
   * Returns the time from {@code nowNs} to the next tick. Periodic tasks of one loop thereby share
   * a wakeup, while different loops wake at different times.
   */
  long getTickDelayNs(long nowNs, long intervalNs) {
    return intervalNs - Math.floorMod(nowNs - tickOriginNs, intervalNs);
  }

  private void runLoop() {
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

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOGGER.error("event loop task failed", e);
    }
  }
}
