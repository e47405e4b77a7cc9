package org.gareplay.protocol.venue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatTest {
  @ParameterizedTest
  @CsvSource({"0, 3042", "199, 815107042", "A, 819203042", "z, 921603042", "aa, 927802042"})
  void shouldKeepTheIdentifiersOfIssuedTickets(String row, int expectedPhoneId) {
    assertThat(new Seat(3, Seat.parseRow(row), 42).getSeasonPhoneId()).isEqualTo(expectedPhoneId);
  }

  @ParameterizedTest
  @CsvSource({"105, ZZZ", "1376, AZ", "4096, Z"})
  void shouldGiveEachRowOfEachBlockItsOwnIdentifiers(int blockCount, String lastRow) {
    BitSet rowIds = new BitSet();
    int rowCount = Seat.parseRow(lastRow) + 1;
    for (int row = 0; row < rowCount; row++) {
      assertThat(Seat.parseRow(new Seat(0, row, 0).formatRow())).isEqualTo(row);
      for (int block = 0; block < blockCount; block++) {
        rowIds.set(new Seat(block, row, 999).getSeasonPhoneId() / Seat.SEATS_PER_ROW);
      }
    }

    assertThat(rowIds.cardinality()).isEqualTo(blockCount * rowCount);
    assertThat(rowIds.length())
        .isLessThanOrEqualTo(Ticket.FIRST_MATCH_TICKET_ID / Seat.SEATS_PER_ROW);
  }
}
