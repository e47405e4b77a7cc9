package org.gareplay.android;

import android.net.ConnectivityManager;
import android.net.Network;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.apache.hc.core5.io.Closer;
import org.gareplay.client.TowerNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the connections to the venue's servers on cellular, although Android prefers Wi-Fi. When
 * the network changes it closes them, so that their owners reconnect without waiting for a timeout.
 */
final class CellularNetwork extends ConnectivityManager.NetworkCallback implements TowerNetwork {
  private final Runnable changeListener;
  private final List<Socket> sockets = new ArrayList<>();
  private @Nullable Network network;

  CellularNetwork(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  synchronized boolean isConnected() {
    return network != null;
  }

  @Override
  public void connectSocket(Socket socket, String host, int port, int timeoutMs)
      throws IOException {
    Network boundNetwork = bindSocket(socket);
    socket.connect(new InetSocketAddress(boundNetwork.getByName(host), port), timeoutMs);
  }

  @Override
  public void onAvailable(Network availableNetwork) {
    replaceNetwork(availableNetwork);
    changeListener.run();
  }

  /** Android reports the loss of a requested network only if it has no replacement. */
  @Override
  public void onLost(Network lostNetwork) {
    replaceNetwork(null);
    changeListener.run();
  }

  private synchronized Network bindSocket(Socket socket) throws IOException {
    if (network == null) {
      throw new SocketException("no cellular network");
    }
    network.bindSocket(socket);
    sockets.removeIf(Socket::isClosed);
    sockets.add(socket);
    return network;
  }

  private synchronized void replaceNetwork(@Nullable Network newNetwork) {
    network = newNetwork;
    sockets.forEach(Closer::closeQuietly);
    sockets.clear();
  }
}
