package org.gareplay.server.origin.entry;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/**
 * A log entry's change to who may watch.
 *
 * @param secret the source of all content keys if the match starts or has been restored, otherwise
 *     empty
 * @param releasedEpoch the newest content key that edges may hand out
 * @param replacedPhoneIds the revoked match tickets whose replacements are issued
 * @param permanent whether the season tickets among {@code revocations} stay revoked in later
 *     matches
 * @param issuedSeats the seats that get their first tickets of this match
 */
@SuppressWarnings("ArrayRecordComponent")
public // The array keeps the secret out of toString.
record AccessChange(
    byte[] secret,
    int releasedEpoch,
    List<Revocation> revocations,
    List<Integer> replacedPhoneIds,
    boolean permanent,
    List<IssuedSeat> issuedSeats) {
  public AccessChange(
      byte[] secret,
      int releasedEpoch,
      List<Revocation> revocations,
      List<Integer> replacedPhoneIds,
      boolean permanent) {
    this(secret, releasedEpoch, revocations, replacedPhoneIds, permanent, List.of());
  }

  public AccessChange(byte[] secret, int releasedEpoch, List<Revocation> revocations) {
    this(secret, releasedEpoch, revocations, List.of(), false);
  }

  public AccessChange(int releasedEpoch, List<Revocation> revocations) {
    this(new byte[0], releasedEpoch, revocations);
  }

  public static AccessChange readFrom(WireReader in, int entryVersion) {
    byte[] secret = in.readBlob();
    int releasedEpoch = in.readUint16();
    List<Revocation> revocations =
        in.readList(Command.RevokeTickets.MAX_COUNT, Revocation::readFrom);
    // Version 3 did not record replacements, so each revoked ticket may have one.
    List<Integer> replacedPhoneIds =
        entryVersion >= 4
            ? in.readList(Command.TicketCommand.MAX_SEAT_COUNT, WireReader::readInt32)
            : revocations.stream().map(Revocation::phoneId).toList();
    return new AccessChange(
        secret,
        releasedEpoch,
        revocations,
        replacedPhoneIds,
        entryVersion >= 4 ? in.readBoolean() : isByToken(revocations),
        entryVersion >= 5
            ? in.readList(
                Command.TicketCommand.MAX_SEAT_COUNT,
                entryVersion >= 6 ? IssuedSeat::readFrom : IssuedSeat::readWithSharedLabel)
            : List.of());
  }

  /** In version 3, the revocation of a seat always names both of its tickets. */
  private static boolean isByToken(List<Revocation> revocations) {
    Set<Integer> phoneIds =
        revocations.stream().map(Revocation::phoneId).collect(Collectors.toSet());
    return phoneIds.stream()
        .anyMatch(
            id ->
                id < Ticket.FIRST_MATCH_TICKET_ID
                    && !phoneIds.contains(Ticket.FIRST_MATCH_TICKET_ID + id));
  }

  public List<Integer> listPermanentPhoneIds() {
    return revocations.stream()
        .map(Revocation::phoneId)
        .filter(phoneId -> permanent && phoneId < Ticket.FIRST_MATCH_TICKET_ID)
        .toList();
  }

  void writeTo(WireWriter out) {
    out.writeBlob(secret)
        .writeInt16(releasedEpoch)
        .writeList(revocations, Revocation::writeRevocation)
        .writeList(replacedPhoneIds, WireWriter::writeInt32)
        .writeBoolean(permanent)
        .writeList(issuedSeats, IssuedSeat::writeSeat);
  }
}
