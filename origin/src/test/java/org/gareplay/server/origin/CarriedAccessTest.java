package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.entry.AccessBackup;
import org.gareplay.server.origin.entry.AccessChange;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.origin.entry.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CarriedAccessTest {
  private static final int RAFT_MESSAGE_TYPE = 2;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"0", "2", "012"})
  void shouldApplyOnceWhatAnyReplicaCarries(String carrierIds) throws IOException {
    int ticketCount = 2 * Command.RevokeTickets.MAX_COUNT + 1;
    new CarriedAccess(true, IntStream.range(0, ticketCount).boxed().collect(Collectors.toSet()))
        .writeFile(directory);
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      startCarriers(cluster, carrierIds);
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

  @ParameterizedTest
  @ValueSource(strings = {"12", "02", "01"})
  void shouldAcceptNoTicketThatAMajorityHasRevoked(String carrierIds) throws IOException {
    new CarriedAccess(false, Set.of(7)).writeFile(directory);
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      startCarriers(cluster, carrierIds);
      cluster.nodes.subList(0, 3).forEach(node -> node.sendDelayUs = 30_000);
      List<Integer> serials = new ArrayList<>();
      for (int stepCount = 0; stepCount < 400; stepCount++) {
        cluster.readEachReplica(
            origin -> {
              if (origin.getTickets().getMatchId() != 0) {
                serials.add(origin.getTickets().getSerial(7));
              }
            });
        cluster.advanceMs(10);
        if (cluster.edge.tickets.getMatchId() != 0) {
          serials.add(cluster.edge.tickets.getSerial(7));
        }
      }

      assertThat(serials).containsOnly(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldNotCopyAResetRevocationBeforeTheRestoreIsApplied(int slowId) throws IOException {
    new CarriedAccess(false, Set.of(), Set.of(7)).writeFile(directory);
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      cluster.executeCommand(0, new Command.RevokeTickets(List.of(new Revocation(7, 1))));
      cluster.advanceMs(500);
      cluster.crashNode(VirtualCluster.PUBLISHER);
      cluster.crashNode(VirtualCluster.EDGE);
      SimulatedDisk restored = cluster.copyDisk(0);
      restored.deleteFile(AccessBackup.FILE_NAME);
      restored.appendBytes("restored", new byte[] {0, 0, 0, 0, 0, 0, 0, 1});
      restored.appendBytes(
          CarriedAccess.FILE_NAME, Files.readAllBytes(directory.resolve(CarriedAccess.FILE_NAME)));
      cluster.replaceDisk(0, restored);
      startCarriers(cluster, "12");
      cluster.startNode(0);
      while (IntStream.range(0, 3)
          .anyMatch(id -> cluster.getRole(id).name().matches("WAIT.*|CATCH.*"))) {
        cluster.advanceMs(10);
      }
      // Without a witness of the match time, the restore's entry follows 1 s after the election.
      cluster.messageFilter =
          (receiverId, message) -> receiverId != slowId || message[1] != RAFT_MESSAGE_TYPE;
      cluster.advanceMs(5000);

      for (int id = 0; id < 3; id++) {
        assertThat(
                new AccessBackup(cluster.nodes.get(id).disk, Set.of())
                    .collectRestrictions()
                    .seasonPhoneIds())
            .isEmpty();
      }
    }
  }

  private void startCarriers(VirtualCluster cluster, String carrierIds) throws IOException {
    for (int id : carrierIds.chars().map(digit -> digit - '0').toArray()) {
      SimulatedDisk disk = new SimulatedDisk();
      disk.appendBytes(
          CarriedAccess.FILE_NAME, Files.readAllBytes(directory.resolve(CarriedAccess.FILE_NAME)));
      cluster.replaceDisk(id, disk);
      cluster.startNode(id);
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
