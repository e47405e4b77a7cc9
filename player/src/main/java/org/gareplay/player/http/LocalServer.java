package org.gareplay.player.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.Socket;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.HttpProcessors;
import org.apache.hc.core5.http.impl.io.DefaultBHttpServerConnection;
import org.apache.hc.core5.http.impl.io.HttpService;
import org.apache.hc.core5.http.io.support.BasicHttpServerExpectationDecorator;
import org.apache.hc.core5.http.io.support.BasicHttpServerRequestHandler;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An HTTP server for the pages that it serves itself. One thread a connection. */
public final class LocalServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalServer.class);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; media-src 'self' blob:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'self'";
  private static final int IDLE_TIMEOUT_MS = 180_000;

  private final Router router;
  private final BiConsumer<ClassicHttpRequest, ClassicHttpResponse> authoriser;
  private final Pattern allowedHosts;
  private final HttpService service =
      new HttpService(
          HttpProcessors.server("GaReplay"),
          new BasicHttpServerExpectationDecorator(
              new BasicHttpServerRequestHandler((request, context) -> this::handleRequest)));
  private final SocketAcceptor acceptor;

  /**
   * Starts serving {@code router} on {@code host}; {@code port} 0 selects a free port.
   *
   * @param authoriser sees each request first, and throws an {@link HttpError} to refuse it
   * @throws IOException if the address cannot be bound
   */
  public LocalServer(
      String host,
      int port,
      BiConsumer<ClassicHttpRequest, ClassicHttpResponse> authoriser,
      Router router)
      throws IOException {
    this.authoriser = authoriser;
    this.router = router;
    allowedHosts =
        Pattern.compile(
            "(?i)(localhost|[0-9.]+|\\[[0-9a-f:.]+\\]|" + Pattern.quote(host) + ")(:\\d+)?");
    acceptor = new SocketAcceptor(host, port, this::serveConnection);
  }

  public int getPort() {
    return acceptor.getPort();
  }

  /** Closes all connections and interrupts the handlers. */
  @Override
  public void close() {
    acceptor.close();
  }

  private void serveConnection(Socket socket) throws IOException, HttpException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(IDLE_TIMEOUT_MS);
    try (DefaultBHttpServerConnection connection =
        new DefaultBHttpServerConnection("http", Http1Config.DEFAULT)) {
      connection.bind(socket);
      while (connection.isOpen()) {
        service.handleRequest(connection, HttpCoreContext.create());
      }
    }
  }

  private void handleRequest(
      ClassicHttpRequest request, ClassicHttpResponse response, HttpContext context)
      throws IOException {
    response.setCode(HttpStatus.SC_OK);
    response.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    response.setHeader("X-Content-Type-Options", "nosniff");
    response.setHeader("Cross-Origin-Resource-Policy", "same-origin");
    response.setHeader(HttpHeaders.CACHE_CONTROL, "no-store");
    try {
      checkSameOrigin(request);
      authoriser.accept(request, response);
      router.dispatchRequest(request, response);
    } catch (HttpError e) {
      sendError(response, e.getStatus(), e);
    } catch (IllegalArgumentException e) {
      sendError(response, HttpStatus.SC_BAD_REQUEST, e);
    } catch (RuntimeException e) {
      LOGGER.warn("{} {} failed", request.getMethod(), request.getPath(), e);
      sendError(response, HttpStatus.SC_INTERNAL_SERVER_ERROR, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the server is closing");
    }
  }

  /** Stops other web sites from acting as the user, directly or through DNS rebinding. */
  private void checkSameOrigin(ClassicHttpRequest request) {
    Header host = request.getFirstHeader(HttpHeaders.HOST);
    if (host == null || !allowedHosts.matcher(host.getValue()).matches()) {
      throw new HttpError(
          HttpStatus.SC_FORBIDDEN,
          "the Host header must be localhost, an IP address or the bound host name");
    }
    Header origin = request.getFirstHeader("Origin");
    String ownOrigin = "http://" + host.getValue();
    boolean opensPage = request.getPath().matches("/(\\?.*)?");
    if ((origin != null && !origin.getValue().equalsIgnoreCase(ownOrigin))
        || (!opensPage && isFromOtherSite(request, ownOrigin))) {
      throw new HttpError(HttpStatus.SC_FORBIDDEN, "cross-origin requests are refused");
    }
  }

  /** Browsers omit Origin from embedded GET requests, and send Sec-Fetch-Site only to loopback. */
  private static boolean isFromOtherSite(ClassicHttpRequest request, String ownOrigin) {
    Header site = request.getFirstHeader("Sec-Fetch-Site");
    if (site != null) {
      return !site.getValue().matches("same-origin|none");
    }
    Header referer = request.getFirstHeader(HttpHeaders.REFERER);
    return referer != null && !referer.getValue().startsWith(ownOrigin + "/");
  }

  private static void sendError(ClassicHttpResponse response, int status, RuntimeException error) {
    response.setCode(status);
    response.setEntity(
        Exchange.createJsonEntity(Exchange.createObject().put("error", error.getMessage())));
  }
}
