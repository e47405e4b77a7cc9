package org.gareplay.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.api.LoopbackOrigins.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.server.ingest.BuiltInCamera;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow, broken and interrupted requests. */
class ApiLimitsTest {
  private static final String CUT = "{'stream':'live','last_seconds':10}";

  @TempDir static Path directory;
  private static LoopbackOrigins origins;
  private final List<Socket> sockets = new ArrayList<>();

  @BeforeAll
  static void startOrigins() throws Exception {
    origins = new LoopbackOrigins(directory);
    origins.publishRecording("live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 2));
    origins.requestJson(0, origins.adminToken, "POST clips", CUT);
  }

  @AfterAll
  static void stopOrigins() {
    origins.close();
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 260})
  void shouldServeFansWhileTicketsHoldIncompleteBodies(int ticketCount) throws Exception {
    for (int index = 0; index < 260; index++) {
      startRequest(1000 + index % ticketCount, "clips");
    }
    for (Socket socket : sockets) {
      waitUntilBodyIsRequested(socket);
    }
    assertThat(
            origins
                .requestJson(0, origins.issueTicket(1), "POST clips", CUT)
                .path("state")
                .asText())
        .isEqualTo("published");
  }

  /** These clients outnumber the server's threads, and request more than their sockets buffer. */
  @Test
  void shouldHoldNoThreadForClientsThatDoNotReadTheApiDescription() throws Exception {
    byte[] requests =
        "GET /openapi.yaml HTTP/1.1\r\nHost: a\r\n\r\n"
            .repeat(150)
            .getBytes(StandardCharsets.UTF_8);
    for (int index = 0; index < 260; index++) {
      Socket socket = new Socket();
      sockets.add(socket);
      socket.setReceiveBufferSize(4096);
      socket.setSoTimeout(20_000);
      socket.connect(
          new InetSocketAddress(
              InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort()));
      socket.getOutputStream().write(requests);
      assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
    }
    assertThat(origins.sendRequest(0, "none", "GET /openapi.yaml").body()).hasSizeGreaterThan(1000);
  }

  @Test
  void shouldLimitTheSlowTransfersOfOneTicket() throws Exception {
    String feedOfAnotherReplica = "feeds/fan-10000000000/data";
    waitUntilBodyIsRequested(startRequest(2, feedOfAnotherReplica));
    waitUntilBodyIsRequested(startRequest(2, feedOfAnotherReplica));
    assertThat(readStatusLine(startRequest(2, feedOfAnotherReplica))).isEqualTo("HTTP/1.1 503");
    assertThat(origins.sendRequest(0, origins.issueTicket(2), "GET clips").statusCode())
        .isEqualTo(200);
    waitUntilBodyIsRequested(startRequest(3, feedOfAnotherReplica));
  }

