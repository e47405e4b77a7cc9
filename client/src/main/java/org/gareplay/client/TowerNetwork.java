package org.gareplay.client;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * The network that carries a phone's TCP connections to the edges and the origin. An Android app
 * uses it to keep them on cellular while the radio uses Wi-Fi.
 */
public interface TowerNetwork {
  /** The operating system's default route and resolver. */
  TowerNetwork DEFAULT =
      (socket, host, port, timeoutMs) ->
          socket.connect(new InetSocketAddress(host, port), timeoutMs);

  /**
   * Resolves {@code host} and connects the new {@code socket} to it. Called on a thread that may
   * block. Closing {@code socket} makes its owner reconnect.
   */
  void connectSocket(Socket socket, String host, int port, int timeoutMs) throws IOException;
}
