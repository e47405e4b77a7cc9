package org.gareplay.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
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

  /** Returns the content of {@code seatFile} with a new token column. */
  byte[] formatSeatFile(Path seatFile) throws IOException {
    return Spreadsheet.readFile(seatFile, "(venue_)?seat", this::appendTokens);
  }

  private byte[] appendTokens(Spreadsheet seats) throws IOException {
    List<String> addedColumns = List.of("token");
    // The columns that plan adds take precedence over the venue's own numbering.
    boolean planned = seats.hasColumn("venue_seat");
    String blockColumn = planned ? "venue_block" : "block";
    String seatColumn = planned ? "venue_seat" : "seat";
    seats.checkColumns(List.of(blockColumn, seatColumn), List.of("row"), List.of());
    List<List<String>> tokens = new ArrayList<>();
    Map<Integer, Integer> rowNumbersByPhoneId = new HashMap<>();
    seats.forEachRow(
        row -> {
          Ticket ticket =
              issueTicket(
                  parseIndex(blockColumn + " must be", row.getCell(blockColumn), blockCount),
                  planned ? 0 : parseRow(row.getCell("row")),
                  parseIndex(seatColumn + " must be", row.getCell(seatColumn), SEAT_COUNT));
          Integer earlierNumber = rowNumbersByPhoneId.putIfAbsent(ticket.phoneId(), row.number());
          Spreadsheet.checkInput(earlierNumber == null, "the same seat as row " + earlierNumber);
          tokens.add(List.of(ticket.toToken()));
        });
    return seats.formatWithColumns(addedColumns, tokens);
  }

  Ticket issueTicket(int block, int row, int seat) {
    int phoneId = (row * VenueMap.MAX_BLOCK_COUNT + block) * SEAT_COUNT + seat;
    return Ticket.issueTicket(secret, phoneId, block);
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
          "%s an integer from 0 to %d, got %s"
              .formatted(errorPrefix, count - 1, Spreadsheet.quoteCell(text)));
    }
    return Integer.parseInt(text);
  }
}
