package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.entry.CommandException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The operator runs {@code match new} on only some of the hosts. */
class RetiredMatchTest extends ThreeReplicaFixture {
  @ParameterizedTest
  @ValueSource(strings = {"restarted", "restarted after an exclusion", "running"})
  void shouldNotContinueOnTheTwoHostsThatMissedIt(String others) {
    if (!others.equals("restarted")) {
      loseReplica();
    }
    startForNewMatch(lostId, getMatchId());
    if (!others.equals("running")) {
      restartNode(leaderId);
      restartNode(followerId);
    }
    cluster.advanceMs(200);
    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(leaderId)).contains("match new", "[" + lostId + "]");
    assertThatThrownBy(cluster.getOrigin(leaderId)::getMatch).isInstanceOf(CommandException.class);
  }

  @Test
  void shouldRememberTheRetirementUntilThatHostRevokesIt() {
    loseReplica();
    SimulatedDisk renamed = cluster.copyDisk(lostId);
    startForNewMatch(lostId, getMatchId());
    cluster.advanceMs(500);
    cluster.crashNode(lostId);
    restartNode(leaderId);
    restartNode(followerId);
    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(leaderId)).contains("match new", "[" + lostId + "]");

    cluster.replaceDisk(lostId, renamed);
    cluster.startNode(lostId);
    cluster.assertPublishesWithin(5000);
  }

  @Test
  @ExpectedToFail("The two replicas cannot distinguish a retired host from a lost one")
  void shouldNotContinueIfTheRetiredHostNeverStarts() {
    loseReplica();
    startForNewMatch(lostId, getMatchId());
    cluster.crashNode(lostId);
    restartNode(leaderId);
    restartNode(followerId);

    cluster.assertPublishesNothing();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void shouldNotContinueTheMatchBeforeLast(int repairedHostCount) {
    List<SimulatedDisk> oldDisks =
        IntStream.range(0, repairedHostCount).mapToObj(cluster::copyDisk).toList();
    startNextMatch();
    long lastId = getMatchId();
    for (int id = 0; id < 3; id++) {
      if (id < repairedHostCount) {
        cluster.replaceDisk(id, oldDisks.get(id));
        cluster.startNode(id);
      } else {
        startForNewMatch(id, lastId);
      }
    }
    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(2)).contains("another match");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldJoinTheMatchThatBeganWithoutIt(boolean othersRestart) {
    long retiredId = getMatchId();
    startNextMatch();
    startForNewMatch(lostId, retiredId);
    if (othersRestart) {
      restartNode(leaderId);
      restartNode(followerId);
    }
    cluster.advanceMs(3000);
    assertThat(cluster.getOrigin(lostId).getMatch().getMatchId()).isEqualTo(getMatchId());
  }

  @Test
  void shouldLetALateHostJoinTheRestoredMatchUntilThatIsRetiredToo() {
    long retiredId = getMatchId();
    cluster.crashNode(leaderId);
    cluster.nodes.get(leaderId).disk.appendBytes("restored", new byte[] {1});
    cluster.published.clear();
    cluster.startNode(leaderId);
    startForNewMatch(followerId, retiredId);
    for (int startCount = 0; startCount < 2; startCount++) {
      startForNewMatch(lostId, retiredId);
      cluster.advanceMs(3000);
      assertThat(cluster.getProblem(lostId)).isNull();
    }

    startForNewMatch(lostId, retiredId ^ 1);
    cluster.advanceMs(200);
    cluster.assertPublishesNothing();
  }

  /** The abandoned log has the higher term. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldIgnoreAHostThatMissedTheRestore(boolean restoredMatchHasRun) {
    SimulatedDisk backup = cluster.copyDisk(leaderId);
    backup.appendBytes("restored", new byte[] {1});
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      restartAllReplicas();
      cluster.advanceMs(1000);
    }
    SimulatedDisk abandoned = cluster.copyDisk(lostId);
    startForNewMatch(followerId, getMatchId());
    cluster.published.clear();
    cluster.replaceDisk(leaderId, backup);
    cluster.startNode(leaderId);
    if (restoredMatchHasRun) {
      cluster.replaceDisk(lostId, new SimulatedDisk());
      cluster.startNode(lostId);
      cluster.advanceMs(3000);
      cluster.crashNode(leaderId);
      cluster.corruptFile(leaderId, "log", 2000);
      cluster.startNode(leaderId);
      cluster.advanceMs(3000);
      assertThat(cluster.getProblem(leaderId)).isNull();
    }
    cluster.replaceDisk(lostId, abandoned);
    restartAllReplicas();
    cluster.assertPublishesNothing();
    assertThat(cluster.getProblem(leaderId)).contains("[" + lostId + "] hold another match");
  }

  private long getMatchId() {
    return cluster.getOrigin(leaderId).getMatch().getDirectory().matchId();
  }

  private void startNextMatch() {
    long retiredId = getMatchId();
    IntStream.range(0, 3).forEach(id -> startForNewMatch(id, retiredId));
    cluster.advanceMs(3000);
    assertThat(getMatchId()).isNotEqualTo(retiredId);
  }

  private void startForNewMatch(int id, long retiredId) {
    SimulatedDisk disk = new SimulatedDisk();
    disk.appendBytes("new-match", ByteBuffer.allocate(Long.BYTES).putLong(retiredId).array());
    cluster.replaceDisk(id, disk);
    cluster.startNode(id);
  }
}
