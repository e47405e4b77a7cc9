package org.gareplay.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.api.SeasonSeats;
import org.gareplay.server.origin.entry.IssuedSeat;
import org.gareplay.server.transport.KeyDirectory;

/** Issues season tickets as CSV, and registers their seats in the key directory. */
final class TicketTable {
  private final byte[] secret;
  private final SeasonSeats seasonSeats;
  private final int blockCount;

  TicketTable(KeyDirectory keys, int blockCount) throws IOException {
    secret = keys.readTicketSecret();
    seasonSeats = new SeasonSeats(keys);
    this.blockCount = blockCount;
  }

  /** Returns the tickets of the first {@code seatCount} seats of each block. */
  byte[] formatNumberedSeats(int seatCount) throws IOException {
    List<IssuedSeat> seats = new ArrayList<>();
    for (int block = 0; block < blockCount; block++) {
      for (int number = 0; number < seatCount; number++) {
        seats.add(IssuedSeat.createNumberedSeat(block, number));
      }
    }
    Iterator<String> tokens = issueTokens(seats).iterator();
    StringBuilder csv = new StringBuilder("block,seat,token\n");
    for (IssuedSeat issued : seats) {
      csv.append(issued.seat().block() + "," + issued.seat().number() + "," + tokens.next() + "\n");
    }
    return csv.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the file of {@code list} with a new token column. */
  byte[] formatSeatList(SeatList list) throws IOException {
    return list.formatWithTokens(issueTokens(list.listIssuedSeats()));
  }

  /** Registers the seats first, so that no ticket exists whose seat is unknown. */
  List<String> issueTokens(List<IssuedSeat> seats) throws IOException {
    seasonSeats.registerSeats(seats);
    return seats.parallelStream()
        .map(IssuedSeat::seat)
        .map(seat -> Ticket.issueTicket(secret, seat.getSeasonPhoneId(), seat.block()).toToken())
        .toList();
  }
}
