package org.gareplay.server.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Chooses the TCP ports that a test must know before its servers start or restart. */
public final class TestPorts {
  @SuppressWarnings("ModifiedButNotUsed") // An unreachable socket would be closed.
  private static final List<Socket> reservations = new ArrayList<>();

  private TestPorts() {}

  /**
   * Binds a loopback port until this JVM exits, without listening. Linux then assigns it to nobody
   * else, but a server with SO_REUSEADDR can still listen on it.
   */
  public static synchronized int reservePort() throws IOException {
    Socket socket = new Socket();
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    reservations.add(socket);
    return socket.getLocalPort();
  }
}
