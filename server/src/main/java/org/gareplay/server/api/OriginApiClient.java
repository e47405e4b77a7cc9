package org.gareplay.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.gareplay.server.capture.UploadNormaliser;
import org.gareplay.server.net.Json;
import org.gareplay.server.net.KeyDirectory;
import org.gareplay.server.net.Role;
import org.gareplay.server.net.VenueFile;
import org.jspecify.annotations.Nullable;

/** Calls the HTTP API as the operator, on the first healthy replica. */
public final class OriginApiClient {
  private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration UPLOAD_TIMEOUT = Duration.ofMinutes(20);

  private final HttpClient client;
  private final String token;
  private final URI baseUri;

  /** Selects a replica. An unhealthy one is the last resort: its errors explain the problem. */
  public OriginApiClient(VenueFile venue, KeyDirectory keys)
      throws IOException, InterruptedException {
    token = keys.readToken(Role.ADMIN);
    client = keys.createHttpClient();
    baseUri =
        selectReplica(
            client,
            venue.origins().stream().map(node -> node.getHttpAddress().toHttpUri()).toList());
  }

  private static URI selectReplica(HttpClient client, List<URI> replicas)
      throws IOException, InterruptedException {
    URI reachable = null;
    List<String> failures = new ArrayList<>();
    for (URI replica : replicas) {
      try {
        HttpRequest request =
            HttpRequest.newBuilder(replica.resolve("/healthz")).timeout(HEALTH_TIMEOUT).build();
        if (client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200) {
          return replica;
        }
        reachable = replica;
      } catch (IOException e) {
        failures.add(
            replica + " (" + Objects.requireNonNullElse(e.getMessage(), "cannot connect") + ")");
      }
    }
    if (reachable == null) {
      throw new IOException("no origin replica is reachable: " + String.join(", ", failures));
    }
    return reachable;
  }

  /** Sends {@code body} as JSON to {@code path} below {@code /api/v1/}. */
  public JsonNode sendRequest(String method, String path, @Nullable Object body)
      throws IOException, InterruptedException {
    byte[] bytes = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
    return readResponse(
        startRequest(path)
            .timeout(REQUEST_TIMEOUT)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(bytes)));
  }

  public JsonNode uploadFile(String path, Path file) throws IOException, InterruptedException {
    long sizeBytes = Files.size(file);
    if (sizeBytes > UploadNormaliser.MAX_UPLOAD_BYTES || !Files.isRegularFile(file)) {
      throw new IOException(
          file
              + " must be a regular file of at most "
              + UploadNormaliser.MAX_UPLOAD_BYTES
              + " bytes");
    }
    return readResponse(
        startRequest(path).timeout(UPLOAD_TIMEOUT).POST(HttpRequest.BodyPublishers.ofFile(file)));
  }

  private HttpRequest.Builder startRequest(String path) {
    return HttpRequest.newBuilder(URI.create(baseUri + "/api/v1/" + path))
        .header("Authorization", "Bearer " + token);
  }

  private JsonNode readResponse(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    JsonNode body = Json.MAPPER.readTree(response.body());
    if (response.statusCode() >= 300) {
      throw new IOException(body.path("error").asText() + " (HTTP " + response.statusCode() + ")");
    }
    return body;
  }
}
