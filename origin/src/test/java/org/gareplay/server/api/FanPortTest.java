package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.TestPorts;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the answers of an origin's {@code http_port} and {@code fan_port}, over TLS. */
class FanPortTest {
  @TempDir static Path directory;
  private static VenueFile venue;
  private static OriginServer server;
  private static HttpClient client;
  private static Map<String, String> tokensByCaller;

  @BeforeAll
  static void startOrigin() throws Exception {
    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of("localhost"));
    client = keys.createHttpClient();
    tokensByCaller =
        Map.of(
            "admin", keys.readToken(Role.ADMIN),
            "monitor", keys.readToken(Role.MONITOR),
            "fan", Ticket.issueTicket(keys.readTicketSecret(), 7, 0).toToken());

    venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            List.of(
                new VenueFile.Node(
                    "localhost",
                    TestPorts.reservePort(),
                    TestPorts.reservePort(),
                    TestPorts.reservePort())),
            List.of(new VenueFile.Node("localhost", 0, 0)),
            List.of(new VenueFile.Block(0, 0, 0)));
    server =
        OriginServer.start(
            new OriginOptions(
                venue,
                keys,
                0,
                directory.resolve("data"),
                500,
                StartMode.NORMAL,
                OriginOptions.Hooks.NONE));
    waitUntil(() -> server.getReplica().getStatus().problem() == null);
  }

  @AfterAll
  static void stopOrigin() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "fan, /api/v1/clips, 200, 200",
    "fan, /healthz, 200, 200",
    "fan, /metrics, 200, 404",
    "fan, /api/v1/status, 403, 403",
    "monitor, /api/v1/status, 200, 401",
    "admin, /api/v1/status, 200, 401",
    "admin, /api/v1/clips?state=pending, 200, 401",
    "admin, /api/v1/streams/absent/segments, 404, 401"
  })
  void shouldServeOnlyFansOnTheFanPort(
      String caller, String path, int expectedHttpStatus, int expectedFanStatus) throws Exception {
    URI httpUri = venue.origins().get(0).getHttpAddress().toHttpUri();
    assertThat(requestStatus(httpUri.resolve(path), caller)).isEqualTo(expectedHttpStatus);
    assertThat(requestStatus(venue.listOriginApis().get(0).resolve(path), caller))
        .isEqualTo(expectedFanStatus);
  }

  private static int requestStatus(URI uri, String caller) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", "Bearer " + tokensByCaller.get(caller))
            .build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
