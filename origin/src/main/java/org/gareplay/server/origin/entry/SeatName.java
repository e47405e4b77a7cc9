package org.gareplay.server.origin.entry;

import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A seat as it is printed on its ticket, without letter case, extra white space or leading zeros.
 * An absent part is empty, and so is row 0.
 *
 * @param block the printed section, or else the printed block
 */
public record SeatName(String stand, String tier, String block, String row, String seat) {
  /** The columns of a seat list, and the fields of a request, that make up a name. */
  public static final List<String> FIELDS =
      List.of("stand", "tier", "section", "block", "row", "seat");

  /** Fits in a wire string. */
  private static final int MAX_PART_CODE_POINTS = 63;

  private static final Pattern WHITE_SPACE = Pattern.compile("\\s+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9])");

  /** {@code fields} returns the text of one of {@link #FIELDS}, or "" if it is absent. */
  public static SeatName parseFields(UnaryOperator<String> fields) {
    String section = normalisePart(fields.apply("section"));
    String row = normalisePart(fields.apply("row"));
    return new SeatName(
        normalisePart(fields.apply("stand")),
        normalisePart(fields.apply("tier")),
        section.isEmpty() ? normalisePart(fields.apply("block")) : section,
        row.equals("0") ? "" : row,
        normalisePart(fields.apply("seat")));
  }

  private static String normalisePart(String text) {
    if (text.isEmpty()) {
      return "";
    }
    String spaced =
        WHITE_SPACE.matcher(Normalizer.normalize(text, Normalizer.Form.NFKC)).replaceAll(" ");
    String part = LEADING_ZEROS.matcher(spaced.strip()).replaceFirst("").toLowerCase(Locale.ROOT);
    int count = Math.min(MAX_PART_CODE_POINTS, part.codePointCount(0, part.length()));
    return part.substring(0, part.offsetByCodePoints(0, count));
  }

  /** A venue has few distinct parts, so its seats share them. */
  static SeatName readFrom(WireReader in) {
    return new SeatName(
        in.readString().intern(),
        in.readString().intern(),
        in.readString().intern(),
        in.readString().intern(),
        in.readString().intern());
  }

  void writeTo(WireWriter out) {
    out.writeString(stand).writeString(tier).writeString(block).writeString(row).writeString(seat);
  }
}
