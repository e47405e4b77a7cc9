package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class PhoneServerTest {
  private static final byte NO_TICKET = PhoneServer.NOT_ENROLLED;

  private final EventLoop loop = EventLoops.createEventLoop("test");
  private final MeterRegistry registry = new SimpleMeterRegistry();
  private final List<Socket> sockets = new ArrayList<>();
  private final BlockingQueue<Connection> senders = new LinkedBlockingQueue<>();
  private int queuedBytes = 1 << 20;
  private int totalQueuedBytes = Integer.MAX_VALUE;
  private volatile PhoneServer server;

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
    EventLoops.stopEventLoop(loop);
  }

  @Test
  void evictsTheOldestUnenrolledConnectionAndKeepsEnrolledOnes() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket enrolled = connectPhone((byte) 5);
    Socket oldest = connectPhone(NO_TICKET);
    Socket newer = connectPhone(NO_TICKET);
    connectPhone(NO_TICKET);

    assertThat(oldest.getInputStream().read()).isEqualTo(-1);
    assertEcho(newer, NO_TICKET);
    assertEcho(enrolled, NO_TICKET);
  }

  @Test
  void keepsOnlyTheNewestConnectionOfATicket() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket first = connectPhone((byte) 5);
    Socket second = connectPhone((byte) 5);
    assertThat(first.getInputStream().read()).isEqualTo(-1);
    assertEcho(second, NO_TICKET);
  }

  @Test
  void closesAConnectionThatSendsAnOversizedMessage() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket socket = connectPhone((byte) 5);
    TestSockets.writeMessages(socket, new byte[101]);
    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void closesAnIdleConnection() throws Exception {
    startServer(Duration.ofMillis(50));
    try (Socket socket = TestSockets.openSocket(server.getPort())) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void closesAConnectionThatNeverFinishesItsTlsHandshake(@TempDir Path directory) throws Exception {
    KeyGenerator.generateKeys(directory, List.of("localhost"));
    startServer(Duration.ofMillis(50), "localhost", directory);

    try (Socket socket = TestSockets.openSocket(server.getPort())) {
      assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(100);
    }
  }

  @Test
  void dropsAndCountsMessagesAboveTheRateLimit() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket socket = connectPhone(NO_TICKET);
    TestSockets.writeMessages(
        socket, Collections.nCopies(999, new byte[] {NO_TICKET}).toArray(byte[][]::new));
    while (senders.size() + registry.counter("gareplay.edge.uplink.dropped").count() < 1000) {
      Thread.sleep(5);
    }
    assertThat(senders).hasSizeLessThan(100);
  }

  @Test
  void closesAPhoneThatDoesNotReadAndServesTheOthers() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket stalled = connectPhone((byte) 5);
    Connection connection = senders.take();
    byte[] message = new byte[100_000];
    for (int index = 0; index < 1000; index++) {
      loop.execute(() -> server.sendMessage(connection.getId(), message));
    }
    while (registry
            .counter("gareplay.edge.connections.closed", "reason", "write_queue_full")
            .count()
        == 0) {
      Thread.sleep(5);
    }
    connectPhone((byte) 6);
    assertThat(stalled.getInputStream().transferTo(OutputStream.nullOutputStream()))
        .isLessThan(50_000_000);
  }

  @Test
  void closesTheLargestQueueWhenAllTogetherExceedTheLimit() throws Exception {
    queuedBytes = 60_000_000;
    totalQueuedBytes = 40_000_000;
    startServer(Duration.ofMinutes(1));
    Socket smaller = connectPhone((byte) 5);
    int smallerId = senders.take().getId();
    Socket larger = connectPhone((byte) 6);
    int largerId = senders.take().getId();
    byte[] message = new byte[100_000];
    for (int index = 0; index < 600; index++) {
      int connectionId = index < 200 ? smallerId : largerId;
      loop.execute(() -> server.sendMessage(connectionId, message));
    }

    while (registry
            .counter("gareplay.edge.connections.closed", "reason", "write_queue_full")
            .count()
        == 0) {
      Thread.sleep(5);
    }
    assertThat(larger.getInputStream().transferTo(OutputStream.nullOutputStream()))
        .isLessThan(40_000_000);
    for (int index = 0; index < 200; index++) {
      assertThat(TestSockets.readMessage(smaller)).hasSameSizeAs(message);
    }
  }

  @Test
  void dropsMessagesOfAPhoneWithABacklogWhenAllTogetherExceedTheLimit() throws Exception {
    totalQueuedBytes = 1000;
    startServer(Duration.ofMinutes(1));
    Socket flooding = connectPhone((byte) 5);
    Socket quiet = connectPhone((byte) 6);
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    loop.execute(resumption::join);
    try {
      for (int index = 0; index < 100; index++) {
        TestSockets.writeMessages(flooding, new byte[] {5});
      }
      while (registry.counter("gareplay.edge.uplink.dropped").count() == 0) {
        Thread.sleep(5);
      }
      TestSockets.writeMessages(quiet, new byte[] {6});
    } finally {
      resumption.complete(null);
    }

    assertThat(TestSockets.readMessage(quiet)).containsExactly(6);
  }

  /** Starts an echo server for which a message's first byte is an authentic phone identifier. */
  private void startServer(Duration idleTimeout) throws IOException {
    startServer(idleTimeout, "127.0.0.1", Path.of("unused"));
  }

  private void startServer(Duration idleTimeout, String host, Path keyDirectory)
      throws IOException {
    PhoneServer.Options options =
        new PhoneServer.Options(
            new Address(host, 0),
            new KeyDirectory(keyDirectory),
            new PhoneServer.Limits(2, 100, 10, 500, queuedBytes, totalQueuedBytes, idleTimeout),
            message -> message[0]);
    server =
        new PhoneServer(
            loop,
            options,
            registry,
            (connection, message) -> {
              senders.add(connection);
              server.sendMessage(connection.getId(), message);
            });
  }

  private Socket connectPhone(byte phoneId) throws IOException {
    Socket socket = TestSockets.openSocket(server.getPort());
    sockets.add(socket);
    assertEcho(socket, phoneId);
    return socket;
  }

  private static void assertEcho(Socket socket, byte value) throws IOException {
    TestSockets.writeMessages(socket, new byte[] {value});
    assertThat(TestSockets.readMessage(socket)).containsExactly(value);
  }
}
