package org.gareplay.android;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;

/** Makes the fan page's HTTP requests. */
record FanPage(URI baseUrl) {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Precedes every part, so the server answers with the latest key frame. */
  private static final String LATEST_KEY_PART = "live/next?stream=live&number=0";

  JsonNode fetchState() throws IOException, InterruptedException {
    return JSON.readTree(sendRequest("GET", "api/state", "").body());
  }

  /** Returns the init segment and the media of the latest key frame; empty if there is none. */
  byte[] fetchLatestKeySegment() throws IOException, InterruptedException {
    return sendRequest("GET", LATEST_KEY_PART, "").body();
  }

  HttpResponse<byte[]> sendRequest(String method, String path, String body)
      throws IOException, InterruptedException {
    return HTTP.send(
        HttpRequest.newBuilder(baseUrl.resolve(path))
            .header("Cookie", String.valueOf(baseUrl.getQuery()))
            .method(method, HttpRequest.BodyPublishers.ofString(body, StandardCharsets.UTF_8))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
