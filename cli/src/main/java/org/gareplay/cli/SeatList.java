package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;
import org.gareplay.server.origin.state.SeatIndex;

/** The distinct seats of a spreadsheet, one for each of its data rows. */
record SeatList(Spreadsheet sheet, List<Seat> seats) {
  static final String SEAT_COLUMN_PATTERN = "(venue_)?seat";
  static final String TOKEN_COLUMN = "token";

  private static final SeatName NO_NAME = SeatName.parseFields(field -> "");

  private static final Pattern ROW_LIKE_NAME = Pattern.compile("(^|[^a-z]|seat)row");

  static SeatList readFile(Path file, int blockCount) throws IOException {
    return Spreadsheet.readFile(file, SEAT_COLUMN_PATTERN, sheet -> parseSheet(sheet, blockCount));
  }

  static SeatList parseSheet(Spreadsheet sheet, int blockCount) {
    boolean planned = isPlanned(sheet);
    sheet.checkColumns(
        List.of(planned ? "venue_block" : "block", getSeatColumn(sheet)), List.of(), List.of());
    checkLayout(sheet);
    List<Seat> seats = new ArrayList<>();
    Map<Seat, Integer> rowNumbersBySeat = new HashMap<>();
    SeatIndex index = new SeatIndex();
    sheet.forEachRow(
        row -> {
          Seat seat = IssuedSeat.parseSeat(row::getCell, planned, blockCount);
          seats.add(seat);
          Integer earlierNumber = rowNumbersBySeat.putIfAbsent(seat, row.number());
          Spreadsheet.checkInput(earlierNumber == null, "the same seat as row " + earlierNumber);
          IssuedSeat issued = new IssuedSeat(seat, NO_NAME);
          index.checkUniqueTicket(issued);
          index.addSeat(issued);
        });
    TotalRows.rejectTotals(sheet, planned ? "venue_block" : "block", getSeatColumn(sheet));
    return new SeatList(sheet, seats);
  }

  /**
   * Returns the seats of a list to revoke, as fields of a request. The origin decides whether a
   * block is a printed name or an index.
   */
  static List<Map<String, String>> parseRevokedSeats(Spreadsheet sheet, int blockCount) {
    if (isPlanned(sheet)) {
      return listFields(parseSheet(sheet, blockCount).sheet);
    }
    checkLayout(sheet);
    sheet.forEachRow(
        row -> Spreadsheet.checkInput(!row.getCell("seat").isEmpty(), "seat must not be empty"));
    TotalRows.rejectTotals(sheet, sheet.hasColumn("block") ? "block" : "section", "seat");
    checkRowColumn(sheet);
    return listFields(sheet);
  }

  /** Rejects a header from which a seat would be misread, and seats above it. */
  private static void checkLayout(Spreadsheet sheet) {
    String seatColumn = getSeatColumn(sheet);
    sheet.checkColumns(List.of(seatColumn), IssuedSeat.FIELDS, List.of());
    if (!isPlanned(sheet) && !sheet.hasColumn("row")) {
      rejectRowLikeColumns(sheet);
    }
    sheet.checkTitles(
        row -> Seat.parseIndex("seat must be", row.getCell(seatColumn), Seat.SEATS_PER_ROW));
  }

  /** The columns that plan adds take precedence over the venue's own numbering. */
  private static String getSeatColumn(Spreadsheet sheet) {
    return isPlanned(sheet) ? "venue_seat" : "seat";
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

  /**
   * Rejects a list whose rows may have been overlooked. A seat without a row is in row 0, so its
   * revocation would hit another seat.
   */
  private static void checkRowColumn(Spreadsheet sheet) {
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
