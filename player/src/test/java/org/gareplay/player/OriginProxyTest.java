package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.gareplay.client.TowerNetwork;
import org.gareplay.player.http.ConnectionPool;
import org.gareplay.player.http.LocalServer;
import org.gareplay.player.http.Router;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plays the origin's side of each connection byte by byte. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OriginProxyTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private ServerSocket origin;
  private OriginProxy proxy;
  private LocalServer server;

  @BeforeEach
  void startOrigin() throws IOException {
    origin = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    startProxy(OriginProxy.RESPONSE_TIMEOUT);
  }

  private void startProxy(
      org.apache.hc.core5.util.Timeout responseTimeout, ServerSocket... otherOrigins)
      throws IOException {
    proxy =
        new OriginProxy(
            Stream.concat(Stream.of(origin), Stream.of(otherOrigins))
                .map(socket -> URI.create("http://127.0.0.1:" + socket.getLocalPort()))
                .toList(),
            "token",
            new OriginConnector(TowerNetwork.DEFAULT, null),
            responseTimeout);
    Router router = new Router();
    proxy.addRoutes(router, handler -> handler);
    server = new LocalServer("127.0.0.1", 0, (request, response) -> {}, router);
  }

  @AfterEach
  void stopProxy() throws IOException {
    server.close();
    proxy.close();
    origin.close();
  }

  @Test
  void reusesConnectionUntilOriginClosesIt() throws Exception {
    var first = sendPost("feeds", 0);
    try (Socket connection = origin.accept()) {
      assertThat(answerRequest(connection, 201)).contains("Authorization: Bearer token");
      assertThat(first.get().statusCode()).isEqualTo(201);
      var second = sendPost("feeds", 0);
      answerRequest(connection, 202);
      assertThat(second.get().statusCode()).isEqualTo(202);
    }
    var third = sendPost("feeds", 0);
    try (Socket connection = origin.accept()) {
      answerRequest(connection, 200);
      assertThat(third.get().statusCode()).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @CsvSource({"GET, streams", "GET, clips?limit=5", "DELETE, clips/a%2Fb", "PUT, a/b/c/d"})
  void forwardsEveryRouteWithTheTicket(String method, String resource) throws Exception {
    URI uri = URI.create("http://127.0.0.1:" + server.getPort() + "/api/origin/" + resource);
    var response =
        HTTP.sendAsync(
            HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.noBody()).build(),
            HttpResponse.BodyHandlers.discarding());
    origin.setSoTimeout(30_000);
    try (Socket connection = origin.accept()) {
      assertThat(answerRequest(connection, 403))
          .contains(method + " /api/v1/" + resource + " HTTP/1.1", "Authorization: Bearer token");
      assertThat(response.get().statusCode()).isEqualTo(403);
    }
  }

  @Test
  void refusedUploadSendsNoBodyAndEndsItsConnection() throws Exception {
    var upload = sendPost("uploads", 1_000_000);
    try (Socket connection = origin.accept()) {
      assertThat(answerRequest(connection, 413)).contains("Expect: 100-continue");
      assertThat(upload.get().statusCode()).isEqualTo(413);
      assertThat(connection.getInputStream().readAllBytes()).isEmpty();
    }
  }

  @Test
  void abortedChunkedBodyReachesOriginWithoutLastChunk() throws Exception {
    try (Socket fan = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      String request =
          """
          POST /api/origin/feeds/f/data HTTP/1.1\r
          Host: localhost\r
          Transfer-Encoding: chunked\r
          \r
          4\r
          half\r
          """;
      fan.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
    }
    try (Socket connection = origin.accept()) {
      assertThat(connection.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .doesNotEndWith("\r\n0\r\n\r\n");
    }
  }

  @Test
  void writeToOriginThatStopsReadingTimesOut() {
    ClassicHttpRequest request = new BasicClassicHttpRequest("POST", "/");
    request.setEntity(new ByteArrayEntity(new byte[32 << 20], null));
    try (ConnectionPool pool =
        new ConnectionPool(
            URI.create("http://127.0.0.1:" + origin.getLocalPort()),
            new OriginConnector(TowerNetwork.DEFAULT, null))) {
      assertThatIOException()
          .isThrownBy(
              () ->
                  pool.executeRequest(
                      request, org.apache.hc.core5.util.Timeout.ofMilliseconds(100)));
    }
  }

  @Test
  void uploadToHungOriginFails() throws Exception {
    restartProxyWithShortTimeout();

    assertThat(sendPost("uploads", 0).get(10, TimeUnit.SECONDS).statusCode()).isEqualTo(502);
  }

  @Test
  void uploadWaitsWhileOriginIsHealthyOrFailsOnlyOneHealthCheckInARow() throws Exception {
    restartProxyWithShortTimeout();
    var upload = sendPost("uploads", 0);
    try (Socket connection = origin.accept()) {
      for (int status : List.of(503, 200, 503, 200)) {
        try (Socket healthCheck = origin.accept()) {
          assertThat(answerRequest(healthCheck, status)).contains("GET /healthz HTTP/1.1");
        }
      }
      answerRequest(connection, 201);
      assertThat(upload.get().statusCode()).isEqualTo(201);
    }
  }

  @ParameterizedTest
  @CsvSource({"500", "503", "507"})
  void changesTheReplicaAfterAServerError(int status) throws Exception {
    try (ServerSocket second = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      server.close();
      proxy.close();
      startProxy(OriginProxy.RESPONSE_TIMEOUT, second);
      for (ServerSocket expectedOrigin : List.of(origin, second)) {
        var response = sendPost("uploads/start", 0);
        try (Socket connection = expectedOrigin.accept()) {
          answerRequest(connection, status);
          assertThat(response.get().statusCode()).isEqualTo(status);
        }
      }
    }
  }

  private void restartProxyWithShortTimeout() throws IOException {
    server.close();
    proxy.close();
    startProxy(org.apache.hc.core5.util.Timeout.ofMilliseconds(500));
  }

  private CompletableFuture<HttpResponse<Void>> sendPost(String resource, int bodyBytes) {
    URI uri = URI.create("http://127.0.0.1:" + server.getPort() + "/api/origin/" + resource);
    return HTTP.sendAsync(
        HttpRequest.newBuilder(uri)
            .POST(HttpRequest.BodyPublishers.ofByteArray(new byte[bodyBytes]))
            .build(),
        HttpResponse.BodyHandlers.discarding());
  }

  /** Returns the request's header lines. */
  private static List<String> answerRequest(Socket connection, int status) throws IOException {
    BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
    List<String> lines = new ArrayList<>();
    for (String line = reader.readLine(); !line.isEmpty(); line = reader.readLine()) {
      lines.add(line);
    }
    String response = "HTTP/1.1 " + status + " Status\r\nContent-Length: 0\r\n\r\n";
    connection.getOutputStream().write(response.getBytes(StandardCharsets.UTF_8));
    return lines;
  }
}
