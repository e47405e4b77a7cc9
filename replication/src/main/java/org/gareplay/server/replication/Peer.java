package org.gareplay.server.replication;

import org.gareplay.server.replication.PeerStatus.Flag;
import org.jspecify.annotations.Nullable;

/** What this replica has heard from another one. */
final class Peer {
  long incarnation;
  long heardAtUs = Long.MIN_VALUE / 2;

  /** The latest status that is newer than this replica's restart. */
  @Nullable PeerStatus status;

  /** The end of the peer's log when this replica restarted; null until it has answered. */
  @Nullable LogPosition position;

  /** The size of the peer's durable log, which only grows while its disk is intact. */
  long witnessedBytes;

  int receivedBlobCount;
  boolean foreign;

  /** Whether the peer is foreign because its match was retired in this replica's directory. */
  boolean retired;

  /** Whether the peer ignores this replica. */
  boolean ignoring;

  boolean hasFlag(Flag flag) {
    return status != null && status.flags().contains(flag);
  }
}
