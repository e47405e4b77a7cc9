package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.storage.FileDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three ranked streams of 4 Mbit/s on an overloaded origin. */
class StreamPriorityTest extends ThreeReplicaFixture {
  private static final int STREAM_BYTES_PER_SECOND = 500_000;

  private List<VirtualCluster.Node> publishers;

  @BeforeEach
  void startStreams() {
    cluster.capturing = false;
    publishers =
        Stream.of("c", "b", "a")
            .map(name -> cluster.addPublisher(name, STREAM_BYTES_PER_SECOND / 5))
            .toList();
    cluster.advanceMs(1100);
    cluster.executeCommand(leaderId, new Command.RankStreams(List.of("c", "b", "a"))).requireOk();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldDelayOnlyTheStreamsThatExceedTheLinksCapacity(int fittingCount) {
    cluster.replicaLinkBytesPerSecond = (2 * fittingCount + 1) * STREAM_BYTES_PER_SECOND / 2;
    cluster.advanceMs(30_000);

    for (VirtualCluster.Node node : publishers.subList(0, fittingCount)) {
      assertThat(node.nodePublisher.getSpooledSegmentCount()).isLessThan(15);
      assertThat(node.manifests)
          .extracting(manifest -> manifest.deadlineMs() - manifest.capturedAtMs())
          .allMatch(delayMs -> delayMs < VirtualCluster.PLAYOUT_DELAY_MS + 3000);
    }
    assertThat(publishers.get(fittingCount).manifests.size()).isGreaterThan(40);

    cluster.replicaLinkBytesPerSecond = 0;
    cluster.advanceMs(3000);
    assertThat(publishers).allMatch(node -> node.nodePublisher.getSpooledSegmentCount() == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 600})
  void shouldDelayNoStreamFurtherWhileOnlyTheLatencyIsHigh(int fsyncMs) {
    cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 1000L * fsyncMs);
    cluster.advanceMs(15_000);

    assertThat(publishers)
        .flatExtracting(node -> node.manifests)
        .extracting(manifest -> manifest.deadlineMs() - manifest.capturedAtMs())
        .allMatch(delayMs -> delayMs < VirtualCluster.PLAYOUT_DELAY_MS + 7 * fsyncMs + 10);
  }

  /** The disks store at most 12 of 15 files per second. An outage first leaves a backlog. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8000})
  void shouldKeepTheLeaderAndTheTopStreamIfDisksSyncTooFewFiles(int outageMs) {
    int term = cluster.getOrigin(leaderId).getStatus().replica().term();
    for (VirtualCluster.Node node : cluster.nodes.subList(0, 3)) {
      node.fsyncUs = 80_000;
      node.syncingSerially = true;
    }
    publishers.forEach(node -> cluster.setIsolated(node.id, true));
    cluster.advanceMs(outageMs);
    publishers.forEach(node -> cluster.setIsolated(node.id, false));
    cluster.advanceMs(40_000);

    assertThat(cluster.getOrigin(leaderId).getStatus().replica().term()).isEqualTo(term);
    assertThat(publishers.get(0).nodePublisher.getSpooledSegmentCount()).isLessThan(15);
  }

  @Test
  void shouldKeepTheLeaderIfConcurrentSyncsShareTheTimeOfSlowDisks() {
    cluster
        .nodes
        .subList(0, 3)
        .forEach(node -> node.concurrentSyncCount = FileDisk.SYNC_THREAD_COUNT);
    shouldKeepTheLeaderAndTheTopStreamIfDisksSyncTooFewFiles(12_000);
  }

  /** A replica that has just started is slow until it has compiled its code. */
  @Test
  void shouldSaveABacklogAtFullSpeedAfterASlowFirstCommit() {
    List<VirtualCluster.Node> all = new ArrayList<>(publishers);
    IntStream.range(0, 12).forEach(index -> all.add(cluster.addPublisher("s" + index, 100)));
    cluster.advanceMs(1000);
    all.forEach(node -> cluster.setIsolated(node.id, true));
    cluster.advanceMs(8000);
    cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 100_000);
    all.forEach(node -> cluster.setIsolated(node.id, false));
    cluster.advanceMs(400);
    cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 5000);

    int elapsedMs = 0;
    while (all.stream().anyMatch(node -> node.nodePublisher.getSpooledSegmentCount() > 2)) {
      cluster.advanceMs(100);
      assertThat(elapsedMs += 100).isLessThanOrEqualTo(1000);
    }
  }

  @Test
  void shouldNotCountPunctualSegmentsThatFillTheWindowAsOverload() {
    cluster.executeCommand(leaderId, new Command.RankStreams(List.of("live"))).requireOk();
    cluster.format = StreamFormat.BASIC;
    cluster.chunkBytes = 250_000;
    cluster.capturing = true;
    restartNode(VirtualCluster.PUBLISHER);
    cluster.nodes.subList(0, 3).forEach(node -> node.fsyncUs = 100_000);
    cluster.advanceMs(12_000);

    assertThat(cluster.acknowledged)
        .filteredOn(manifest -> manifest.durationMs() == 2000)
        .hasSize(5);
    assertThat(publishers).allMatch(node -> node.nodePublisher.getSpooledSegmentCount() <= 3);
  }
}
