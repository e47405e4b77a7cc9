package org.gareplay.protocol.venue;

import java.util.regex.Pattern;

/**
 * A numbered seat. Its phone identifiers depend on nothing else, so a seat gets the same ticket
 * from every list, and two seats never share one.
 *
 * @param row 0 to 199, followed by the rows A to Z
 */
public record Seat(int block, int row, int number) {
  public static final int SEATS_PER_ROW = 1000;

  /** With the letters, this keeps identifiers below {@link Ticket#FIRST_MATCH_TICKET_ID}. */
  private static final int NUMBERED_ROW_COUNT = 200;

  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");
  private static final Pattern LETTER = Pattern.compile("[A-Za-z]");

  /** Parses a number or a letter. A seat without a row is in row 0. */
  public static int parseRow(String text) {
    if (LETTER.matcher(text).matches()) {
      return NUMBERED_ROW_COUNT + Character.toUpperCase(text.charAt(0)) - 'A';
    }
    return text.isEmpty() ? 0 : parseIndex("row must be one letter or", text, NUMBERED_ROW_COUNT);
  }

  /** Parses an integer below {@code count}. An error message starts with {@code errorPrefix}. */
  public static int parseIndex(String errorPrefix, String text, int count) {
    if (!INTEGER.matcher(text).matches() || Integer.parseInt(text) >= count) {
      String excerpt = text.substring(0, Math.min(40, text.length())).replaceAll("\\p{Cntrl}", " ");
      throw new IllegalArgumentException(
          errorPrefix + " an integer from 0 to " + (count - 1) + ", got \"" + excerpt + "\"");
    }
    return Integer.parseInt(text);
  }

  /** Returns the text that {@link #parseRow} reads. */
  public String formatRow() {
    return row < NUMBERED_ROW_COUNT
        ? String.valueOf(row)
        : String.valueOf((char) ('A' + row - NUMBERED_ROW_COUNT));
  }

  public int getSeasonPhoneId() {
    return (row * VenueMap.MAX_BLOCK_COUNT + block) * SEATS_PER_ROW + number;
  }

  public int getMatchPhoneId() {
    return Ticket.FIRST_MATCH_TICKET_ID + getSeasonPhoneId();
  }
}
