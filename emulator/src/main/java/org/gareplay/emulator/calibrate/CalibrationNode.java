package org.gareplay.emulator.calibrate;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One row of a positions file: a saturated sender or a listener. */
public record CalibrationNode(int id, double xM, double yM, boolean isSender) {
  private static final int MAX_NODE_COUNT = 1000;
  private static final int MAX_MAGNITUDE = 100_000;

  /** Reads a CSV file with the columns {@code node}, {@code x_m}, {@code y_m} and {@code role}. */
  public static List<CalibrationNode> readNodes(Path file) throws IOException {
    List<Map<String, String>> rows = CsvFiles.readRows(file);
    if (rows.size() > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          file + ": expected at most " + MAX_NODE_COUNT + " nodes, got " + rows.size());
    }
    List<CalibrationNode> nodes = new ArrayList<>();
    Set<Integer> ids = new HashSet<>();
    for (Map<String, String> row : rows) {
      try {
        CalibrationNode node = parseRow(row);
        if (!ids.add(node.id)) {
          throw new IllegalArgumentException("node: duplicate value " + node.id);
        }
        nodes.add(node);
      } catch (IllegalArgumentException exception) {
        throw new IllegalArgumentException(
            file + ": row " + (nodes.size() + 1) + ": " + exception.getMessage(), exception);
      }
    }
    if (nodes.stream().noneMatch(CalibrationNode::isSender)) {
      throw new IllegalArgumentException(file + ": no row has the role sender");
    }
    return nodes;
  }

  private static CalibrationNode parseRow(Map<String, String> row) {
    double id = parseNumber(row, "node");
    if (id != Math.rint(id)) {
      throw new IllegalArgumentException("node: expected an integer, got " + id);
    }
    String role = getValue(row, "role");
    if (!role.equals("sender") && !role.equals("listener")) {
      throw new IllegalArgumentException("role: expected sender or listener, got '" + role + "'");
    }
    return new CalibrationNode(
        (int) id, parseNumber(row, "x_m"), parseNumber(row, "y_m"), role.equals("sender"));
  }

  private static double parseNumber(Map<String, String> row, String column) {
    String text = getValue(row, column);
    double value;
    try {
      value = Double.parseDouble(text);
    } catch (NumberFormatException exception) {
      value = Double.NaN;
    }
    if (Double.isNaN(value) || Math.abs(value) > MAX_MAGNITUDE) {
      throw new IllegalArgumentException(
          "%s: expected a number from -%d to %d, got '%s'"
              .formatted(column, MAX_MAGNITUDE, MAX_MAGNITUDE, text));
    }
    return value;
  }

  private static String getValue(Map<String, String> row, String column) {
    String text = row.get(column);
    if (text == null) {
      throw new IllegalArgumentException(
          column + ": missing; the comma-separated columns are " + row.keySet());
    }
    return text;
  }
}
