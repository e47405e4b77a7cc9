package org.gareplay.client.runtime;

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

  /** Returns whether an edge's host has accepted a connection, on which no message has arrived. */
  default boolean isConnecting(int edgeId) {
    return false;
  }

  @Override
  void close();
}
