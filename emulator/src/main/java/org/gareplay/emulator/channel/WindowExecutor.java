package org.gareplay.emulator.channel;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs thousands of short parallel batches per second, such as the partitions of a window.
 *
 * <p>Each thread starts on the same range of task indexes in every batch, which keeps that range's
 * state in its cache, and then steals from the other ranges. A batch ends when its tasks are done,
 * not when all threads have arrived, so a descheduled thread that holds no task delays nothing.
 */
public final class WindowExecutor implements AutoCloseable {
  /** How long an idle thread spins before it parks. */
  private static final long SPIN_NS = 100_000;

  /** The distance between cursors, in ints, that avoids false sharing. */
  private static final int CURSOR_STRIDE = 16;

  private final int threadCount;
  private final Thread[] workers;

  /** By index of {@link #workers}. */
  private final List<Queue<Runnable>> backgroundJobs = new ArrayList<>();

  private volatile Batch batch;
  private volatile boolean isClosed;

  /** Creates an executor of {@code threadCount} threads, the calling thread included. */
  public WindowExecutor(int threadCount) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be at least 1, got " + threadCount);
    }
    this.threadCount = threadCount;
    this.batch = new Batch(0, index -> {});
    this.workers = new Thread[threadCount - 1];
    for (int index = 0; index < workers.length; index++) {
      int threadIndex = index + 1;
      backgroundJobs.add(new ConcurrentLinkedQueue<>());
      workers[index] = new Thread(() -> runWorker(threadIndex), "window-worker-" + threadIndex);
      workers[index].setDaemon(true);
    }
    for (Thread worker : workers) {
      worker.start();
    }
  }

  /**
   * Runs {@code task} for each index below {@code taskCount} and waits for all of them. The
   * caller's earlier writes are visible to the tasks, and theirs to the caller. Rethrows a task's
   * exception.
   */
  public void runTasks(int taskCount, IntConsumer task) {
    if (threadCount == 1 || taskCount <= 1) {
      for (int index = 0; index < taskCount; index++) {
        task.accept(index);
      }
      return;
    }
    Batch current = new Batch(taskCount, task);
    batch = current;
    unparkChildren(0);
    current.runTasks(0);
    long idleSinceNs = System.nanoTime();
    while (current.remainingCount.get() > 0) {
      spinOrPark(idleSinceNs);
    }
    Throwable failure = current.failure.get();
    if (failure instanceof Error error) {
      throw error;
    } else if (failure != null) {
      throw (RuntimeException) failure;
    }
  }

  /**
   * Returns an executor whose jobs run on one worker, which takes no task meanwhile, or at once if
   * there is no worker. A further thread would instead preempt a worker that holds a task, and
   * delay its batch. Each {@code index} selects another worker, as far as there are enough.
   */
  public Executor getBackgroundExecutor(int index) {
    if (workers.length == 0) {
      return Runnable::run;
    }
    int workerIndex = Math.floorMod(-1 - index, workers.length);
    return job -> {
      backgroundJobs.get(workerIndex).add(job);
      LockSupport.unpark(workers[workerIndex]);
    };
  }

  @Override
  public void close() {
    isClosed = true;
    for (Thread worker : workers) {
      LockSupport.unpark(worker);
    }
  }

  private void runWorker(int threadIndex) {
    Queue<Runnable> jobs = backgroundJobs.get(threadIndex - 1);
    Batch finished = null;
    long idleSinceNs = System.nanoTime();
    while (!isClosed) {
      Batch current = batch;
      if (!jobs.isEmpty()) {
        jobs.remove().run();
      } else if (current == finished) {
        spinOrPark(idleSinceNs);
      } else {
        unparkChildren(threadIndex);
        current.runTasks(threadIndex);
        finished = current;
        idleSinceNs = System.nanoTime();
      }
    }
  }

  /** Wakes threads along a tree, so that the caller does not pay one system call per thread. */
  private void unparkChildren(int threadIndex) {
    int fanOut = 6;
    int first = fanOut * threadIndex;
    for (int index = first; index < Math.min(first + fanOut, workers.length); index++) {
      LockSupport.unpark(workers[index]);
    }
  }

  private static void spinOrPark(long idleSinceNs) {
    if (System.nanoTime() - idleSinceNs < SPIN_NS) {
      Thread.onSpinWait();
    } else {
      LockSupport.park();
    }
  }

  /** One call of {@link #runTasks}. A late worker finds its cursors exhausted. */
  private final class Batch {
    final AtomicInteger remainingCount;
    final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    private final Thread caller = Thread.currentThread();
    private final AtomicIntegerArray cursors = new AtomicIntegerArray(threadCount * CURSOR_STRIDE);
    private final int taskCount;
    private final IntConsumer task;

    Batch(int taskCount, IntConsumer task) {
      this.taskCount = taskCount;
      this.task = task;
      this.remainingCount = new AtomicInteger(taskCount);
    }

    void runTasks(int threadIndex) {
      for (int offset = 0; offset < threadCount; offset++) {
        int completedCount = runRange((threadIndex + offset) % threadCount);
        if (completedCount > 0
            && remainingCount.addAndGet(-completedCount) == 0
            && threadIndex != 0) {
          LockSupport.unpark(caller);
        }
      }
    }

    private int runRange(int range) {
      int first = (int) ((long) taskCount * range / threadCount);
      int length = (int) ((long) taskCount * (range + 1) / threadCount) - first;
      int completedCount = 0;
      while (cursors.get(range * CURSOR_STRIDE) < length) {
        int offset = cursors.getAndIncrement(range * CURSOR_STRIDE);
        if (offset < length) {
          try {
            task.accept(first + offset);
          } catch (RuntimeException | Error exception) {
            failure.compareAndSet(null, exception);
          }
          completedCount++;
        }
      }
      return completedCount;
    }
  }
}
