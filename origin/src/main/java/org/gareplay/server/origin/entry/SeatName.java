package org.gareplay.server.origin.entry;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A seat as it is printed on its ticket, without letter case, extra white space or leading zeros.
 * An absent part is empty, and so is row 0.
 */
public record SeatName(
    String stand, String tier, String section, String block, String row, String seat) {
  /** The columns of a seat list, and the fields of a request, that make up a name. */
  public static final List<String> FIELDS =
      List.of("stand", "tier", "section", "block", "row", "seat");

  public static final Charset WINDOWS_1252 = Charset.forName("windows-1252");

  /** Fits in a wire string. */
  private static final int MAX_PART_CODE_POINTS = 63;

  private static final Pattern WHITE_SPACE = Pattern.compile("\\s+");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=[0-9])");
  private static final Pattern C1_CONTROLS = Pattern.compile("[\\x80-\\x9f]+");

  /** {@code fields} returns the text of one of {@link #FIELDS}, or "" if it is absent. */
  public static SeatName parseFields(UnaryOperator<String> fields) {
    String row = normalisePart(fields.apply("row"));
    return new SeatName(
        normalisePart(fields.apply("stand")),
        normalisePart(fields.apply("tier")),
        normalisePart(fields.apply("section")),
        normalisePart(fields.apply("block")),
        row.equals("0") ? "" : row,
        normalisePart(fields.apply("seat")));
  }

  /** Returns whether no part that both names have differs. */
  public boolean agreesWith(SeatName other) {
    return agreesInPart(stand, other.stand)
        && agreesInPart(tier, other.tier)
        && ((agreesInPart(section, other.section) && agreesInPart(block, other.block))
            || sharesLabelWith(other)
            || other.sharesLabelWith(this))
        && agreesInPart(row, other.row)
        && agreesInPart(seat, other.seat);
  }

  /** An equal section and block may be only one: see {@link IssuedSeat#readWithSharedLabel}. */
  public boolean hasSharedLabel() {
    return !block.isEmpty() && block.equals(section);
  }

  private boolean sharesLabelWith(SeatName other) {
    return hasSharedLabel() && (block.equals(other.section) || block.equals(other.block));
  }

  private static boolean agreesInPart(String first, String second) {
    return first.isEmpty() || second.isEmpty() || first.equals(second);
  }

  /** Names the seat in a message. */
  public String describeName() {
    List<String> parts = listParts();
    return IntStream.range(0, parts.size())
        .filter(index -> !parts.get(index).isEmpty())
        .mapToObj(index -> FIELDS.get(index) + " " + parts.get(index))
        .collect(Collectors.joining(", ", "\"", "\""));
  }

  private List<String> listParts() {
    return List.of(stand, tier, section, block, row, seat);
  }

  /** C1 controls are the characters of Windows-1252 in text that was decoded as ISO 8859-1. */
  static String normalisePart(String text) {
    if (text.isEmpty()) {
      return "";
    }
    String decoded =
        C1_CONTROLS
            .matcher(text)
            .replaceAll(
                match ->
                    new String(match.group().getBytes(StandardCharsets.ISO_8859_1), WINDOWS_1252));
    String spaced =
        WHITE_SPACE.matcher(Normalizer.normalize(decoded, Normalizer.Form.NFKC)).replaceAll(" ");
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
        in.readString().intern(),
        in.readString().intern());
  }

  void writeTo(WireWriter out) {
    listParts().forEach(out::writeString);
  }
}
