package org.gareplay.cli;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.gareplay.protocol.venue.Seat;
import org.gareplay.protocol.venue.Ticket;

/** Issues season tickets as CSV. */
final class TicketTable {
  private final byte[] secret;
  private final int blockCount;

  TicketTable(byte[] secret, int blockCount) {
    this.secret = secret;
    this.blockCount = blockCount;
  }

  /** Returns the tickets of the first {@code seatCount} seats of each block. */
  byte[] formatNumberedSeats(int seatCount) {
    StringBuilder csv = new StringBuilder("block,seat,token\n");
    for (int block = 0; block < blockCount; block++) {
      for (int seat = 0; seat < seatCount; seat++) {
        csv.append(block + "," + seat + "," + issueTicket(block, 0, seat).toToken() + "\n");
      }
    }
    return csv.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the content of {@code seatFile} with a new token column. */
  byte[] formatSeatFile(Path seatFile) throws IOException {
    SeatList list = SeatList.readFile(seatFile, blockCount);
    return list.formatWithTokens(
        list.seats().parallelStream()
            .map(seat -> issueTicket(seat.block(), seat.row(), seat.number()).toToken())
            .toList());
  }

  Ticket issueTicket(int block, int row, int seat) {
    return Ticket.issueTicket(secret, new Seat(block, row, seat).getSeasonPhoneId(), block);
  }
}
