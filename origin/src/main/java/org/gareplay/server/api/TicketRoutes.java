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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.origin.state.SeatIndex;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/**
 * Issues and revokes the tickets of the running match. Issuing stores the seats, not their tokens.
 */
public final class TicketRoutes {
  public static final int MAX_ITEM_COUNT = Command.TicketCommand.MAX_SEAT_COUNT;

  public static final String REVOKED = "revoked";
  public static final String ALREADY_REVOKED = "already_revoked";
  public static final String INVALID = "invalid";
  public static final String AMBIGUOUS = "ambiguous";

  /** Leaves room for printed names in indented JSON. */
  private static final int MAX_BODY_BYTES = 1024 * MAX_ITEM_COUNT;

  record IssueRequest(@Nullable List<@Nullable Map<String, @Nullable Object>> seats) {}

  record RevokeRequest(
      @Nullable List<@Nullable Map<String, @Nullable Object>> seats,
      @Nullable List<@Nullable String> tokens) {}

  record TicketList(String matchId, List<String> tokens) {}

  record TicketStatus(String matchId, int revocationCount, int keyEpoch) {}

  private final OriginReplica replica;
  private final byte[] secret;
  private final int blockCount;
  private final SeasonSeats seasonSeats;

  public TicketRoutes(OriginReplica replica) throws IOException {
    this.replica = replica;
    secret = replica.getOptions().keys().readTicketSecret();
    blockCount = replica.getOptions().venue().blocks().size();
    seasonSeats = new SeasonSeats(replica.getOptions().keys());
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
    List<IssuedSeat> issuedSeats =
        parseSeats(
            Requests.requireField(request.seats(), "seats"),
            view -> view.parseIssuedSeat(blockCount));
    List<Seat> seats = issuedSeats.stream().map(IssuedSeat::seat).toList();
    TicketRegistry tickets = getTickets();
    registerSeats(issuedSeats);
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

  private void registerSeats(List<IssuedSeat> seats) throws IOException {
    SeatIndex requested = new SeatIndex();
    for (IssuedSeat issued : seats) {
      requested.checkUniqueTicket(issued);
      requested.addSeat(issued);
    }
    // Another replica may lack these files, so the log also gets the seats that they name.
    var unused = seasonSeats.querySeats(index -> listNewSeats(index, seats));
    List<IssuedSeat> newSeats =
        replica.queryMatch(match -> listNewSeats(match.getAccess().getSeats(), seats));
    Command.RegisterSeats.divideSeats(newSeats).forEach(replica::executeCommand);
  }

  private static List<IssuedSeat> listNewSeats(SeatIndex index, List<IssuedSeat> seats) {
    seats.forEach(issued -> index.checkUniqueTicket(issued));
    return seats.stream().filter(issued -> !index.containsName(issued)).toList();
  }

  private void revokeTickets(Context context) throws IOException {
    RevokeRequest request = Requests.readJson(context, RevokeRequest.class, MAX_BODY_BYTES);
    var seats = request.seats();
    List<@Nullable String> tokens = request.tokens();
    List<String> results;
    if (tokens != null && seats == null) {
      results = revokeTokens(tokens);
    } else if (seats != null && tokens == null) {
      results = revokeSeats(parseSeats(seats, view -> view.parseQuery(blockCount)));
    } else {
      throw new IllegalArgumentException("expected either the field \"tokens\" or \"seats\"");
    }
    context.json(Map.of("results", results));
  }

  private List<String> revokeSeats(List<SeatQuery> queries) throws IOException {
    List<SeatQuery.Result> matches = findSeats(queries);
    List<Integer> phoneIds =
        matches.stream()
            .filter(SeatQuery.Result::isUnique)
            .map(SeatQuery.Result::getSeasonPhoneId)
            .toList();
    Set<Integer> revokedSeatIds =
        executeRevocation(new Command.RevokeSeats(phoneIds)).stream()
            .map(revocation -> revocation.phoneId() % Ticket.FIRST_MATCH_TICKET_ID)
            .collect(Collectors.toCollection(HashSet::new));
    List<String> results = new ArrayList<>();
    for (SeatQuery.Result match : matches) {
      if (match.isUnique()) {
        results.add(revokedSeatIds.remove(match.getSeasonPhoneId()) ? REVOKED : ALREADY_REVOKED);
      } else {
        results.add(match.isAmbiguous() ? AMBIGUOUS : INVALID);
      }
    }
    return results;
  }

  /** Resolves each query among the seats that have a season ticket or one of this match. */
  private List<SeatQuery.Result> findSeats(List<SeatQuery> queries) throws IOException {
    List<SeatQuery.Lookup> season = seasonSeats.querySeats(index -> lookUpSeats(queries, index));
    List<SeatQuery.Lookup> logged =
        replica.queryMatch(match -> lookUpSeats(queries, match.getAccess().getSeats()));
    return IntStream.range(0, queries.size())
        .mapToObj(
            index -> queries.get(index).resolveSeat(List.of(season.get(index), logged.get(index))))
        .toList();
  }

  private static List<SeatQuery.Lookup> lookUpSeats(List<SeatQuery> queries, SeatIndex index) {
    return queries.stream().map(query -> query.lookUpSeats(index)).toList();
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

  private static <T> List<T> parseSeats(
      List<@Nullable Map<String, @Nullable Object>> views, Function<SeatView, T> parser) {
    checkItemCount("seats", views.size());
    List<T> seats = new ArrayList<>();
    for (Map<String, @Nullable Object> fields : views) {
      try {
        seats.add(parser.apply(new SeatView(fields == null ? Map.of() : fields)));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException("seats[" + seats.size() + "]: " + e.getMessage(), e);
      }
    }
    return seats;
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
