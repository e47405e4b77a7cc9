package org.gareplay.player;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HeaderElements;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.util.Timeout;
import org.gareplay.player.http.ConnectionPool;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.ForwardedEntity;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;

/**
 * Forwards the fan's calls to the origin's API, adding the ticket token, which the page never sees.
 */
final class OriginProxy implements AutoCloseable {
  private static final String PREFIX = "/api/origin/";
  static final Timeout RESPONSE_TIMEOUT = Timeout.ofSeconds(30);

  /** Leaves time to reach another replica before the origin ends a feed after 20 s without data. */
  private static final Timeout FEED_TIMEOUT = Timeout.ofSeconds(5);

  private final List<ConnectionPool> replicas = new ArrayList<>();
  private final String ticketToken;
  private final Timeout responseTimeout;
  private volatile int preferredIndex;

  OriginProxy(List<URI> originApis, String ticketToken, ConnectionPool.Connector connector) {
    this(originApis, ticketToken, connector, RESPONSE_TIMEOUT);
  }

  OriginProxy(
      List<URI> originApis,
      String ticketToken,
      ConnectionPool.Connector connector,
      Timeout responseTimeout) {
    this.responseTimeout = responseTimeout;
    this.ticketToken = ticketToken;
    originApis.forEach(api -> replicas.add(new ConnectionPool(api, connector)));
  }

  /** {@code limitThumbnails} wraps the handler that downloads a thumbnail. */
  void addRoutes(Router router, UnaryOperator<Router.Handler> limitThumbnails) {
    Router.Handler forward =
        exchange -> forwardRequest(exchange, responseTimeout, /* upload= */ false);
    router.addRoute("GET " + PREFIX + "clips/*/thumbnail", limitThumbnails.apply(forward));

    Router.Handler forwardFeed =
        exchange -> forwardRequest(exchange, FEED_TIMEOUT, /* upload= */ false);
    router.addRoute("POST " + PREFIX + "feeds/*/data", forwardFeed);
    router.addRoute("POST " + PREFIX + "feeds/*/resume", forwardFeed);

    UploadResults results = new UploadResults();
    Router.Handler forwardUpload =
        exchange -> forwardRequest(exchange, responseTimeout, /* upload= */ true);
    router.addRoute(
        "POST " + PREFIX + "uploads", exchange -> results.recordUpload(exchange, forwardUpload));
    router.addRoute("GET /api/uploads/*", results::sendResult);

    // The origin decides what a ticket may call, so no list of its routes can become outdated here.
    for (String method : new String[] {"GET", "POST", "PUT", "DELETE"}) {
      router.addRoute(method + " " + PREFIX + "**", forward);
    }
  }

  @Override
  public void close() {
    replicas.forEach(ConnectionPool::close);
  }

  /**
   * Tries each replica until one accepts the connection. A request that was sent is not repeated,
   * because its body is consumed and it may have taken effect; the next one uses another replica.
   */
  private void forwardRequest(Exchange exchange, Timeout timeout, boolean upload) {
    if (replicas.isEmpty()) {
      throw new HttpError(
          HttpStatus.SC_SERVICE_UNAVAILABLE,
          "sharing is disabled: the phone has no origin API URL");
    }
    ClassicHttpRequest incoming = exchange.getRequest();
    String path = "/api/v1/" + incoming.getPath().substring(PREFIX.length());
    int firstIndex = preferredIndex;
    for (int attempt = 0; attempt < replicas.size(); attempt++) {
      int index = (firstIndex + attempt) % replicas.size();
      ClassicHttpRequest request = new BasicClassicHttpRequest(incoming.getMethod(), path);
      request.setHeader(HttpHeaders.AUTHORIZATION, "Bearer " + ticketToken);
      if (upload) { // The origin can refuse a file before it occupies the uplink.
        request.setHeader(HttpHeaders.EXPECT, HeaderElements.CONTINUE);
      }
      request.setEntity(incoming.getEntity());
      try {
        ConnectionPool replica = replicas.get(index);
        ClassicHttpResponse response =
            upload
                ? replica.executeRequest(
                    request, timeout, new UploadWatchdog(replica, timeout)::shouldKeepWaiting)
                : replica.executeRequest(request, timeout);
        copyResponse(response, exchange.getResponse());
        if (response.getCode() >= HttpStatus.SC_SERVER_ERROR) {
          preferredIndex = index + 1;
        }
        return;
      } catch (ConnectionPool.UnreachableException e) {
        preferredIndex = index + 1;
      } catch (ForwardedEntity.SourceException e) {
        throw new HttpError(HttpStatus.SC_BAD_GATEWAY, String.valueOf(e.getMessage()));
      } catch (IOException e) {
        preferredIndex = index + 1;
        break;
      }
    }
    throw new HttpError(
        HttpStatus.SC_BAD_GATEWAY, "the venue's server is unreachable or closed the connection");
  }

  private static void copyResponse(ClassicHttpResponse source, ClassicHttpResponse target) {
    target.setCode(source.getCode());
    if (source.containsHeader(HttpHeaders.RETRY_AFTER)) {
      target.setHeader(source.getFirstHeader(HttpHeaders.RETRY_AFTER));
    }
    target.setEntity(source.getEntity());
  }
}
