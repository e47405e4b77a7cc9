package org.gareplay.server.replication;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.gareplay.server.replication.PeerStatus.Flag;
import org.gareplay.server.storage.Disk;

/**
 * Judges the replicas' disks and links: which can store entries and blobs, and which should lead.
 */
final class ReplicaHealth {
  /** Space that segments leave free, so that the log can still record votes and commands. */
  static final long RESERVED_BYTES = 64 << 20;

  /** Exceeds the files that can be in flight, and leaves some for markers and a restart. */
  static final long RESERVED_INODE_COUNT = 256;

  /** Even a blob without which the log cannot commit leaves this many inodes. */
  static final long MIN_FREE_INODE_COUNT = 8;

  private static final long STALLED_SYNC_US = 1_000_000;

  private final ReplicaContext context;
  private final LogStore store;
  private final PeerMonitor peers;
  private final LeaderProgress progress;
  private long freeBytes = Long.MAX_VALUE;
  private boolean diskFull;

  ReplicaHealth(
      ReplicaContext context, LogStore store, PeerMonitor peers, LeaderProgress progress) {
    this.context = context;
    this.store = store;
    this.peers = peers;
    this.progress = progress;
  }

  /** Returns whether {@code disk} may take another blob. */
  static boolean hasReserve(Disk disk) {
    return disk.getFreeBytes() >= RESERVED_BYTES
        && disk.getFreeInodeCount() >= RESERVED_INODE_COUNT;
  }

  void measureFreeBytes() {
    freeBytes = context.getDisk().getFreeBytes();
    diskFull = !hasReserve(context.getDisk());
  }

  long getFreeBytes() {
    return freeBytes;
  }

  /** Returns the space that this replica and one peer that stores blobs, if any, both have. */
  long getMajorityFreeBytes() {
    long peerFreeBytes =
        listStoringReplicaIds().stream()
            .filter(peers.getPeerIds()::contains)
            .mapToLong(id -> Objects.requireNonNull(peers.getPeer(id).status).freeBytes())
            .max()
            .orElse(Long.MAX_VALUE);
    return Math.min(context.getDisk().getFreeBytes(), peerFreeBytes);
  }

  boolean isDiskFull() {
    return diskFull;
  }

  boolean canStoreEntries() {
    return context.getRunningSyncDurationUs() <= STALLED_SYNC_US
        && freeBytes >= 2 * RaftDriver.VOTE_RESERVED_BYTES;
  }

  void onBlobDelivered() {
    progress.markBlobDelivered();
  }

  boolean isDegraded() {
    return isDiskFull()
        || context.getSyncDurationUs() > STALLED_SYNC_US
        || progress.hasStalledRecently();
  }

  /** Returns whether the local disk or links are degraded while the peers can do without them. */
  boolean shouldAvoidLeadership() {
    return isDegraded()
        && peers.getPeerIds().stream()
            .anyMatch(
                id ->
                    peers.isHeardWith(id, Flag.HEALTHY)
                        && peers.isHeardWith(id, Flag.THIRD_HEALTHY));
  }

  boolean acceptsBlobs(int replicaId) {
    return peers.isHeardWith(replicaId, Flag.ACCEPTS_ENTRIES)
        && !peers.isHeardWith(replicaId, Flag.DISK_FULL)
        && replicaId != store.findBlockedId();
  }

  Set<Integer> listStoringReplicaIds() {
    Set<Integer> replicaIds = new HashSet<>(peers.getPeerIds());
    replicaIds.removeIf(id -> !acceptsBlobs(id) || !peers.isHeardWith(id, Flag.CAUGHT_UP));
    if (!diskFull) {
      replicaIds.add(context.getConfig().replicaId());
    }
    return Set.copyOf(replicaIds);
  }

  /** Returns whether no peer can store a blob, but a full one can store entries without. */
  boolean acceptsOnlyEntries() {
    return peers.getPeerIds().stream().noneMatch(this::acceptsBlobs)
        && peers.getPeerIds().stream()
            .anyMatch(
                id ->
                    peers.isHeardWith(id, Flag.DISK_FULL)
                        && peers.isHeardWith(id, Flag.ACCEPTS_ENTRIES));
  }

  /** Returns the replicas whose full disks keep this one from storing a blob on a majority. */
  List<Integer> findFullReplicas() {
    if (!hasReserve(context.getDisk())) {
      return List.of(context.getConfig().replicaId());
    }
    return peers.getPeerIds().stream().anyMatch(this::acceptsBlobs)
        ? List.of()
        : peers.getPeerIds().stream().filter(id -> peers.isHeardWith(id, Flag.DISK_FULL)).toList();
  }

  /** Returns the replica that this one and the other peer both consider lost, or none. */
  int findLostId() {
    for (int replicaId : peers.getReachablePeerIds()) {
      Peer partner = peers.getPeer(replicaId);
      int thirdId = peers.getThirdId(replicaId);
      if (partner.hasFlag(Flag.CAUGHT_UP)
          && partner.hasFlag(Flag.ACCEPTS_ENTRIES)
          && partner.status != null
          && partner.status.lostId() == thirdId
          // A full disk might never store an exclusion that follows entries which it lacks.
          && (!partner.hasFlag(Flag.DISK_FULL)
              || partner.status.position().equals(store.getLastPosition()))
          && peers.isLost(thirdId)) {
        return thirdId;
      }
    }
    return Exclusions.NONE;
  }
}
