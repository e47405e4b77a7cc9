package org.gareplay.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API as the operator, on the first healthy replica. It serves short commands, so it
 * uses {@link HttpURLConnection}, which starts and exits faster than {@code HttpClient}.
 */
public final class OriginApiClient {
  private static final int HEALTH_TIMEOUT_MS = 2000;
  private static final int REQUEST_TIMEOUT_MS = 30_000;
  private static final int UPLOAD_TIMEOUT_MS = 600_000;

  private final KeyDirectory keys;
  private final String token;
  private final URI baseUri;
  private @Nullable SSLSocketFactory tlsSocketFactory;

  /** Selects a replica. An unhealthy one is the last resort: its errors explain the problem. */
  public OriginApiClient(VenueFile venue, KeyDirectory keys) throws IOException {
    this.keys = keys;
    token = keys.readToken(Role.ADMIN);
    baseUri = selectReplica(venue);
  }

  private URI selectReplica(VenueFile venue) throws IOException {
    URI reachable = null;
    List<String> failures = new ArrayList<>();
    for (VenueFile.Node node : venue.origins()) {
      URI replica = node.getHttpAddress().toHttpUri();
      try {
        if (readResponse(openConnection(replica, "status", HEALTH_TIMEOUT_MS))
            .path("problem")
            .isNull()) {
          return replica;
        }
        reachable = replica;
      } catch (IOException e) {
        failures.add(replica + ": " + e.getMessage());
      }
    }
    if (reachable == null) {
      throw new IOException("no origin replica is usable: " + String.join("; ", failures));
    }
    return reachable;
  }

  /** Sends {@code body} as JSON to {@code path} below {@code /api/v1/}. */
  public JsonNode sendRequest(String method, String path, @Nullable Object body)
      throws IOException {
    HttpURLConnection connection = openConnection(baseUri, path, REQUEST_TIMEOUT_MS);
    if (!method.equals("GET")) {
      byte[] bytes = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
      writeBody(connection, method, new ByteArrayInputStream(bytes), bytes.length);
    }
    return readResponse(connection);
  }

  public JsonNode uploadFile(String path, Path file) throws IOException {
    long sizeBytes = Files.size(file);
    if (sizeBytes > UploadNormaliser.MAX_UPLOAD_BYTES || !Files.isRegularFile(file)) {
      throw new IOException(
          file
              + " must be a regular file of at most "
              + UploadNormaliser.MAX_UPLOAD_BYTES
              + " bytes");
    }
    HttpURLConnection connection = openConnection(baseUri, path, UPLOAD_TIMEOUT_MS);
    connection.setRequestProperty("Content-Type", "application/octet-stream");
    try (InputStream body = Files.newInputStream(file)) {
      writeBody(connection, "POST", body, sizeBytes);
    }
    return readResponse(connection);
  }

  /** Copies the response to a GET of {@code path} to {@code output}, and fails if it ends early. */
  void downloadBody(String path, OutputStream output) throws IOException {
    HttpURLConnection connection = openConnection(baseUri, path, REQUEST_TIMEOUT_MS);
    try (InputStream body = openResponse(connection)) {
      // The JDK reports a truncated body only if it is chunked.
      if (body.transferTo(output) < connection.getContentLengthLong()) {
        throw new EOFException("the response to GET " + path + " is incomplete");
      }
    }
  }

  private HttpURLConnection openConnection(URI replica, String path, int timeoutMs)
      throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) URI.create(replica + "/api/v1/" + path).toURL().openConnection();
    if (connection instanceof HttpsURLConnection tlsConnection) {
      if (tlsSocketFactory == null) {
        tlsSocketFactory = keys.createClientTlsContext().getSocketFactory();
      }
      tlsConnection.setSSLSocketFactory(tlsSocketFactory);
    }
    connection.setConnectTimeout(HEALTH_TIMEOUT_MS);
    connection.setReadTimeout(timeoutMs);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Content-Type", "application/json");
    return connection;
  }

  /** Streaming mode also keeps the JDK from repeating a failed POST. */
  private static void writeBody(
      HttpURLConnection connection, String method, InputStream body, long sizeBytes)
      throws IOException {
    connection.setRequestMethod(method);
    connection.setDoOutput(true);
    connection.setFixedLengthStreamingMode(sizeBytes);
    try (OutputStream output = connection.getOutputStream()) {
      body.transferTo(output);
    }
  }

  private static JsonNode readResponse(HttpURLConnection connection) throws IOException {
    try (InputStream body = openResponse(connection)) {
      return Json.MAPPER.readTree(body);
    }
  }

  /** Returns the body of a successful response, and throws the error of any other. */
  private static InputStream openResponse(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    if (status < 300) {
      return connection.getInputStream();
    }
    try (InputStream stream = connection.getErrorStream()) {
      JsonNode body = stream == null ? Json.MAPPER.missingNode() : Json.MAPPER.readTree(stream);
      throw new IOException(body.path("error").asText("request failed") + " (HTTP " + status + ")");
    }
  }
}
