package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaStatus;
import org.junit.jupiter.api.Test;

/** Unreadable, corrupt and cold files, exhausted inodes, and a follower that stores nothing. */
class StorageLimitsTest extends ThreeReplicaFixture {
  private final List<VirtualCluster.Node> replicas = cluster.nodes.subList(0, 3);

  @Test
  void shouldReportAFileAsLostOnlyOnceNoReplicaHasAReadError() {
    SegmentId segment = cluster.acknowledged.get(0).segment();
    List<String> files = cluster.listSegmentFiles(leaderId);
    MatchState match = cluster.getOrigin(leaderId).getMatch();
    files.forEach(cluster.nodes.get(lostId).disk::deleteFile);
    files.forEach(cluster.nodes.get(followerId).disk::deleteFile);
    files.forEach(cluster.nodes.get(leaderId).disk::failReads);
    MatchState followerMatch = cluster.getOrigin(followerId).getMatch();
    assertThat(match.readSource(segment)).isNull();
    assertThat(followerMatch.readSource(segment)).isNull();
    cluster.advanceMs(1000);

    assertThat(match.isFileLost(segment)).isFalse();
    assertThat(followerMatch.isFileLost(segment)).isFalse();
    files.forEach(cluster.nodes.get(leaderId).disk::deleteFile);
    cluster.advanceMs(11_000);
    assertThat(match.isFileLost(segment)).isTrue();
    assertThat(followerMatch.isFileLost(segment)).isTrue();
  }

  @Test
  void shouldRepairACorruptFileThatNothingReads() {
    cluster.capturing = false;
    String file = cluster.listSegmentFiles(followerId).get(0);
    byte[] expected = cluster.nodes.get(followerId).disk.readBytes(file, 0, 200);
    cluster.corruptFile(followerId, file, 100);
    cluster.advanceMs(30_000);

    assertThat(cluster.nodes.get(followerId).disk.readBytes(file, 0, 200)).isEqualTo(expected);
  }

  @Test
  void shouldStopOnlyNewVideoWithoutFreeInodes() {
    replicas.forEach(node -> node.disk.setFreeInodeCount(260));
    cluster.advanceMs(2000);
    cluster.assertPublishesNothing();
    replicas.forEach(node -> node.disk.setFreeInodeCount(0));
    restartAllReplicas();
    cluster.advanceMs(4000);
    SegmentId segment = cluster.acknowledged.get(0).segment();
    cluster.feed.fetchSegment(segment);
    cluster.advanceMs(100);

    assertThat(cluster.edge.fetchedHashes).containsKey(segment);
    assertThat(cluster.getProblem(0)).contains("disk full", "inodes");
    replicas.forEach(node -> node.disk.setFreeInodeCount(100_000));
    assertKeepsEverySegment();
  }

  @Test
  void shouldPredictWhenTheInodesRunOut() {
    cluster.advanceMs(118_000);
    cluster.nodes.get(followerId).disk.setFreeInodeCount(256 + 3000);
    ReplicaStatus status = cluster.getOrigin(followerId).getStatus().replica();

    assertThat(status.secondsUntilFull()).as("at 5 segments a second").isBetween(590, 610);
  }

  @Test
  void shouldAnswerAFetchAfterABackgroundRead() {
    replicas.forEach(node -> node.readUs = 800_000);
    SegmentId segment = cluster.acknowledged.get(0).segment();
    cluster.feed.fetchSegment(segment);
    cluster.advanceMs(700);
    assertThat(cluster.edge.fetchedHashes).isEmpty();

    cluster.advanceMs(200);
    assertThat(cluster.edge.fetchedHashes)
        .containsEntry(segment, cluster.acknowledged.get(0).sha256());
  }

  @Test
  void shouldAnswerAPeerAfterABackgroundRead() {
    replicas.forEach(node -> node.readUs = 300_000);
    SegmentId segment = cluster.acknowledged.get(0).segment();
    cluster.listSegmentFiles(followerId).forEach(cluster.nodes.get(followerId).disk::deleteFile);
    MatchState match = cluster.getOrigin(followerId).getMatch();
    assertThat(match.readSource(segment)).isNull();
    cluster.advanceMs(200);
    assertThat(match.readSource(segment)).isNull();

    cluster.advanceMs(200);
    assertThat(match.readSource(segment)).isNotNull();
  }

  @Test
  void shouldBoundTheDeadlinesThatALaggingFollowerReports() {
    for (int index = 0; index < 15; index++) {
      cluster.addPublisher("camera-" + index, 100);
    }
    cluster.nodes.get(followerId).disk.setFreeBytes(3 << 20);
    cluster.advanceMs(22_000);
    AtomicInteger maxPongBytes = new AtomicInteger();
    cluster.messageFilter =
        (receiverId, message) -> {
          maxPongBytes.accumulateAndGet(receiverId == leaderId ? message.length : 0, Math::max);
          return true;
        };
    cluster.advanceMs(500);

    assertThat(cluster.getOrigin(leaderId).getStatus().segmentCount()).isGreaterThan(1600);
    assertThat(maxPongBytes.get()).as("1,024 proposals of 20 bytes").isBetween(20_000, 21_000);
    cluster.nodes.get(followerId).disk.setFreeBytes(1 << 30);
    cluster.advanceMs(1000);
    cluster.crashNode(lostId);
    assertPublishes();
  }
}
