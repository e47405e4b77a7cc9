package org.gareplay.server.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.javalin.http.ContentTooLargeResponse;
import io.javalin.http.Context;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.Objects;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.gareplay.server.message.Names;
import org.gareplay.server.transport.HttpService;
import org.gareplay.server.transport.Json;
import org.jspecify.annotations.Nullable;

/** Reads bounded request bodies and parameters, with errors that name the field. */
public final class Requests {
  record TitleRequest(@Nullable String title) {}

  private Requests() {}

  public static byte[] readBody(Context context, int maxBytes) throws IOException {
    checkBodySize(context.req().getContentLengthLong(), maxBytes);
    byte[] body = context.bodyInputStream().readNBytes(maxBytes + 1);
    checkBodySize(body.length, maxBytes);
    return body;
  }

  public static void checkBodySize(long sizeBytes, long maxBytes) {
    if (sizeBytes > maxBytes) {
      throw new ContentTooLargeResponse(
          "the request body exceeds the limit of " + maxBytes + " bytes");
    }
  }

  public static <T> T readJson(Context context, Class<T> type) throws IOException {
    return readJson(context, type, HttpService.MAX_BODY_BYTES);
  }

  static <T> T readJson(Context context, Class<T> type, int maxBytes) throws IOException {
    try {
      T value = Json.MAPPER.readValue(readBody(context, maxBytes), type);
      if (value != null) {
        return value;
      }
    } catch (MismatchedInputException e) {
      if (!e.getPath().isEmpty()) {
        String problem =
            e instanceof UnrecognizedPropertyException ? "is unknown" : "has the wrong type";
        throw new IllegalArgumentException(
            "field \"" + e.getPath().get(0).getFieldName() + "\" " + problem, e);
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid JSON: " + e.getOriginalMessage(), e);
    } catch (CharConversionException e) {
      throw new IllegalArgumentException("invalid JSON encoding: " + e.getMessage(), e);
    }
    throw new IllegalArgumentException("the request body must be one JSON object");
  }

  public static <T> T requireField(@Nullable T value, String field) {
    if (value == null) {
      throw new IllegalArgumentException("field \"" + field + "\" is required");
    }
    return value;
  }

  /** {@link Context#queryParam} would use the body's charset, and omit what it cannot decode. */
  public static @Nullable String readQueryText(Context context, String name) {
    Fields parameters = new Fields(/* caseSensitive= */ true);
    try {
      UrlEncoded.decodeUtf8To(Objects.requireNonNullElse(context.queryString(), ""), parameters);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("the query must be percent-encoded UTF-8", e);
    }
    return parameters.getValue(name);
  }

  public static int readQueryInteger(
      Context context, String name, int minimum, int maximum, int defaultValue) {
    String text = readQueryText(context, name);
    return text == null ? defaultValue : parseInteger(name, text, minimum, maximum);
  }

  /** Without its offset, a repeated piece could not be told from the next one. */
  public static int readOffset(Context context) {
    String text = readQueryText(context, "offset");
    if (text == null) {
      throw new IllegalArgumentException(
          "parameter \"offset\" is required: the number of bytes that precede the piece");
    }
    return parseInteger("offset", text, 0, Integer.MAX_VALUE);
  }

  public static int parseInteger(String name, String text, int minimum, int maximum) {
    long value = text.matches("[0-9]{1,10}") ? Long.parseLong(text) : -1;
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          name + " must be an integer from " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  /** Reads a body of the form {@code {"title": "..."}}. */
  static String readTitleBody(Context context) throws IOException {
    return requireField(readJson(context, TitleRequest.class).title(), "title").strip();
  }

  public static String readTitle(Context context, String defaultTitle) {
    String title = Objects.requireNonNullElse(readQueryText(context, "title"), "").strip();
    return title.isEmpty() ? defaultTitle : Names.checkTitle(title);
  }
}