  @ParameterizedTest
  @ValueSource(strings = {"fffe000001", "0000feff7f7f7f7f", "00007b00", "7b22c3287d"})
  void shouldRefuseABodyWithABrokenEncoding(String bodyHex) throws Exception {
    HttpResponse<byte[]> response =
        origins.sendRequest(0, origins.adminToken, "POST clips", HexFormat.of().parseHex(bodyHex));
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).asString().contains("invalid JSON");
  }

  @Test
  void shouldRemoveTheFileOfAnUploadThatTheClientAbandons() throws Exception {
    Socket socket = startRequest(4, "uploads");
    waitUntilBodyIsRequested(socket);
    assertThat(listTemporaryFiles(0)).hasSize(1);
    socket.shutdownOutput();
    assertThat(readStatusLine(socket)).isEqualTo("HTTP/1.1 400");
    assertThat(listTemporaryFiles(0)).isEmpty();
  }

  @Test
  void shouldRemoveTheTemporaryFilesOfAKilledProcess() throws Exception {
    origins.servers[2].close();
    Files.createFile(origins.getDataDirectory(2).resolve("gareplay-tmp/upload1.tmp"));
    origins.startServer(2);
    assertThat(listTemporaryFiles(2)).isEmpty();
    for (int id = 0; id < 3; id++) {
      origins.waitUntilHealthy(id);
    }
  }

  /** A preview that is built in memory would answer 503 before it sends any video. */
  @Test
  void shouldStreamAPreviewAndAbortItAtAnUnreadableSegment(@TempDir Path otherDirectory)
      throws Exception {
    try (LoopbackOrigins damaged = new LoopbackOrigins(otherDirectory)) {
      damaged.publishRecording(
          "live", BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, 1, 1));
      List<Path> firstFiles = listSegmentFiles(otherDirectory);
      damaged.publishRecording(
          "live", BuiltInCamera.createRecording(BuiltInCamera.View.GOAL, 1, 1));
      String name =
          damaged.requestJson(0, damaged.adminToken, "POST clips", CUT).path("name").asText();
      String route = "GET clips/" + name + "/preview";
      waitUntil(() -> listSegmentFiles(otherDirectory).size() == 6);
      assertThat(damaged.sendRequest(0, damaged.adminToken, route).statusCode()).isEqualTo(200);

      for (Path file : listSegmentFiles(otherDirectory)) {
        if (firstFiles.stream().noneMatch(first -> first.endsWith(file.getFileName()))) {
          Files.delete(file);
        }
      }
      assertThatThrownBy(() -> damaged.sendRequest(0, damaged.adminToken, route))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void shouldApplyARepeatedActionOnlyToTheNamedClip() throws Exception {
    for (String name : List.of("first", "second")) {
      origins.requestJson(
          0,
          origins.adminToken,
          "POST clips",
          "{'stream':'live','first':0,'last':0,'name':'" + name + "'}");
    }
    origins.requestAsOperator(0, "POST clips/second/withdraw");
    origins.requestAsOperator(0, "POST clips/second/withdraw");
    assertThat(origins.sendRequest(0, origins.adminToken, "POST clips/second/approve").statusCode())
        .isEqualTo(409);
    assertThat(origins.requestAsOperator(0, "GET clips?state=withdrawn").findValuesAsText("name"))
        .containsExactly("second");
  }

  @Test
  void shouldForwardTheRetryAfterOfAFeedsHost() throws Exception {
    int phoneId = 97;
    String ticket = origins.issueTicket(phoneId);
    String feed = "feeds/" + origins.requestJson(0, ticket, "POST feeds", "").path("name").asText();
    waitUntilBodyIsRequested(startRequest(phoneId, feed + "/data"));
    waitUntilBodyIsRequested(startRequest(phoneId, feed + "/data"));

    var response = origins.sendRequest(1, ticket, "POST " + feed + "/data", new byte[1]);
    origins.requestJson(0, ticket, "DELETE " + feed, "");

    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.headers().firstValue("Retry-After")).hasValue("1");
  }

  /** Sends the header of a POST request to replica 0, but not its body. */
  private Socket startRequest(int phoneId, String path) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), origins.servers[0].getHttpPort());
    sockets.add(socket);
    socket.setSoTimeout(60_000);
    String header =
        "POST /api/v1/%s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n"
                .formatted(path, origins.issueTicket(phoneId))
            + "Expect: 100-continue\r\nContent-Length: 100\r\n\r\n";
    socket.getOutputStream().write(header.getBytes(StandardCharsets.US_ASCII));
    return socket;
  }

  private static void waitUntilBodyIsRequested(Socket socket) throws IOException {
    String expected = "HTTP/1.1 100 Continue\r\n\r\n";
    assertThat(socket.getInputStream().readNBytes(expected.length()))
        .asString()
        .isEqualTo(expected);
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII);
  }

  private static List<Path> listTemporaryFiles(int id) throws IOException {
    try (Stream<Path> files = Files.list(origins.getDataDirectory(id).resolve("gareplay-tmp"))) {
      return files.toList();
    }
  }

  private static List<Path> listSegmentFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files.filter(file -> file.getFileName().toString().startsWith("segment-")).toList();
    }
  }
}
