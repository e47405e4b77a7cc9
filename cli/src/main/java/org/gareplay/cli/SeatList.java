package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;
import org.gareplay.server.origin.state.SeatIndex;

/** The distinct seats of a spreadsheet, one for each of its data rows. */
record SeatList(Spreadsheet sheet, List<Seat> seats) {
  static final String SEAT_COLUMN_PATTERN = "(venue_)?seat";
  static final String TOKEN_COLUMN = "token";

  private static final SeatName NO_NAME = SeatName.parseFields(field -> "");

  private static final Pattern TOTAL_LABEL =
      Pattern.compile(
          "(grand |sub-?|(block|row|stand) \\S+ )?totals?( (seats|tickets))?:?",
          Pattern.CASE_INSENSITIVE);

  /** With fewer rows, a seat is too often the sum of the others by chance. */
  private static final int MIN_SUMMED_ROW_COUNT = 4;

  private static final Pattern ROW_LIKE_NAME = Pattern.compile("(^|[^a-z]|seat)row");

  static SeatList readFile(Path file, int blockCount) throws IOException {
    return Spreadsheet.readFile(file, SEAT_COLUMN_PATTERN, sheet -> parseSheet(sheet, blockCount));
  }

  static SeatList parseSheet(Spreadsheet sheet, int blockCount) {
    // The columns that plan adds take precedence over the venue's own numbering.
    boolean planned = isPlanned(sheet);
    String blockColumn = planned ? "venue_block" : "block";
    String seatColumn = planned ? "venue_seat" : "seat";
    sheet.checkColumns(List.of(blockColumn, seatColumn), IssuedSeat.FIELDS, List.of());

    if (!planned && !sheet.hasColumn("row")) {
      rejectRowLikeColumns(sheet);
    }
    Function<Spreadsheet.Row, Seat> parser =
        row -> IssuedSeat.parseSeat(row::getCell, planned, blockCount);
    sheet.checkTitles(parser);
    List<Seat> seats = new ArrayList<>();
    Map<Seat, Integer> rowNumbersBySeat = new HashMap<>();
    SeatIndex index = new SeatIndex();
    sheet.forEachRow(
        row -> {
          Seat seat = parser.apply(row);
          seats.add(seat);
          Integer earlierNumber = rowNumbersBySeat.putIfAbsent(seat, row.number());
          Spreadsheet.checkInput(earlierNumber == null, "the same seat as row " + earlierNumber);
          index.checkUniqueTicket(seat);
          index.addSeat(new IssuedSeat(seat, NO_NAME));
        });
    rejectTotals(sheet, seats);
    return new SeatList(sheet, seats);
  }

  /**
   * Returns the seats of a list to revoke, as fields of a request. One with a stand, a tier or a
   * section, or without a block, names them as they are printed.
   */
  static List<Map<String, String>> parseRevokedSeats(Spreadsheet sheet, int blockCount) {
    boolean printed =
        !sheet.hasColumn("block")
            || Stream.of("stand", "tier", "section").anyMatch(sheet::hasColumn);
    if (printed && !isPlanned(sheet)) {
      sheet.checkColumns(List.of("seat"), SeatName.FIELDS, List.of());
      if (!sheet.hasColumn("row")) {
        rejectRowLikeColumns(sheet);
      }
      sheet.checkTitles(
          row -> Seat.parseIndex("seat must be", row.getCell("seat"), Integer.MAX_VALUE));
      sheet.forEachRow(
          row -> Spreadsheet.checkInput(!row.getCell("seat").isEmpty(), "seat must not be empty"));
    } else {
      var unused = parseSheet(sheet, blockCount);
    }
    checkRowColumn(sheet);
    return listFields(sheet);
  }

  private static boolean isPlanned(Spreadsheet sheet) {
    return sheet.hasColumn("venue_seat") || sheet.hasColumn("venue_block");
  }

  /** Returns the cells that describe each seat, as fields of a request. */
  static List<Map<String, String>> listFields(Spreadsheet sheet) {
    List<String> columns = IssuedSeat.FIELDS.stream().filter(sheet::hasColumn).toList();
    List<Map<String, String>> seats = new ArrayList<>();
    sheet.forEachRow(
        row ->
            seats.add(columns.stream().collect(Collectors.toMap(column -> column, row::getCell))));
    return seats;
  }

  List<IssuedSeat> listIssuedSeats() {
    List<IssuedSeat> issued = new ArrayList<>();
    sheet.forEachRow(
        row ->
            issued.add(
                new IssuedSeat(seats.get(issued.size()), SeatName.parseFields(row::getCell))));
    return issued;
  }

  /** An ignored row column would put every seat in row 0, where a later list would miss it. */
  private static void rejectRowLikeColumns(Spreadsheet sheet) {
    for (String name : sheet.listColumnNames()) {
      Spreadsheet.checkInput(
          !ROW_LIKE_NAME.matcher(name).find(),
          "the column "
              + Spreadsheet.quoteCell(name)
              + " must be named row, or be removed; remove it if tickets were already issued under this heading, because their seats are in row 0");
    }
  }

  /** A row of totals can have a valid block and seat, and would get or lose that seat's ticket. */
  private static void rejectTotals(Spreadsheet sheet, List<Seat> seats) {
    long blockSum = seats.stream().mapToLong(Seat::block).sum();
    long numberSum = seats.stream().mapToLong(Seat::number).sum();
    List<String> labels = new ArrayList<>();
    sheet.forEachRow(
        row ->
            labels.add(
                row.cells().stream()
                    .map(String::strip)
                    .filter(TOTAL_LABEL.asMatchPredicate())
                    .findFirst()
                    .orElse("")));
    ListIterator<Seat> iterator = seats.listIterator();
    sheet.forEachRow(
        row -> {
          Seat seat = iterator.next();
          boolean isBoundary = iterator.previousIndex() == 0 || !iterator.hasNext();
          Spreadsheet.checkInput(
              !isBoundary
                  || seats.size() <= MIN_SUMMED_ROW_COUNT
                  || numberSum == 0
                  || 2L * seat.block() != blockSum
                  || 2L * seat.number() != numberSum,
              "the block and seat are the sums of the other rows; delete the row if it is a total,"
                  + " or move it between other rows");
          // A stand or box with such a name has it in adjacent rows.
          int index = iterator.previousIndex();
          String label = labels.get(index);
          Spreadsheet.checkInput(
              label.isEmpty()
                  || seats.size() == 1
                  || (index > 0 && label.equals(labels.get(index - 1)))
                  || (iterator.hasNext() && label.equals(labels.get(index + 1))),
              "the cell " + Spreadsheet.quoteCell(label) + " marks a total; delete the row");
        });
  }

  /**
   * Rejects a list whose rows may have been overlooked. A seat without a row is in row 0, so its
   * revocation would hit another seat.
   */
  private static void checkRowColumn(Spreadsheet sheet) {
    if (isPlanned(sheet)) {
      return;
    }
    Set<Boolean> emptyStates = new HashSet<>();
    sheet.forEachRow(
        row -> {
          emptyStates.add(row.getCell("row").isEmpty());
          Spreadsheet.checkInput(
              emptyStates.size() == 1,
              "the column row has both values and empty cells; write 0 for a seat without a row");
        });
  }

  /** Encodes the spreadsheet with a column that holds each seat's token. */
  byte[] formatWithTokens(List<String> tokens) throws IOException {
    return sheet.formatWithColumns(List.of(TOKEN_COLUMN), tokens.stream().map(List::of).toList());
  }
}
