package org.gareplay.emulator.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON value, possibly absent, with its dotted path. Each accessor validates the value and throws
 * an {@link IllegalArgumentException} whose message starts with the path.
 */
public record JsonField(String path, JsonNode node) {
  private static final int MAX_QUOTED_LENGTH = 80;

  public boolean isPresent() {
    return !node.isMissingNode();
  }

  /** Returns a member of this object. An absent object has only absent members. */
  public JsonField getMember(String key) {
    if (isPresent() && !node.isObject()) {
      throw createTypeError("an object");
    }
    return new JsonField(path.isEmpty() ? key : path + "." + key, node.path(key));
  }

  /** Returns a member of this object, or {@code defaultValue} as JSON if it is absent. */
  public JsonField getMember(String key, Object defaultValue) {
    JsonField member = getMember(key);
    return member.isPresent()
        ? member
        : new JsonField(member.path, Json.MAPPER.valueToTree(defaultValue));
  }

  /** Returns null if the value is absent or null, and otherwise the result of {@code reader}. */
  public <T> @Nullable T readOptional(Function<JsonField, T> reader) {
    return isPresent() && !node.isNull() ? reader.apply(this) : null;
  }

  /** Rejects every member of this object that the space-separated {@code knownKeys} omit. */
  public void rejectUnknownKeys(String knownKeys) {
    List<String> keys = List.of(knownKeys.split(" ", -1));
    for (Map.Entry<String, JsonNode> member : node.properties()) {
      if (!keys.contains(member.getKey())) {
        throw getMember(abbreviateText(member.getKey()))
            .createError("unknown key, expected one of " + String.join(", ", keys));
      }
    }
  }

  public double getDouble(double min, double max) {
    if (!node.isNumber() || node.doubleValue() < min || node.doubleValue() > max) {
      throw createTypeError("a number from " + formatNumber(min) + " to " + formatNumber(max));
    }
    return node.doubleValue();
  }

  public long getLong(long min, long max) {
    if (!node.canConvertToExactIntegral()
        || !node.canConvertToLong()
        || node.longValue() < min
        || node.longValue() > max) {
      throw createTypeError("an integer from " + min + " to " + max);
    }
    return node.longValue();
  }

  public int getInt(int min, int max) {
    return (int) getLong(min, max);
  }

  public boolean getBoolean() {
    if (!node.isBoolean()) {
      throw createTypeError("true or false");
    }
    return node.booleanValue();
  }

  public String getString() {
    if (!node.isTextual() || node.textValue().isEmpty()) {
      throw createTypeError("a non-empty string");
    }
    return node.textValue();
  }

  /** Returns the element of {@code choices} whose name equals this string. */
  public <T> T getChoice(List<T> choices, Function<T, String> nameFunction) {
    for (T choice : choices) {
      if (nameFunction.apply(choice).equals(node.textValue())) {
        return choice;
      }
    }
    throw createTypeError("one of " + choices.stream().map(nameFunction).toList());
  }

  /** Returns the constant whose lower-case name equals this string. */
  public <T extends Enum<T>> T getEnum(Class<T> type) {
    return getChoice(
        List.of(type.getEnumConstants()), constant -> constant.name().toLowerCase(Locale.ROOT));
  }

  public <T> List<T> getList(int minSize, int maxSize, Function<JsonField, T> elementReader) {
    if (!node.isArray() || node.size() < minSize || node.size() > maxSize) {
      String expected =
          "a list of " + (minSize == maxSize ? "" : minSize + " to ") + maxSize + " elements";
      throw node.isArray()
          ? createError("expected " + expected + ", got " + node.size())
          : createTypeError(expected);
    }
    return IntStream.range(0, node.size())
        .mapToObj(index -> elementReader.apply(new JsonField(path + "." + index, node.get(index))))
        .toList();
  }

  public IllegalArgumentException createError(String message) {
    return new IllegalArgumentException(path.isEmpty() ? message : path + ": " + message);
  }

  public IllegalArgumentException createTypeError(String expected) {
    return createError(
        isPresent()
            ? "expected " + expected + ", got " + abbreviateText(node.toString())
            : "missing, expected " + expected);
  }

  /** Formats a finite number without an exponent or trailing zeros. */
  public static String formatNumber(double value) {
    return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }

  private static String abbreviateText(String text) {
    String prefix =
        text.length() <= MAX_QUOTED_LENGTH ? text : text.substring(0, MAX_QUOTED_LENGTH) + "...";
    return prefix.replaceAll("[\\p{C}\\p{Z}&&[^ ]]", "?");
  }
}
