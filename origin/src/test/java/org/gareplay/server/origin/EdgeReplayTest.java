package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.state.MatchState;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the origin sends to edges after a key rotation, a restart and the loss of its majority. */
class EdgeReplayTest {
  private final VirtualCluster cluster = new VirtualCluster(3, 1);
  private long largeMessageCount;

  @BeforeEach
  void publishSegments() {
    cluster.advanceMs(5000);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void shouldRenewTheCatalogueWithoutAReplayOrAGapInTheTimeline() {
    revokeManyTickets();
    for (int index = 0; index < 1100; index++) {
      executeCommand(new Command.CutClip("goal", "Goal " + index, "live", 0, 0));
    }
    byte[] privateKey = new byte[32];
    cluster.random.nextBytes(privateKey);
    executeCommand(new Command.RotateKey(privateKey));
    cluster.nodes.get(VirtualCluster.EDGE).sendDelayUs = 100_000;
    cluster.edge.clipEntries.clear();
    cluster.edge.timelinesByArrivalUs.clear();
    cluster.advanceMs(10_000);

    assertThat(largeMessageCount).isZero();
    assertThat(cluster.edge.timelinesByArrivalUs).hasSize(10_000 / Timeline.INTERVAL_MS);
    assertThat(cluster.edge.clipEntries).hasSize(1100);
    assertThat(cluster.edge.rejectedRecordCount).isZero();

    // A live generation would reach the new edge before the keys that verify it.
    cluster.crashNode(VirtualCluster.PUBLISHER);
    cluster.advanceMs(100);
    cluster.startNode(VirtualCluster.EDGE);
    for (int count = 0; count < 5000 && cluster.edge.clipEntries.isEmpty(); count++) {
      cluster.advanceMs(1);
    }
    assertThat(cluster.edge.clipEntries).as("a restarted edge's first entries").hasSize(1100);
    assertThat(cluster.edge.rejectedRecordCount).isZero();
  }

  @Test
  void shouldSendOneReplayToARestartedEdge() {
    revokeManyTickets();
    cluster.nodes.get(VirtualCluster.EDGE).sendDelayUs = 150_000;
    cluster.startNode(VirtualCluster.EDGE);
    cluster.advanceMs(2000);

    assertThat(largeMessageCount).isOne();
  }

  /** A replay of 16 streams has 4,800 manifests even with one rendition each. */
  @Test
  void shouldSignTheManifestsOfALargeReplayOnlyOnce() {
    StreamFormat format =
        new StreamFormat(200, 1000, List.of(800, 700, 600, 500, 400, 300, 200, 100));
    try (VirtualCluster single = new VirtualCluster(1, 1, format)) {
      single.chunkBytes = 100 << 7;
      single.advanceMs(1000);
      SegmentId first = single.acknowledged.get(0).segment();
      MatchState match = single.getOrigin(0).getMatch();
      SignedRecord manifest = match.signManifests(first).get(0);
      single.advanceMs(4800 / 8 * 200);
      assertThat(match.signManifests(first).get(0)).isSameAs(manifest);
    }
  }

  @Test
  void shouldServeARestartedEdgeWithoutAMajority() {
    executeCommand(new Command.RevokeTickets(List.of(new Revocation(7, 1))));
    cluster.advanceMs(200);
    int leaderId = cluster.getLeaderId();
    List<Integer> lostIds = List.of(leaderId, (leaderId + 1) % 3);
    lostIds.forEach(cluster::crashNode);
    cluster.startNode(VirtualCluster.EDGE);
    cluster.advanceMs(5000);
    cluster.feed.fetchSegment(cluster.acknowledged.get(0).segment());
    cluster.advanceMs(10);

    assertThat(cluster.edge.fetchedHashes.values()).containsExactly(cluster.capturedHashes.get(0));
    assertThat(cluster.edge.tickets.getSerial(7)).isOne();
    assertThat(cluster.edge.timelinesByArrivalUs).isEmpty();
    assertThat(cluster.feed.isConnected(cluster.nowUs)).isFalse();
    assertThat(cluster.getMatchTimeMs() - cluster.nowUs / 1000).isBetween(-5L, 5L);

    lostIds.forEach(cluster::startNode);
    cluster.advanceMs(3000);
    cluster.assertConverged();
  }

  /** From here on, a message with all revocations counts as large. */
  private void revokeManyTickets() {
    int batchSize = Command.RevokeTickets.MAX_COUNT;
    for (int firstId = 0; firstId < 30 * batchSize; firstId += batchSize) {
      executeCommand(
          new Command.RevokeTickets(
              IntStream.range(firstId, firstId + batchSize)
                  .mapToObj(id -> new Revocation(id, 1))
                  .toList()));
    }
    cluster.advanceMs(200);
    cluster.messageObserver = message -> largeMessageCount += message.length > 250_000 ? 1 : 0;
  }

  private void executeCommand(Command command) {
    cluster.executeCommand(cluster.getLeaderId(), command).requireOk();
  }
}
