package org.gareplay.emulator.report;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Aligns cells in columns for a terminal. */
public final class TextTable {
  private TextTable() {}

  /** Left-aligns the first column and right-aligns the others. All rows have the same size. */
  public static String formatRows(List<List<String>> rows) {
    String format =
        IntStream.range(0, rows.get(0).size())
            .mapToObj(
                column ->
                    (column == 0 ? "%-" : "%")
                        + rows.stream()
                            .mapToInt(row -> row.get(column).length())
                            .reduce(1, Math::max)
                        + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> String.format(format, row.toArray()))
        .collect(Collectors.joining("\n"));
  }
}
