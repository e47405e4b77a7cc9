package org.gareplay.server.origin.plan;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.gareplay.protocol.access.AccessUpdate;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.entry.AccessChange;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.AccessState;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/** Derives the leader's changes of content keys and revocations. */
public final class AccessPlanner {
  private final OriginHost host;
  private final MatchState state;
  private final AccessState access;
  private final MatchTimeService time;

  public AccessPlanner(Replica replica, MatchTimeService time) {
    host = replica.host();
    state = replica.state();
    access = state.getAccess();
    this.time = time;
  }

  /**
   * Returns whether a new directory must bring the first content key, or retire the signing key
   * that a rotation has replaced.
   */
  public boolean needsDirectory() {
    SignedRecord directory = state.getDirectoryRecord();
    return !access.hasKeys()
        || directory == null
        || directory.getKeyIndex() < state.getSigner().getKeyIndex(time.getNowMs());
  }

  /** Returns null if the match has its keys. */
  public @Nullable AccessChange planFirstKey() {
    return access.hasKeys() ? null : new AccessChange(host.drawSecret(), 1, List.of());
  }

  /** Replaces all content keys: phones may hold later ones than a restored log has released. */
  public AccessChange planNewKeys() {
    return new AccessChange(host.drawSecret(), Math.max(1, access.getReleasedEpoch()), List.of());
  }

  public boolean isReleaseDue() {
    return access.isReleaseDue(time.getNowMs());
  }

  public AccessChange planRelease() {
    return new AccessChange(access.getReleasedEpoch() + 1, List.of());
  }

  /** Returns null if {@code command} has no effect. */
  public @Nullable AccessChange planChange(Command.TicketCommand command) {
    if (!access.hasKeys()) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the match has not begun yet");
    }
    if (command instanceof Command.RegisterSeats registration) {
      return new AccessChange(
          new byte[0],
          access.getReleasedEpoch(),
          List.of(),
          List.of(),
          false,
          registration.seats());
    }
    if (command instanceof Command.IssueTickets issue) {
      return planReplacements(issue.phoneIds());
    }
    if (command instanceof Command.RevokeSeats seats) {
      return planRevocations(
          seats.seasonPhoneIds().stream()
              .flatMap(
                  phoneId ->
                      Stream.of(new Revocation(phoneId, 1), revokeMatchTicket(seats, phoneId)))
              .toList(),
          /* permanent= */ false);
    }
    if (command instanceof Command.RepeatRevocations repeated) {
      return planRevocations(repeated.revocations(), /* permanent= */ false);
    }
    return planRevocations(((Command.RevokeTickets) command).revocations(), /* permanent= */ true);
  }

  private Revocation revokeMatchTicket(Command.RevokeSeats command, int seasonPhoneId) {
    int phoneId = Ticket.FIRST_MATCH_TICKET_ID + seasonPhoneId;
    int serial = access.getIssuedSerial(phoneId);
    if (serial == Revocation.MAX_SERIAL) {
      throw createSerialError(command.seasonPhoneIds().indexOf(seasonPhoneId));
    }
    int minSerial = access.isRestored() ? TicketRegistry.FIRST_INCARNATION_SERIAL : 0;
    return new Revocation(phoneId, Math.max(minSerial, serial + 1));
  }

  /** The ticket with the last serial is never issued, because it could not be revoked. */
  private @Nullable AccessChange planReplacements(List<Integer> phoneIds) {
    Set<Integer> replacedIds = new LinkedHashSet<>();
    for (int phoneId : phoneIds) {
      int serial = access.getTickets().getSerial(phoneId);
      if (serial == Revocation.MAX_SERIAL) {
        throw createSerialError(phoneIds.indexOf(phoneId));
      }
      if (serial > access.getIssuedSerial(phoneId)) {
        replacedIds.add(phoneId);
      }
    }
    return replacedIds.isEmpty()
        ? null
        : new AccessChange(
            new byte[0], access.getReleasedEpoch(), List.of(), List.copyOf(replacedIds), false);
  }

  private static CommandException createSerialError(int seatIndex) {
    return new CommandException(
        CommandResult.Status.CONFLICT,
        "seats[%d] has reached its limit of %d revocations"
            .formatted(seatIndex, Revocation.MAX_SERIAL));
  }

  /** Leaves out the revocations that are in force already. */
  private @Nullable AccessChange planRevocations(List<Revocation> requested, boolean permanent) {
    List<Revocation> revocations =
        requested.stream()
            .filter(
                next ->
                    access.isNew(next)
                        || (permanent
                            && next.phoneId() < Ticket.FIRST_MATCH_TICKET_ID
                            && !access.isPermanent(next.phoneId())))
            .distinct()
            .toList();
    if (revocations.isEmpty()) {
      return null;
    }
    if (access.getReleasedEpoch() == ContentKey.MAX_EPOCH
        || access.getRevocationCount() + revocations.stream().filter(access::isNew).count()
            > AccessUpdate.MAX_REVOCATION_COUNT) {
      throw new CommandException(
          CommandResult.Status.CONFLICT,
          "a match allows at most %d revocations and %d content keys"
              .formatted(AccessUpdate.MAX_REVOCATION_COUNT, ContentKey.MAX_EPOCH));
    }
    return new AccessChange(
        new byte[0], access.getReleasedEpoch(), revocations, List.of(), permanent);
  }
}
