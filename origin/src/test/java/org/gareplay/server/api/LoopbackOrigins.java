package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.publisher.PublisherClient;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;
import org.gareplay.server.transport.Address;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.ServerClock;
import org.gareplay.server.transport.TestPorts;
import org.gareplay.server.transport.VenueFile;

/** Three origin servers on loopback ports. They keep the keys and data that a directory holds. */
final class LoopbackOrigins implements AutoCloseable {
  final OriginServer[] servers = new OriginServer[3];

  /** The replicas that exchange no messages with their peers. */
  final Set<Integer> isolatedIds = ConcurrentHashMap.newKeySet();

  /** What each replica adds to its monotonic clock from its next start. */
  final long[] clockOffsetsUs = new long[3];

  /** The least time that each replica's next disk syncs take. */
  final AtomicLongArray minSyncsUs = new AtomicLongArray(3);

  /** Receives the replica id, on its event loop. */
  volatile BiConsumer<Integer, SignedRecord> publicationListener = (id, record) -> {};

  final KeyDirectory keys;
  final VenueFile venue;
  String adminToken;

  private final Path directory;
  private final HttpClient client;

  LoopbackOrigins(Path directory) throws Exception {
    this.directory = directory;
    keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of());
    adminToken = keys.readToken(Role.ADMIN);
    client = keys.createHttpClient();
    List<VenueFile.Node> nodes = new ArrayList<>();
    for (int id = 0; id < 3; id++) {
      nodes.add(
          new VenueFile.Node(
              Address.LOOPBACK_HOST, TestPorts.reservePort(), TestPorts.reservePort()));
    }
    venue =
        new VenueFile(
            1,
            new VenueFile.Radio(20, 54, 15),
            new VenueFile.Tower(1, 100, 25),
            nodes,
            List.of(new VenueFile.Node(Address.LOOPBACK_HOST, 0, 0)),
            List.of(new VenueFile.Block(0, 0, 0)));
    for (int id = 0; id < 3; id++) {
      startServer(id);
    }
    for (int id = 0; id < 3; id++) {
      waitUntilHealthy(id);
    }
  }

  void startServers() throws IOException {
    for (int id = 0; id < 3; id++) {
      startServer(id);
    }
  }

  void startServer(int id) throws IOException {
    long offsetUs = clockOffsetsUs[id];
    servers[id] =
        OriginServer.start(
            new OriginOptions(
                venue,
                keys,
                id,
                getDataDirectory(id),
                500,
                StartMode.NORMAL,
                new OriginOptions.Hooks(
                    () -> ServerClock.getNowUs() + offsetUs,
                    ServerClock::getWallClockOffsetUs,
                    record -> publicationListener.accept(id, record),
                    () -> isolatedIds.contains(id),
                    () -> minSyncsUs.get(id))));
  }

  Path getDataDirectory(int id) {
    return directory.resolve("origin-" + id);
  }

  String issueTicket(int phoneId) throws IOException {
    return Ticket.issueTicket(keys.readTicketSecret(), phoneId, 0).toToken();
  }

  List<Manifest> publishRecording(String stream, Recording recording) throws IOException {
    return publishRecording(venue, keys, stream, directory.resolve("spool"), recording);
  }

  static List<Manifest> publishRecording(
      VenueFile venue, KeyDirectory keys, String stream, Path spool, Recording recording)
      throws IOException {
    List<Manifest> manifests = new CopyOnWriteArrayList<>();
    try (PublisherClient publisher =
        PublisherClient.start(venue, keys, stream, recording.format(), spool, manifests::add)) {
      recording.segments().stream()
          .flatMap(List::stream)
          .forEach(chunk -> publisher.addChunk(chunk, false));
      assertThat(publisher.awaitDrained(Duration.ofSeconds(60))).isTrue();
    }
    return manifests;
  }

  /** Sends a request such as {@code "GET clips"}; a path that starts with a slash is absolute. */
  HttpResponse<byte[]> sendRequest(int id, String token, String route, byte[] body)
      throws IOException, InterruptedException {
    return sendRequest(id, token, route, body, Map.of());
  }

  HttpResponse<byte[]> sendRequest(
      int id, String token, String route, byte[] body, Map<String, String> headers)
      throws IOException, InterruptedException {
    String[] parts = route.split(" ", 2);
    URI uri =
        venue.origins().get(id).getHttpAddress().toHttpUri().resolve("/api/v1/").resolve(parts[1]);
    HttpRequest.Builder request = HttpRequest.newBuilder(uri);
    headers.forEach(request::header);
    return client.send(
        request
            .header("Authorization", "Bearer " + token)
            .method(parts[0], HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  HttpResponse<byte[]> sendRequest(int id, String token, String route)
      throws IOException, InterruptedException {
    return sendRequest(id, token, route, new byte[0]);
  }

  /** Sends {@code json}, in which apostrophes stand for quotation marks, and expects success. */
  JsonNode requestJson(int id, String token, String route, String json)
      throws IOException, InterruptedException {
    return parseSuccess(
        sendRequest(id, token, route, json.replace('\'', '"').getBytes(StandardCharsets.UTF_8)));
  }

  JsonNode requestAsOperator(int id, String route) throws IOException, InterruptedException {
    return requestJson(id, adminToken, route, "");
  }

  /** Starts a feed on replica 0, approves it, and returns its name. */
  String startApprovedFeed(String ticket) throws IOException, InterruptedException {
    String name = requestJson(0, ticket, "POST feeds", "").path("name").asText();
    requestAsOperator(0, "POST clips/" + name + "/approve");
    return name;
  }

  /** Does what {@code spool publish} does for a fan's camera. */
  void publishWithheldSegments(String feedName) throws IOException {
    JsonNode result =
        new OriginApiClient(venue, keys)
            .sendIdempotentRequest(
                "POST", "feeds/" + feedName + "/withheld/publish", Map.of(), Duration.ofMinutes(2));
    assertThat(result.path("withheld_count").asInt(-1)).as(result.toString()).isZero();
  }

  /** Repeats the approval after each 202: on a busy host, transcoding outlasts one request. */
  void approveUpload(int id, String name) throws IOException, InterruptedException {
    HttpResponse<byte[]> response;
    int attemptCount = 0;
    do {
      response = sendRequest(id, adminToken, "POST clips/" + name + "/approve");
    } while (response.statusCode() == 202 && ++attemptCount < 10);
    parseSuccess(response);
  }

  static JsonNode parseSuccess(HttpResponse<byte[]> response) throws IOException {
    assertThat(response.statusCode())
        .as(new String(response.body(), StandardCharsets.UTF_8))
        .isIn(200, 201);
    return Json.MAPPER.readTree(response.body());
  }

  void waitUntilHealthy(int id) throws Exception {
    waitUntil(() -> sendRequest(id, "none", "GET /healthz").statusCode() == 200);
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (!condition.call()) {
      assertThat(deadlineNs - System.nanoTime()).as("time left for the condition").isPositive();
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    Stream.of(servers).forEach(OriginServer::close);
  }
}
