package org.gareplay.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.ssl.SSLSocketFactory;
import org.gareplay.client.TowerNetwork;
import org.gareplay.protocol.phone.ConnectionState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TcpTowerLinkTest {
  private final BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
  private ServerSocket edge;
  private TcpTowerLink link;

  @BeforeEach
  void startLink() throws IOException {
    edge = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
    edge.setSoTimeout(20);
    link =
        new TcpTowerLink(
            List.of(InetSocketAddress.createUnresolved("127.0.0.1", edge.getLocalPort())),
            (SSLSocketFactory) SSLSocketFactory.getDefault());
    link.start((edgeId, message) -> received.add(message));
  }

  @AfterEach
  void closeLink() throws IOException {
    link.close();
    edge.close();
  }

  @Test
  void messagesHaveALengthPrefixInBothDirections() throws Exception {
    try (Socket socket = sendUntilConnected()) {
      assertThat(socket.getInputStream().readNBytes(6)).containsExactly(0, 0, 0, 2, 7, 8);
      assertThat(link.getConnectionState(0)).isEqualTo(ConnectionState.ACCEPTED);
      socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 9, 0, 0, 0, 0});

      assertThat(received.take()).containsExactly(9);
      assertThat(received.take()).isEmpty();
      assertThat(link.getConnectionState(0)).isEqualTo(ConnectionState.ESTABLISHED);
    }
  }

  @Test
  void closedConnectionIsReplacedOnDemand() throws Exception {
    sendUntilConnected().close();
    try (Socket socket = sendUntilConnected()) {
      assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(2);
    }
  }

  @Test
  void cancelledConnectionIsClosedAndReplacedOnDemand() throws Exception {
    try (Socket socket = sendUntilConnected()) {
      assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(2);
      link.cancelConnection(0);

      assertThat(link.getConnectionState(0)).isEqualTo(ConnectionState.CLOSED);
      socket.getInputStream().readAllBytes();
    }
    try (Socket socket = sendUntilConnected()) {
      assertThat(new DataInputStream(socket.getInputStream()).readInt()).isEqualTo(2);
    }
  }

  @Test
  void oversizedLengthClosesTheConnection() throws Exception {
    try (Socket socket = sendUntilConnected()) {
      new DataOutputStream(socket.getOutputStream()).writeInt(EdgeConnection.MAX_MESSAGE_BYTES + 1);
      socket.getInputStream().readAllBytes();

      assertThat(received).isEmpty();
    }
  }

  @Test
  void onlyAcceptedConnectionsLengthenTheBackoffBeyond400Ms() throws Exception {
    edge.setSoTimeout(0);
    try (EdgeConnection accepted = openConnection(3)) {
      edge.accept().close();
      assertThat(awaitFailureCount(accepted)).isEqualTo(4);
    }
    edge.close();
    try (EdgeConnection refused = openConnection(3)) {
      assertThat(awaitFailureCount(refused)).isEqualTo(3);
    }
  }

  private EdgeConnection openConnection(int previousFailureCount) {
    return new EdgeConnection(
        InetSocketAddress.createUnresolved("127.0.0.1", edge.getLocalPort()),
        TowerNetwork.DEFAULT,
        (SSLSocketFactory) SSLSocketFactory.getDefault(),
        previousFailureCount,
        received::add);
  }

  private static int awaitFailureCount(EdgeConnection connection) throws InterruptedException {
    while (!connection.isClosed()) {
      Thread.sleep(10);
    }
    return connection.getFailureCount();
  }

  private Socket sendUntilConnected() throws IOException {
    while (true) {
      link.sendMessage(0, new byte[] {7, 8});
      try {
        return edge.accept();
      } catch (SocketTimeoutException e) {
        // The link is in its backoff, or has not yet noticed that the old connection closed.
      }
    }
  }
}
