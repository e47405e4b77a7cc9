package org.gareplay.player;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;
import org.jspecify.annotations.Nullable;

/**
 * Forwards the fan's calls to the origin's API, adding the ticket token, which the page never sees.
 */
final class OriginProxy implements AutoCloseable {
  private static final String PREFIX = "/api/origin/";
  private static final ConnectionConfig CONNECTION =
      ConnectionConfig.custom()
          .setConnectTimeout(Timeout.ofSeconds(5))
          .setSocketTimeout(Timeout.ofSeconds(30))
          .setValidateAfterInactivity(TimeValue.ZERO_MILLISECONDS)
          .build();

  /**
   * The origin can refuse a file before it occupies the uplink. The timeout covers the queue for
   * transcoding.
   */
  private static final RequestConfig UPLOAD =
      RequestConfig.custom()
          .setExpectContinueEnabled(true)
          .setResponseTimeout(Timeout.ofMinutes(30))
          .build();

  private final CloseableHttpClient client;
  private final List<URI> originApis;
  private final String ticketToken;
  private volatile int preferredIndex;

  OriginProxy(List<URI> originApis, String ticketToken, @Nullable SSLContext tlsContext) {
    this.originApis = originApis;
    this.ticketToken = ticketToken;
    client =
        HttpClients.custom()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .setTlsSocketStrategy(
                        tlsContext == null ? null : new DefaultClientTlsStrategy(tlsContext))
                    .setDefaultConnectionConfig(CONNECTION)
                    .build())
            .disableAutomaticRetries()
            .disableRedirectHandling()
            .disableCookieManagement()
            .disableContentCompression()
            .build();
  }

  void addRoutes(Router router) {
    Router.Handler forward = exchange -> forwardRequest(exchange, RequestConfig.DEFAULT);
    router.addRoute("POST " + PREFIX + "clips", forward);
    router.addRoute("GET " + PREFIX + "clips/*", forward);
    router.addRoute("GET " + PREFIX + "clips/*/thumbnail", forward);
    router.addRoute("POST " + PREFIX + "uploads", exchange -> forwardRequest(exchange, UPLOAD));
    router.addRoute("POST " + PREFIX + "feeds", forward);
    router.addRoute("POST " + PREFIX + "feeds/*/data", forward);
    router.addRoute("DELETE " + PREFIX + "feeds/*", forward);
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
  }

  /**
   * Tries each replica until one accepts the connection. A request that was sent is not repeated,
   * because its body is consumed and it may have taken effect; the next one uses another replica.
   */
  private void forwardRequest(Exchange exchange, RequestConfig config) {
    if (originApis.isEmpty()) {
      throw new HttpError(
          HttpStatus.SC_SERVICE_UNAVAILABLE,
          "sharing is disabled: the phone has no origin API URL");
    }
    ClassicHttpRequest incoming = exchange.getRequest();
    String path = "/api/v1/" + incoming.getPath().substring(PREFIX.length());
    int firstIndex = preferredIndex;
    for (int attempt = 0; attempt < originApis.size(); attempt++) {
      int index = (firstIndex + attempt) % originApis.size();
      HttpUriRequestBase request =
          new HttpUriRequestBase(incoming.getMethod(), originApis.get(index).resolve(path));
      request.setConfig(config);
      request.setHeader(HttpHeaders.AUTHORIZATION, "Bearer " + ticketToken);
      request.setEntity(incoming.getEntity());
      try {
        int status =
            client.execute(request, response -> copyResponse(response, exchange.getResponse()));
        if (status == HttpStatus.SC_SERVICE_UNAVAILABLE) {
          preferredIndex = index + 1;
        }
        return;
      } catch (ConnectException
          | ConnectTimeoutException
          | NoRouteToHostException
          | UnknownHostException e) {
        preferredIndex = index + 1;
      } catch (IOException e) {
        preferredIndex = index + 1;
        break;
      }
    }
    throw new HttpError(
        HttpStatus.SC_BAD_GATEWAY, "the venue's server is unreachable or closed the connection");
  }

  /** Returns the status code. */
  private static int copyResponse(ClassicHttpResponse source, ClassicHttpResponse target)
      throws IOException {
    target.setCode(source.getCode());
    if (source.containsHeader(HttpHeaders.RETRY_AFTER)) {
      target.setHeader(source.getFirstHeader(HttpHeaders.RETRY_AFTER));
    }
    HttpEntity entity = source.getEntity();
    if (entity != null) {
      target.setEntity(
          new ByteArrayEntity(
              EntityUtils.toByteArray(entity), ContentType.parseLenient(entity.getContentType())));
    }
    return source.getCode();
  }
}
