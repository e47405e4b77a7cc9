package org.gareplay.server.api;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.CommandException;
import org.gareplay.server.origin.CommandResult;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/** Issues and revokes the tickets of the running match. Issuing stores nothing. */
public final class TicketRoutes {
  /** A seat has two tickets, and one request's revocations are one command. */
  public static final int MAX_ITEM_COUNT = Command.RevokeTickets.MAX_COUNT / 2;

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

  TicketRoutes(OriginReplica replica) throws IOException {
    this.replica = replica;
    secret = replica.getOptions().keys().readTicketSecret();
    blockCount = replica.getOptions().venue().blocks().size();
  }

  void addRoutes(ApiRouter router) {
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
    context.json(
        new TicketList(
            formatMatchId(tickets),
            seats.stream()
                .map(seat -> tickets.issueTicket(secret, seat.getMatchPhoneId(), seat.block()))
                .map(Ticket::toToken)
                .toList()));
  }

  private void revokeTickets(Context context) throws IOException {
    RevokeRequest request = Requests.readJson(context, RevokeRequest.class, MAX_BODY_BYTES);
    List<@Nullable SeatView> seats = request.seats();
    List<@Nullable String> tokens = request.tokens();
    TicketRegistry tickets = getTickets();
    List<Revocation> revocations = new ArrayList<>();
    List<String> results = new ArrayList<>();
    if (tokens != null && seats == null) {
      checkItemCount("tokens", tokens.size());
      tokens.forEach(token -> results.add(revokeToken(tickets, token, revocations)));
    } else if (seats != null && tokens == null) {
      for (Seat seat : parseSeats(seats)) {
        for (int phoneId : List.of(seat.getSeasonPhoneId(), seat.getMatchPhoneId())) {
          revocations.add(new Revocation(phoneId, tickets.getSerial(phoneId) + 1));
        }
        results.add(REVOKED);
      }
    } else {
      throw new IllegalArgumentException("expected either the field \"tokens\" or \"seats\"");
    }
    if (!revocations.isEmpty()) {
      replica.executeCommand(new Command.RevokeTickets(revocations));
    }
    context.json(Map.of("results", results));
  }

  /** Adds the revocation of a valid token to {@code revocations}, and returns the result. */
  private String revokeToken(
      TicketRegistry tickets, @Nullable String token, List<Revocation> revocations) {
    Ticket ticket;
    try {
      ticket = Ticket.parseToken(Objects.requireNonNullElse(token, "").strip());
    } catch (IllegalArgumentException e) {
      return INVALID;
    }
    int serial = tickets.findSerial(secret, ticket);
    if (serial < tickets.getSerial(ticket.phoneId())) {
      return serial < 0 ? INVALID : ALREADY_REVOKED;
    }
    revocations.add(new Revocation(ticket.phoneId(), serial + 1));
    return REVOKED;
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
