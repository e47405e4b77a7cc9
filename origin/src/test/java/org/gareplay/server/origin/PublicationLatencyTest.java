package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.protocol.record.Manifest;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Pins the syncs and link hops between the end of a capture and its manifest at an edge. */
class PublicationLatencyTest {
  /** The segment's file, its log entry and its deadline. */
  private static final int SYNC_COUNT = 3;

  private static final long SEGMENT_MS = 2000;

  @CartesianTest
  void shouldPublishAfterExactlyThreeSyncsOnIdleDisks(
      @Values(ints = {1, 3}) int replicaCount, @Values(ints = {5, 50, 300}) int fsyncMs) {
    // Each hop takes 1 ms: from the publisher, to the edge, and two round trips to a follower.
    int hopCount = replicaCount == 1 ? 2 : 6;
    try (VirtualCluster cluster = new VirtualCluster(replicaCount, 1)) {
      cluster.advanceMs(2500);
      cluster.edge.manifests.clear();
      cluster.nodes.subList(0, replicaCount).forEach(node -> node.fsyncUs = 1000L * fsyncMs);
      cluster.advanceMs(7000);

      assertThat(cluster.edge.manifests).hasSize(3);
      for (Manifest manifest : cluster.edge.manifests.values()) {
        long arrivalMs = cluster.edge.manifestTimesUs.get(manifest.segment()) / 1000;
        assertThat(arrivalMs - SEGMENT_MS * (manifest.segment().number() + 1))
            .isEqualTo(SYNC_COUNT * fsyncMs + hopCount);
        assertThat(manifest.deadlineMs() - arrivalMs)
            .isEqualTo(VirtualCluster.PLAYOUT_DELAY_MS - 1);
      }
    }
  }
}
