package org.gareplay.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.gareplay.emulator.plan.AggregateRows;
import org.gareplay.emulator.plan.Ground;
import org.gareplay.emulator.plan.Seat;
import org.gareplay.emulator.plan.SeatBlock;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.entry.SeatName;

/** A CSV file of seat coordinates. {@code seats} has one element for each row that is not blank. */
record SeatSurvey(Spreadsheet sheet, List<Seat> seats, Ground ground) {
  private static final List<String> ADDED_COLUMNS = List.of("venue_block", "venue_seat", "token");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?([0-9]+[.,]?[0-9]*|[.,][0-9]+)([eE][-+]?[0-9]+)?");
  private static final int MAX_NUMBER_LENGTH = 40;
  private static final int MAX_COORDINATE_M = 100_000;
  private static final int MAX_EXTENT_M = 2000;

  static SeatSurvey readFile(Path file) throws IOException {
    return Spreadsheet.readFile(file, "x_m", SeatSurvey::parseSeats);
  }

  /** Returns the file's content with each seat's block index, index in that block, and token. */
  byte[] formatTickets(TicketTable table) throws IOException {
    List<SeatBlock> blocks = ground.listBlocks();
    Map<Seat, org.gareplay.protocol.venue.Seat> numbersBySeat = new HashMap<>();
    for (int block = 0; block < blocks.size(); block++) {
      List<Seat> blockSeats = blocks.get(block).seats();
      for (int index = 0; index < blockSeats.size(); index++) {
        numbersBySeat.put(
            blockSeats.get(index), new org.gareplay.protocol.venue.Seat(block, 0, index));
      }
    }
    List<IssuedSeat> issued = new ArrayList<>();
    sheet.forEachRow(
        row ->
            issued.add(
                new IssuedSeat(
                    Objects.requireNonNull(numbersBySeat.get(seats.get(issued.size()))),
                    SeatName.parseFields(row::getCell))));
    List<List<String>> cells = new ArrayList<>();
    for (String token : table.issueTokens(issued)) {
      var seat = issued.get(cells.size()).seat();
      cells.add(List.of(String.valueOf(seat.block()), String.valueOf(seat.number()), token));
    }
    return sheet.formatWithColumns(ADDED_COLUMNS, cells);
  }

  private static SeatSurvey parseSeats(Spreadsheet sheet) {
    sheet.checkColumns(List.of("x_m", "y_m", "z_m"), List.of("stand", "tier"), ADDED_COLUMNS);
    List<Seat> seats = new ArrayList<>();
    Map<String, String> stands = unifyNames(sheet, "stand");
    Map<String, String> tiers = unifyNames(sheet, "tier");
    Map<Seat, Integer> rowNumbersBySeat = new HashMap<>();
    Map<List<Double>, Integer> rowNumbersByPosition = new HashMap<>();
    sheet.forEachRow(
        row -> {
          Seat seat =
              new Seat(
                  parseCoordinate(row, "x_m"),
                  parseCoordinate(row, "y_m"),
                  parseCoordinate(row, "z_m"),
                  Objects.requireNonNull(stands.get(row.getCell("stand"))),
                  Objects.requireNonNull(tiers.get(row.getCell("tier"))));
          Integer earlierNumber =
              rowNumbersByPosition.putIfAbsent(
                  List.of(seat.xM(), seat.yM(), seat.zM()), row.number());
          Spreadsheet.checkInput(
              earlierNumber == null, "the same position as row " + earlierNumber);
          seats.add(seat);
          rowNumbersBySeat.put(seat, row.number());
          Seat first = seats.get(0);
          Spreadsheet.checkInput(
              Math.hypot(
                      Math.hypot(seat.xM() - first.xM(), seat.yM() - first.yM()),
                      seat.zM() - first.zM())
                  <= MAX_EXTENT_M,
              "more than "
                  + MAX_EXTENT_M
                  + " m from the first seat; coordinates must be in metres");
        });
    Ground ground = Ground.divideSeats(seats);
    SeatBlock block =
        ground.listStrayBlocks().stream()
            .min(Comparator.comparing(stray -> rowNumbersBySeat.get(stray.seats().get(0))))
            .orElse(null);
    if (block != null) {
      throw new IllegalArgumentException(
          ("row %d: no two seats of %s are adjacent; delete the row if it is a total, or give it"
                  + " the stand and tier of the nearest seats")
              .formatted(
                  rowNumbersBySeat.get(block.seats().get(0)),
                  Spreadsheet.quoteCell(block.stand())));
    }
    AggregateRows.rejectAggregates(seats, rowNumbersBySeat);
    return new SeatSurvey(sheet, seats, ground);
  }

  /** Maps each spelling of a name in {@code column} to that name's most frequent spelling. */
  private static Map<String, String> unifyNames(Spreadsheet sheet, String column) {
    Map<String, Integer> countsBySpelling = new TreeMap<>();
    sheet.forEachRow(row -> countsBySpelling.merge(row.getCell(column), 1, Integer::sum));
    Map<String, String> spellingsByName = new HashMap<>();
    Map<String, String> unifiedSpellings = new HashMap<>();
    countsBySpelling.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .forEachOrdered(
            spelling ->
                unifiedSpellings.put(
                    spelling,
                    spellingsByName.computeIfAbsent(
                        Spreadsheet.normaliseName(spelling), name -> spelling)));
    return unifiedSpellings;
  }

  /** A comma is a decimal separator, like a point. Some locales write U+2212 for a minus. */
  private static double parseCoordinate(Spreadsheet.Row row, String column) {
    String text = row.getCell(column).replace('\u2212', '-');
    double value =
        text.length() <= MAX_NUMBER_LENGTH && DECIMAL.matcher(text).matches()
            ? Double.parseDouble(text.replace(',', '.'))
            : Double.NaN;
    if (!(Math.abs(value) <= MAX_COORDINATE_M)) {
      throw new IllegalArgumentException(
          "%s must be a number from -%d to %d, got %s"
              .formatted(column, MAX_COORDINATE_M, MAX_COORDINATE_M, Spreadsheet.quoteCell(text)));
    }
    // The addition converts -0.0 to 0.0, so that equal positions compare equal.
    return value + 0.0;
  }
}
