package org.gareplay.emulator.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** The JSON settings that scenarios, histories and reports share. */
public final class Json {
  private static final int MAX_NESTING_DEPTH = 16;
  private static final int MAX_STRING_LENGTH = 65_536;

  /** Rejects duplicate keys, deep nesting and long strings. */
  public static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(MAX_NESTING_DEPTH)
                      .maxStringLength(MAX_STRING_LENGTH)
                      .build())
              .build());

  /** Matches the parts of Jackson's messages that refer to its Java API. */
  private static final Pattern API_DETAIL =
      Pattern.compile(
          " \\((start marker|for \\w+ starting) at .*| \\(not recognized as one.*|: enable `.*|, from `[^`]*`",
          Pattern.DOTALL);

  private Json() {}

  /**
   * Parses a file that holds one JSON value, in UTF-8, UTF-16 or UTF-32.
   *
   * @throws IllegalArgumentException if the file is larger than {@code maxBytes} or not JSON
   */
  public static JsonNode readFile(Path file, int maxBytes) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + ": expected a JSON file, got a directory");
    }
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(maxBytes + 1);
      if (bytes.length > maxBytes) {
        throw new IllegalArgumentException(
            "file is larger than the limit of " + maxBytes + " bytes");
      }
      return parseDocument(bytes);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Parses exactly one JSON value, or throws an {@link IllegalArgumentException}. */
  public static JsonNode parseDocument(byte[] bytes) {
    try (JsonParser parser = MAPPER.createParser(bytes)) {
      JsonNode root = MAPPER.readTree(parser);
      if (root == null) {
        throw new IllegalArgumentException("expected JSON, got empty input");
      }
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException(
            "line "
                + parser.currentLocation().getLineNr()
                + ": unexpected content after the JSON value");
      }
      return root;
    } catch (IOException e) {
      throw createSyntaxError(e);
    }
  }

  /** Converts a parser's exception into one that gives the line, the column and the cause. */
  public static IllegalArgumentException createSyntaxError(IOException cause) {
    if (!(cause instanceof JsonProcessingException error)) {
      return new IllegalArgumentException("invalid JSON: " + cause.getMessage(), cause);
    }
    JsonLocation location = error.getLocation();
    String position =
        location == null
            ? ""
            : " at line " + location.getLineNr() + ", column " + location.getColumnNr();
    return new IllegalArgumentException(
        "invalid JSON"
            + position
            + ": "
            + API_DETAIL.matcher(error.getOriginalMessage()).replaceAll(""),
        cause);
  }
}
