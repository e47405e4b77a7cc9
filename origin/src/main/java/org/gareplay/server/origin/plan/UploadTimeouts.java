package org.gareplay.server.origin.plan;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/**
 * Finds the transfers, claims and segments that the leader ends. It counts only the time for which
 * this leader has served, because match time jumps and runs during outages.
 */
final class UploadTimeouts {
  private static final long TRANSFER_TIMEOUT_MINUTES = 15;

  /** For each attempt so far, so that a job can also finish if all replicas are slow. */
  private static final long CLAIM_TIMEOUT_MS = 360_000;

  private static final long REPLICA_TIMEOUT_MS = 2000;

  /** A replica whose disk hangs, or that cannot send commands, is heard but renews no claim. */
  private static final long RENEWAL_TIMEOUT_MS = 15_000;

  /** An operator's upload fails if a command or its barrier takes 10 s. */
  private static final long SEGMENT_TIMEOUT_MS = 30_000;

  private static final long CHECK_INTERVAL_MS = 100;

  private final Replica replica;
  private final MatchState state;
  private final MatchTimeService time;

  // An absent key stands for the start of the leadership.
  private final Map<String, Long> activeAtMsByName = new HashMap<>();
  private final Map<String, Long> renewedAtMsByName = new HashMap<>();
  private final Map<Integer, Long> activeAtMsByStreamId = new HashMap<>();
  private final Map<Integer, Long> heardAtMsByReplicaId = new HashMap<>();
  private long nextCheckMs;

  UploadTimeouts(Replica replica, MatchTimeService time) {
    this.replica = replica;
    this.time = time;
    state = replica.state();
  }

  void onLeadershipChanged() {
    activeAtMsByName.clear();
    renewedAtMsByName.clear();
    activeAtMsByStreamId.clear();
    heardAtMsByReplicaId.clear();
    nextCheckMs = 0;
  }

  void markUploadActive(String name) {
    activeAtMsByName.put(name, getServedMs());
  }

  void markClaimRenewed(String name) {
    renewedAtMsByName.put(name, getServedMs());
  }

  void markStreamActive(int streamId) {
    activeAtMsByStreamId.put(streamId, getServedMs());
  }

  long getIdleMs(String name) {
    return getElapsedMs(activeAtMsByName, name);
  }

  /** Returns the next change that is due, or null. */
  @Nullable UploadChange pollChange() {
    if (getServedMs() < nextCheckMs) {
      return null;
    }
    heardAtMsByReplicaId.put(replica.config().replicaId(), getServedMs());
    replica
        .log()
        .getStatus()
        .reachablePeerIds()
        .forEach(id -> heardAtMsByReplicaId.put(id, getServedMs()));
    nextCheckMs = getServedMs() + CHECK_INTERVAL_MS;
    List<FanUpload> uploads = state.getUploads().listUploads();
    Set<String> names = uploads.stream().map(FanUpload::getName).collect(Collectors.toSet());
    activeAtMsByName.keySet().retainAll(names);
    renewedAtMsByName.keySet().retainAll(names);
    for (FanUpload upload : uploads) {
      UploadChange change = findTimeout(upload);
      if (change != null) {
        return change;
      }
    }
    return findUnownedSegments();
  }

  private @Nullable UploadChange findTimeout(FanUpload upload) {
    String name = upload.getName();
    if (upload.stage() == Stage.RECEIVING && getIdleMs(name) > TRANSFER_TIMEOUT_MINUTES * 60_000) {
      return new UploadChange.Refuse(
          name, 0, "no piece arrived for " + TRANSFER_TIMEOUT_MINUTES + " minutes");
    }
    if (!upload.isClaimed()) {
      return null;
    }
    UploadChange.Claim claim = upload.claim();
    boolean lost = getElapsedMs(heardAtMsByReplicaId, claim.replicaId()) > REPLICA_TIMEOUT_MS;
    if (!lost
        && getElapsedMs(renewedAtMsByName, name) <= RENEWAL_TIMEOUT_MS
        && getIdleMs(name) <= CLAIM_TIMEOUT_MS * upload.attemptCount()) {
      return null;
    }
    String reason = "replica " + claim.replicaId() + (lost ? " was lost" : " took too long");
    return new UploadChange.Release(name, claim.streamId(), lost, /* unapproved= */ false, reason);
  }

  /** An operator's interrupted upload leaves such segments. */
  private @Nullable UploadChange findUnownedSegments() {
    Set<Integer> streamIds = state.getUploads().listUnownedStreamIds();
    activeAtMsByStreamId.keySet().retainAll(streamIds);
    return streamIds.stream()
        .filter(streamId -> getElapsedMs(activeAtMsByStreamId, streamId) > SEGMENT_TIMEOUT_MS)
        .findFirst()
        .map(UploadChange.DiscardSegments::new)
        .orElse(null);
  }

  private <K> long getElapsedMs(Map<K, Long> timesMs, K key) {
    return getServedMs() - timesMs.getOrDefault(key, 0L);
  }

  private long getServedMs() {
    return time.getServedUs() / 1000;
  }
}
