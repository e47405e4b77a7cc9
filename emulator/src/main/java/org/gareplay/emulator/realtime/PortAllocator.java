package org.gareplay.emulator.realtime;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.server.transport.Address;

/** Chooses server ports in advance, because replicas must know each other's across restarts. */
final class PortAllocator implements Closeable {
  private final Map<Address, Integer> allocatedCounts = new HashMap<>();
  private final List<ServerSocket> reservations = new ArrayList<>();

  /** Returns the next port from {@code first}, or a free local port if its port is 0. */
  int allocatePort(Address first) throws IOException {
    if (first.port() != 0) {
      return first.port() + allocatedCounts.merge(first, 1, Integer::sum) - 1;
    }
    ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    reservations.add(socket);
    return socket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket socket : reservations) {
      socket.close();
    }
  }
}
