package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.replication.ReplicaStatus.Role;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.StorageFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginFaultTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldRelayGenerationsDuringCaptureAndPublishAfterThreeSyncs(int replicaCount) {
    try (VirtualCluster cluster = new VirtualCluster(replicaCount, 1)) {
      cluster.chunkBytes = 300_000;
      cluster.advanceMs(8100);

      assertThat(cluster.edge.manifests.values())
          .extracting(Manifest::sha256)
          .hasSize(4)
          .isEqualTo(cluster.capturedHashes);
      for (Manifest manifest : cluster.edge.manifests.values()) {
        long captureEndMs = 2000L * (manifest.segment().number() + 1);
        long publishedMs = cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000 - 1;
        assertThat(publishedMs - captureEndMs).isBetween(15L, 20L);
        assertThat(manifest.deadlineMs() - publishedMs).isBetween(1997L, 2000L);
        assertThat(cluster.edge.generationTimesUs.keySet()).containsAll(manifest.generations());
        assertThat(cluster.edge.generationTimesUs.get(manifest.generations().get(0)) / 1000)
            .as("arrival within one fsync of the first chunk")
            .isLessThan(captureEndMs - 1800 + 5);
      }
      cluster.assertConverged();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"crash", "pause", "partition"})
  void shouldResumePublicationWithin1200MsOfLosingTheLeader(String fault) {
    for (int seed = 0; seed < 30; seed++) {
      try (VirtualCluster cluster = new VirtualCluster(3, seed)) {
        cluster.advanceMs(3990 + seed);
        long faultUs = cluster.nowUs;
        int leaderId = cluster.getLeaderId();
        switch (fault) {
          case "crash" -> cluster.crashNode(leaderId);
          case "pause" -> cluster.nodes.get(leaderId).pausedUntilUs = faultUs + 3_000_000;
          default -> cluster.setIsolated(leaderId, true);
        }
        cluster.advanceMs(1200);
        assertThat(cluster.edge.manifests).as("seed %d", seed).hasSize(2);

        cluster.setIsolated(leaderId, false);
        if (fault.equals("crash")) {
          cluster.startNode(leaderId);
        }
        cluster.assertConvergedWithoutLoss();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 120, 200, 300})
  void shouldElectLeaderSoonAfterAllReplicasRestart(int fsyncMs) {
    for (int seed = 0; seed < 100; seed++) {
      try (VirtualCluster cluster = new VirtualCluster(3, seed)) {
        cluster.advanceMs(2500);
        for (int id = 0; id < 3; id++) {
          cluster.crashNode(id);
          cluster.nodes.get(id).fsyncUs = 1000L * fsyncMs;
          // With unequal delays, a voter's pre-vote can finish before the winner's first heartbeat.
          cluster.nodes.get(id).sendDelayUs = cluster.random.nextInt(1000, 3000);
        }
        cluster.advanceMs(2000);
        // This order and spacing cancel the offsets between the replicas' first elections.
        for (int id = 2; id >= 0; id--) {
          cluster.advanceMs(cluster.random.nextInt(300));
          cluster.startNode(id);
        }
        long restartUs = cluster.nowUs;
        while (cluster.edge.manifests.size() < 2 && cluster.nowUs - restartUs < 60_000_000) {
          cluster.runNextEvent();
        }
        // Publication needs six fsyncs; the rest allows for two split votes.
        assertThat((cluster.nowUs - restartUs) / 1000)
            .as("seed %d", seed)
            .isLessThan(1000 + 20L * fsyncMs);
      }
    }
  }

  @Test
  void shouldNotExtendDeadlinesAfterDisksRecover() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(1000);
      cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 600_000);
      cluster.advanceMs(7100); // The segment's file is being synced; its log entry is next.
      cluster.nodes.forEach(node -> node.fsyncUs = 5000);
      cluster.advanceMs(6000);

      assertThat(cluster.edge.manifests.values())
          .hasSize(7)
          .allSatisfy(
              manifest ->
                  assertThat(
                          manifest.deadlineMs()
                              - cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000)
                      .isBetween(1300L, VirtualCluster.PLAYOUT_DELAY_MS + 20L));
    }
  }

  /** The fsyncs of both votes stall once, and the winner crashes before its first heartbeat. */
  @ParameterizedTest
  @ValueSource(strings = {"pause", "disk stall"})
  void shouldElectLeaderSoonAfterOneLongSyncAndCandidateCrash(String fault) {
    for (int seed = 0; seed < 10; seed++) {
      try (VirtualCluster cluster = new VirtualCluster(3, seed)) {
        cluster.advanceMs(2500);
        IntStream.range(0, 3).forEach(id -> cluster.setIsolated(id, true));
        cluster.advanceMs(1000);
        IntStream.range(0, 3).forEach(id -> cluster.setIsolated(id, false));
        int term = cluster.getOrigin(0).getStatus().replica().term();
        IntPredicate isInNextTerm = id -> cluster.getOrigin(id).getStatus().replica().term() > term;
        while (IntStream.range(0, 3).noneMatch(isInNextTerm)) {
          cluster.runNextEvent();
        }
        int candidateId = IntStream.range(0, 3).filter(isInNextTerm).findFirst().orElseThrow();
        cluster
            .nodes
            .subList(0, 3)
            .forEach(node -> node.fsyncUs = fault.equals("pause") ? 5000 : 7_000_000);
        while (!IntStream.range(0, 3).allMatch(isInNextTerm)) {
          cluster.runNextEvent();
        }
        cluster.crashNode(candidateId);
        for (VirtualCluster.Node node : cluster.nodes.subList(0, 3)) {
          node.fsyncUs = 5000;
          node.pausedUntilUs = fault.equals("pause") ? cluster.nowUs + 7_000_000 : 0;
        }
        cluster.advanceMs(7000 + 1200);

        assertThat(cluster.getLeaderId()).as("seed %d", seed).isNotNegative();
      }
    }
  }

  /** The publisher and one replica never return, so only a true majority keeps the segment. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldKeepPublishedSegmentsThroughPowerLossAtEveryStep(int replicaCount) {
    int publishedCaseCount = 0;
    int caseCount = 90 * replicaCount;
    for (int index = 0; index < caseCount; index++) {
      try (VirtualCluster cluster = new VirtualCluster(replicaCount, index)) {
        cluster.nodes.get(index % replicaCount).fsyncUs = 2000 + 3000L * (index % 4);
        cluster.advanceMs(1999);
        for (int step = 0; step < index / replicaCount; step++) {
          cluster.runNextEvent();
        }
        List<Manifest> published = List.copyOf(cluster.published.values());
        publishedCaseCount += published.size();
        IntStream.rangeClosed(0, PUBLISHER).forEach(cluster::crashNode);
        int lostId = replicaCount == 1 ? -1 : cluster.random.nextInt(3);
        IntStream.range(0, replicaCount)
            .filter(id -> id != lostId)
            .forEach(id -> cluster.startNode(id, StartMode.CURRENT_DISK));
        cluster.advanceMs(2500);

        cluster.published.keySet().forEach(cluster.feed::fetchSegment);
        cluster.advanceMs(10);
        assertThat(cluster.getLeaderId()).isNotNegative();
        assertThat(cluster.edge.fetchedHashes.values())
            .as("case %d", index)
            .containsExactlyElementsOf(cluster.capturedHashes.subList(0, cluster.published.size()));
      }
    }
    assertThat(publishedCaseCount).isBetween(5, caseCount - 5);
  }

  @Test
  void shouldNotPublishBeforeTheSegmentIsDurableOnAMajority() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(1900);
      int leaderId = cluster.getLeaderId();
      cluster.nodes.get((leaderId + 1) % 3).fsyncUs = 400_000;
      cluster.nodes.get((leaderId + 2) % 3).fsyncUs = 700_000;
      cluster.advanceMs(1300);
      assertThat(cluster.published).isEmpty();
      cluster.advanceMs(20);
      assertThat(cluster.published).hasSize(1);
      assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
    }
  }

  @Test
  void shouldNotPublishWhileTheFollowersReceiveTheEntryButNotTheVideo() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.maxMessageBytes = 5 * cluster.chunkBytes;
      cluster.advanceMs(3500);
      assertThat(cluster.getLeaderId()).isNotNegative();
      assertThat(cluster.published).isEmpty();
      cluster.maxMessageBytes = Integer.MAX_VALUE;
      cluster.assertConverged();
    }
  }

  @Test
  void shouldSlowThePublisherAndKeepTheLeaderWhileTheReplicasLinksAreOverloaded() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(1000);
      int term = cluster.getOrigin(0).getStatus().replica().term();
      cluster.replicaLinkBytesPerSecond = 3 * cluster.chunkBytes;
      cluster.advanceMs(30_000);
      assertThat(cluster.acknowledged).as("segments of 15, at 60 % capacity").hasSizeBetween(6, 9);

      cluster.replicaLinkBytesPerSecond = 100 * cluster.chunkBytes;
      cluster.assertConverged();
      assertThat(cluster.getOrigin(0).getStatus().replica().term()).isEqualTo(term);
    }
  }

  /** A batch of entries takes longer on this link than Raft's retransmission timeout. */
  @Test
  void shouldRebuildAFollowerOverASlowLinkWithoutQueueingRetransmissions() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.chunkBytes = 200;
      cluster.advanceMs(600_000);
      int wipedId = (cluster.getLeaderId() + 1) % 3;
      cluster.replicaLinkBytesPerSecond = 30_000;
      cluster.replaceDisk(wipedId, new SimulatedDisk());
      cluster.startNode(wipedId);
      // The 300 segments and their entries have about 750 kB, which takes 25 s.
      cluster.advanceMs(35_000);
      assertThat(cluster.getRole(wipedId)).isEqualTo(Role.FOLLOWER);
    }
  }

  /** Only the crashed leader and the replica that loses data hold segments 2 and 3. */
  @ParameterizedTest
  @ValueSource(strings = {"empty", "old", "old and unnoticed", "corrupt", "truncated"})
  void shouldNotVoteAfterLosingData(String damage) {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(damage.equals("old and unnoticed") ? 4500 : 2500);
      int leaderId = cluster.getLeaderId();
      int damagedId = (leaderId + 1) % 3;
      int laggingId = (leaderId + 2) % 3;
      SimulatedDisk oldDisk = cluster.copyDisk(damagedId);
      cluster.advanceMs(5000 - cluster.nowUs / 1000);
      cluster.setIsolated(laggingId, true);
      cluster.advanceMs(4000);
      assertThat(cluster.acknowledged).hasSize(4);
      cluster.crashNode(leaderId);
      cluster.crashNode(damagedId);
      switch (damage) {
        case "empty" -> cluster.replaceDisk(damagedId, new SimulatedDisk());
        case "corrupt" -> cluster.corruptFile(damagedId, "log", 500);
        case "truncated" -> cluster.nodes.get(damagedId).disk.truncateFile("log", 500);
        default -> cluster.replaceDisk(damagedId, oldDisk);
      }
      cluster.startNode(damagedId);
      cluster.setIsolated(laggingId, false);
      cluster.advanceMs(5000);

      assertThat(cluster.getLeaderId()).isEqualTo(-1);
      assertThat(cluster.getRole(damagedId)).isEqualTo(Role.WAITING_FOR_PEERS);
      assertThatThrownBy(cluster.getOrigin(damagedId)::getMatch)
          .hasMessageContaining("not caught up");
      cluster.startNode(leaderId);
      cluster.assertConvergedWithoutLoss();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldRebuildWipedFollowersFromTheLeader(int wipedCount) {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(601_000);
      int leaderId = cluster.getLeaderId();
      for (int offset = 1; offset <= wipedCount; offset++) {
        cluster.replaceDisk((leaderId + offset) % 3, new SimulatedDisk());
        cluster.startNode((leaderId + offset) % 3);
      }
      cluster.assertConverged();
      assertThat(cluster.listSegmentFiles((leaderId + 1) % 3)).hasSize(301);
    }
  }

  @Test
  void shouldNotElectALaggingReplicaIfTheLeaderCrashesDuringARebuild() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(2500);
      int leaderId = cluster.getLeaderId();
      int wipedId = (leaderId + 1) % 3;
      cluster.cutLinks[leaderId][(leaderId + 2) % 3] = true;
      cluster.advanceMs(4000);
      cluster.replaceDisk(wipedId, new SimulatedDisk());
      cluster.startNode(wipedId);
      while (cluster.getRole(wipedId) == Role.WAITING_FOR_PEERS) {
        cluster.runNextEvent();
      }
      cluster.crashNode(leaderId);
      cluster.advanceMs(5000);
      assertThat(cluster.getLeaderId()).isEqualTo(-1);

      cluster.setIsolated(leaderId, false);
      cluster.startNode(leaderId);
      cluster.assertConverged();
    }
  }

  @Test
  void shouldIgnoreAReplicaWithTheDiskOfAnotherMatch() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1);
        VirtualCluster otherMatch = new VirtualCluster(3, 2)) {
      otherMatch.advanceMs(60_000);
      cluster.advanceMs(3000);
      cluster.replaceDisk(0, otherMatch.copyDisk(0));
      cluster.startNode(0);
      cluster.advanceMs(6000);
      assertThat(cluster.getRole(0)).isEqualTo(Role.WAITING_FOR_PEERS);
      assertThat(cluster.published.values())
          .extracting(Manifest::sha256)
          .isEqualTo(cluster.capturedHashes);
    }
  }

  @Test
  void shouldRepairACorruptSegmentFileFromAPeer() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(2500);
      SegmentId segment = cluster.acknowledged.get(0).segment();
      cluster.corruptFile(cluster.getLeaderId(), cluster.listSegmentFiles(0).get(0), 1000);
      cluster.feed.fetchSegment(segment);
      cluster.advanceMs(100);
      assertThat(cluster.edge.fetchedHashes).isEmpty();
      cluster.feed.fetchSegment(segment);
      cluster.advanceMs(100);
      assertThat(cluster.edge.fetchedHashes).containsEntry(segment, cluster.capturedHashes.get(0));
    }
  }

  @Test
  void shouldRefuseToStartASingleReplicaOnADamagedLog() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1)) {
      cluster.advanceMs(6500);
      cluster.crashNode(0);
      cluster.corruptFile(0, "log", 300);
      long size = cluster.nodes.get(0).disk.getSize("log");
      assertThatThrownBy(() -> cluster.startNode(0))
          .isInstanceOf(StorageFormatException.class)
          .hasMessageContaining("damaged at byte");
      assertThat(cluster.nodes.get(0).disk.getSize("log")).isEqualTo(size);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldRefuseSegmentsWhileDisksAreFullAndLoseNone(int replicaCount) {
    try (VirtualCluster cluster = new VirtualCluster(replicaCount, 1)) {
      cluster.advanceMs(3000);
      cluster.nodes.subList(0, 2).forEach(node -> node.disk.setFreeBytes(1 << 20));
      cluster.advanceMs(6000);
      assertThat(cluster.published).hasSize(1);
      assertThat(cluster.refusals).isNotEmpty().allMatch(reason -> reason.contains("disk full"));

      cluster.nodes.subList(0, 2).forEach(node -> node.disk.setFreeBytes(1 << 30));
      cluster.assertConvergedWithoutLoss();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldReplaceALeaderWhoseDiskIsFullOrStalled(boolean full) {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      int leaderId = cluster.getLeaderId();
      if (full) {
        cluster.nodes.get(leaderId).disk.setFreeBytes(1 << 20);
      } else {
        cluster.nodes.get(leaderId).fsyncUs = 60_000_000;
      }
      cluster.advanceMs(3100);
      assertThat(cluster.getLeaderId()).isNotEqualTo(leaderId);
      assertThat(cluster.acknowledged).hasSize(3);
    }
  }

  @Test
  void shouldSendSpooledSegmentsAfterThePublisherRestarts() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(2005);
      cluster.setIsolated(PUBLISHER, true);
      cluster.advanceMs(5100);
      cluster.crashNode(PUBLISHER);
      cluster.startNode(PUBLISHER);
      cluster.setIsolated(PUBLISHER, false);
      cluster.assertConverged();
      assertThat(cluster.published.values())
          .extracting(Manifest::durationMs)
          .containsExactly(2000, 2000, 2000, 1000);
    }
  }

  @Test
  void shouldContinueSegmentNumbersAfterARestartWithAnEmptySpool() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(5100);
      cluster.replaceDisk(PUBLISHER, new SimulatedDisk());
      cluster.startNode(PUBLISHER);
      cluster.advanceMs(3000);
      cluster.assertConverged();
      assertThat(cluster.published.values())
          .extracting(Manifest::sha256)
          .hasSize(4)
          .isEqualTo(cluster.capturedHashes);
    }
  }

  @Test
  void shouldReplayRecentManifestsToAnEdgeThatReconnects() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      cluster.setIsolated(EDGE, true);
      cluster.advanceMs(18_000);
      assertThat(cluster.feed.isConnected(cluster.nowUs)).isFalse();
      cluster.setIsolated(EDGE, false);
      cluster.advanceMs(300);
      assertThat(cluster.edge.manifests.keySet())
          .extracting(SegmentId::number)
          .containsExactly(0, 5, 6, 7, 8, 9);
    }
  }

  @Test
  void shouldServeSavedSegmentsWithoutAQuorum() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      int leaderId = cluster.getLeaderId();
      cluster.crashNode(leaderId);
      cluster.crashNode((leaderId + 1) % 3);
      cluster.advanceMs(1000);
      cluster.feed.fetchSegment(cluster.acknowledged.get(0).segment());
      cluster.advanceMs(10);
      assertThat(cluster.edge.fetchedHashes.values())
          .containsExactly(cluster.capturedHashes.get(0));
    }
  }
}
