package org.gareplay.server.replication;

/** Two ordered channels to each peer. Messages may be lost silently. */
public interface PeerTransport {
  /** Sends a message that may be large, or that must stay behind a large one. */
  void sendToReplica(int replicaId, byte[] message);

  /**
   * Sends a small message that must not wait behind those of {@link #sendToReplica}. The default
   * suits a network without queues.
   */
  default void sendControlToReplica(int replicaId, byte[] message) {
    sendToReplica(replicaId, message);
  }

  /** Returns whether the peer's host refuses connections, which shows that its process ended. */
  default boolean isConnectionRefused(int replicaId) {
    return false;
  }

  /** Returns whether a message of {@link #sendToReplica} still waits for the network. */
  default boolean hasQueuedData(int replicaId) {
    return false;
  }
}
