package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.replication.ReplicaStatus.Role;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A full, hung or unreadable disk must not stop the replicas that are healthy. */
class DegradedDiskTest extends ThreeReplicaFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAcceptCommandsAndServeVideoWithTwoFullFollowers(boolean restarts) {
    setFreeMib(followerId, 63);
    setFreeMib(lostId, 63);
    cluster.advanceMs(300);
    if (restarts) {
      restartAllReplicas();
    }
    cluster.advanceMs(3000);
    cluster.executeCommand(leaderId, new Command.SetStreamTitle("live", "Main")).requireOk();
    assertServesFirstSegment();
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 1})
  void shouldIncludeAReturnedReplicaBesideAFullFollower(int freeMib) {
    loseReplica();
    setFreeMib(followerId, freeMib);
    cluster.advanceMs(300);
    cluster.startNode(lostId);
    cluster.assertPublishesWithin(6000);
  }

  @Test
  void shouldIncludeAReturnedReplicaBesideAFullLeader() {
    loseReplica();
    setFreeMib(leaderId, 1);
    cluster.startNode(lostId);
    cluster.assertPublishesWithin(6000);
  }

  @Test
  void shouldExcludeALostReplicaBesideAFullFollower() {
    cluster.advanceMs(50);
    setFreeMib(followerId, 32);
    loseReplica();
    restartNode(leaderId);
    restartNode(followerId);
    cluster.advanceMs(3000);
    assertServesFirstSegment();
  }

  /** The follower could not store the exclusion, so the returning replica would stay blocked. */
  @Test
  void shouldNotExcludeAReplicaBesideAFullFollowerThatLags() {
    cluster.refusingConnections = true;
    cluster.nodes.get(followerId).disk.setFreeBytes(130 << 10);
    cluster.advanceMs(40_000);
    loseReplica();
    cluster.startNode(lostId);
    cluster.assertPublishesWithin(6000);
  }

  @Test
  @ExpectedToFail("Only the hung disk can record the end of the exclusion that its log proves")
  void shouldIncludeAReturnedReplicaBesideAHungFollower() {
    loseReplica();
    cluster.nodes.get(followerId).syncHanging = true;
    cluster.startNode(lostId);
    cluster.assertPublishesWithin(6000);
  }

  /**
   * Fails if the test above is made to pass: see
   * journal/bugs/bug-hung-follower-blocks-inclusion.md.
   */
  @Test
  void shouldLoseNothingIfTheSurvivorsRestartAfterAHungInclusion() {
    loseReplica();
    cluster.nodes.get(followerId).syncHanging = true;
    cluster.advanceMs(1000);
    SimulatedDisk oldDisk = cluster.copyDisk(leaderId);
    cluster.startNode(lostId);
    cluster.advanceMs(6000);
    // The hung disk has stored none of the pending writes.
    cluster.nodes.get(followerId).disk.cutPower();
    IntStream.rangeClosed(0, VirtualCluster.EDGE).forEach(cluster::crashNode);
    cluster.nodes.get(followerId).syncHanging = false;
    cluster.replaceDisk(leaderId, oldDisk);
    cluster.startNode(leaderId);
    cluster.startNode(followerId);
    cluster.advanceMs(8000);

    assertThat(cluster.getProblem(followerId)).isNull();
    assertThat(cluster.acknowledged)
        .extracting(Manifest::segment)
        .allMatch(cluster.getOrigin(followerId).getMatch()::isSaved);
  }

  @Test
  void shouldKeepTheReserveOfAFullFollowerThatNoCommitNeeds() {
    setFreeMib(followerId, 32);
    int fileCount = cluster.listSegmentFiles(followerId).size();
    assertPublishes();
    assertThat(cluster.listSegmentFiles(followerId)).hasSize(fileCount);
  }

  @Test
  void shouldNameTheHungDiskThatDelaysAnInclusion() {
    loseReplica();
    cluster.nodes.get(followerId).syncHanging = true;
    cluster.startNode(lostId);
    cluster.advanceMs(6000);
    assertThat(cluster.getProblem(followerId)).contains("fsync");
    assertThat(cluster.getProblem(leaderId)).contains("replica " + followerId, "empty directory");

    cluster.nodes.get(followerId).syncHanging = false;
    cluster.replaceDisk(followerId, new SimulatedDisk());
    assertKeepsEverySegment(followerId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldReplaceADegradedLeaderThatReachesOnlyOneFollower(boolean hangs) {
    cluster.cutLinks[leaderId][followerId] = true;
    cluster.cutLinks[followerId][leaderId] = true;
    assertPublishes();
    setFreeMib(leaderId, hangs ? 1000 : 32);
    cluster.nodes.get(leaderId).syncHanging = hangs;
    cluster.assertPublishesWithin(4000);
  }

  @Test
  void shouldServeSavedVideoWhileTheLeaderStillCopiesFiles() {
    cluster.capturing = false;
    cluster.advanceMs(1000);
    cluster.crashNode(followerId);
    cluster.listSegmentFiles(followerId).forEach(cluster.nodes.get(followerId).disk::deleteFile);
    cluster.messageFilter =
        (receiverId, message) -> receiverId != followerId || message.length < 3000;
    cluster.startNode(followerId);
    for (int attempt = 0; attempt < 50 && cluster.getLeaderId() != followerId; attempt++) {
      cluster.nodes.get(cluster.getLeaderId()).pausedUntilUs = cluster.nowUs + 1_500_000;
      cluster.advanceMs(2500);
    }
    assertThat(cluster.getLeaderId()).isEqualTo(followerId);
    assertServesFirstSegment();
    // Only the new segments pass the filter.
    cluster.chunkBytes = 400;
    cluster.capturing = true;
    assertPublishes();
    assertThat(cluster.getProblem(followerId)).isEqualTo("catching up");
  }

  @Test
  void shouldAnswerWhileAnAbsentPeerMayHoldOneMissingFile() {
    loseReplica();
    String file = cluster.listSegmentFiles(lostId).get(0);
    cluster.crashNode(followerId);
    List.of(leaderId, followerId).forEach(id -> cluster.nodes.get(id).disk.deleteFile(file));
    cluster.startNode(followerId);
    cluster.advanceMs(2000);

    assertThat(cluster.getOrigin(followerId).getMatch().getTotalSegmentCount()).isPositive();
    assertThat(cluster.getProblem(followerId)).isNull();
    assertThat(cluster.getOrigin(followerId).getStatus().replica().missingFileCount()).isOne();
  }

  @Test
  void shouldFetchFilesFromTheSecondPeerIfTheFirstDoesNotAnswer() {
    int silentId = Math.min(leaderId, lostId);
    cluster.crashNode(followerId);
    cluster.advanceMs(2000);
    int blobRequestCode = 4;
    cluster.messageFilter =
        (receiverId, message) -> receiverId != silentId || message[1] != blobRequestCode;
    cluster.startNode(followerId);
    cluster.advanceMs(3000);
    assertThat(cluster.getRole(followerId)).isEqualTo(Role.FOLLOWER);
  }

  @Test
  void shouldDropAPendingEntryWhoseOnlyFileIsCorrupt() {
    corruptPendingFile();
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.assertPublishesWithin(6000);
    assertKeepsEverySegment();
  }

  @Test
  void shouldKeepAPendingEntryThatAnAbsentPeerMayHave() {
    String file = corruptPendingFile();
    cluster.startNode(leaderId, StartMode.CURRENT_DISK);
    cluster.startNode(followerId);
    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(leaderId)).contains(file);
    assertKeepsEverySegment(lostId);
  }

  @Test
  void shouldReplaceUnreadableSegmentFiles() {
    cluster.listSegmentFiles(leaderId).forEach(cluster.nodes.get(leaderId).disk::failReads);
    cluster.published.keySet().forEach(cluster.feed::fetchSegment);
    assertKeepsEverySegment();
  }

  @Test
  void shouldRepairCorruptFilesThatAPeerRequests() {
    int corruptId = Math.min(leaderId, lostId);
    cluster.listSegmentFiles(corruptId).forEach(file -> cluster.corruptFile(corruptId, file, 100));
    cluster.replaceDisk(followerId, new SimulatedDisk());
    assertKeepsEverySegment(followerId);
  }

  /** Stops all replicas, and returns the name of a corrupt file that only the leader has. */
  private String corruptPendingFile() {
    cluster.crashNode(followerId);
    cluster.crashNode(lostId);
    cluster.advanceMs(100);
    cluster.crashNode(leaderId);
    List<String> files = new ArrayList<>(cluster.listSegmentFiles(leaderId));
    files.removeAll(cluster.listSegmentFiles(followerId));
    cluster.corruptFile(leaderId, files.get(0), 100);
    return files.get(0);
  }

  private void setFreeMib(int id, long freeMib) {
    cluster.nodes.get(id).disk.setFreeBytes(freeMib << 20);
  }

  /** An edge repeats an unanswered request. */
  private void assertServesFirstSegment() {
    Manifest first = cluster.acknowledged.get(0);
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.feed.fetchSegment(first.segment());
      cluster.advanceMs(1000);
    }
    assertThat(cluster.edge.fetchedHashes).containsEntry(first.segment(), first.sha256());
  }
}
