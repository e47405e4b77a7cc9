package org.gareplay.server.ingest;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves a directory with byte ranges. The path {@code /moved/NAME} redirects to the file NAME. */
final class TestFileServer implements AutoCloseable {
  private final Path directory;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  TestFileServer(Path directory) throws IOException {
    this.directory = directory;
    server.createContext("/", this::sendFile);
    server.createContext(
        "/moved/",
        exchange -> {
          try (exchange) {
            String path = exchange.getRequestURI().getPath().substring("/moved".length());
            exchange.getResponseHeaders().add("Location", path);
            exchange.sendResponseHeaders(302, -1);
          }
        });
    server.setExecutor(executor);
    server.start();
  }

  String getUrl(Path file) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + directory.relativize(file);
  }

  int getRequestCount() {
    return requestCount.get();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  private void sendFile(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    try (exchange) {
      Path file = directory.resolve(exchange.getRequestURI().getPath().substring(1));
      if (!Files.isRegularFile(file)) {
        exchange.sendResponseHeaders(404, -1);
        return;
      }
      byte[] bytes = Files.readAllBytes(file);
      String header = exchange.getRequestHeaders().getFirst("Range");
      String[] range = (header == null ? "bytes=0-" : header).split("[=-]", -1);
      int start = Integer.parseInt(range[1]);
      int end =
          range[2].isEmpty()
              ? bytes.length
              : Math.min(bytes.length, Integer.parseInt(range[2]) + 1);
      if (start >= end) {
        exchange.sendResponseHeaders(bytes.length == 0 ? 200 : 416, -1);
        return;
      }
      exchange
          .getResponseHeaders()
          .add("Content-Range", "bytes " + start + "-" + (end - 1) + "/" + bytes.length);
      // ffmpeg would wait for the rest of a range that exceeds the file.
      exchange.getResponseHeaders().add("Connection", "close");
      exchange.sendResponseHeaders(206, end - start);
      exchange.getResponseBody().write(bytes, start, end - start);
    }
  }
}
