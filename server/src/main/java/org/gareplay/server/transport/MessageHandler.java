package org.gareplay.server.transport;

/** Receives the messages of a {@link MessageServer}, in order, on the server's event loop. */
public interface MessageHandler {
  void onMessage(Connection connection, byte[] message);

  /** Reports a closed connection, after its last message. */
  default void onClosed(Connection connection) {}
}
