package org.gareplay.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.venue.VenueMap;

/**
 * Issues tickets as CSV. A phone identifier depends only on the block, the row and the seat, so a
 * seat gets the same token from every list, and two seats never share one.
 */
final class TicketTable {
  static final int SEAT_COUNT = 1000;

  /** The letters follow the numbers. A token's nine digits allow 244 rows. */
  private static final int NUMBERED_ROW_COUNT = 200;

  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");
  private static final Pattern LETTER = Pattern.compile("[A-Za-z]");

  private final byte[] secret;
  private final int blockCount;

  TicketTable(byte[] secret, int blockCount) {
    this.secret = secret;
    this.blockCount = blockCount;
  }

  /** Returns the tickets of the first {@code seatCount} seats of each block. */
  byte[] formatNumberedSeats(int seatCount) {
    StringBuilder csv = new StringBuilder("block,seat,token\n");
    for (int block = 0; block < blockCount; block++) {
      for (int seat = 0; seat < seatCount; seat++) {
        csv.append(block + "," + seat + "," + issueTicket(block, 0, seat).toToken() + "\n");
      }
    }
    return csv.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the content of {@code seatFile} with a token column, and without its blank rows. */
  byte[] formatSeatFile(Path seatFile) throws IOException {
    if (Files.size(seatFile) > MAX_FILE_BYTES || Files.isDirectory(seatFile)) {
      throw new IOException(seatFile + " must be a file of at most " + MAX_FILE_BYTES + " bytes");
    }
    try {
      Spreadsheet seats = Spreadsheet.parseCsv(Files.readAllBytes(seatFile), "seat");
      return seats.formatRows(appendTokens(seats));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(seatFile + ": " + e.getMessage(), e);
    }
  }

  private List<List<String>> appendTokens(Spreadsheet seats) {
    List<String> columns = seats.listColumnNames();
    checkColumns(columns);
    List<List<String>> output = new ArrayList<>();
    output.add(appendCell(seats.rows().get(0), columns.size(), "token"));
    Map<Integer, Integer> rowNumbersByPhoneId = new HashMap<>();
    for (int rowNumber = 2; rowNumber <= seats.rows().size(); rowNumber++) {
      List<String> cells = seats.rows().get(rowNumber - 1);
      if (cells.stream().allMatch(String::isBlank)) {
        continue;
      }
      try {
        Ticket ticket = issueTicket(columns, cells);
        Integer earlierNumber = rowNumbersByPhoneId.putIfAbsent(ticket.phoneId(), rowNumber);
        checkInput(earlierNumber == null, "the same seat as row " + earlierNumber);
        output.add(appendCell(cells, columns.size(), ticket.toToken()));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("row " + rowNumber + ": " + e.getMessage(), e);
      }
    }
    checkInput(output.size() > 1, "the file has no seats");
    return output;
  }

  private static void checkColumns(List<String> columns) {
    checkInput(
        columns.contains("block") && columns.contains("seat"),
        "row 1: expected the columns block and seat");
    checkInput(!columns.contains("token"), "row 1: a column token exists already");
    for (String name : List.of("block", "row", "seat")) {
      checkInput(
          Collections.frequency(columns, name) <= 1,
          "row 1: column " + name + " occurs more than once");
    }
  }

  private Ticket issueTicket(List<String> columns, List<String> cells) {
    checkInput(
        cells.size() <= columns.size(),
        cells.size() + " cells, but the header has " + columns.size());
    return issueTicket(
        parseIndex("block must be", getCell(cells, columns.indexOf("block")), blockCount),
        parseRow(getCell(cells, columns.indexOf("row"))),
        parseIndex("seat must be", getCell(cells, columns.indexOf("seat")), SEAT_COUNT));
  }

  private Ticket issueTicket(int block, int row, int seat) {
    int phoneId = (row * VenueMap.MAX_BLOCK_COUNT + block) * SEAT_COUNT + seat;
    return Ticket.issueTicket(secret, phoneId, block);
  }

  private static String getCell(List<String> cells, int index) {
    return index >= 0 && index < cells.size() ? cells.get(index).strip() : "";
  }

  private static int parseRow(String text) {
    if (LETTER.matcher(text).matches()) {
      return NUMBERED_ROW_COUNT + Character.toUpperCase(text.charAt(0)) - 'A';
    }
    return text.isEmpty() ? 0 : parseIndex("row must be one letter or", text, NUMBERED_ROW_COUNT);
  }

  private static int parseIndex(String errorPrefix, String text, int count) {
    if (!INTEGER.matcher(text).matches() || Integer.parseInt(text) >= count) {
      throw new IllegalArgumentException(
          "%s an integer from 0 to %d, got \"%.40s\""
              .formatted(errorPrefix, count - 1, text.replaceAll("\\p{Cntrl}", " ")));
    }
    return Integer.parseInt(text);
  }

  private static List<String> appendCell(List<String> cells, int columnCount, String cell) {
    List<String> row = new ArrayList<>(cells);
    row.addAll(Collections.nCopies(columnCount - cells.size(), ""));
    row.add(cell);
    return row;
  }

  private static void checkInput(boolean valid, String message) {
    if (!valid) {
      throw new IllegalArgumentException(message);
    }
  }
}
