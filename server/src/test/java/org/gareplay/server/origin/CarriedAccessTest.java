package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CarriedAccessTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0", "2", "012"})
  void shouldApplyOnceWhatAnyReplicaCarries(String carrierIds) throws IOException {
    int ticketCount = 2 * Command.RevokeTickets.MAX_COUNT + 1;
    new CarriedAccess(true, IntStream.range(0, ticketCount).boxed().collect(Collectors.toSet()))
        .writeFile(directory);
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      for (int id : carrierIds.chars().map(digit -> digit - '0').toArray()) {
        SimulatedDisk disk = new SimulatedDisk();
        disk.appendBytes(
            CarriedAccess.FILE_NAME,
            Files.readAllBytes(directory.resolve(CarriedAccess.FILE_NAME)));
        cluster.replaceDisk(id, disk);
        cluster.startNode(id);
      }
      cluster.advanceMs(8000);

      cluster.assertConverged();
      assertThat(IntStream.range(0, ticketCount))
          .allMatch(id -> cluster.edge.tickets.getSerial(id) == 1);
      assertThat(cluster.edge.keyChain.getRotations())
          .map(SignedRecord::getSignedAtMs)
          .containsExactly(KeyRotation.BEFORE_MATCH_MS);
      assertThat(cluster.edge.directory.streams()).isNotEmpty();
      assertThat(cluster.edge.lastKeyIndex).isOne();
      for (int id = 0; id < 3; id++) {
        assertThat(cluster.getOrigin(id).getStatus().problem()).isNull();
        assertThat(cluster.getOrigin(id).getStatus().keyIndex()).isOne();
      }
    }
  }

  @Test
  void shouldCarryOnlyTheTokenRevocationsOfAnOlderLog() {
    assertThat(readVersion3(7).listPermanentPhoneIds()).containsExactly(7);
    assertThat(readVersion3(7, Ticket.FIRST_MATCH_TICKET_ID + 7).listPermanentPhoneIds()).isEmpty();
  }

  private static AccessChange readVersion3(int... phoneIds) {
    WireWriter out = new WireWriter().writeBlob(new byte[0]).writeInt16(1);
    out.writeList(
        IntStream.of(phoneIds).mapToObj(id -> new Revocation(id, 1)).toList(),
        Revocation::writeRevocation);
    return AccessChange.readFrom(new WireReader(out.toByteArray()), 3);
  }
}
