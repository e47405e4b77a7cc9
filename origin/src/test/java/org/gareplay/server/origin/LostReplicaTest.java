package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.replication.ReplicaStatus.Role;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One replica is lost, and then a second one restarts. */
class LostReplicaTest extends ThreeReplicaFixture {
  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "both"})
  void shouldResumeUnaidedAndLoseNothing(String restarted) {
    int restartedId = restarted.equals("leader") ? leaderId : followerId;
    loseReplica();
    cluster.crashNode(restartedId);
    if (restarted.equals("both")) {
      restartNode(leaderId);
    }
    cluster.advanceMs(20_000);
    cluster.startNode(restartedId);

    assertPublishes();
    assertKeepsEverySegment(lostId);
  }

  @ParameterizedTest
  @CsvSource({"leader, old", "leader, empty", "follower, old", "follower, empty"})
  void shouldWaitForAReplacementIfASurvivorLosesDataToo(String restarted, String disk) {
    int restartedId = restarted.equals("leader") ? leaderId : followerId;
    SimulatedDisk nextDisk =
        disk.equals("old") ? cluster.copyDisk(restartedId) : new SimulatedDisk();
    loseReplica();
    cluster.replaceDisk(restartedId, nextDisk);
    cluster.startNode(restartedId);
    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(restartedId)).contains("empty directory");

    cluster.replaceDisk(lostId, new SimulatedDisk());
    cluster.startNode(lostId);
    assertPublishes();
    assertKeepsEverySegment();
  }

  @Test
  void shouldNotLetAnEmptyReplicaTrustAnOverruledExclusion() {
    loseReplica();
    cluster.setIsolated(followerId, true);
    cluster.startNode(lostId, StartMode.CURRENT_DISK);
    assertPublishes();
    cluster.crashNode(lostId);
    cluster.replaceDisk(leaderId, new SimulatedDisk());
    cluster.setIsolated(followerId, false);
    cluster.startNode(leaderId);

    cluster.assertPublishesNothing();
    assertKeepsEverySegment(lostId);
  }

  /** The old disk predates the first start with the flag, so only the peer remembers that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldIgnoreAFlagThatStaysInTheStartCommand(boolean usesOldDisk) {
    SimulatedDisk oldDisk = cluster.copyDisk(followerId);
    cluster.restartNode(followerId, StartMode.CURRENT_DISK);
    assertPublishes();
    cluster.crashNode(lostId);
    assertPublishes();
    cluster.crashNode(leaderId);
    cluster.replaceDisk(followerId, usesOldDisk ? oldDisk : cluster.copyDisk(followerId));
    cluster.startNode(followerId, StartMode.CURRENT_DISK);
    cluster.startNode(lostId);

    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(followerId)).contains("--disk-is-current is ignored");
    assertKeepsEverySegment(leaderId);
    oldDisk.close();
  }

  @Test
  void shouldAcceptTheFlagAgainAfterAStartWithoutIt() {
    cluster.restartNode(followerId, StartMode.CURRENT_DISK);
    assertPublishes();
    cluster.crashNode(leaderId);
    restartNode(followerId);
    cluster.assertPublishesNothing();
    cluster.restartNode(followerId, StartMode.CURRENT_DISK);
    assertPublishes();
  }

  @Test
  void shouldNameTheAbsentReplicaWhoseLastEntryNoOtherHas() {
    cluster.setIsolated(lostId, true);
    cluster.crashNode(followerId);
    cluster.advanceMs(1000);
    cluster.startNode(followerId);
    cluster.advanceMs(200);
    cluster.crashNode(leaderId);
    cluster.setIsolated(lostId, false);
    cluster.assertPublishesNothing();

    assertThat(cluster.getProblem(followerId))
        .containsSubsequence(
            "replica " + leaderId, "empty directory", "loses acknowledged", "--disk-is-current");
    cluster.restartNode(followerId, StartMode.CURRENT_DISK);
    assertPublishes();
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

    cluster.assertPublishesNothing();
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
    cluster.assertPublishesNothing();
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
    cluster.assertPublishesNothing();
    int flaggedId = flagsLeader ? leaderId : followerId;
    assertThat(cluster.getOrigin(flaggedId).getStatus().problem())
        .startsWith("waiting for replicas [" + lostId + "]")
        .containsSubsequence("empty directory", "loses acknowledged data")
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
    cluster.assertPublishesNothing();

    int flaggedId = flagsExcludedReplica ? lostId : leaderId;
    cluster.crashNode(flaggedId);
    cluster.startNode(flaggedId, StartMode.CURRENT_DISK);
    assertPublishes();
    assertKeepsEverySegment(followerId);
  }

  @Test
  void shouldElectTheLongestLogAlthoughItMissedSeveralTerms() {
    int voteResponseCode = 7;
    cluster.messageFilter =
        (receiverId, message) -> message.length != 16 || message[14] != voteResponseCode;
    cluster.setIsolated(leaderId, true);
    cluster.advanceMs(3000);
    cluster.messageFilter = (receiverId, message) -> true;
    restartNode(followerId);
    restartNode(lostId);
    cluster.setIsolated(leaderId, false);
    assertPublishes();
  }

  @Test
  void shouldNotOfferTheFlagBesideAReplicaThatLostData() {
    loseReplica();
    cluster.crashNode(followerId);
    cluster.replaceDisk(lostId, new SimulatedDisk());
    cluster.startNode(lostId);
    cluster.advanceMs(3000);
    assertThat(cluster.getProblem(leaderId)).endsWith("start it on an empty directory");
  }
}
