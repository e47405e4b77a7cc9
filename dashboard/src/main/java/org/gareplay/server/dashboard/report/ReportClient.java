package org.gareplay.server.dashboard.report;

import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.gareplay.server.transport.Failures;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** Reads the audience records of every edge in a venue file, in parallel. */
public final class ReportClient {
  private static final int TIMEOUT_S = 15;

  private final VenueFile venue;
  private final HttpClient client;
  private final String monitorToken;

  public ReportClient(VenueFile venue, KeyDirectory keys) throws IOException {
    this.venue = venue;
    monitorToken = keys.readToken(Role.MONITOR);
    client = keys.createHttpClient();
  }

  /**
   * Returns the report of {@code requestedMatch}, or of the latest match if that is null.
   *
   * @throws IllegalArgumentException if no edge that answers has a viewer of it
   */
  public MatchReport fetchReport(@Nullable String requestedMatch) throws IOException {
    if (requestedMatch != null && !requestedMatch.matches("[0-9a-f]{8}")) {
      throw new IllegalArgumentException("match must be 8 lower-case hexadecimal digits");
    }
    ReportBuilder builder = new ReportBuilder(venue.blocks());
    Map<Integer, String> indexes =
        fetchBodies(
            IntStream.range(0, venue.edges().size()).boxed().toList(), "/audience", builder);
    Map<String, Long> timesMs = new HashMap<>();
    for (String index : indexes.values()) {
      Json.MAPPER
          .readValue(index, new TypeReference<Map<String, Long>>() {})
          .forEach((match, timeMs) -> timesMs.merge(match, timeMs, Math::max));
    }
    List<String> matches = new ArrayList<>(timesMs.keySet());
    matches.sort(Comparator.comparingLong(match -> -timesMs.getOrDefault(match, 0L)));
    String match =
        requestedMatch != null ? requestedMatch : matches.stream().findFirst().orElse("");
    if (matches.remove(match)) {
      fetchBodies(indexes.keySet(), "/audience/" + match, builder).forEach(builder::addEdge);
    }
    return builder.buildReport(match, matches);
  }

  /** Returns the bodies by edge, and tells {@code builder} of each edge that gave none. */
  private Map<Integer, String> fetchBodies(
      Collection<Integer> edgeIds, String path, ReportBuilder builder) {
    Map<Integer, CompletableFuture<HttpResponse<String>>> responses = new TreeMap<>();
    for (int edgeId : edgeIds) {
      HttpRequest request =
          HttpRequest.newBuilder(
                  venue.edges().get(edgeId).getHttpAddress().toHttpUri().resolve(path))
              .header("Authorization", "Bearer " + monitorToken)
              .build();
      responses.put(edgeId, client.sendAsync(request, HttpResponse.BodyHandlers.ofString()));
    }
    Map<Integer, CompletableFuture<HttpResponse<String>>> limited = new TreeMap<>();
    responses.forEach(
        (edgeId, response) ->
            limited.put(edgeId, response.copy().orTimeout(TIMEOUT_S, TimeUnit.SECONDS)));
    Map<Integer, String> bodies = new TreeMap<>();
    limited.forEach(
        (edgeId, future) -> {
          try {
            HttpResponse<String> response = future.join();
            if (response.statusCode() == 200) {
              bodies.put(edgeId, response.body());
            } else {
              builder.addFailedEdge(edgeId, "HTTP " + response.statusCode());
            }
          } catch (CompletionException e) {
            builder.addFailedEdge(edgeId, describeFailure(e));
          }
        });
    // Closes the connections of the requests that timed out.
    responses.values().forEach(response -> response.cancel(true));
    return bodies;
  }

  private static String describeFailure(CompletionException failure) {
    if (failure.getCause() instanceof TimeoutException) {
      return "no answer within " + TIMEOUT_S + " s";
    }
    return failure.getCause() instanceof ConnectException
        ? "unreachable"
        : Failures.describeFailure(failure);
  }
}
