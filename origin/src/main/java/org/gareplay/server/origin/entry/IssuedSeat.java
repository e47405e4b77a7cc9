package org.gareplay.server.origin.entry;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** A seat that has a ticket: the numbers from which the ticket is derived, and its printed name. */
public record IssuedSeat(Seat seat, SeatName name) {
  /** The columns of a seat list, and the fields of a request, that describe a seat. */
  public static final List<String> FIELDS =
      Stream.concat(SeatName.FIELDS.stream(), Stream.of("venue_block", "venue_seat")).toList();

  /** {@code fields} returns the text of one of {@link #FIELDS}, or "" if it is absent. */
  public static IssuedSeat parseFields(UnaryOperator<String> fields, int blockCount) {
    return new IssuedSeat(
        parseSeat(fields, isPlanned(fields), blockCount), SeatName.parseFields(fields));
  }

  /** Returns a seat without a row, whose ticket shows only its indexes. */
  public static IssuedSeat createNumberedSeat(int block, int number) {
    return new IssuedSeat(
        new Seat(block, 0, number),
        new SeatName("", "", "", String.valueOf(block), "", String.valueOf(number)));
  }

  /** Returns whether the fields that {@code plan} adds replace the venue's own numbering. */
  public static boolean isPlanned(UnaryOperator<String> fields) {
    return !fields.apply("venue_block").isEmpty() || !fields.apply("venue_seat").isEmpty();
  }

  public static Seat parseSeat(UnaryOperator<String> fields, boolean planned, int blockCount) {
    String blockField = planned ? "venue_block" : "block";
    String seatField = planned ? "venue_seat" : "seat";
    return new Seat(
        Seat.parseIndex(blockField + " must be", fields.apply(blockField), blockCount),
        planned ? 0 : Seat.parseRow(fields.apply("row")),
        Seat.parseIndex(seatField + " must be", fields.apply(seatField), Seat.SEATS_PER_ROW));
  }

  public static IssuedSeat readFrom(WireReader in) {
    return new IssuedSeat(readNumbers(in), SeatName.readFrom(in));
  }

  /**
   * Reads the format that has one label for the section or else the block. The label counts as
   * both, unless the seat has a row, which shows that the list's block was the index.
   */
  public static IssuedSeat readWithSharedLabel(WireReader in) {
    Seat seat = readNumbers(in);
    String stand = readPart(in);
    String tier = readPart(in);
    String label = readPart(in);
    String row = readPart(in);
    String number = readPart(in);
    String block = seat.row() == 0 ? label : String.valueOf(seat.block()).intern();
    return new IssuedSeat(seat, new SeatName(stand, tier, label, block, row, number));
  }

  private static Seat readNumbers(WireReader in) {
    return new Seat(in.readUint16(), in.readUint16(), in.readUint16());
  }

  private static String readPart(WireReader in) {
    return SeatName.normalisePart(in.readString()).intern();
  }

  public static void writeSeat(WireWriter out, IssuedSeat issued) {
    out.writeInt16(issued.seat.block())
        .writeInt16(issued.seat.row())
        .writeInt16(issued.seat.number());
    issued.name.writeTo(out);
  }
}
