package org.gareplay.server.replication;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The data channel to one peer. On a slow link, timeouts expire while the original is still queued;
 * this drops those retransmissions, which would otherwise grow the queue without limit.
 */
final class DataChannel {
  /** If the queue never empties, a lost message can be repeated after this many others. */
  private static final int MAX_KEY_COUNT = 1024;

  private final PeerTransport transport;
  private final int replicaId;

  /** The keys of the messages since the queue was last empty. */
  private final Set<Object> queuedKeys = new HashSet<>();

  DataChannel(PeerTransport transport, int replicaId) {
    this.transport = transport;
    this.replicaId = replicaId;
  }

  void sendMessage(byte[] message) {
    removeSentKeys();
    transport.sendToReplica(replicaId, message);
  }

  /** Does nothing if a message with an equal {@code key} may still be queued. */
  void sendUnlessQueued(Object key, Supplier<byte[]> message) {
    removeSentKeys();
    if (queuedKeys.add(key)) {
      transport.sendToReplica(replicaId, message.get());
    }
  }

  private void removeSentKeys() {
    if (queuedKeys.size() >= MAX_KEY_COUNT || !transport.hasQueuedData(replicaId)) {
      queuedKeys.clear();
    }
  }
}
