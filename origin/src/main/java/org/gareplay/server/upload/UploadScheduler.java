package org.gareplay.server.upload;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.service.UploadDispatcher;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an {@link UploadDispatcher} with this replica's threads, transcoders and disk. */
final class UploadScheduler implements UploadDispatcher.Host, AutoCloseable {
  static final long POLL_INTERVAL_MS = 50;

  private static final Logger logger = LoggerFactory.getLogger(UploadScheduler.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  private final OriginReplica replica;
  private final FileStore fileStore;
  private final UploadDispatcher dispatcher;
  private final Semaphore fullTranscoder;

  /** A preview keeps about two cores busy. */
  private final Semaphore previewTranscoders =
      new Semaphore(
          (int)
              Math.min(
                  (Runtime.getRuntime().availableProcessors() + 1) / 2,
                  Runtime.getRuntime().maxMemory() / UploadAdmission.HEAP_BYTES_PER_TRANSCODER));

  /** The disk space of the current jobs. */
  private final AtomicLong reservedBytes = new AtomicLong();

  private final ScheduledExecutorService dispatcherThread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("upload-queue", true));
  private final ExecutorService workers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("upload-job", true));
  private List<FanUpload> latestQueue = List.of();
  private String loggedError = "";

  /** {@code fullTranscoder} limits the transcoders of approved uploads. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  UploadScheduler(OriginReplica replica, Semaphore fullTranscoder) throws IOException {
    this.replica = replica;
    this.fullTranscoder = fullTranscoder;
    fileStore = Files.getFileStore(replica.getOptions().getTemporaryDirectory());
    dispatcher = new UploadDispatcher(replica.getOptions().replicaId(), this);
    dispatcherThread.scheduleWithFixedDelay(
        this::dispatchJobs, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void dispatchJobs() {
    try {
      dispatcher.dispatchJobs(this::readQueue, replica.getMatchTimeMs());
    } catch (CommandException unavailable) {
      logger.debug("cannot take an upload now: {}", unavailable.getMessage());
    } catch (RuntimeException e) {
      if (!e.toString().equals(loggedError)) {
        loggedError = e.toString();
        logger.atWarn().addKeyValue("reason", loggedError).log("cannot take an upload");
      }
    }
  }

  private List<FanUpload> readQueue() {
    latestQueue = replica.queryMatch(match -> match.getUploads().listUploads());
    return latestQueue;
  }

  @Override
  public UploadDispatcher.@Nullable Job reserveJob(FanUpload upload) {
    Semaphore transcoder =
        upload.stage() == Stage.TRANSCODING ? fullTranscoder : previewTranscoders;
    if (transcoder.hasQueuedThreads() || transcoder.availablePermits() == 0) {
      return null;
    }
    long jobBytes = upload.getJobBytes();
    try {
      if (fileStore.getUsableSpace() - reservedBytes.get() < jobBytes + FanUpload.MIN_FREE_BYTES) {
        return null;
      }
      UploadAdmission.checkHeapSize();
      SandboxPolicy.checkFanVideo();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int streamId = replica.drawStreamId();
    if (!transcoder.tryAcquire()) {
      return null;
    }
    reservedBytes.addAndGet(jobBytes);
    return new UploadJob(
        replica,
        streamId,
        workers,
        () -> {
          reservedBytes.addAndGet(-jobBytes);
          transcoder.release();
        });
  }

  @Override
  public boolean isLagging() {
    return replica.isLagging();
  }

  @Override
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    return replica.submitCommand(command);
  }

  /** The leader releases the claims that this replica cannot release in time. */
  @Override
  public void close() {
    if (dispatcherThread.isShutdown()) {
      return;
    }
    CompletableFuture<Void> released =
        CompletableFuture.completedFuture(dispatcher)
            .thenComposeAsync(stopped -> stopped.stopJobs(latestQueue), dispatcherThread);
    dispatcherThread.shutdown();
    try {
      try {
        released.get(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        logger.debug("cannot release the uploads: {}", e.toString());
      }
      workers.shutdownNow();
      var unused = workers.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
