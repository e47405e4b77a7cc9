package org.gareplay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.api.OriginApiClient;
import org.gareplay.server.api.TicketRoutes;
import org.gareplay.server.storage.StagedPath;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.KeyGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code ticket} command. */
@Command(name = "ticket", description = "Issue or revoke tickets for the running match.")
final class TicketCommand {
  /** What to revoke. {@code labels} name each item in an error message. */
  private record RevocationList(String field, List<?> items, List<String> labels) {}

  @Command(
      name = "issue",
      description = {
        "Write a seat list with a token column. The tickets are valid in this match only.",
        "A seat's token stays the same until it is revoked; then this issues its replacement."
      })
  void issueTickets(
      @Mixin OriginApiOptions api,
      @Option(
              names = "--seats",
              paramLabel = "FILE",
              required = true,
              description =
                  "A CSV file with the columns block and seat, and optionally row, stand, tier and section.")
          Path seatFile,
      @Parameters(paramLabel = "OUTPUT", description = "The new CSV file.") Path ticketFile)
      throws IOException {
    SeatList list = SeatList.readFile(seatFile, api.readBlockCount());
    try (StagedPath staged = new StagedPath(ticketFile)) {
      List<JsonNode> responses =
          sendBatches(api.connect(), "tickets", "seats", SeatList.listFields(list.sheet()));
      if (responses.stream().map(response -> response.path("match_id")).distinct().count() > 1) {
        throw new IOException("a new match began while the tickets were issued; try again");
      }
      KeyGenerator.writeSecretFile(
          staged.getPath(), list.formatWithTokens(listValues(responses, "tokens")));
      staged.commitContent();
      api.printJson(
          Json.MAPPER
              .createObjectNode()
              .put("match_id", responses.get(0).path("match_id").asText())
              .put("issued", list.seats().size()));
    }
  }

  @Command(
      name = "revoke",
      description = {
        "Revoke tickets. They stop working within 60 s.",
        "A seat is revoked for this match, and a season ticket's token also for later ones."
      })
  void revokeTickets(
      @Mixin OriginApiOptions api,
      @Option(
              names = "--seats",
              paramLabel = "FILE",
              description =
                  "Revoke this CSV file's token column or, without one, all tickets of its seats.")
          @Nullable Path file,
      @Mixin SeatOptions seat,
      @Parameters(paramLabel = "TOKEN", arity = "0..*") @Nullable List<String> tokens)
      throws IOException {
    RevocationList list;
    Map<String, String> fields = seat.listFields();
    if (Stream.of(tokens != null, file != null, !fields.isEmpty()).filter(given -> given).count()
        != 1) {
      throw new IllegalArgumentException("expected exactly one of tokens, --seats and --seat");
    }
    if (tokens != null) {
      List<String> labels =
          IntStream.rangeClosed(1, tokens.size()).mapToObj(number -> "token " + number).toList();
      list = new RevocationList("tokens", tokens, labels);
    } else if (file != null) {
      list = readRevocations(file, api.readBlockCount());
    } else {
      list = new RevocationList("seats", List.of(fields), List.of(fields.toString()));
    }
    List<String> results =
        listValues(sendBatches(api.connect(), "tickets/revoke", list.field, list.items), "results");
    ObjectNode counts = Json.MAPPER.createObjectNode();
    List.of(
            TicketRoutes.REVOKED,
            TicketRoutes.ALREADY_REVOKED,
            TicketRoutes.INVALID,
            TicketRoutes.AMBIGUOUS)
        .forEach(result -> counts.put(result, Collections.frequency(results, result)));
    api.printJson(counts);
    for (int index = 0; index < results.size(); index++) {
      String error = describeError(results.get(index), list.field);
      if (error != null) {
        throw new IllegalArgumentException(
            list.labels.get(index) + " " + error + "; every valid ticket was revoked");
      }
    }
  }

  private static @Nullable String describeError(String result, String field) {
    return switch (result) {
      case TicketRoutes.AMBIGUOUS ->
          "can name several seats, so add its stand, tier, section or block";
      case TicketRoutes.INVALID ->
          field.equals("tokens")
              ? "is not a ticket of this match"
              : "is not a seat with a ticket that the origin knows (each stated part must be in the list that issued it, and season tickets need keys/seats on its hosts)";
      default -> null;
    };
  }

  @Command(name = "status", description = "Print the match, its revocations and its key epoch.")
  void printStatus(@Mixin OriginApiOptions api) throws IOException {
    api.printJson(api.connect().sendRequest("GET", "tickets", null));
  }

  private static RevocationList readRevocations(Path file, int blockCount) throws IOException {
    return Spreadsheet.readFile(
        file,
        SeatList.TOKEN_COLUMN + "|" + SeatList.SEAT_COLUMN_PATTERN,
        sheet -> {
          sheet.checkColumns(List.of(), List.of(SeatList.TOKEN_COLUMN), List.of());
          sheet.checkTitles(row -> Ticket.parseToken(row.getCell(SeatList.TOKEN_COLUMN)));
          List<String> labels = new ArrayList<>();
          List<String> tokens = new ArrayList<>();
          sheet.forEachRow(
              row -> {
                labels.add(file + ": row " + row.number());
                tokens.add(row.getCell(SeatList.TOKEN_COLUMN));
              });
          return sheet.hasColumn(SeatList.TOKEN_COLUMN)
              ? new RevocationList("tokens", tokens, labels)
              : new RevocationList("seats", SeatList.parseRevokedSeats(sheet, blockCount), labels);
        });
  }

  private static List<JsonNode> sendBatches(
      OriginApiClient client, String path, String field, List<?> items) throws IOException {
    List<JsonNode> responses = new ArrayList<>();
    for (int start = 0; start < items.size(); start += TicketRoutes.MAX_ITEM_COUNT) {
      int end = Math.min(items.size(), start + TicketRoutes.MAX_ITEM_COUNT);
      responses.add(client.sendRequest("POST", path, Map.of(field, items.subList(start, end))));
    }
    return responses;
  }

  private static List<String> listValues(List<JsonNode> responses, String field) {
    List<String> values = new ArrayList<>();
    responses.forEach(
        response -> response.path(field).forEach(value -> values.add(value.asText())));
    return values;
  }
}
