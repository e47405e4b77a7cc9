package org.gareplay.server.ingest;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Serves the body that a function returns for each file name, or 503 for null. */
final class TestWebServer implements AutoCloseable {
  interface Content {
    byte[] readBody(String name) throws IOException;
  }

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  private final Set<String> interruptedNames = ConcurrentHashMap.newKeySet();
  private volatile boolean cookieEnabled;

  TestWebServer(boolean chunked, Content content) throws IOException {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            if (cookieEnabled) {
              exchange.getResponseHeaders().add("Set-Cookie", "session=1");
            }
            String name = exchange.getRequestURI().getPath().substring(1);
            byte[] body = content.readBody(name);
            if (body == null) {
              exchange.sendResponseHeaders(503, -1);
            } else {
              exchange.sendResponseHeaders(200, chunked ? 0 : body.length);
              boolean interrupted = interruptedNames.remove(name);
              exchange.getResponseBody().write(body, 0, body.length / (interrupted ? 3 : 1));
              exchange.getResponseBody().flush();
            }
          }
        });
    server.start();
  }

  void enableCookie() {
    cookieEnabled = true;
  }

  /** Closes the connection after a third of the next body of {@code name}. */
  void interruptNextResponse(String name) {
    interruptedNames.add(name);
  }

  String getUrl(String name) {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/" + name;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
