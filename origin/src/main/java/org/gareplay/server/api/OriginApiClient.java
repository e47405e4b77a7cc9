package org.gareplay.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.gareplay.server.ingest.UploadNormaliser;
import org.gareplay.server.transport.Failures;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API as the operator, on the first healthy replica. A request moves to another
 * replica if that cannot execute it twice. It serves short commands, so it uses {@link
 * HttpURLConnection}, which starts and exits faster than {@code HttpClient}.
 */
public final class OriginApiClient {
  private static final int HEALTH_TIMEOUT_MS = 2000;
  private static final int REQUEST_TIMEOUT_MS = 30_000;
  private static final int UPLOAD_TIMEOUT_MS = 600_000;

  /** A failure after which another replica may be asked. */
  private static final class RetryableException extends IOException {
    private static final long serialVersionUID = 1L;

    RetryableException(String message) {
      super(message);
    }
  }

  /** No replica served a segment, and a majority has answered that it lacks the file. */
  static final class MissingFileException extends IOException {
    private static final long serialVersionUID = 1L;

    MissingFileException(String message) {
      super(message);
    }
  }

  /** Sends the request of a connection. */
  private interface RequestWriter {
    void writeRequest(HttpURLConnection connection) throws IOException;
  }

  private final KeyDirectory keys;
  private final String token;

  /** In the order of preference. The replica that answered last is the first. */
  private final List<URI> replicas;

  private @Nullable SSLSocketFactory tlsSocketFactory;

  /** Selects a replica. An unhealthy one is the last resort: its errors explain the problem. */
  public OriginApiClient(VenueFile venue, KeyDirectory keys) throws IOException {
    this(venue, keys, keys.readToken(Role.ADMIN));
  }

  /** Uses an operator's {@code token} instead of {@code admin.token}. */
  public OriginApiClient(VenueFile venue, KeyDirectory keys, String token) throws IOException {
    this.keys = keys;
    this.token = token;
    replicas = orderReplicas(venue);
  }

  private List<URI> orderReplicas(VenueFile venue) throws IOException {
    List<URI> uris =
        venue.origins().stream().map(node -> node.getHttpAddress().toHttpUri()).toList();
    Set<URI> ordered = new LinkedHashSet<>();
    List<URI> unhealthy = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    for (URI replica : uris) {
      try {
        JsonNode status =
            readJson(
                awaitResponse(
                    openConnection(replica, "status", HEALTH_TIMEOUT_MS), /* idempotent= */ true));
        if (!status.path("problem").isNull()) {
          unhealthy.add(replica);
        } else {
          ordered.addAll(uris.subList(uris.indexOf(replica), uris.size()));
          break;
        }
      } catch (IOException e) {
        failures.add(replica + ": " + e.getMessage());
      }
    }
    ordered.addAll(unhealthy);
    if (ordered.isEmpty()) {
      throw new IOException("no origin replica is usable: " + String.join("; ", failures));
    }
    ordered.addAll(uris);
    return new ArrayList<>(ordered);
  }

  /** Returns the first successful response, or throws the preferred replica's failure. */
  private HttpURLConnection callReplicas(String path, int timeoutMs, RequestWriter writer)
      throws IOException {
    return callReplicas(path, timeoutMs, /* idempotent= */ false, writer);
  }

  private HttpURLConnection callReplicas(
      String path, int timeoutMs, boolean idempotent, RequestWriter writer) throws IOException {
    List<RetryableException> failures = new ArrayList<>();
    for (int index = 0; index < replicas.size(); index++) {
      try {
        HttpURLConnection connection = openConnection(replicas.get(index), path, timeoutMs);
        try {
          writer.writeRequest(connection);
        } catch (IOException e) {
          throw idempotent ? new RetryableException(Failures.describeFailure(e)) : e;
        }
        awaitResponse(connection, idempotent);
        Collections.rotate(replicas, -index);
        return connection;
      } catch (RetryableException e) {
        failures.add(e);
      }
    }
    List<String> missingFileErrors =
        failures.stream()
            .map(failure -> String.valueOf(failure.getMessage()))
            .filter(message -> message.startsWith(SegmentReader.MISSING_FILE_PREFIX))
            .toList();
    throw 2 * missingFileErrors.size() > replicas.size()
        ? new MissingFileException(missingFileErrors.get(0))
        : failures.get(0);
  }

