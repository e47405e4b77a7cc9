package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the order and integrity of what several threads write to the same connections. */
@Timeout(60)
class PhoneServerWriteTest {
  @TempDir private static Path keyDirectory;

  private final EventLoop loop = EventLoops.createEventLoop("test");
  private final List<Socket> sockets = new ArrayList<>();
  private final List<Connection> connections = new ArrayList<>();
  private final BlockingQueue<Connection> senders = new LinkedBlockingQueue<>();
  private PhoneServer server;

  @BeforeAll
  static void generateKeys() throws IOException {
    KeyGenerator.generateKeys(keyDirectory, List.of("localhost"));
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
    EventLoops.stopEventLoop(loop);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "TLSv1.2", "TLSv1.3"})
  void deliversInterleavedBurstsInOrder(String protocol) throws Exception {
    connectPhones(protocol, 8);
    sendMessages(0, 400, 20_000);
    for (Socket socket : sockets) {
      assertMessages(socket, 0, 400, 20_000);
    }
  }

  /** The first 15 MB exceed the socket's buffers; later messages find space in them again. */
  @ParameterizedTest
  @ValueSource(strings = {"plain", "TLSv1.2", "TLSv1.3"})
  void newMessagesDoNotOvertakeTheBacklogOfAFullSocket(String protocol) throws Exception {
    connectPhones(protocol, 1);
    sendMessages(0, 150, 200_000);
    loop.submit(() -> {}).sync();
    for (int index = 0; index < 150; index++) {
      assertMessages(sockets.get(0), index, 1, 200_000);
      sendMessages(150 + index, 1, 200_000);
    }
    assertMessages(sockets.get(0), 150, 150, 200_000);
  }

  @Test
  void keepsRecordsInOrderAcrossTlsKeyUpdates() throws Exception {
    connectPhones("TLSv1.3", 4);
    for (int index = 0; index < 2000; index += 100) {
      sendMessages(index, 100, 2000);
      for (Socket socket : sockets) {
        ((SSLSocket) socket).startHandshake(); // In TLS 1.3, this requests a key update.
        assertMessages(socket, index, 100, 2000);
      }
    }
  }

  private void connectPhones(String protocol, int phoneCount) throws Exception {
    Address address = new Address(protocol.equals("plain") ? "127.0.0.1" : "localhost", 0);
    KeyDirectory keys = new KeyDirectory(keyDirectory);
    PhoneServer.Limits limits =
        new PhoneServer.Limits(
            phoneCount, 100, 10, 10, 100 << 20, Integer.MAX_VALUE, Duration.ofMinutes(1));
    server =
        new PhoneServer(
            loop,
            new PhoneServer.Options(address, keys, limits, message -> PhoneServer.NOT_ENROLLED),
            new SimpleMeterRegistry(),
            (connection, message) -> senders.add(connection));
    SocketFactory factory =
        address.usesTls()
            ? keys.createClientTlsContext().getSocketFactory()
            : SocketFactory.getDefault();
    for (int index = 0; index < phoneCount; index++) {
      Socket socket = factory.createSocket(address.host(), server.getPort());
      sockets.add(socket);
      socket.setSoTimeout(20_000);
      if (socket instanceof SSLSocket tlsSocket) {
        tlsSocket.setEnabledProtocols(new String[] {protocol});
      }
      TestSockets.writeMessages(socket, new byte[1]);
      connections.add(senders.take());
    }
  }

  private void sendMessages(int firstIndex, int messageCount, int maxBytes) {
    loop.execute(
        () -> {
          for (int index = firstIndex; index < firstIndex + messageCount; index++) {
            byte[] message = createMessage(index, maxBytes);
            connections.forEach(connection -> server.sendMessage(connection.getId(), message));
          }
        });
  }

  private static void assertMessages(Socket socket, int firstIndex, int messageCount, int maxBytes)
      throws IOException {
    for (int index = firstIndex; index < firstIndex + messageCount; index++) {
      assertThat(Arrays.mismatch(TestSockets.readMessage(socket), createMessage(index, maxBytes)))
          .as("offset of the first wrong byte in message %d", index)
          .isEqualTo(-1);
    }
  }

  private static byte[] createMessage(int index, int maxBytes) {
    SplittableRandom random = new SplittableRandom(index);
    byte[] message = new byte[random.nextInt(1, maxBytes)];
    random.nextBytes(message);
    return message;
  }
}
