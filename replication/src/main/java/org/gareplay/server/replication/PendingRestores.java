package org.gareplay.server.replication;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.gareplay.server.replication.PeerStatus.Flag;

/** Tracks the restores of a backup, here or on a peer, that the log has not recorded yet. */
final class PendingRestores {
  private final ReplicaContext context;
  private final PeerMonitor peers;
  private final Set<Long> appliedRestoreIds = new HashSet<>();
  private long restoreId;
  private BooleanSupplier deferral = () -> false;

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

  void deferOwnRestore(BooleanSupplier condition) {
    deferral = condition;
  }

  boolean isOwnRestoreDeferred() {
    return deferral.getAsBoolean();
  }

  /** A peer's last status counts also after its crash. */
  long findRecordableRestoreId() {
    boolean deferred =
        isOwnRestoreDeferred()
            || peers.getPeers().stream().anyMatch(peer -> peer.hasFlag(Flag.RESTORE_DEFERRED));
    return deferred ? 0 : findPendingRestoreId();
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
