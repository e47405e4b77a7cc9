package org.gareplay.player.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.NameValuePair;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.net.URIBuilder;
import org.jspecify.annotations.Nullable;

/**
 * One request and its response. JSON goes through Jackson's tree model, because Android's records
 * lack the reflection that data binding needs.
 */
public final class Exchange {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int MAX_JSON_BYTES = 16 << 10;
  private static final Pattern BYTE_RANGE =
      Pattern.compile("bytes=(?=-?\\d)(\\d{0,18})-(\\d{0,18})");

  private final ClassicHttpRequest request;
  private final ClassicHttpResponse response;
  private final URIBuilder uri;
  private final List<String> pathParameters;

  Exchange(
      ClassicHttpRequest request,
      ClassicHttpResponse response,
      URIBuilder uri,
      List<String> pathParameters) {
    this.request = request;
    this.response = response;
    this.uri = uri;
    this.pathParameters = pathParameters;
  }

  public static ObjectNode createObject() {
    return JSON.createObjectNode();
  }

  public ClassicHttpRequest getRequest() {
    return request;
  }

  public ClassicHttpResponse getResponse() {
    return response;
  }

  /** Returns the decoded text that the route's first {@code *} matched. */
  public String getPathText() {
    return pathParameters.get(0);
  }

  /** Returns the number that the route's last {@code *} matched. */
  public long getPathNumber() {
    return parseNumber("the number in the path", pathParameters.get(pathParameters.size() - 1));
  }

  public @Nullable String getQueryText(String name) {
    NameValuePair parameter = uri.getFirstQueryParam(name);
    return parameter == null ? null : parameter.getValue();
  }

  /** Returns a non-negative query parameter, or {@code defaultValue} if it is absent. */
  public long getQueryNumber(String name, long defaultValue) {
    String text = getQueryText(name);
    return text == null ? defaultValue : parseNumber(name, text);
  }

  /** Parses the request's body, which must be a JSON object. */
  public JsonNode readJson() throws IOException {
    HttpEntity entity = request.getEntity();
    try {
      JsonNode body =
          JSON.readTree(
              entity == null ? new byte[0] : EntityUtils.toByteArray(entity, MAX_JSON_BYTES));
      if (!body.isObject()) {
        throw new IllegalArgumentException("the body must be a JSON object");
      }
      return body;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid body: " + e.getOriginalMessage(), e);
    }
  }

  public void setStatus(int status) {
    response.setCode(status);
  }

  public void sendJson(JsonNode body) {
    response.setEntity(createJsonEntity(body));
  }

  /**
   * Sends {@code bytes}, or the single range that the request names. Any other {@code Range} header
   * is ignored, as RFC 9110 allows.
   */
  public void sendBytes(String contentType, byte[] bytes) {
    response.setHeader(HttpHeaders.ACCEPT_RANGES, "bytes");
    Header header = request.getFirstHeader(HttpHeaders.RANGE);
    Matcher range = BYTE_RANGE.matcher(header == null ? "" : header.getValue());
    long start = 0;
    long end = bytes.length;
    if (range.matches()) {
      if (range.group(1).isEmpty()) {
        start = Math.max(0, end - Long.parseLong(range.group(2)));
      } else {
        start = Long.parseLong(range.group(1));
        end = range.group(2).isEmpty() ? end : Math.min(end, Long.parseLong(range.group(2)) + 1);
      }
      if (start >= end) {
        response.setHeader(HttpHeaders.CONTENT_RANGE, "bytes */" + bytes.length);
        throw new HttpError(
            HttpStatus.SC_REQUESTED_RANGE_NOT_SATISFIABLE,
            "the range " + range.group() + " selects none of " + bytes.length + " bytes");
      }
      response.setCode(HttpStatus.SC_PARTIAL_CONTENT);
      response.setHeader(
          HttpHeaders.CONTENT_RANGE, "bytes " + start + "-" + (end - 1) + "/" + bytes.length);
    }
    response.setEntity(
        new ByteArrayEntity(
            bytes, (int) start, (int) (end - start), ContentType.parse(contentType)));
  }

  static HttpEntity createJsonEntity(JsonNode body) {
    return new StringEntity(body.toString(), ContentType.APPLICATION_JSON);
  }

  private static long parseNumber(String name, String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new IllegalArgumentException(name + " must be a non-negative integer, got " + text);
    }
    return Long.parseLong(text);
  }
}
