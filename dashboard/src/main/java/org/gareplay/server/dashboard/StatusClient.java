package org.gareplay.server.dashboard;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.gareplay.server.edge.EdgeReport;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.transport.Failures;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;

/** Reads the status of every server in a venue file, in parallel. */
public final class StatusClient {
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Ignores unknown fields, so that servers can be upgraded first. */
  private static final ObjectReader READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private final VenueFile venue;
  private final HttpClient client;
  private final String monitorToken;

  /** Later rounds reuse their connections, and have no limit. */
  private int concurrencyLimit = 8;

  public StatusClient(VenueFile venue, KeyDirectory keys) throws IOException {
    this.venue = venue;
    monitorToken = keys.readToken(Role.MONITOR);
    client = keys.createHttpClient();
  }

  public DeploymentStatus fetchStatus() {
    RequestWindow window = new RequestWindow(concurrencyLimit);
    concurrencyLimit = venue.origins().size() + venue.edges().size();
    var origins = requestReports(venue.origins(), "/api/v1/status", window, OriginStatus.class);
    var edges = requestReports(venue.edges(), "/status", window, EdgeReport.class);
    return new DeploymentStatus(
        origins.stream().map(CompletableFuture::join).toList(),
        edges.stream().map(CompletableFuture::join).toList());
  }

  private <T> List<CompletableFuture<DeploymentStatus.Node<T>>> requestReports(
      List<VenueFile.Node> nodes, String path, RequestWindow window, Class<T> reportType) {
    return IntStream.range(0, nodes.size())
        .mapToObj(
            id -> {
              URI url = nodes.get(id).getHttpAddress().toHttpUri();
              HttpRequest request =
                  HttpRequest.newBuilder(url.resolve(path))
                      .timeout(TIMEOUT)
                      .header("Authorization", "Bearer " + monitorToken)
                      .build();
              return window
                  .startRequest(() -> sendRequest(request))
                  .thenApply(
                      response ->
                          new DeploymentStatus.Node<>(
                              id, url, parseReport(response, reportType), null))
                  .exceptionally(
                      failure ->
                          new DeploymentStatus.Node<>(id, url, null, describeFailure(failure)));
            })
        .toList();
  }

  private CompletableFuture<HttpResponse<byte[]>> sendRequest(HttpRequest request) {
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        // The request's own timeout ends with the headers.
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause instanceof TimeoutException || cause instanceof HttpTimeoutException) {
      return "no answer within " + TIMEOUT.toSeconds() + " s";
    }
    return cause instanceof ConnectException ? "unreachable" : Failures.describeFailure(failure);
  }

  private static <T> T parseReport(HttpResponse<byte[]> response, Class<T> reportType) {
    try {
      if (response.statusCode() != 200) {
        throw new IOException(
            "HTTP "
                + response.statusCode()
                + ": "
                + READER.readTree(response.body()).path("error").asText());
      }
      T report = READER.readValue(response.body(), reportType);
      if (report instanceof EdgeReport && !READER.readTree(response.body()).has("sector_mbps")) {
        throw new IOException("its report has no field \"sector_mbps\"; upgrade the edge");
      }
      if (report instanceof OriginStatus && !READER.readTree(response.body()).has("ingest")) {
        throw new IOException("its report has no field \"ingest\"; upgrade the origin");
      }
      return report;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
