package org.gareplay.emulator.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.gareplay.emulator.json.Json;

/** Writes {@code PATH=VALUE} assignments into a scenario document before it is validated. */
public final class Overrides {
  private static final int MAX_PATH_DEPTH = 8;
  private static final Pattern INDEX = Pattern.compile("\\d{1,9}");

  private Overrides() {}

  /** Splits assignments into values by path, in order. The last value of a path holds. */
  public static Map<String, String> parseAssignments(List<String> assignments) {
    Map<String, String> values = new LinkedHashMap<>();
    for (String assignment : assignments) {
      int separator = assignment.indexOf('=');
      if (separator <= 0) {
        throw new IllegalArgumentException("expected PATH=VALUE, got \"" + assignment + "\"");
      }
      String path = assignment.substring(0, separator);
      values.remove(path);
      values.put(path, assignment.substring(separator + 1));
    }
    return values;
  }

  /** Sets one value. Missing parents are created, and the index after a list's end appends. */
  static void setValue(JsonNode root, String path, String valueText) {
    List<String> keys = splitPath(path);
    JsonNode parent = root;
    for (int depth = 0; depth < keys.size() - 1; depth++) {
      String key = keys.get(depth);
      JsonNode child =
          parent.isArray() ? parent.get(parseIndex(parent, key, path)) : parent.get(key);
      if (child == null) {
        child =
            INDEX.matcher(keys.get(depth + 1)).matches()
                ? Json.MAPPER.createArrayNode()
                : Json.MAPPER.createObjectNode();
        setChild(parent, key, child, path);
      }
      parent = child;
    }
    setChild(parent, keys.get(keys.size() - 1), parseValue(path, valueText), path);
  }

  /** Splits at dots, except within a key of a {@code set} event's {@code values}. */
  private static List<String> splitPath(String path) {
    List<String> keys =
        List.of(path.split("\\.", path.matches("events\\.\\d+\\.values\\..*") ? 4 : -1));
    if (keys.contains("") || keys.size() > MAX_PATH_DEPTH) {
      throw new IllegalArgumentException(
          path + ": expected 1 to " + MAX_PATH_DEPTH + " keys separated by single dots");
    }
    return keys;
  }

  private static void setChild(JsonNode parent, String key, JsonNode child, String path) {
    if (parent instanceof ObjectNode object) {
      object.set(key, child);
    } else if (parent instanceof ArrayNode array) {
      int index = parseIndex(array, key, path);
      array.remove(index);
      array.insert(index, child);
    } else {
      throw new IllegalArgumentException(
          path + ": the parent of \"" + key + "\" is neither an object nor a list");
    }
  }

  private static int parseIndex(JsonNode array, String key, String path) {
    if (!INDEX.matcher(key).matches() || Integer.parseInt(key) > array.size()) {
      throw new IllegalArgumentException(
          path + ": expected a list index from 0 to " + array.size() + ", got \"" + key + "\"");
    }
    return Integer.parseInt(key);
  }

  private static JsonNode parseValue(String path, String text) {
    try {
      return Json.parseDocument(text.getBytes(StandardCharsets.UTF_8));
    } catch (IllegalArgumentException e) {
      if (text.startsWith("[") || text.startsWith("{")) {
        throw new IllegalArgumentException(path + ": " + e.getMessage(), e);
      }
      return TextNode.valueOf(text);
    }
  }
}
