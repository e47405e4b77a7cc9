package org.gareplay.client.runtime;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocketFactory;
import org.gareplay.client.TowerNetwork;
import org.gareplay.protocol.phone.ConnectionState;

/** A {@link TowerLink} with one on-demand TCP connection per edge, with TLS off loopback. */
public final class TcpTowerLink implements TowerLink {
  private final List<InetSocketAddress> edgeAddresses;
  private final TowerNetwork network;
  private final SSLSocketFactory tlsFactory;
  private final Map<Integer, EdgeConnection> connections = new HashMap<>();
  private Receiver receiver = (edgeId, message) -> {};
  private boolean closed;

  /** Creates a link to {@code edgeAddresses}, which are indexed by edge identifier. */
  public TcpTowerLink(List<InetSocketAddress> edgeAddresses, SSLSocketFactory tlsFactory) {
    this(edgeAddresses, TowerNetwork.DEFAULT, tlsFactory);
  }

  public TcpTowerLink(
      List<InetSocketAddress> edgeAddresses, TowerNetwork network, SSLSocketFactory tlsFactory) {
    this.network = network;
    this.edgeAddresses = edgeAddresses;
    this.tlsFactory = tlsFactory;
  }

  @Override
  public synchronized void start(Receiver receiver) {
    this.receiver = receiver;
  }

  @Override
  public synchronized void sendMessage(int edgeId, byte[] message) {
    if (closed) {
      return;
    }
    EdgeConnection connection = connections.get(edgeId);
    if (connection != null && connection.isUnresponsive()) {
      connection.close();
    }
    if (connection == null || connection.isClosed()) {
      Receiver target = receiver;
      int failureCount = connection == null ? 0 : connection.getFailureCount();
      connection =
          new EdgeConnection(
              edgeAddresses.get(edgeId),
              network,
              tlsFactory,
              failureCount,
              bytes -> target.onMessage(edgeId, bytes));
      connections.put(edgeId, connection);
    }
    connection.sendMessage(message);
  }

  @Override
  public synchronized ConnectionState getConnectionState(int edgeId) {
    EdgeConnection connection = connections.get(edgeId);
    return connection == null ? ConnectionState.CLOSED : connection.getState();
  }

  /** The next connection starts without a backoff, because this one has not failed. */
  @Override
  public synchronized void cancelConnection(int edgeId) {
    EdgeConnection connection = connections.remove(edgeId);
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    connections.values().forEach(EdgeConnection::close);
  }
}