  /** Sends {@code body} as JSON to {@code path} below {@code /api/v1/}. */
  public JsonNode sendRequest(String method, String path, @Nullable Object body)
      throws IOException {
    byte[] bytes = body == null ? new byte[0] : Json.MAPPER.writeValueAsBytes(body);
    return readJson(
        callReplicas(
            path,
            REQUEST_TIMEOUT_MS,
            connection -> {
              if (!method.equals("GET")) {
                writeBody(connection, method, new ByteArrayInputStream(bytes), bytes.length);
              }
            }));
  }

  /**
   * Sends a request that may be executed twice, and that the origin may delay. Any failure of a
   * replica moves it to the next, which learns how long ago it was first sent.
   */
  public JsonNode sendIdempotentRequest(String method, String path, Object body, Duration timeout)
      throws IOException {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(body);
    long startNs = System.nanoTime();
    return readJson(
        callReplicas(
            path,
            (int) Math.min(Integer.MAX_VALUE, timeout.toMillis()),
            /* idempotent= */ true,
            connection -> {
              long ageMs = (System.nanoTime() - startNs) / 1_000_000;
              connection.setRequestProperty(MomentRoutes.AGE_HEADER, Long.toString(ageMs));
              writeBody(connection, method, new ByteArrayInputStream(bytes), bytes.length);
            }));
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
    return readJson(
        callReplicas(
            path,
            UPLOAD_TIMEOUT_MS,
            connection -> {
              connection.setRequestProperty("Content-Type", "application/octet-stream");
              try (InputStream body = Files.newInputStream(file)) {
                writeBody(connection, "POST", body, sizeBytes);
              }
            }));
  }

  /** Copies the response to a GET of {@code path} to {@code output}, and fails if it ends early. */
  void downloadBody(String path, OutputStream output) throws IOException {
    HttpURLConnection connection = callReplicas(path, REQUEST_TIMEOUT_MS, request -> {});
    try (InputStream body = connection.getInputStream()) {
      long byteCount = 0;
      for (byte[] bytes = readChunk(body, path); bytes.length > 0; bytes = readChunk(body, path)) {
        output.write(bytes);
        byteCount += bytes.length;
      }
      // The JDK reports a truncated body only if it is chunked.
      if (byteCount < connection.getContentLengthLong()) {
        throw createTruncationError(path, "end of stream");
      }
    }
  }

  private static byte[] readChunk(InputStream body, String path) throws EOFException {
    try {
      return body.readNBytes(1 << 16);
    } catch (IOException e) {
      throw createTruncationError(path, Failures.describeFailure(e));
    }
  }

  private static EOFException createTruncationError(String path, String cause) {
    return new EOFException(
        "the response to GET %s is incomplete (%s): the replica has failed, or lacks a segment's file; see 'gareplay status'"
            .formatted(path, cause));
  }

  /** Like {@link #downloadBody}, but also survives a replica that fails during its response. */
  byte[] downloadBytes(String path) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      downloadBody(path, output);
    } catch (EOFException e) {
      Collections.rotate(replicas, -1);
      output.reset();
      downloadBody(path, output);
    }
    return output.toByteArray();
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
    try {
      connection.connect();
    } catch (IOException e) {
      throw new RetryableException(Failures.describeFailure(e));
    }
    try (OutputStream output = connection.getOutputStream()) {
      body.transferTo(output);
    }
  }

  private static JsonNode readJson(HttpURLConnection connection) throws IOException {
    try (InputStream body = connection.getInputStream()) {
      return Json.MAPPER.readTree(body);
    }
  }

  /** Returns {@code connection} once it has a successful response, and throws any other's error. */
  private static HttpURLConnection awaitResponse(HttpURLConnection connection, boolean idempotent)
      throws IOException {
    boolean repeatable = idempotent || connection.getRequestMethod().equals("GET");
    int status;
    try {
      status = connection.getResponseCode();
    } catch (IOException e) {
      throw repeatable ? new RetryableException(Failures.describeFailure(e)) : e;
    }
    if (status < 300) {
      return connection;
    }
    try (InputStream stream = connection.getErrorStream()) {
      JsonNode body = stream == null ? Json.MAPPER.missingNode() : Json.MAPPER.readTree(stream);
      String message = body.path("error").asText("request failed") + " (HTTP " + status + ")";
      // A 503 with Retry-After has had no effect.
      throw status == 503 && (repeatable || connection.getHeaderField("Retry-After") != null)
          ? new RetryableException(message)
          : new IOException(message);
    }
  }
}
