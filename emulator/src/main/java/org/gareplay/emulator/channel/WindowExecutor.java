package org.gareplay.emulator.channel;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs thousands of short parallel batches per second, such as the partitions of a window.
 *
 * <p>Task {@code i} is in the queue of thread {@code i % threadCount} in every batch, which keeps its
 * state in that thread's cache and spreads a busy area over many threads. Each queue starts with the
 * task that took longest in the previous batch. A thread whose queue is empty steals from the others.
 *
 * <p>A batch ends when its tasks are done, not when all threads have arrived, so a descheduled
 * thread that holds no task delays nothing.
 */
public final class WindowExecutor implements AutoCloseable {
  /** How long an idle thread spins before it parks. */
  private static final long SPIN_NS = 100_000;

  /** The distance between cursors, in ints, that avoids false sharing. */
  private static final int CURSOR_STRIDE = 16;

  private final int threadCount;
  private final Thread[] workers;

  /** Thread {@code t} runs the tasks at positions {@code t}, {@code t + threadCount} and so on. */
  private int[] taskOrder = new int[0];

  /** The latest duration of the task at each position of {@link #taskOrder}. */
  private long[] durationsNs = new long[0];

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
    sortQueues(taskCount);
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

  @Override
  public void close() {
    isClosed = true;
    for (Thread worker : workers) {
      LockSupport.unpark(worker);
    }
  }

  /** Sorts each thread's queue by descending duration; an insertion sort, as little changes. */
  private void sortQueues(int taskCount) {
    if (taskOrder.length != taskCount) {
      taskOrder = IntStream.range(0, taskCount).toArray();
      durationsNs = new long[taskCount];
    }
    for (int next = threadCount; next < taskCount; next++) {
      int taskIndex = taskOrder[next];
      long durationNs = durationsNs[next];
      int position = next;
      while (position >= threadCount && durationsNs[position - threadCount] < durationNs) {
        taskOrder[position] = taskOrder[position - threadCount];
        durationsNs[position] = durationsNs[position - threadCount];
        position -= threadCount;
      }
      taskOrder[position] = taskIndex;
      durationsNs[position] = durationNs;
    }
  }

  private void runWorker(int threadIndex) {
    Batch finished = null;
    long idleSinceNs = System.nanoTime();
    while (!isClosed) {
      Batch current = batch;
      if (current == finished) {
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
        int completedCount = runQueue((threadIndex + offset) % threadCount);
        if (completedCount > 0
            && remainingCount.addAndGet(-completedCount) == 0
            && threadIndex != 0) {
          LockSupport.unpark(caller);
        }
      }
    }

    private int runQueue(int queue) {
      int length = (taskCount - queue + threadCount - 1) / threadCount;
      int completedCount = 0;
      while (cursors.get(queue * CURSOR_STRIDE) < length) {
        int offset = cursors.getAndIncrement(queue * CURSOR_STRIDE);
        if (offset < length) {
          int position = queue + offset * threadCount;
          long startNs = System.nanoTime();
          try {
            task.accept(taskOrder[position]);
          } catch (RuntimeException | Error exception) {
            failure.compareAndSet(null, exception);
          }
          durationsNs[position] = System.nanoTime() - startNs;
          completedCount++;
        }
      }
      return completedCount;
    }
  }
}
