package org.gareplay.server.feed;

/** Sends to an origin replica in order. Messages may be lost silently. */
public interface OriginTransport {
  void sendToOrigin(int replicaId, byte[] message);
}
