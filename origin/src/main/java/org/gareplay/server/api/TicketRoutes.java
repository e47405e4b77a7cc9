package org.gareplay.server.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Issues and revokes the tickets of the running match. Issuing stores only replacements. */
public final class TicketRoutes {
  public static final int MAX_ITEM_COUNT = Command.TicketCommand.MAX_SEAT_COUNT;

  public static final String REVOKED = "revoked";
  public static final String ALREADY_REVOKED = "already_revoked";
  public static final String INVALID = "invalid";

  /** Leaves room for indented JSON. */
  private static final int MAX_BODY_BYTES = 256 * MAX_ITEM_COUNT;

  /** A seat in a request. {@code row} is a number or a string. */
  public record SeatView(@Nullable Integer block, @Nullable Object row, @Nullable Integer seat) {}

  record IssueRequest(@Nullable List<@Nullable SeatView> seats) {}

  record RevokeRequest(
      @Nullable List<@Nullable SeatView> seats, @Nullable List<@Nullable String> tokens) {}

  record TicketList(String matchId, List<String> tokens) {}

  record TicketStatus(String matchId, int revocationCount, int keyEpoch) {}

  private final OriginReplica replica;
  private final byte[] secret;
  private final int blockCount;

  public TicketRoutes(OriginReplica replica) throws IOException {
    this.replica = replica;
    secret = replica.getOptions().keys().readTicketSecret();
    blockCount = replica.getOptions().venue().blocks().size();
  }

  public void addRoutes(ApiRouter router) {
    router.addOperatorRoute("GET tickets", this::sendStatus);
    router.addBulkRoute("POST tickets", this::issueTickets);
    router.addBulkRoute("POST tickets/revoke", this::revokeTickets);
  }

  private void sendStatus(Context context) {
    String matchId = formatMatchId(getTickets());
    context.json(
        replica.<TicketStatus>queryMatch(
            match ->
                new TicketStatus(
                    matchId,
                    match.getAccess().getRevocationCount(),
                    match.getAccess().getReleasedEpoch())));
  }

  private void issueTickets(Context context) throws IOException {
    IssueRequest request = Requests.readJson(context, IssueRequest.class, MAX_BODY_BYTES);
    List<Seat> seats = parseSeats(Requests.requireField(request.seats(), "seats"));
    TicketRegistry tickets = getTickets();
    List<Integer> phoneIds = seats.stream().map(Seat::getMatchPhoneId).toList();
    replica.executeCommand(new Command.IssueTickets(phoneIds));
    List<Integer> serials =
        replica.queryMatch(
            match -> phoneIds.stream().map(match.getAccess()::getIssuedSerial).toList());
    List<String> tokens = new ArrayList<>();
    for (Seat seat : seats) {
      int serial = serials.get(tokens.size());
      tokens.add(
          tickets.issueTicket(secret, seat.getMatchPhoneId(), seat.block(), serial).toToken());
    }
    context.json(new TicketList(formatMatchId(tickets), tokens));
  }

  private void revokeTickets(Context context) throws IOException {
    RevokeRequest request = Requests.readJson(context, RevokeRequest.class, MAX_BODY_BYTES);
    List<@Nullable SeatView> seats = request.seats();
    List<@Nullable String> tokens = request.tokens();
    List<String> results;
    if (tokens != null && seats == null) {
      results = revokeTokens(tokens);
    } else if (seats != null && tokens == null) {
      results = revokeSeats(parseSeats(seats));
    } else {
      throw new IllegalArgumentException("expected either the field \"tokens\" or \"seats\"");
    }
    context.json(Map.of("results", results));
  }

  private List<String> revokeSeats(List<Seat> seats) {
    Set<Integer> revokedSeatIds =
        executeRevocation(
                new Command.RevokeSeats(seats.stream().map(Seat::getSeasonPhoneId).toList()))
            .stream()
            .map(revocation -> revocation.phoneId() % Ticket.FIRST_MATCH_TICKET_ID)
            .collect(Collectors.toCollection(HashSet::new));
    List<String> results = new ArrayList<>();
    for (Seat seat : seats) {
      results.add(revokedSeatIds.remove(seat.getSeasonPhoneId()) ? REVOKED : ALREADY_REVOKED);
    }
    return results;
  }

  private List<String> revokeTokens(List<@Nullable String> tokens) {
    checkItemCount("tokens", tokens.size());
    TicketRegistry tickets = getTickets();
    List<Optional<Revocation>> requested =
        tokens.stream().map(token -> createRevocation(tickets, token)).toList();
    Set<Revocation> added =
        new HashSet<>(
            executeRevocation(
                new Command.RevokeTickets(requested.stream().flatMap(Optional::stream).toList())));
    List<String> results = new ArrayList<>();
    for (Optional<Revocation> revocation : requested) {
      results.add(
          revocation.map(next -> added.remove(next) ? REVOKED : ALREADY_REVOKED).orElse(INVALID));
    }
    return results;
  }

  /** Returns the revocations that the leader put into force for {@code command}. */
  private List<Revocation> executeRevocation(Command command) {
    return replica.awaitSuccess(command).revocations();
  }

  /** Returns nothing unless {@code token} is a ticket of this match. */
  private Optional<Revocation> createRevocation(TicketRegistry tickets, @Nullable String token) {
    Ticket ticket;
    try {
      ticket = Ticket.parseToken(Objects.requireNonNullElse(token, "").strip());
    } catch (IllegalArgumentException e) {
      return Optional.empty();
    }
    int serial = tickets.findSerial(secret, ticket);
    return serial < 0
        ? Optional.empty()
        : Optional.of(new Revocation(ticket.phoneId(), serial + 1));
  }

  /** Fails unless the replica has caught up with a match that has begun. */
  private TicketRegistry getTickets() {
    TicketRegistry tickets = replica.queryMatch(match -> match.getAccess().getTickets());
    if (tickets.getMatchId() == 0) {
      throw new CommandException(CommandResult.Status.UNAVAILABLE, "the match has not begun yet");
    }
    return tickets;
  }

  private List<Seat> parseSeats(List<@Nullable SeatView> views) {
    checkItemCount("seats", views.size());
    List<Seat> seats = new ArrayList<>();
    for (SeatView view : views) {
      try {
        seats.add(parseSeat(view == null ? new SeatView(null, null, null) : view));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("seats[" + seats.size() + "]: " + e.getMessage(), e);
      }
    }
    return seats;
  }

  private Seat parseSeat(SeatView view) {
    return new Seat(
        Seat.parseIndex("block must be", Objects.toString(view.block(), ""), blockCount),
        Seat.parseRow(Objects.toString(view.row(), "")),
        Seat.parseIndex("seat must be", Objects.toString(view.seat(), ""), Seat.SEATS_PER_ROW));
  }

  private static void checkItemCount(String field, int count) {
    if (count > MAX_ITEM_COUNT) {
      throw new IllegalArgumentException(
          "field \"" + field + "\" has " + count + " items, limit is " + MAX_ITEM_COUNT);
    }
  }

  private static String formatMatchId(TicketRegistry tickets) {
    return HexFormat.of().toHexDigits(tickets.getMatchId());
  }
}
