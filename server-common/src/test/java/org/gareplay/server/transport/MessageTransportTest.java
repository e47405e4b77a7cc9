package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MessageTransportTest {
  @TempDir Path directory;
  private final EventLoop loop = EventLoops.createEventLoop("test");
  private final BlockingQueue<byte[]> replies = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> senders = new LinkedBlockingQueue<>();
  private final BlockingQueue<Connection> closedConnections = new LinkedBlockingQueue<>();
  private KeyDirectory keys;

  @BeforeEach
  void generateKeys() throws IOException {
    keys = createKeys("keys");
  }

  @AfterEach
  void stopEventLoop() {
    EventLoops.stopEventLoop(loop);
  }

  /** A burst of connections can take longer than Netty's own timeout for a handshake. */
  @Test
  void leavesAnUnfinishedTlsHandshakeToTheListenersTimeout() throws Exception {
    BlockingQueue<Long> timeoutsMs = new LinkedBlockingQueue<>();
    Channel listener =
        Listeners.bindListener(
            loop,
            new Address("localhost", 0),
            keys,
            channel ->
                timeoutsMs.add(
                    channel.pipeline().get(SslHandler.class).getHandshakeTimeoutMillis()));

    try (Socket unused = TestSockets.openSocket(Listeners.getPort(listener))) {
      assertThat(timeoutsMs.take()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "localhost"})
  void deliversSmallAndLargeMessagesInOrder(String host) throws Exception {
    MessageClient client = connectClient(host, startEchoServer(host, 0), keys, Role.EDGE);
    waitUntil(client::isConnected);
    byte[] large = new byte[16 << 20];
    new SplittableRandom(1).nextBytes(large);
    assertThat(
            loop.submit(
                    () -> {
                      client.sendMessage(large);
                      return client.hasQueuedData();
                    })
                .get())
        .isTrue();
    client.sendMessage(new byte[] {7});

    assertThat(Arrays.equals(replies.take(), large)).isTrue();
    assertThat(replies.take()).containsExactly(7);
    assertThat(client.hasQueuedData()).isFalse();
    assertThat(senders.take().getRole()).isEqualTo(Role.EDGE);
  }

  @Test
  void writesToAnEdgeInOrderFromAnotherThread() throws Exception {
    MessageServer server = startEchoServer("localhost", 0);
    MessageClient client = connectClient("localhost", server, keys, Role.EDGE);
    waitUntil(client::isConnected);
    client.sendMessage(new byte[] {7});
    Connection connection = senders.take();
    assertThat(replies.take()).containsExactly(7);
    loop.execute(
        () -> {
          for (int index = 0; index < 100; index++) {
            server.sendMessage(connection.getId(), new byte[] {(byte) index});
          }
        });

    assertThat(connection.getEventLoop()).isNotSameAs(loop);
    for (int index = 0; index < 100; index++) {
      assertThat(replies.take()).containsExactly(index);
    }
  }

  @Test
  void disconnectsAnEdgeThatDoesNotRead() throws Exception {
    MessageServer server = startEchoServer("127.0.0.1", 0);
    try (Socket socket = TestSockets.openSocket(server.getPort())) {
      TestSockets.writeMessages(socket, createHandshake());
      assertThat(TestSockets.readMessage(socket)).asString().isEqualTo("ok");
      TestSockets.writeMessages(socket, new byte[] {1});
      Connection connection = senders.take();
      byte[] message = new byte[1 << 20];
      loop.execute(
          () -> {
            for (int index = 0; index < 120; index++) {
              server.sendMessage(connection.getId(), message);
            }
          });

      assertThat(closedConnections.poll(8, TimeUnit.SECONDS)).isSameAs(connection);
    }
  }

  @Test
  void refusesAnotherVenuesTokenAndARoleThatIsNotAllowed() throws Exception {
    MessageServer server = startEchoServer("127.0.0.1", 0);
    assertThat(waitForError(connectClient("127.0.0.1", server, createKeys("other"), Role.EDGE)))
        .isEqualTo("refused: invalid token");
    assertThat(waitForError(connectClient("127.0.0.1", server, keys, Role.PUBLISHER)))
        .isEqualTo("refused: invalid token");
  }

  @Test
  void ignoresMessagesThatFollowARefusedHandshake() throws Exception {
    try (Socket socket = TestSockets.openSocket(startEchoServer("127.0.0.1", 0).getPort())) {
      TestSockets.writeMessages(
          socket,
          "gareplay/1 EDGE wrong".getBytes(StandardCharsets.UTF_8),
          createHandshake(),
          new byte[] {1});
      assertThat(TestSockets.readMessage(socket)).asString().isEqualTo("invalid token");
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    EventLoops.stopEventLoop(loop);
    assertThat(senders).isEmpty();
  }

  @Test
  void refusesACertificateOfAnotherAuthority() throws Exception {
    MessageClient client =
        connectClient("localhost", startEchoServer("localhost", 0), createKeys("other"), Role.EDGE);
    assertThat(waitForError(client))
        .containsAnyOf("certification path", "trust anchors", "Signature");
  }

  @Test
  void refusesACertificateOfAnotherHost() throws Exception {
    KeyGenerator.generateKeys(keys.path(), List.of("edge.example"));
    for (String extension : List.of("key", "crt")) {
      Files.write(
          keys.getHostFile("localhost", extension),
          Files.readAllBytes(keys.getHostFile("edge.example", extension)));
    }
    MessageClient client =
        connectClient("localhost", startEchoServer("localhost", 0), keys, Role.EDGE);
    assertThat(waitForError(client)).contains("matching localhost");
  }

  @Test
  void reconnectsAfterTheServerRestarts() throws Exception {
    MessageServer server = startEchoServer("127.0.0.1", 0);
    int port = server.getPort();
    MessageClient client = connectClient("127.0.0.1", server, keys, Role.EDGE);
    waitUntil(client::isConnected);
    server.close();
    waitUntil(() -> String.valueOf(client.getLastError()).contains("Connection refused"));
    startEchoServer("127.0.0.1", port);
    waitUntil(client::isConnected);
    client.sendMessage(new byte[] {1});
    assertThat(replies.take()).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {257, Integer.MAX_VALUE, -1})
  void closesAnUnauthenticatedConnectionThatAnnouncesALargeMessage(int length) throws Exception {
    try (Socket socket = TestSockets.openSocket(startEchoServer("127.0.0.1", 0).getPort())) {
      socket.getOutputStream().write(ByteBuffer.allocate(4).putInt(length).array());
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesAPeerThatDoesNotRead() throws Exception {
    try (Socket socket = TestSockets.openSocket(startEchoServer("127.0.0.1", 0).getPort())) {
      TestSockets.writeMessages(socket, createHandshake(), new byte[] {1});
      Connection connection = senders.take();
      byte[] message = new byte[1 << 20];
      for (int index = 0; index < 200; index++) {
        connection.sendMessage(message);
      }
      // The wait is shorter than the read timeout, which would also close the connection.
      assertThat(closedConnections.poll(8, TimeUnit.SECONDS)).isSameAs(connection);
    }
  }

  @Test
  void busyPortErrorNamesTheAddress() throws Exception {
    int port = startEchoServer("127.0.0.1", 0).getPort();
    String expected = "cannot listen on 127.0.0.1:" + port + ": Address already in use";
    assertThatThrownBy(() -> startEchoServer("127.0.0.1", port))
        .isInstanceOf(IOException.class)
        .hasMessage(expected);
    try (HttpService http = new HttpService(new Address("127.0.0.1", port), keys, config -> {})) {
      assertThatThrownBy(http::start).isInstanceOf(IOException.class).hasMessage(expected);
    }
  }

  @Test
  void servesHealthOverHttps() throws Exception {
    try (HttpService http = new HttpService(new Address("localhost", 0), keys, config -> {})) {
      http.start();
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("https://localhost:" + http.getPort() + "/healthz"))
              .build();
      HttpClient client = keys.createHttpClient();
      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(200);
      http.setHealthCheck(() -> false);
      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(503);
    }
  }

  private byte[] createHandshake() throws IOException {
    return ("gareplay/1 EDGE " + keys.readToken(Role.EDGE)).getBytes(StandardCharsets.UTF_8);
  }

  private KeyDirectory createKeys(String name) throws IOException {
    KeyGenerator.generateKeys(directory.resolve(name), List.of("localhost"));
    return new KeyDirectory(directory.resolve(name));
  }

  private MessageServer startEchoServer(String host, int port) throws IOException {
    return MessageServer.listenForPeers(
        loop,
        new Address(host, port),
        keys,
        Set.of(Role.EDGE),
        new MessageHandler() {
          @Override
          public void onMessage(Connection connection, byte[] message) {
            senders.add(connection);
            connection.sendMessage(message);
          }

          @Override
          public void onClosed(Connection connection) {
            closedConnections.add(connection);
          }
        });
  }

  private MessageClient connectClient(
      String host, MessageServer server, KeyDirectory clientKeys, Role role) throws IOException {
    return MessageClient.connect(
        loop, new Address(host, server.getPort()), clientKeys, role, replies::add);
  }

  private static String waitForError(MessageClient client) throws InterruptedException {
    waitUntil(() -> client.getLastError() != null);
    assertThat(client.isConnected()).isFalse();
    return client.getLastError();
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
