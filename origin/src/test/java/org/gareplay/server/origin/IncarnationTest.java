package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.access.ContentKey;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.access.TicketRegistry.Validity;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.server.origin.entry.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each restore gives the match a new id in its records, and new content keys. */
class IncarnationTest extends ShortSegmentFixture {
  private static final byte[] TICKET_SECRET = new byte[32];

  @Test
  void shouldReplaceRecordsAndKeysButKeepTicketsAndVideo() {
    executeCommand(new Command.CutClip("goal", "", "live", 0, 0));
    executeCommand(new Command.RotateKey(Sha256.createDigest().digest()));
    cluster.advanceMs(11_000);
    long ticketMatchId = cluster.edge.tickets.getMatchId();
    List<Long> matchIds = new ArrayList<>(List.of(cluster.edge.directory.matchId()));
    List<ContentKey> keys = new ArrayList<>(List.of(cluster.edge.contentKeys.deriveKey(1)));
    List<Manifest> saved = new ArrayList<>();

    for (int restoreId = 1; restoreId <= 2; restoreId++) {
      saved.add(cluster.acknowledged.get(cluster.acknowledged.size() - 2));
      restoreBackup(cluster.copyDisk(0), restoreId);
      matchIds.add(cluster.edge.directory.matchId());
      keys.add(cluster.edge.contentKeys.deriveKey(1));

      assertThat(matchIds).doesNotHaveDuplicates().allMatch(id -> id >> 32 == ticketMatchId >> 32);
      assertThat(keys).doesNotHaveDuplicates();
      assertThat(cluster.edge.tickets.getMatchId()).isEqualTo(ticketMatchId);
      assertThat(cluster.edge.findClip("goal").matchId()).isEqualTo(matchIds.get(restoreId));
      assertThat(cluster.edge.lastKeyIndex).isOne();
      for (Manifest manifest : saved) {
        cluster.feed.fetchSegment(manifest.segment());
        cluster.advanceMs(10);
        assertThat(cluster.edge.fetchedHashes).containsEntry(manifest.segment(), manifest.sha256());
      }
    }
  }

  @Test
  void shouldDifferBetweenRestoresOfOneBackupButNotBetweenRestarts() {
    SimulatedDisk secondCopy = cluster.copyDisk(0);
    restoreBackup(cluster.copyDisk(0), 1);
    long firstId = cluster.edge.directory.matchId();
    restoreBackup(secondCopy, 1);
    long secondId = cluster.edge.directory.matchId();

    IntStream.range(0, 3).forEach(cluster::crashNode);
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(5000);

    assertThat(secondId).isNotEqualTo(firstId);
    assertThat(cluster.getOrigin(1).getMatch().getDirectory().matchId()).isEqualTo(secondId);
  }

  /** The backup lacks three replacements, of which the operator repeats the first revocations. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void shouldRevokeTheReplacementsOfASeatThatTheBackupLacks(int repeatedCount) {
    int phoneId = Ticket.FIRST_MATCH_TICKET_ID + 7;
    Command revocation = new Command.RevokeSeats(List.of(7));
    Command replacement = new Command.IssueTickets(List.of(phoneId));
    SimulatedDisk backup = cluster.copyDisk(0);
    for (int count = 0; count < 3; count++) {
      executeCommand(revocation);
      executeCommand(replacement);
    }
    restoreBackup(backup, 1);
    for (int serial = 1; serial <= repeatedCount; serial++) {
      executeCommand(new Command.RevokeTickets(List.of(new Revocation(phoneId, serial))));
    }
    TicketRegistry tickets = cluster.getOrigin(cluster.getLeaderId()).getTickets();
    assertThat(tickets.getSerial(phoneId)).isEqualTo(repeatedCount);

    executeCommand(revocation);
    int validSerial = tickets.getSerial(phoneId);
    assertThat(validSerial).isGreaterThan(3);
    executeCommand(revocation);
    assertThat(tickets.getSerial(phoneId)).isEqualTo(validSerial);
    executeCommand(replacement);
    executeCommand(revocation);
    assertThat(tickets.getSerial(phoneId)).isEqualTo(validSerial + 1);
  }

  @Test
  void shouldNotReissueTheReplacementOfAnEarlierRestoreOfTheSameBackup() {
    SimulatedDisk secondCopy = cluster.copyDisk(0);
    restoreBackup(cluster.copyDisk(0), 1);
    List<Ticket> lostTickets = Stream.generate(this::replaceSeat).limit(3).toList();
    restoreBackup(secondCopy, 2);

    assertRevivesNone(lostTickets);
  }

  @Test
  void shouldReissueNoReplacementThatTheBackupLacks() {
    SimulatedDisk backup = cluster.copyDisk(0);
    List<Ticket> lostTickets = Stream.generate(this::replaceSeat).limit(140).toList();
    restoreBackup(backup, 1);

    assertRevivesNone(lostTickets);
  }

  private void assertRevivesNone(List<Ticket> lostTickets) {
    for (int count = 0; count < 3; count++) {
      Ticket replacement = replaceSeat();
      cluster.advanceMs(300);
      for (TicketRegistry tickets :
          List.of(cluster.getOrigin(0).getTickets(), cluster.feed.getTickets())) {
        assertThat(tickets.checkTicket(TICKET_SECRET, replacement)).isEqualTo(Validity.VALID);
        assertThat(lostTickets)
            .noneMatch(lost -> tickets.checkTicket(TICKET_SECRET, lost) == Validity.VALID);
      }
    }
  }

  private Ticket replaceSeat() {
    int phoneId = Ticket.FIRST_MATCH_TICKET_ID + 7;
    executeCommand(new Command.RevokeSeats(List.of(7)));
    executeCommand(new Command.IssueTickets(List.of(phoneId)));
    return cluster
        .getOrigin(cluster.getLeaderId())
        .getTickets()
        .issueTicket(TICKET_SECRET, phoneId, 0);
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(cluster.getLeaderId(), command).requireOk();
  }

  /** The edge and the publisher keep running. */
  private void restoreBackup(SimulatedDisk backup, int restoreId) {
    backup.appendBytes("restored", new byte[] {(byte) restoreId});
    for (int id = 0; id < 3; id++) {
      cluster.replaceDisk(id, id == 0 ? backup : new SimulatedDisk());
    }
    cluster.published.clear();
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.advanceMs(6000);
  }
}
