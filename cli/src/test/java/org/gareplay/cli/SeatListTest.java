package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.gareplay.server.transport.KeyDirectory;
import org.gareplay.server.transport.KeyGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Row AA of block 1376 has the identifiers of row AA of block 0. */
class SeatListTest {
  @TempDir Path directory;

  @Test
  void shouldRefuseSeatsOfOneListThatWouldShareAnIdentifier() throws IOException {
    Path file = writeSeats("0,AA,1\n1376,AA,1\n");

    assertThatThrownBy(() -> SeatList.readFile(file, 2000)).hasMessageContaining("would share");
  }

  @Test
  void shouldRefuseASeatThatWouldShareTheIdentifierOfAnEarlierList() throws IOException {
    KeyDirectory keys = new KeyDirectory(directory.resolve("keys"));
    KeyGenerator.generateKeys(keys.path(), List.of());
    new TicketTable(keys, 2000).formatSeatList(SeatList.readFile(writeSeats("0,AA,1\n"), 2000));
    SeatList list = SeatList.readFile(writeSeats("1376,AA,1\n"), 2000);

    assertThatThrownBy(() -> new TicketTable(keys, 2000).formatSeatList(list))
        .hasMessageContaining("would share");
  }

  private Path writeSeats(String rows) throws IOException {
    return Files.writeString(directory.resolve("seats.csv"), "block,row,seat\n" + rows);
  }
}
