package org.gareplay.server.replication;

import java.util.HashSet;
import java.util.Set;
import org.gareplay.server.replication.PeerStatus.Flag;

/** Tracks the restores of a backup, here or on a peer, that the log has not recorded yet. */
final class PendingRestores {
  private final ReplicaContext context;
  private final PeerMonitor peers;
  private final Set<Long> appliedRestoreIds = new HashSet<>();
  private long restoreId;

  PendingRestores(ReplicaContext context, PeerMonitor peers) {
    this.context = context;
    this.peers = peers;
    restoreId = DirectoryMarkers.readRestoreId(context.getDisk());
  }

  /** Returns the id in this directory's restore marker, or 0. */
  long getOwnRestoreId() {
    return restoreId;
  }

  long findPendingRestoreId() {
    for (Peer peer : peers.getPeers()) {
      if (peer.status != null && isPendingRestore(peer.status.restoreId())) {
        return peer.status.restoreId();
      }
    }
    return isPendingRestore(restoreId) ? restoreId : 0;
  }

  boolean isPendingRestore(long id) {
    return id != 0 && !appliedRestoreIds.contains(id);
  }

  void markRestoreApplied(long id) {
    appliedRestoreIds.add(id);
  }

  void deleteRestoredMarker() {
    if (restoreId != 0
        && !isPendingRestore(restoreId)
        && peers.getPeers().stream().allMatch(peer -> peer.hasFlag(Flag.CAUGHT_UP))) {
      restoreId = 0;
      context.getDisk().deleteFile(DirectoryMarkers.RESTORED_FILE);
    }
  }
}
