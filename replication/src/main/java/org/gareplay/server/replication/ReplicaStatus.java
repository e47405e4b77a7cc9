package org.gareplay.server.replication;

import java.util.List;

/**
 * A snapshot of one replica.
 *
 * @param leaderId -1 if no leader is known
 * @param missingFileCount segment files that are still to be fetched from a peer
 * @param uncheckedEntryCount compacted entries whose files the replica has not looked for since its
 *     start
 * @param secondsUntilFull at the last minute's rate of video, or {@link Integer#MAX_VALUE}
 */
public record ReplicaStatus(
    int replicaId,
    Role role,
    int leaderId,
    int term,
    long appliedIndex,
    List<Integer> reachablePeerIds,
    int missingFileCount,
    int uncheckedEntryCount,
    long freeBytes,
    long freeInodeCount,
    int secondsUntilFull,
    long lastSyncUs) {
  /** What the replica is doing. */
  public enum Role {
    WAITING_FOR_PEERS,
    CATCHING_UP,
    FOLLOWER,
    LEADER
  }
}
