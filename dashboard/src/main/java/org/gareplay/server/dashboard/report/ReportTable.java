package org.gareplay.server.dashboard.report;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/**
 * Formats a report as CSV: a row for each note, then for each minute, camera and stand, then for
 * each replay.
 */
final class ReportTable {
  private static final List<String> COLUMNS =
      List.of(
          "minute",
          "camera",
          "camera_title",
          "stand",
          "viewers",
          "minutes_watched",
          "full_share",
          "motion_share",
          "picture_share",
          "played_mbps",
          "delay_ms",
          "replay",
          "replay_title",
          "plays",
          "note");

  /**
   * Also matches after a semicolon, a tab or a line break, where a spreadsheet may split a cell.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("(^|[;\\t\\r\\n])(?=[\\s\"]*[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20])");

  private ReportTable() {}

  static String formatTable(MatchReport report) throws IOException {
    // Excel reads UTF-8 only after a byte order mark.
    StringBuilder text = new StringBuilder("\uFEFF" + String.join(",", COLUMNS) + "\r\n");
    Map<String, String> titles = new HashMap<>();
    report.cameras().forEach(camera -> titles.put(camera.name(), escapeText(camera.title())));
    try (CSVPrinter printer =
        new CSVPrinter(
            text, CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.NON_NUMERIC).get())) {
      printNotes(printer, "Missing: ", report.missing());
      printNotes(printer, "Not measured: ", report.notMeasured());
      for (MatchReport.Detail detail : report.details()) {
        MatchReport.Figures figures = detail.figures();
        printer.printRecord(
            detail.minute(),
            escapeText(detail.camera()),
            titles.get(detail.camera()),
            escapeText(detail.stand()),
            toDecimal(detail.viewers()),
            toDecimal(figures.minutesWatched()),
            toDecimal(figures.fullShare()),
            toDecimal(figures.motionShare()),
            toDecimal(figures.pictureShare()),
            toDecimal(figures.playedMbps()),
            toDecimal(figures.delayMs()),
            null,
            null,
            null,
            null);
      }
      for (MatchReport.Replay replay : report.replays()) {
        printEmptyCells(printer, COLUMNS.indexOf("replay"));
        printer.printRecord(
            escapeText(replay.name()), escapeText(replay.title()), replay.plays(), null);
      }
    }
    return text.toString();
  }

  private static void printNotes(CSVPrinter printer, String prefix, List<String> notes)
      throws IOException {
    for (String note : notes) {
      printEmptyCells(printer, COLUMNS.indexOf("note"));
      printer.printRecord(escapeText(prefix + note));
    }
  }

  private static void printEmptyCells(CSVPrinter printer, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      printer.print(null);
    }
  }

  private static @Nullable BigDecimal toDecimal(@Nullable Double value) {
    return value == null ? null : BigDecimal.valueOf(value);
  }

  /** An apostrophe keeps a spreadsheet from evaluating {@code text} as a formula. */
  private static String escapeText(String text) {
    return FORMULA_START.matcher(text).replaceAll("$1'");
  }
}
