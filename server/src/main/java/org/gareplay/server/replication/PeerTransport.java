package org.gareplay.server.replication;

/** Sends to a peer in order. Messages may be lost silently. */
public interface PeerTransport {
  void sendToReplica(int replicaId, byte[] message);
}
