package org.gareplay.server.replication;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the leader's uncommitted entry that blocks the log because no follower gets its blob. */
final class PendingEntries {
  /** Longer than a follower needs to ask both peers for a blob. */
  private static final long STALL_TIMEOUT_US = 2_000_000;

  private static final Logger logger = LoggerFactory.getLogger(PendingEntries.class);

  private final ReplicaContext context;
  private final LogStore store;
  private final PeerLogs peerLogs;
  private final ReplicaHealth health;
  private final BlobStore blobs;
  private long commitIndex;
  private long nextCheckUs;
  private @Nullable BlobId lostBlob;

  PendingEntries(
      ReplicaContext context,
      LogStore store,
      PeerLogs peerLogs,
      ReplicaHealth health,
      BlobStore blobs) {
    this.context = context;
    this.store = store;
    this.peerLogs = peerLogs;
    this.health = health;
    this.blobs = blobs;
  }

  /**
   * Returns the blob of a blocking entry that cannot be dropped, if its file is not intact here.
   */
  @Nullable BlobId getLostBlob() {
    return lostBlob;
  }

  /**
   * Drops a blocking entry and its successors, provided that both peers lack it, so that it was
   * never acknowledged. If this returns true, the replica must not continue to lead in this term.
   */
  boolean dropBlockingEntries(boolean leading) {
    long nowUs = context.getNowUs();
    boolean stalled =
        leading && store.getCommitIndex() == commitIndex && commitIndex < store.getLastIndex();
    if (stalled && nowUs < nextCheckUs) {
      return false;
    }
    commitIndex = store.getCommitIndex();
    nextCheckUs = nowUs + STALL_TIMEOUT_US;
    lostBlob = null;
    for (long index = commitIndex + 1; stalled && index <= store.getLastIndex(); index++) {
      BlobId blob = store.readOperation(index).blob;
      if (blob != null
          && isBlocking(index, blob)
          && peerLogs.isLackedByAll(store.getPosition(index))) {
        logger.warn(
            "Dropping the unacknowledged entries from index {}: no follower can store {}",
            index,
            blob.getFileName());
        store.truncateLogEntriesFrom(index);
        return true;
      }
    }
    return false;
  }

  /** An intact entry of an earlier term stays: a peer with an old disk may have confirmed it. */
  private boolean isBlocking(long index, BlobId blob) {
    if (!blobs.hasValidFile(blob)) {
      lostBlob = blob;
      return true;
    }
    return store.getPosition(index).term() == store.getTerm() && health.acceptsOnlyEntries();
  }
}
