package org.gareplay.player;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.gareplay.player.http.Exchange;
import org.gareplay.player.http.HttpError;
import org.gareplay.player.http.Router;

/**
 * Keeps the origin's answers to the latest uploads. Transcoding can take minutes, and a page that
 * reloads meanwhile loses its request. Thread-safe.
 */
final class UploadResults {
  private static final String ID_HEADER = "GaReplay-Upload-Id";
  private static final int RETAINED_COUNT = 8;

  private final Map<String, JsonNode> results =
      Collections.synchronizedMap(new LruMap<>(RETAINED_COUNT));

  /** Runs {@code upload}, and keeps its response if the request has an identifier. */
  void recordUpload(Exchange exchange, Router.Handler upload)
      throws IOException, InterruptedException {
    Header id = exchange.getRequest().getFirstHeader(ID_HEADER);
    if (id == null) {
      upload.handleExchange(exchange);
      return;
    }
    results.put(id.getValue(), Exchange.createObject().putNull("status"));
    JsonNode result = Exchange.createObject().put("status", HttpStatus.SC_BAD_GATEWAY);
    try {
      upload.handleExchange(exchange);
      result = describeResponse(exchange.getResponse());
    } finally {
      results.put(id.getValue(), result);
    }
  }

  /** Answers with a null {@code status} while the upload is running. */
  void sendResult(Exchange exchange) {
    exchange.sendJson(HttpError.requireFound(results.get(exchange.getPathText()), "upload"));
  }

  private static JsonNode describeResponse(ClassicHttpResponse response) throws IOException {
    Header retryAfter = response.getFirstHeader(HttpHeaders.RETRY_AFTER);
    assert response.getEntity() == null || response.getEntity().isRepeatable();
    byte[] body =
        response.getEntity() == null ? new byte[0] : EntityUtils.toByteArray(response.getEntity());
    return Exchange.createObject()
        .put("status", response.getCode())
        .put("retry_after_s", retryAfter == null ? null : retryAfter.getValue())
        .put("body", new String(body, StandardCharsets.UTF_8));
  }
}
