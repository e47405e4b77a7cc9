package org.gareplay.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StatusClientTest {
  private static final int EDGE_COUNT = 100;

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();

  /** Stands for the one core on which a client computes all handshakes. */
  private final ExecutorService sharedThread = Executors.newSingleThreadExecutor();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
    sharedThread.shutdownNow();
  }

  @Test
  void shouldNotCountOtherServersRequestsTowardsATimeout() throws Exception {
    DeploymentStatus status = fetchStatus(Duration.ofMillis(40));

    assertThat(status.edges())
        .hasSize(EDGE_COUNT)
        .allMatch(edge -> "HTTP 418: ".equals(edge.error()));
  }

  @Test
  @Timeout(20)
  void shouldNotWaitForSilentServersOneGroupAfterAnother() throws Exception {
    DeploymentStatus status = fetchStatus(Duration.ofMinutes(1));

    assertThat(status.edges()).allMatch(edge -> "no answer within 3 s".equals(edge.error()));
  }

  private DeploymentStatus fetchStatus(Duration requestCost) throws Exception {
    List<VenueFile.Node> nodes = new ArrayList<>();
    for (int index = 0; index <= EDGE_COUNT; index++) {
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      servers.add(server);
      server.setExecutor(sharedThread);
      server.createContext(
          "/",
          exchange -> {
            LockSupport.parkNanos(requestCost.toNanos());
            exchange.sendResponseHeaders(418, -1);
            exchange.close();
          });
      server.start();
      nodes.add(new VenueFile.Node(Address.LOOPBACK_HOST, 0, server.getAddress().getPort()));
    }
    KeyGenerator.generateKeys(directory, List.of());
    VenueFile venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            nodes.subList(0, 1),
            nodes.subList(1, nodes.size()),
            IntStream.range(0, EDGE_COUNT)
                .mapToObj(id -> new VenueFile.Block(30 * id, 0, id))
                .toList());
    return new StatusClient(venue, new KeyDirectory(directory)).fetchStatus();
  }
}
