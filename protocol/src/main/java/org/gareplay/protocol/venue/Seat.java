package org.gareplay.protocol.venue;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A numbered seat. Its phone identifiers depend on nothing else, so a seat gets the same ticket
 * from every list. Only seats in rows of several letters can share them; see {@link
 * #LONG_ROW_ID_COUNT}.
 *
 * @param row an index into 0 to 199, A to Z, AA to ZZ, the other pairs of letters, and AAA to ZZZ
 */
public record Seat(int block, int row, int number) {
  public static final int SEATS_PER_ROW = 1000;

  private static final int NUMBERED_ROW_COUNT = 200;
  private static final int SHORT_ROW_COUNT = NUMBERED_ROW_COUNT + 26;
  private static final List<String> LETTERED_ROWS = listLetteredRows();
  private static final int LONG_ROW_COUNT = LETTERED_ROWS.size() - 26;
  private static final int FIRST_LONG_ROW_ID = SHORT_ROW_COUNT * VenueMap.MAX_BLOCK_COUNT;

  /**
   * The rows' worth of identifiers that remain below {@link Ticket#FIRST_MATCH_TICKET_ID}. Rows of
   * several letters wrap around in them. They all differ in up to 105 blocks, and AA to AZ and BB
   * to ZZ do in up to 1,376.
   */
  private static final int LONG_ROW_ID_COUNT =
      Ticket.FIRST_MATCH_TICKET_ID / SEATS_PER_ROW - FIRST_LONG_ROW_ID;

  private static final Pattern INTEGER = Pattern.compile("[0-9]{1,9}");

  private static List<String> listLetteredRows() {
    List<String> letters = new ArrayList<>();
    for (char letter = 'A'; letter <= 'Z'; letter++) {
      letters.add(String.valueOf(letter));
    }
    Set<String> rows = new LinkedHashSet<>(letters);
    letters.forEach(letter -> rows.add(letter + letter));
    letters.forEach(first -> letters.forEach(second -> rows.add(first + second)));
    letters.forEach(letter -> rows.add(letter + letter + letter));
    return new ArrayList<>(rows);
  }

  /** Parses a number or letters. A seat without a row is in row 0. */
  public static int parseRow(String text) {
    if (text.isEmpty()) {
      return 0;
    }
    int letteredIndex =
        Character.isDigit(text.charAt(0))
            ? -1
            : LETTERED_ROWS.indexOf(text.toUpperCase(Locale.ROOT));
    return letteredIndex >= 0
        ? NUMBERED_ROW_COUNT + letteredIndex
        : parseIndex(
            "row must be one or two letters, three equal ones, or", text, NUMBERED_ROW_COUNT);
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
        : LETTERED_ROWS.get(row - NUMBERED_ROW_COUNT);
  }

  /** Names the seat in a message. */
  public String describeSeat() {
    return "block " + block + ", row " + formatRow() + ", seat " + number;
  }

  public int getSeasonPhoneId() {
    int rowId =
        row < SHORT_ROW_COUNT
            ? row * VenueMap.MAX_BLOCK_COUNT + block
            : FIRST_LONG_ROW_ID
                + (block * LONG_ROW_COUNT + row - SHORT_ROW_COUNT) % LONG_ROW_ID_COUNT;
    return rowId * SEATS_PER_ROW + number;
  }

  public int getMatchPhoneId() {
    return Ticket.FIRST_MATCH_TICKET_ID + getSeasonPhoneId();
  }
}
