package org.gareplay.emulator.scenario;

import java.util.List;
import java.util.regex.Pattern;
import org.gareplay.emulator.json.JsonField;
import org.gareplay.protocol.record.Directory;

/** Readers for the value types that several sections of a scenario share. */
final class Fields {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  private Fields() {}

  static Range readRange(JsonField field, double min, double max) {
    if (field.node().isNumber()) {
      return Range.of(field.getDouble(min, max));
    }
    if (!field.node().isArray()) {
      throw field.createTypeError("a number or [min, max]");
    }
    List<Double> bounds = field.getList(2, 2, bound -> bound.getDouble(min, max));
    if (bounds.get(0) > bounds.get(1)) {
      throw field.createTypeError("[min, max] with min <= max");
    }
    return new Range(bounds.get(0), bounds.get(1));
  }

  static double readShare(JsonField field) {
    return field.getDouble(0, 1);
  }

  static double readTimeS(JsonField field) {
    return field.getDouble(0, Limits.MAX_DURATION_S);
  }

  static double readLengthM(JsonField field) {
    return field.getDouble(0.01, Limits.MAX_DISTANCE_M);
  }

  static double readCoordinateM(JsonField field) {
    return field.getDouble(-Limits.MAX_DISTANCE_M, Limits.MAX_DISTANCE_M);
  }

  /** Reads {@code [x, y]}. */
  static Point readPoint(JsonField field) {
    List<Double> coordinates = field.getList(2, 2, Fields::readCoordinateM);
    return new Point(coordinates.get(0), coordinates.get(1));
  }

  /** Reads the members {@code x_m} and {@code y_m} of an object. */
  static Point readPosition(JsonField object) {
    return new Point(
        readCoordinateM(object.getMember("x_m", 0)), readCoordinateM(object.getMember("y_m", 0)));
  }

  static String readName(JsonField field) {
    String name = field.getString();
    if (name.length() > Directory.MAX_NAME_BYTES || !NAME.matcher(name).matches()) {
      throw field.createTypeError(
          "at most " + Directory.MAX_NAME_BYTES + " characters that match " + NAME);
    }
    return name;
  }
}
