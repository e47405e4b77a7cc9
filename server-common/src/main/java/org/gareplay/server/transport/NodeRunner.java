package org.gareplay.server.transport;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.FileDisk;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a state machine on an event loop, and its fsync calls on a second thread. The first
 * exception stops it for good: after a failed write or fsync, the disk's content is unknown.
 */
public final class NodeRunner implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(NodeRunner.class);

  /** One for the scrubber, and the others for requests. */
  private static final int READ_THREAD_COUNT = 4;

  private final EventLoop loop;
  private final InputQueue requests;
  private final ExecutorService syncThread;
  private final ExecutorService readThreads;
  private final Disk disk;
  private final LongSupplier clockUs;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private @Nullable NodeTimer timer;

  public NodeRunner(String name, Path directory, LongSupplier clockUs) throws IOException {
    this.clockUs = clockUs;
    disk = new FileDisk(directory);
    loop = EventLoops.createEventLoop(name);
    syncThread = Executors.newSingleThreadExecutor(new DefaultThreadFactory(name + "-fsync", true));
    readThreads =
        Executors.newFixedThreadPool(
            READ_THREAD_COUNT, new DefaultThreadFactory(name + "-read", true));
    requests = new InputQueue(loop, 1);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Disk getDisk() {
    return disk;
  }

  /** Completes when the runner is closed, or exceptionally when the state machine fails. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  public void startTimer(LongSupplier nextTimerUs, LongConsumer onTimer) {
    submitEvent(
        startUs ->
            timer =
                new NodeTimer(
                    loop,
                    clockUs,
                    () -> termination.isDone() ? Long.MAX_VALUE : nextTimerUs.getAsLong(),
                    nowUs -> runEvent(onTimer)));
  }

  /** Queues an event from any thread. It is dropped after termination. */
  public void submitEvent(LongConsumer event) {
    try {
      loop.execute(() -> runEvent(event));
    } catch (RejectedExecutionException ignored) {
      // The runner is closed.
    }
  }

  /**
   * Like {@link #submitEvent}, but the loop serves its sockets and timers between two requests, so
   * that any number of them delays those by one at most.
   */
  public void submitRequest(LongConsumer event) {
    requests.execute(() -> runEvent(event));
  }

  /** Runs {@code task} on another thread, and then submits {@code onDone}. */
  public void submitRead(Runnable task, LongConsumer onDone) {
    runInBackground(readThreads, task, onDone);
  }

  /** Runs an event now. Must be called on the loop. */
  public void runEvent(LongConsumer event) {
    if (termination.isDone()) {
      return;
    }
    try {
      event.accept(clockUs.getAsLong());
      if (timer != null) {
        timer.reschedule();
      }
    } catch (RuntimeException | Error e) {
      logger.atError().addKeyValue("reason", e).log("stopping after a failure");
      termination.completeExceptionally(e);
    }
  }

  public void requestSync(long minDurationUs, LongConsumer onSynced) {
    long earliestEndNs = System.nanoTime() + 1000 * minDurationUs;
    runInBackground(
        syncThread,
        () -> {
          disk.completeSync();
          while (earliestEndNs - System.nanoTime() > 0) {
            LockSupport.parkNanos(earliestEndNs - System.nanoTime());
          }
        },
        onSynced);
  }

  /** Any failure of {@code task} stops the state machine, which would otherwise wait for ever. */
  private void runInBackground(ExecutorService executor, Runnable task, LongConsumer onDone) {
    executor.execute(
        () -> {
          try {
            task.run();
            submitEvent(onDone);
          } catch (RuntimeException | Error e) {
            submitEvent(
                nowUs -> {
                  throw e;
                });
          }
        });
  }

  /** Waits for {@code future}, and throws its exception unwrapped. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {
    EventLoops.stopEventLoop(loop);
    termination.complete(null);
    syncThread.shutdown();
    readThreads.shutdown();
    try {
      if (syncThread.awaitTermination(5, TimeUnit.SECONDS)
          && !termination.isCompletedExceptionally()) {
        disk.beginSync();
        disk.completeSync();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      disk.close();
    }
  }
}
