package org.gareplay.client.runtime;

import org.gareplay.protocol.phone.ConnectionState;

/** A phone's connections to the edges. Messages arrive in order or are lost silently. */
public interface TowerLink extends AutoCloseable {
  /** Accepts messages from edges on the link's threads. */
  interface Receiver {
    void onMessage(int edgeId, byte[] message);
  }

  /** Sets the receiver. Called once, before any message is sent. */
  void start(Receiver receiver);

  /** Queues a message without blocking, and connects to the edge if necessary. */
  void sendMessage(int edgeId, byte[] message);

  /** A link that needs no handshakes is always established. */
  default ConnectionState getConnectionState(int edgeId) {
    return ConnectionState.ESTABLISHED;
  }

  /** Abandons a connection that is not established, with its queued messages. */
  default void cancelConnection(int edgeId) {}

  @Override
  void close();
}
