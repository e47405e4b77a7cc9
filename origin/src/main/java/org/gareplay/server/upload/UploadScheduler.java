package org.gareplay.server.upload;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.gareplay.server.ingest.ProcessPriority;
import org.gareplay.server.ingest.SandboxPolicy;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.entry.UploadChange.Claim;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.runtime.OriginReplica;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims the oldest waiting uploads whenever this replica has a free transcoder. The queue is in
 * the log, so all replicas share it, and take over the uploads of one that is lost.
 */
final class UploadScheduler implements AutoCloseable {
  static final long POLL_INTERVAL_MS = 50;

  private static final Logger logger = LoggerFactory.getLogger(UploadScheduler.class);
  private static final Duration TRANSFER_TIMEOUT = Duration.ofMinutes(15);

  /** Exceeds the normaliser's own timeouts. */
  private static final Duration CLAIM_TIMEOUT = Duration.ofMinutes(6);

  /** After a failure, the other replicas get the first choice. */
  private static final Duration FAILURE_DELAY = Duration.ofSeconds(2);

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  private final OriginReplica replica;
  private final int replicaId;
  private final Semaphore fullTranscoder;

  /** A preview keeps about two cores busy. */
  private final Semaphore previewTranscoders =
      new Semaphore(
          (int)
              Math.min(
                  (Runtime.getRuntime().availableProcessors() + 1) / 2,
                  Runtime.getRuntime().maxMemory() / UploadAdmission.HEAP_BYTES_PER_TRANSCODER));

  private final Set<Integer> runningStreamIds = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService dispatcher =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("upload-queue", true));
  private final ExecutorService workers =
      Executors.newCachedThreadPool(new DefaultThreadFactory("upload-job", true));

  /** {@code fullTranscoder} limits the transcoders of approved uploads. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  UploadScheduler(OriginReplica replica, Semaphore fullTranscoder) {
    this.replica = replica;
    this.fullTranscoder = fullTranscoder;
    replicaId = replica.getOptions().replicaId();
    dispatcher.scheduleWithFixedDelay(
        this::dispatchJobs, 0, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  private void dispatchJobs() {
    try {
      // Read first: a job that ends after the next query must not seem abandoned.
      Set<Integer> running = Set.copyOf(runningStreamIds);
      List<FanUpload> uploads = replica.queryMatch(match -> match.getUploads().listUploads());
      if (uploads.stream().allMatch(upload -> upload.stage() == Stage.PENDING)) {
        return;
      }
      long nowMs = replica.getMatchTimeMs();
      ReplicaStatus status = replica.getStatus().replica();
      for (FanUpload upload : uploads) {
        long ageMs = nowMs - upload.changedAtMs();
        if (upload.needsTranscoder() && isClaimable(upload.claim(), ageMs, running, status)) {
          tryToStartJob(upload);
        } else if (upload.stage() == Stage.RECEIVING
            && ageMs > TRANSFER_TIMEOUT.toMillis()
            && status.role() == ReplicaStatus.Role.LEADER) {
          String reason = "no piece arrived for " + TRANSFER_TIMEOUT.toMinutes() + " minutes";
          commitChange(new UploadChange.Refuse(upload.getName(), 0, reason));
        }
      }
    } catch (IOException | RuntimeException e) {
      logger.debug("cannot take an upload now: {}", e.toString());
    }
  }

  private boolean isClaimable(Claim claim, long ageMs, Set<Integer> running, ReplicaStatus status) {
    return claim.replicaId() == replicaId
        ? !running.contains(claim.streamId())
        : !status.reachablePeerIds().contains(claim.replicaId())
            || ageMs > CLAIM_TIMEOUT.toMillis();
  }

  private void tryToStartJob(FanUpload upload) throws IOException {
    boolean approved = upload.stage() == Stage.TRANSCODING;
    Semaphore transcoder = approved ? fullTranscoder : previewTranscoders;
    if (transcoder.hasQueuedThreads() || !transcoder.tryAcquire()) {
      return;
    }
    boolean started = false;
    try {
      UploadAdmission.checkHeapSize();
      SandboxPolicy.checkFanVideo();
      int streamId = replica.drawStreamId();
      if (commitChange(
          new Claim(upload.getName(), upload.claim().streamId(), replicaId, streamId))) {
        runningStreamIds.add(streamId);
        ProcessPriority priority = approved ? ProcessPriority.LOW : ProcessPriority.LOWEST;
        workers.execute(() -> runJob(upload, streamId, priority, transcoder));
        started = true;
      }
    } finally {
      if (!started) {
        transcoder.release();
      }
    }
  }

  private void runJob(
      FanUpload upload, int streamId, ProcessPriority priority, Semaphore transcoder) {
    try {
      priority.applyToCurrentThread();
      new UploadJob(replica, upload, streamId).runJob();
    } catch (IOException | RuntimeException e) {
      if (!isConflict(e) && !workers.isShutdown()) {
        logger
            .atWarn()
            .addKeyValue("upload", upload.getName())
            .addKeyValue("reason", e.toString())
            .log("cannot transcode an upload now");
        releaseClaim(upload.getName(), streamId);
      }
    } catch (InterruptedException shutdown) {
      Thread.currentThread().interrupt();
    } finally {
      runningStreamIds.remove(streamId);
      transcoder.release();
    }
  }

  private void releaseClaim(String name, int streamId) {
    try {
      commitChange(new Claim(name, streamId, Claim.NO_REPLICA, 0));
      Thread.sleep(FAILURE_DELAY.toMillis());
    } catch (CommandException unavailable) {
      logger.debug("cannot release upload {}: {}", name, unavailable.getMessage());
    } catch (InterruptedException shutdown) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false if the upload has changed meanwhile. */
  private boolean commitChange(UploadChange change) {
    try {
      replica.executeCommand(new Command.ChangeRecording(change));
      return true;
    } catch (CommandException e) {
      if (isConflict(e)) {
        return false;
      }
      throw e;
    }
  }

  private static boolean isConflict(Exception error) {
    return error instanceof CommandException refusal
        && refusal.toResult().status() == CommandResult.Status.CONFLICT;
  }

  /** The other replicas, or the next start, take over the jobs that do not end soon. */
  @Override
  public void close() {
    dispatcher.shutdownNow();
    workers.shutdownNow();
    try {
      var unused = workers.awaitTermination(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
