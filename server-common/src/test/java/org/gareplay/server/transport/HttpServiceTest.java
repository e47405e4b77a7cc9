package org.gareplay.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the origin, the edge and the dashboard share. All requests use TLS and an IP address. */
class HttpServiceTest {
  @TempDir static Path directory;
  private static KeyDirectory keys;
  private static HttpService service;

  @BeforeAll
  static void startService() throws IOException {
    KeyGenerator.generateKeys(directory, List.of("localhost"));
    keys = new KeyDirectory(directory);
    service = new HttpService(new Address("localhost", 0), keys, config -> {});
    service.setHealthCheck(() -> false);
    service
        .getRoutes()
        .get("/private", context -> HttpService.requireToken(context, Role.ADMIN, "a"));
    service.getRoutes().post("/echo", context -> context.result(context.bodyAsBytes()));
    service
        .getRoutes()
        .get(
            "/failing",
            context -> {
              context.res().getOutputStream().write(new byte[100_000]);
              throw new IllegalStateException("the second part is unavailable");
            });
    service.start();
  }

  @AfterAll
  static void stopService() {
    service.close();
  }

  @ParameterizedTest
  @CsvSource({"/healthz, 503", "/metrics, 200", "/private, 401", "/none, 404"})
  void shouldAnswerHeadLikeGetWithoutABody(String path, int expectedStatus) throws IOException {
    assertThat(sendRequest("GET " + path, "\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .doesNotEndWith("Connection: close\r\n\r\n");
    assertThat(sendRequest("HEAD " + path, "\r\n"))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .containsOnlyOnce("\r\n\r\n")
        .endsWith("\r\n\r\n");
  }

  @Test
  void shouldReportMalformedRequestsAsJson() throws IOException {
    assertThat(sendRequest("GET /%zz", "\r\n")).startsWith("HTTP/1.1 400").contains("{\"error\":");
    assertThat(sendRequest("POST /echo", "Transfer-Encoding: chunked\r\n\r\nzz\r\n"))
        .startsWith("HTTP/1.1 400")
        .contains("{\"error\":");
  }

  @Test
  void shouldRefuseABodyAboveTheLimit() throws IOException {
    int limit = HttpService.MAX_BODY_BYTES;
    assertThat(
            sendRequest("POST /echo", "Content-Length: " + limit + "\r\n\r\n" + "x".repeat(limit)))
        .startsWith("HTTP/1.1 200");
    assertThat(
            sendRequest(
                "POST /echo",
                "Content-Length: " + (limit + 1) + "\r\n\r\n" + "x".repeat(limit + 1)))
        .startsWith("HTTP/1.1 413")
        .contains("{\"error\":");
  }

  @Test
  void shouldNotCompleteAResponseThatFailsMidway() throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(
                new Address("localhost", service.getPort()).toHttpUri().resolve("/failing"))
            .build();
    HttpClient client = keys.createHttpClient();
    assertThatThrownBy(() -> client.send(request, HttpResponse.BodyHandlers.discarding()))
        .isInstanceOf(IOException.class);
  }

  @Test
  void shouldFinishAHandlerWhoseClientReadsNothing() throws Exception {
    CountDownLatch finished = new CountDownLatch(1);
    try (HttpService plain =
            new HttpService(new Address(Address.LOOPBACK_HOST, 0), keys, config -> {});
        Socket socket = new Socket()) {
      plain
          .getRoutes()
          .get(
              "/",
              context -> {
                Object channel =
                    ServletContextRequest.getServletContextRequest(context.req())
                        .getServletChannel()
                        .getEndPoint()
                        .getTransport();
                ((SocketChannel) channel).socket().setSendBufferSize(1024);
                try (OutputStream output = context.res().getOutputStream()) {
                  output.write(new byte[30_000]);
                }
                finished.countDown();
              });
      plain.start();
      socket.setReceiveBufferSize(1024);
      startRequest(socket, plain.getPort());

      assertThat(finished.await(20, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void shouldAnswerWhileAllThreadsOfThePublicPortAreBlocked() throws Exception {
    int publicPort = TestPorts.reservePort();
    AtomicInteger blockedCount = new AtomicInteger();
    CompletableFuture<QueuedThreadPool> publicPool = new CompletableFuture<>();
    CountDownLatch released = new CountDownLatch(1);
    List<Socket> sockets = Stream.generate(Socket::new).limit(300).toList();
    try (HttpService plain =
        new HttpService(new Address(Address.LOOPBACK_HOST, 0), publicPort, keys, config -> {})) {
      plain
          .getRoutes()
          .get(
              "/",
              context -> {
                QueuedThreadPool pool =
                    (QueuedThreadPool)
                        ServletContextRequest.getServletContextRequest(context.req())
                            .getConnectionMetaData()
                            .getConnector()
                            .getExecutor();
                publicPool.complete(pool);
                blockedCount.incrementAndGet();
                released.await();
              });
      plain.start();
      try {
        for (Socket socket : sockets) {
          startRequest(socket, publicPort);
        }
        QueuedThreadPool pool = publicPool.get(60, TimeUnit.SECONDS);
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        // A reserved thread takes no queued job, so a new connection cannot use it.
        while (blockedCount.get() + pool.getCurrentReservedThreads()
            < pool.getMaxThreads() - pool.getLeasedThreads()) {
          assertThat(deadlineNs - System.nanoTime())
              .as("time left to block all threads")
              .isPositive();
          Thread.sleep(10);
        }
        HttpRequest request =
            HttpRequest.newBuilder(
                    new Address(Address.LOOPBACK_HOST, plain.getPort())
                        .toHttpUri()
                        .resolve("/healthz"))
                .timeout(Duration.ofSeconds(20))
                .build();

        assertThat(
                keys.createHttpClient()
                    .send(request, HttpResponse.BodyHandlers.discarding())
                    .statusCode())
            .isEqualTo(200);
      } finally {
        released.countDown();
        for (Socket socket : sockets) {
          socket.close();
        }
      }
    }
  }

  @Test
  void shouldLimitOnlyThePublicPortsConnectionsAndCloseIdleOnesAtTheLimit() throws Exception {
    int publicPort = TestPorts.reservePort();
    try (HttpService plain =
            new HttpService(
                new Address(Address.LOOPBACK_HOST, 0), publicPort, 2, keys, config -> {});
        Socket idle = new Socket();
        Socket last = new Socket();
        Socket excess = new Socket();
        Socket operator = new Socket()) {
      plain.start();
      for (Socket socket : List.of(idle, last)) {
        startRequest(socket, publicPort);
        assertThat(socket.getInputStream().read()).isEqualTo('H');
      }
      startRequest(excess, publicPort);
      startRequest(operator, plain.getPort());
      assertThat(operator.getInputStream().read()).isEqualTo('H');

      excess.setSoTimeout(500);
      assertThatThrownBy(excess.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      // Jetty's usual idle timeout is 30 s.
      excess.setSoTimeout(20_000);
      assertThat(excess.getInputStream().read()).isEqualTo('H');
    }
  }

  @Test
  void shouldWriteAPendingResponseBeforeItCloses() throws Exception {
    try (HttpService plain =
            new HttpService(new Address(Address.LOOPBACK_HOST, 0), keys, config -> {});
        Socket socket = new Socket()) {
      Thread closer = new Thread(plain::close);
      plain
          .getRoutes()
          .get(
              "/",
              context -> {
                closer.start();
                while (closer.getState() == Thread.State.RUNNABLE) {
                  Thread.onSpinWait();
                }
                // Without the wait, close ends the connection within this time.
                closer.join(300);
                context.result("done");
              });
      plain.start();
      startRequest(socket, plain.getPort());

      assertThat(socket.getInputStream().readAllBytes()).asString().endsWith("done");
      closer.join();
    }
  }

  private static void startRequest(Socket socket, int port) throws IOException {
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket
        .getOutputStream()
        .write("GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
  }

  private static String sendRequest(String requestLine, String remainder) throws IOException {
    try (Socket socket =
        keys.createClientTlsContext()
            .getSocketFactory()
            .createSocket(Address.LOOPBACK_HOST, service.getPort())) {
      socket.setSoTimeout(60_000);
      String request =
          requestLine + " HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n" + remainder;
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
    }
  }
}
