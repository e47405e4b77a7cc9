package org.gareplay.server.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.runtime.OriginReplica;
import org.gareplay.server.transport.Role;
import org.jspecify.annotations.Nullable;

/** Sends API requests to other replicas. */
public final class PeerForwarder {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long REACHABILITY_POLL_MS = 200;

  private final OriginReplica replica;
  private final List<String> responseHeaders;

  /** All peers share it, whereas their admin tokens differ during a replacement. */
  private final String replicaAuthorization;

  private @Nullable HttpClient httpClient;

  public PeerForwarder(OriginReplica replica, List<String> responseHeaders) throws IOException {
    replicaAuthorization = "Bearer " + replica.getOptions().keys().readToken(Role.REPLICA);
    this.replica = replica;
    this.responseHeaders = responseHeaders;
  }

  public boolean isReachable(int peerId) {
    return replica.getStatus().replica().reachablePeerIds().contains(peerId);
  }

  /** Gives up as soon as the peer is unreachable, because a silent host closes no connection. */
  public void forwardRequest(Context context, int peerId, byte[] body)
      throws IOException, InterruptedException {
    String query = context.queryString() == null ? "" : "?" + context.queryString();
    String authorization =
        ApiRouter.isOperator(context)
            ? replicaAuthorization
            : Objects.requireNonNull(context.header("Authorization"));
    copyResponse(
        sendRequest(peerId, context.method().name(), context.path() + query, authorization, body),
        context);
  }

  private HttpResponse<byte[]> sendRequest(
      int peerId, String method, String path, String authorization, byte[] body)
      throws IOException, InterruptedException {
    URI peer = replica.getOptions().venue().origins().get(peerId).getHttpAddress().toHttpUri();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(peer + path))
            .timeout(TIMEOUT)
            .header("Authorization", authorization)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    CompletableFuture<HttpResponse<byte[]>> pending =
        getHttpClient().sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    do {
      try {
        return pending.get(REACHABILITY_POLL_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException | ExecutionException ignored) {
        // The condition tells the two apart.
      }
    } while (!pending.isCompletedExceptionally() && isReachable(peerId));
    pending.cancel(true);
    throw new CommandException(
        CommandResult.Status.UNAVAILABLE, "replica " + peerId + " is unreachable");
  }

  private void copyResponse(HttpResponse<byte[]> response, Context context) {
    for (String name : responseHeaders) {
      response.headers().firstValue(name).ifPresent(value -> context.header(name, value));
    }
    context
        .status(response.statusCode())
        .header("Cache-Control", "no-store")
        .result(response.body());
  }

  private synchronized HttpClient getHttpClient() throws IOException {
    if (httpClient == null) {
      httpClient = replica.getOptions().keys().createHttpClient();
    }
    return httpClient;
  }
}
