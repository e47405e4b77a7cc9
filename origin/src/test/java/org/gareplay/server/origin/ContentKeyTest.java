package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.access.KeySchedule;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.KeyChain;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.entry.Command;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When the origin changes keys, and what edges learn. */
class ContentKeyTest {
  private final VirtualCluster cluster = new VirtualCluster(3, 1);

  @BeforeEach
  void startMatch() {
    cluster.advanceMs(5000);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(cluster.getLeaderId(), command).requireOk();
  }

  private void revokeTicket(int phoneId) {
    executeCommand(new Command.RevokeTickets(List.of(new Revocation(phoneId, 1))));
  }

  /** The worst case is a revocation just after the release that an earlier one caused. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "leader crash", "camera pause"})
  void shouldPlayNothingUnderKeyOfRevokedTicketAfter60Seconds(String fault) {
    cluster.advanceMs(KeySchedule.ACTIVATION_DELAY_MS);
    revokeTicket(1);
    cluster.advanceMs(200);
    int heldEpoch = cluster.edge.contentKeys.getNewestEpoch();
    assertThat(heldEpoch).isEqualTo(2);
    long revokedAtMs = cluster.getMatchTimeMs();
    revokeTicket(2);
    cluster.capturing = !fault.equals("camera pause");
    cluster.advanceMs(24_500);
    if (fault.equals("leader crash")) {
      cluster.crashNode(cluster.getLeaderId());
    }
    cluster.advanceMs(32_000);
    cluster.capturing = true;
    cluster.advanceMs(10_000);

    assertThat(cluster.listTopManifests())
        .filteredOn(manifest -> manifest.deadlineMs() + 2000 > revokedAtMs + 60_000)
        .isNotEmpty()
        .allMatch(manifest -> manifest.encryption().keyEpoch() > heldEpoch);
  }

  @ParameterizedTest
  @ValueSource(ints = {35_000, 70_000})
  void shouldEncryptNothingUnderKeyOfRevokedTicketAfter52SecondsDespiteAnOutage(int outageMs) {
    long revokedAtMs = cluster.getMatchTimeMs();
    revokeTicket(1);
    IntStream.range(0, 3).forEach(id -> cluster.setIsolated(id, true));
    cluster.advanceMs(outageMs);
    IntStream.range(0, 3).forEach(id -> cluster.setIsolated(id, false));
    cluster.advanceMs(35_000);

    assertThat(cluster.listTopManifests())
        .filteredOn(manifest -> manifest.capturedAtMs() > revokedAtMs + 52_000)
        .isNotEmpty()
        .allMatch(manifest -> manifest.encryption().keyEpoch() > 1);
  }

  @Test
  void shouldReleaseEachKeyOneActivationDelayBeforeItsUse() {
    cluster.advanceMs(KeySchedule.MAX_KEY_AGE_MS + KeySchedule.ACTIVATION_DELAY_MS + 5000);

    long releasedAtMs =
        cluster.timelines.stream()
            .filter(line -> line.keyEpoch() == 2)
            .findFirst()
            .orElseThrow()
            .timeMs();
    assertThat(cluster.listTopManifests())
        .filteredOn(manifest -> manifest.encryption().keyEpoch() != 1)
        .isNotEmpty()
        .allSatisfy(
            manifest -> {
              assertThat(manifest.encryption().keyEpoch()).isEqualTo(2);
              assertThat(manifest.capturedAtMs())
                  .isGreaterThan(releasedAtMs + KeySchedule.ACTIVATION_DELAY_MS);
            });
    cluster.assertConverged();
  }

  @Test
  void shouldGiveEdgeEveryRevocationBeforeTheNextKey() {
    revokeTicket(1);
    cluster.setIsolated(VirtualCluster.EDGE, true);
    executeCommand(
        new Command.RevokeTickets(
            IntStream.range(2, 2 + Command.RevokeTickets.MAX_COUNT)
                .mapToObj(phoneId -> new Revocation(phoneId, 1))
                .toList()));
    cluster.advanceMs(KeySchedule.ACTIVATION_DELAY_MS);
    assertThat(cluster.edge.contentKeys.getNewestEpoch()).isOne();
    cluster.setIsolated(VirtualCluster.EDGE, false);

    for (int startCount = 0; startCount < 2; startCount++) {
      while (cluster.edge.contentKeys.getNewestEpoch() < 2) {
        cluster.runNextEvent();
      }
      assertThat(IntStream.range(1, 2 + Command.RevokeTickets.MAX_COUNT))
          .allMatch(phoneId -> cluster.edge.tickets.getSerial(phoneId) == 1);
      cluster.startNode(VirtualCluster.EDGE);
    }
  }

  /** The new leader receives the same plaintext, so only another nonce changes the ciphertext. */
  @Test
  void shouldEncryptWithAnotherNonceWhenNewLeaderRepeatsSegment() {
    cluster.crashNode(cluster.getLeaderId());
    cluster.advanceMs(4000);

    SegmentId interrupted = cluster.listTopManifests().get(2).segment();
    assertThat(cluster.edge.generationTimesUs.keySet())
        .filteredOn(
            generation -> generation.segment().equals(interrupted) && generation.index() == 0)
        .hasSize(2)
        .map(GenerationInfo::length)
        .containsOnly(cluster.published.get(interrupted).generations().get(0).length());
  }

  @Test
  void shouldSignStoredRecordsAgainAfterRotation() {
    executeCommand(new Command.CutClip("goal", "", "live", 0, 0));
    SegmentId first = cluster.listTopManifests().get(0).segment();
    cluster.feed.fetchSegment(first);
    byte[] privateKey = new byte[32];
    cluster.random.nextBytes(privateKey);
    executeCommand(new Command.RotateKey(privateKey));
    cluster.edge.clipEntries.clear();
    cluster.advanceMs(KeyChain.ROTATION_OVERLAP_MS + 1000);
    assertThat(cluster.edge.clipEntries.values()).map(ClipEntry::name).contains("goal");

    cluster.edge.fetchedHashes.clear();
    cluster.feed.fetchSegment(first);
    cluster.advanceMs(10);
    assertThat(cluster.edge.fetchedHashes).containsEntry(first, cluster.capturedHashes.get(0));
    assertThat(cluster.edge.rejectedRecordCount).isZero();
    cluster.advanceMs(KeySchedule.ACTIVATION_DELAY_MS);
    assertThat(cluster.edge.contentKeys.getNewestEpoch()).isEqualTo(2);
  }
}
