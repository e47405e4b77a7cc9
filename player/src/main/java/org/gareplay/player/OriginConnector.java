package org.gareplay.player;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.gareplay.client.TowerNetwork;
import org.gareplay.client.runtime.TlsSockets;
import org.gareplay.player.http.ConnectionPool;
import org.jspecify.annotations.Nullable;

/**
 * Connects to an origin replica's HTTP API.
 *
 * @param tlsContext null for the system's trust
 */
record OriginConnector(TowerNetwork network, @Nullable SSLContext tlsContext)
    implements ConnectionPool.Connector {
  private static final int CONNECT_TIMEOUT_MS = 5000;

  @Override
  public Socket connectSocket(Socket tcpSocket, URI server) throws IOException {
    // A URI keeps the brackets of an IPv6 address, and a certificate does not.
    String host = server.getHost().replaceAll("[\\[\\]]", "");
    int port = server.getPort() < 0 ? server.toURL().getDefaultPort() : server.getPort();
    network.connectSocket(tcpSocket, host, port, CONNECT_TIMEOUT_MS);
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout(CONNECT_TIMEOUT_MS);
    if (!server.getScheme().equalsIgnoreCase("https")) {
      return tcpSocket;
    }
    SSLSocketFactory factory =
        tlsContext == null
            ? (SSLSocketFactory) SSLSocketFactory.getDefault()
            : tlsContext.getSocketFactory();
    return TlsSockets.startTls(factory, tcpSocket, host);
  }
}
