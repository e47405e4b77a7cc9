package org.gareplay.server.ingest;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/** Serves the body that a function returns for each file name, or 503 for null. */
final class TestWebServer implements AutoCloseable {
  interface Content {
    byte[] readBody(String name) throws IOException;
  }

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  private volatile boolean cookieEnabled;

  TestWebServer(boolean chunked, Content content) throws IOException {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (cookieEnabled) {
              exchange.getResponseHeaders().add("Set-Cookie", "session=1");
            }
            byte[] body = content.readBody(exchange.getRequestURI().getPath().substring(1));
            if (body == null) {
              exchange.sendResponseHeaders(503, -1);
            } else {
              exchange.sendResponseHeaders(200, chunked ? 0 : body.length);
              exchange.getResponseBody().write(body);
            }
          }
        });
    server.start();
  }

  void enableCookie() {
    cookieEnabled = true;
  }

  String getUrl(String name) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
