package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.server.replication.ReplicaStatus.Role;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is lost, and then a second one restarts. */
class LostReplicaTest {
  private final VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT);
  private int leaderId;
  private int followerId;
  private int lostId;

  @BeforeEach
  void electLeader() {
    cluster.advanceMs(3000);
    leaderId = cluster.getLeaderId();
    followerId = (leaderId + 1) % 3;
    lostId = (leaderId + 2) % 3;
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "leader, current", "leader, old", "leader, empty",
    "follower, current", "follower, old", "follower, empty",
    "both, current"
  })
  void shouldResumeUnaidedAndLoseNothing(String restarted, String disk) {
    int restartedId = restarted.equals("leader") ? leaderId : followerId;
    try (SimulatedDisk oldDisk = cluster.copyDisk(restartedId)) {
      loseReplica();
      switch (disk) {
        case "old" -> cluster.replaceDisk(restartedId, oldDisk);
        case "empty" -> cluster.replaceDisk(restartedId, new SimulatedDisk());
        default -> cluster.crashNode(restartedId);
      }
      if (restarted.equals("both")) {
        restartNode(leaderId);
      }
      cluster.advanceMs(20_000);
      cluster.startNode(restartedId);

      assertPublishes();
      assertKeepsEverySegment(lostId);
    }
  }

  @Test
  void shouldSurviveRestartsInQuickSuccession() {
    loseReplica();
    for (int id : List.of(leaderId, followerId, leaderId, followerId)) {
      restartNode(id);
      assertPublishes();
    }
  }

  @Test
  void shouldNeedNoTimeoutIfTheLostReplicasPortRefusesConnections() {
    cluster.refusingConnections = true;
    cluster.crashNode(lostId);
    cluster.advanceMs(500);
    restartNode(followerId);
    assertPublishes();
  }

  @Test
  void shouldTolerateAnyFailureAgainOnceTheLostReplicaHasReturned() {
    loseReplica();
    cluster.startNode(lostId);
    cluster.advanceMs(1000);
    cluster.crashNode(leaderId);
    assertPublishes();
  }

  /** The old disk still excludes a replica that has since committed entries with its owner. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotTrustAnExclusionThatHasEnded(boolean peerRestarts) {
    loseReplica();
    SimulatedDisk oldDisk = cluster.copyDisk(leaderId);
    cluster.startNode(lostId);
    cluster.advanceMs(1000);
    cluster.setIsolated(followerId, true);
    cluster.advanceMs(2000);
    cluster.crashNode(lostId);
    cluster.replaceDisk(leaderId, oldDisk);
    if (peerRestarts) {
      restartNode(followerId);
    }
    cluster.setIsolated(followerId, false);
    cluster.startNode(leaderId);

    assertPublishesNothing();
    assertThat(cluster.getRole(leaderId)).isEqualTo(Role.WAITING_FOR_PEERS);
    assertThat(cluster.getRole(followerId))
        .isEqualTo(peerRestarts ? Role.WAITING_FOR_PEERS : Role.FOLLOWER);
    assertKeepsEverySegment(lostId);
  }

  /** Otherwise the old disk and the cut-off follower would resume without those commits. */
  @Test
  void shouldCommitNothingWithTheExcludedReplicaUntilBothOthersAgree() {
    cluster.setIsolated(lostId, true);
    cluster.advanceMs(6000);
    SimulatedDisk oldDisk = cluster.copyDisk(leaderId);
    cluster.setIsolated(lostId, false);
    cluster.setIsolated(followerId, true);
    assertPublishesNothing();
    assertThat(cluster.getOrigin(leaderId).getStatus().problem())
        .contains("replica " + followerId, "gareplay origin --disk-is-current");

    cluster.crashNode(lostId);
    cluster.replaceDisk(leaderId, oldDisk);
    cluster.setIsolated(followerId, false);
    cluster.startNode(leaderId);
    assertPublishes();
    assertKeepsEverySegment(lostId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldResumeWithTheFlagOnEitherSurvivorOfAPowerLoss(boolean flagsLeader) {
    cluster.crashNode(lostId);
    restartNode(leaderId);
    restartNode(followerId);
    assertPublishesNothing();
    int flaggedId = flagsLeader ? leaderId : followerId;
    assertThat(cluster.getOrigin(flaggedId).getStatus().problem())
        .startsWith("waiting for replicas [" + lostId + "]")
        .endsWith("run once: gareplay origin --disk-is-current");

    cluster.crashNode(flaggedId);
    cluster.startNode(flaggedId, StartMode.CURRENT_DISK);
    assertPublishes();
    assertKeepsEverySegment(lostId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldResumeWithTheExcludedReplicaOnTheOperatorsWord(boolean flagsExcludedReplica) {
    loseReplica();
    cluster.crashNode(followerId);
    cluster.startNode(lostId);
    assertPublishesNothing();

    int flaggedId = flagsExcludedReplica ? lostId : leaderId;
    cluster.crashNode(flaggedId);
    cluster.startNode(flaggedId, StartMode.CURRENT_DISK);
    assertPublishes();
    assertKeepsEverySegment(followerId);
  }

  private void loseReplica() {
    cluster.crashNode(lostId);
    cluster.advanceMs(6000);
  }

  private void restartNode(int id) {
    cluster.crashNode(id);
    cluster.startNode(id);
  }

  private void assertPublishes() {
    int capturedCount = cluster.capturedHashes.size();
    cluster.advanceMs(3000);
    assertThat(cluster.acknowledged).hasSizeGreaterThan(capturedCount);
  }

  private void assertPublishesNothing() {
    cluster.advanceMs(100);
    int acknowledgedCount = cluster.acknowledged.size();
    cluster.advanceMs(10_000);
    assertThat(cluster.acknowledged).hasSize(acknowledgedCount);
  }

  private void assertKeepsEverySegment(int returningId) {
    cluster.startNode(returningId);
    cluster.assertConverged();
    assertThat(cluster.acknowledged).extracting(Manifest::sha256).isEqualTo(cluster.capturedHashes);
  }
}
