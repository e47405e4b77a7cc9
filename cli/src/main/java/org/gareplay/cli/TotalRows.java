package org.gareplay.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.regex.Pattern;

/** A row of totals can have a valid block and seat, and would get or lose that seat's ticket. */
final class TotalRows {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(grand |sub-?|(block|row|stand) \\S+ )?totals?( (seats|tickets))?:?",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");

  /** With fewer rows, a seat is too often the sum of the others by chance. */
  private static final int MIN_SUMMED_ROW_COUNT = 4;

  private TotalRows() {}

  /** Throws for a row that has a total's label, or the sums of the two columns. */
  static void rejectTotals(Spreadsheet sheet, String blockColumn, String seatColumn) {
    List<Spreadsheet.Row> rows = new ArrayList<>();
    sheet.forEachRow(rows::add);
    long blockSum = rows.stream().mapToLong(row -> parseSummand(row, blockColumn)).sum();
    long seatSum = rows.stream().mapToLong(row -> parseSummand(row, seatColumn)).sum();
    List<String> labels = rows.stream().map(TotalRows::findLabel).toList();
    ListIterator<String> iterator = labels.listIterator();
    sheet.forEachRow(
        row -> {
          int index = iterator.nextIndex();
          String label = iterator.next();
          Spreadsheet.checkInput(
              (index > 0 && iterator.hasNext())
                  || rows.size() <= MIN_SUMMED_ROW_COUNT
                  || seatSum == 0
                  || !isSum(row, blockColumn, blockSum)
                  || !isSum(row, seatColumn, seatSum),
              "the block and seat are the sums of the other rows; delete the row if it is a total,"
                  + " or move it between other rows");
          // A stand or box with such a name has it in adjacent rows.
          Spreadsheet.checkInput(
              label.isEmpty()
                  || rows.size() == 1
                  || (index > 0 && label.equals(labels.get(index - 1)))
                  || (iterator.hasNext() && label.equals(labels.get(index + 1))),
              "the cell " + Spreadsheet.quoteCell(label) + " marks a total; delete the row");
        });
  }

  /** Text counts as 0, as in a spreadsheet's SUM. */
  private static long parseSummand(Spreadsheet.Row row, String column) {
    String cell = row.getCell(column);
    return INTEGER.matcher(cell).matches() ? Long.parseLong(cell) : 0;
  }

  /** {@code columnSum} includes {@code row}. */
  private static boolean isSum(Spreadsheet.Row row, String column, long columnSum) {
    String cell = row.getCell(column);
    return (cell.isEmpty() || INTEGER.matcher(cell).matches())
        && 2 * parseSummand(row, column) == columnSum;
  }

  private static String findLabel(Spreadsheet.Row row) {
    return row.cells().stream()
        .map(String::strip)
        .filter(TOTAL_LABEL.asMatchPredicate())
        .findFirst()
        .orElse("");
  }
}
