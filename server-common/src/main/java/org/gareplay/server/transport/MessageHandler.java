package org.gareplay.server.transport;

/** Receives the messages of a {@link MessageServer}, in order, on the server's event loop. */
public interface MessageHandler {
  void onMessage(Connection connection, byte[] message);

  /** Reports, at most every 100 ms, that more bytes of an incomplete message have arrived. */
  default void onProgress(Connection connection) {}

  /** Reports a closed connection, after its last message. */
  default void onClosed(Connection connection) {}
}
