package org.gareplay.cli.fan;

import io.javalin.Javalin;
import io.javalin.http.BadGatewayResponse;
import io.javalin.http.BadRequestResponse;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.Header;
import io.javalin.http.HttpStatus;
import io.javalin.http.ServiceUnavailableResponse;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.gareplay.server.ingest.UploadNormaliser;

/**
 * Forwards the fan's calls to the origin's API, adding the ticket token, which the page never sees.
 */
final class OriginProxy {
  private static final String PREFIX = "/api/origin/";
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** Covers a large upload on a slow uplink and its transcoding. */
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(30);

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private final HttpClient client =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .connectTimeout(CONNECT_TIMEOUT)
          .build();
  private final List<URI> originApis;
  private final String ticketToken;
  private volatile int preferredIndex;

  OriginProxy(List<URI> originApis, String ticketToken) {
    this.originApis = originApis;
    this.ticketToken = ticketToken;
  }

  void addRoutes(Javalin server) {
    Handler forward = context -> forwardRequest(context, REQUEST_TIMEOUT);
    server.post(PREFIX + "clips", forward);
    server.get(PREFIX + "clips/{name}/thumbnail", forward);
    server.post(PREFIX + "uploads", this::forwardUpload);
    server.post(PREFIX + "feeds", forward);
    server.post(PREFIX + "feeds/{name}/data", forward);
    server.delete(PREFIX + "feeds/{name}", forward);
  }

  /** Refuses an oversized file before it occupies the uplink. */
  private void forwardUpload(Context context) throws InterruptedException {
    long sizeBytes = context.req().getContentLengthLong();
    if (sizeBytes > UploadNormaliser.MAX_UPLOAD_BYTES) {
      throw new ContentTooLargeResponse(
          "the file has "
              + sizeBytes
              + " bytes; the limit is "
              + (UploadNormaliser.MAX_UPLOAD_BYTES >> 20)
              + " MiB");
    }
    forwardRequest(context, UPLOAD_TIMEOUT);
  }

  /**
   * Tries each replica until one accepts the connection. A request that was sent is not repeated,
   * because its body is consumed and it may have taken effect; the next one uses another replica.
   */
  private void forwardRequest(Context context, Duration timeout) throws InterruptedException {
    if (originApis.isEmpty()) {
      throw new ServiceUnavailableResponse("sharing is disabled: the phone has no origin API URL");
    }
    int firstIndex = preferredIndex;
    for (int attempt = 0; attempt < originApis.size(); attempt++) {
      int index = (firstIndex + attempt) % originApis.size();
      HttpRequest request =
          HttpRequest.newBuilder(resolveTarget(originApis.get(index), context))
              .timeout(timeout)
              .header(Header.AUTHORIZATION, "Bearer " + ticketToken)
              .method(context.method().name(), streamBody(context))
              .build();
      try {
        HttpResponse<byte[]> response =
            client.send(request, HttpResponse.BodyHandlers.ofByteArray());
        if (response.statusCode() == HttpStatus.SERVICE_UNAVAILABLE.getCode()) {
          preferredIndex = index + 1;
        }
        response.headers().firstValue(Header.CONTENT_TYPE).ifPresent(context::contentType);
        context.status(response.statusCode()).result(response.body());
        return;
      } catch (IOException e) {
        preferredIndex = index + 1;
        if (!(e instanceof ConnectException || e instanceof HttpConnectTimeoutException)) {
          break;
        }
      }
    }
    throw new BadGatewayResponse("the venue's server is unreachable or closed the connection");
  }

  private static URI resolveTarget(URI originApi, Context context) {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    try {
      return originApi.resolve("/api/v1/" + context.path().substring(PREFIX.length()) + query);
    } catch (IllegalArgumentException e) {
      throw new BadRequestResponse("the URL has a character that is not percent-encoded");
    }
  }

  private static BodyPublisher streamBody(Context context) {
    long length = context.req().getContentLengthLong();
    BodyPublisher body = BodyPublishers.ofInputStream(context::bodyInputStream);
    if (length > 0) {
      return BodyPublishers.fromPublisher(body, length);
    }
    return context.header(Header.TRANSFER_ENCODING) == null ? BodyPublishers.noBody() : body;
  }
}
