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
  /** How long an idle worker spins before it parks: about the CPU time of a park and a wakeup. */
  private static final long WORKER_SPIN_NS = 15_000;

  /** The caller spins longer, because its wakeup delays the next batch. */
  private static final long CALLER_SPIN_NS = 100_000;

  /** The distance between cursors, in ints, that avoids false sharing. */
  private static final int CURSOR_STRIDE = 16;

  private final int threadCount;
  private final Thread[] workers;

  /** By index of {@link #workers}. */
  private final List<Queue<Runnable>> backgroundJobs = new ArrayList<>();

  private volatile Batch batch;
  private volatile boolean isClosed;
  private @Nullable Batch unfinishedBatch;

  /** Creates an executor of {@code threadCount} threads, the calling thread included. */
  public WindowExecutor(int threadCount) {
    if (threadCount < 1) {
      throw new IllegalArgumentException("threadCount must be at least 1, got " + threadCount);
    }
    this.threadCount = threadCount;
    this.batch = new Batch(0, (threadIndex, taskIndex) -> {}, null);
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

  /** One task of a batch. */
  public interface Task {
    /**
     * No two concurrent calls have the same {@code threadIndex}, which is below the thread count.
     */
    void runTask(int threadIndex, int taskIndex);
  }

  /**
   * Runs {@code task} for each index below {@code taskCount} and waits for all of them. The
   * caller's earlier writes are visible to the tasks, and theirs to the caller. Rethrows a task's
   * exception.
   */
  public void runTasks(int taskCount, IntConsumer task) {
    startTasks(taskCount, (threadIndex, taskIndex) -> task.accept(taskIndex));
    finishTasks();
  }

  /** Lets the workers start a batch, after all tasks of earlier batches have started. */
  public void startTasks(int taskCount, Task task) {
    if (threadCount == 1) {
      for (int index = 0; index < taskCount; index++) {
        task.runTask(0, index);
      }
      return;
    }
    unfinishedBatch = new Batch(taskCount, task, unfinishedBatch);
    batch = unfinishedBatch;
    unparkChildren(0);
  }

  /** Takes part in all started batches, and waits for them as {@link #runTasks} does. */
  public void finishTasks() {
    Batch current = unfinishedBatch;
    if (current == null) {
      return;
    }
    unfinishedBatch = null;
    current.runTasks(0);
    Throwable failure = current.awaitTasks(System.nanoTime());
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
        spinOrPark(idleSinceNs, WORKER_SPIN_NS);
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

  private static void spinOrPark(long idleSinceNs, long spinNs) {
    if (System.nanoTime() - idleSinceNs < spinNs) {
      Thread.onSpinWait();
    } else {
      LockSupport.park();
    }
  }

  /** One call of {@link #startTasks}. A late worker finds its cursors exhausted. */
  private final class Batch {
    private final AtomicInteger remainingCount;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final Thread caller = Thread.currentThread();
    private final AtomicIntegerArray cursors = new AtomicIntegerArray(threadCount * CURSOR_STRIDE);
    private final int taskCount;
    private final Task task;

    /** The unfinished batch whose tasks start first, if any. */
    private final @Nullable Batch previous;

    Batch(int taskCount, Task task, @Nullable Batch previous) {
      this.previous = previous;
      this.taskCount = taskCount;
      this.task = task;
      this.remainingCount = new AtomicInteger(taskCount);
    }

    void runTasks(int threadIndex) {
      if (previous != null) {
        previous.runTasks(threadIndex);
      }
      for (int offset = 0; offset < threadCount && remainingCount.get() > 0; offset++) {
        int completedCount = runRange(threadIndex, (threadIndex + offset) % threadCount);
        if (completedCount > 0
            && remainingCount.addAndGet(-completedCount) == 0
            && threadIndex != 0) {
          LockSupport.unpark(caller);
        }
      }
    }

    /** Waits for all tasks, those of {@link #previous} too, and returns the first exception. */
    @Nullable Throwable awaitTasks(long idleSinceNs) {
      Throwable previousFailure = previous == null ? null : previous.awaitTasks(idleSinceNs);
      while (remainingCount.get() > 0) {
        spinOrPark(idleSinceNs, CALLER_SPIN_NS);
      }
      return previousFailure == null ? failure.get() : previousFailure;
    }

    private int runRange(int threadIndex, int range) {
      int first = (int) ((long) taskCount * range / threadCount);
      int length = (int) ((long) taskCount * (range + 1) / threadCount) - first;
      int completedCount = 0;
      while (cursors.get(range * CURSOR_STRIDE) < length) {
        int offset = cursors.getAndIncrement(range * CURSOR_STRIDE);
        if (offset < length) {
          try {
            task.runTask(threadIndex, first + offset);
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
