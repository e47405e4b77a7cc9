package org.gareplay.server.origin.service;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica's jobs equal to its claims in the log, and asks the leader for the oldest
 * waiting upload whenever a transcoder is free. It has no thread or clock, and is not thread-safe.
 */
public final class UploadDispatcher {
  /** After a failure, the other replicas get the first choice. */
  private static final long FAILURE_PAUSE_MS = 3000;

  private static final long CLAIM_RETRY_DELAY_MS = 1000;
  private static final long RENEWAL_INTERVAL_MS = 2000;

  /** The replica's transcoders, and its way to the leader. */
  public interface Host {
    /** Returns null unless a transcoder and the disk space for {@code upload} are free. */
    @Nullable Job reserveJob(FanUpload upload);

    /** Returns whether the replica has not applied the latest entries for several seconds. */
    boolean isLagging();

    CompletableFuture<CommandResult> submitCommand(Command command);
  }

  /** The transcoding of one upload. */
  public interface Job {
    /** Returns an unused id for the claim and its segments. */
    int getStreamId();

    /** Completes with the reason for which the job has ended, in case the log has no result. */
    CompletableFuture<String> startJob(FanUpload claimed);

    /** Stops the job if it runs, and frees its reservation. It is the last call. */
    void closeJob();
  }

  private static final class Assignment {
    final Job job;
    final UploadChange.Claim claim;
    @Nullable CompletableFuture<String> end;

    Assignment(Job job, UploadChange.Claim claim) {
      this.job = job;
      this.claim = claim;
    }
  }

  private final int replicaId;
  private final Host host;
  private final Map<Integer, Assignment> assignmentsByStreamId = new LinkedHashMap<>();
  private final Map<String, Long> requestedAtMsByName = new HashMap<>();

  /** The approved uploads whose transcoding has failed on this replica. */
  private final Set<String> failedNames = new HashSet<>();

  private CompletableFuture<?> request = CompletableFuture.completedFuture(null);
  private long pausedUntilMs;
  private long nextRenewalMs;

  public UploadDispatcher(int replicaId, Host host) {
    this.replicaId = replicaId;
    this.host = host;
  }

  /**
   * Renews the claims, and submits at most one other command. The driver calls this periodically.
   *
   * @param queue reads this replica's {@code FanUploads.listUploads}
   * @param nowMs the match time
   */
  public void dispatchJobs(Supplier<List<FanUpload>> queue, long nowMs) {
    if (host.isLagging()) {
      return;
    }
    if (nowMs >= nextRenewalMs) {
      nextRenewalMs = nowMs + RENEWAL_INTERVAL_MS;
      renewClaims();
    }
    if (!request.isDone()) {
      return;
    }
    // Read before the queue, which thus has the results of these jobs and of the request.
    Map<Integer, String> endReasonsByStreamId = new HashMap<>();
    assignmentsByStreamId.forEach(
        (streamId, assignment) -> {
          if (assignment.end != null && assignment.end.isDone()) {
            endReasonsByStreamId.put(streamId, assignment.end.join());
          }
        });
    List<FanUpload> uploads = queue.get();
    Map<Integer, FanUpload> claimedByStreamId = new LinkedHashMap<>();
    uploads.stream()
        .filter(upload -> upload.claim().replicaId() == replicaId)
        .forEach(upload -> claimedByStreamId.put(upload.claim().streamId(), upload));
    updateJobs(claimedByStreamId);
    for (FanUpload upload : claimedByStreamId.values()) {
      int streamId = upload.claim().streamId();
      String endReason = endReasonsByStreamId.get(streamId);
      if (endReason != null) {
        pausedUntilMs = nowMs + FAILURE_PAUSE_MS;
        failedNames.add(upload.getName());
        request = releaseClaim(upload, /* abandoned= */ false, endReason);
        return;
      } else if (!assignmentsByStreamId.containsKey(streamId)) {
        request = releaseClaim(upload, /* abandoned= */ true, "its job was lost");
        return;
      }
    }
    if (nowMs >= pausedUntilMs) {
      claimOldestUpload(uploads, nowMs);
    }
  }

  private void renewClaims() {
    for (Assignment assignment : assignmentsByStreamId.values()) {
      if (assignment.end != null && !assignment.end.isDone()) {
        var unused = submitChange(assignment.claim.createRenewal());
      }
    }
  }

  private void updateJobs(Map<Integer, FanUpload> claimedByStreamId) {
    Iterator<Map.Entry<Integer, Assignment>> entries = assignmentsByStreamId.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Integer, Assignment> entry = entries.next();
      Assignment assignment = entry.getValue();
      FanUpload claimed = claimedByStreamId.get(entry.getKey());
      if (claimed == null) {
        assignment.job.closeJob();
        entries.remove();
      } else if (assignment.end == null) {
        assignment.end = assignment.job.startJob(claimed);
      }
    }
  }

  private void claimOldestUpload(List<FanUpload> uploads, long nowMs) {
    requestedAtMsByName.values().removeIf(timeMs -> nowMs - timeMs >= CLAIM_RETRY_DELAY_MS);
    List<FanUpload> approved =
        uploads.stream().filter(upload -> upload.stage() == FanUpload.Stage.TRANSCODING).toList();
    failedNames.retainAll(approved.stream().map(FanUpload::getName).collect(Collectors.toSet()));
    // The attempts of an approval are limited, so a busy peer gets the next one when it is free.
    boolean peerBusy =
        approved.stream()
            .anyMatch(upload -> upload.isClaimed() && upload.claim().replicaId() != replicaId);
    for (FanUpload upload : uploads) {
      if (peerBusy && failedNames.contains(upload.getName())) {
        continue;
      }
      // The leader measures the delay too, and its clock does not jump.
      boolean due =
          upload.attemptCount() == 0
              || (nowMs - upload.changedAtMs() >= upload.getRetryDelayMs()
                  && !requestedAtMsByName.containsKey(upload.getName()));
      if (!upload.needsTranscoder() || upload.isClaimed() || !due) {
        continue;
      }
      Job job = host.reserveJob(upload);
      if (job != null) {
        UploadChange.Claim claim =
            new UploadChange.Claim(upload.getName(), 0, replicaId, job.getStreamId());
        assignmentsByStreamId.put(claim.streamId(), new Assignment(job, claim));
        requestedAtMsByName.put(upload.getName(), nowMs);
        request = submitChange(claim);
        return;
      }
    }
  }

  /** Closes all jobs, and returns the releases of their claims. It is the last call. */
  public CompletableFuture<Void> stopJobs(List<FanUpload> uploads) {
    assignmentsByStreamId.values().forEach(assignment -> assignment.job.closeJob());
    return CompletableFuture.allOf(
        uploads.stream()
            .filter(upload -> assignmentsByStreamId.containsKey(upload.claim().streamId()))
            .map(upload -> releaseClaim(upload, /* abandoned= */ false, "it was stopped"))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> releaseClaim(FanUpload upload, boolean abandoned, String reason) {
    return submitChange(
        new UploadChange.Release(
            upload.getName(),
            upload.claim().streamId(),
            abandoned,
            /* unapproved= */ false,
            "replica " + replicaId + ": " + reason));
  }

  private CompletableFuture<?> submitChange(UploadChange change) {
    return host.submitCommand(new Command.ChangeRecording(change));
  }
}
