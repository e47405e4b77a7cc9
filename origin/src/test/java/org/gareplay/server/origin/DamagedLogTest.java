package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.replication.LogMerger;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that are corrupt, unreadable or deleted. */
class DamagedLogTest extends ThreeReplicaFixture {
  @ParameterizedTest
  @ValueSource(strings = {"outdated", "damaged", "empty"})
  void shouldWaitIfOnlyDamagedLogsHoldTheLatestCommits(String thirdLog) {
    loseReplica();
    cluster.crashNode(leaderId);
    SimulatedDisk intactDisk = cluster.copyDisk(leaderId);
    damageLog(leaderId, 500);
    damageLog(followerId, 2000);
    if (thirdLog.equals("damaged")) {
      damageLog(lostId, 10);
    } else if (thirdLog.equals("empty")) {
      cluster.replaceDisk(lostId, new SimulatedDisk());
    }
    for (int startCount = 0; startCount < 2; startCount++) {
      restartAllReplicas();
      cluster.assertPublishesNothing();
      for (int id = 0; id < 3; id++) {
        assertThat(cluster.getProblem(id)).contains("log.damaged", "restore a backup");
      }
    }
    cluster.replaceDisk(leaderId, intactDisk);
    assertKeepsEverySegment(leaderId);
  }

  /** The power loss reverts the commit records, so the logs show only the entry. */
  @Test
  void shouldWaitForAnEntryThatTwoDamagedLogsMayHaveCommitted() {
    cluster.advanceMs(100);
    cluster.crashNode(lostId);
    int acknowledgedCount = cluster.acknowledged.size();
    while (cluster.acknowledged.size() == acknowledgedCount) {
      cluster.runNextEvent();
    }
    for (int id : List.of(leaderId, followerId)) {
      cluster.nodes.get(id).disk.cutPower();
      damageLog(id, 500);
    }
    restartAllReplicas();
    cluster.assertPublishesNothing();
  }

  @Test
  void shouldRecoverTwoDamagedLogsFromACurrentThird() {
    cluster.advanceMs(150);
    damageLog(leaderId, 500);
    damageLog(followerId, 2000);
    restartAllReplicas();
    assertKeepsEverySegment();
  }

  @Test
  void shouldNotWaitForTheUncommittedEntriesOfOneDamagedLog() {
    cluster.setIsolated(leaderId, true);
    cluster.advanceMs(300);
    damageLog(leaderId, 500);
    cluster.setIsolated(leaderId, false);
    restartAllReplicas();
    assertKeepsEverySegment();
  }

  @Test
  void shouldStartNoNewMatchBesideTheSegmentFilesOfDeletedLogs() {
    for (int id = 0; id < 3; id++) {
      cluster.crashNode(id);
      cluster.nodes.get(id).disk.deleteFile("log");
      cluster.startNode(id);
    }
    cluster.assertPublishesNothing();
  }

  @Test
  void shouldRecoverALogThatWasDeletedUnderTheRunningReplica() {
    cluster.nodes.get(followerId).disk.deleteFile("log");
    assertThatThrownBy(() -> cluster.advanceMs(1000)).isInstanceOf(RuntimeException.class);
    assertKeepsEverySegment(followerId);
  }

  @Test
  void shouldRecoverAnUnreadableLog() {
    cluster.crashNode(followerId);
    cluster.nodes.get(followerId).disk.failReads("log");
    assertKeepsEverySegment(followerId);
  }

  @Test
  void shouldAssumeCommitsInTheUnreadableEndOfALog() {
    long sharedBytes = cluster.nodes.get(lostId).disk.getSize("log");
    loseReplica();
    for (int id : List.of(leaderId, followerId)) {
      cluster.nodes.get(id).disk.failReads("log", sharedBytes - 2000);
    }
    LogMerger merger = new LogMerger();
    cluster.nodes.subList(0, 3).forEach(node -> merger.addDirectory(node.disk));
    assertThat(merger.isComplete()).isFalse();

    restartAllReplicas();
    cluster.restartNode(VirtualCluster.PUBLISHER, StartMode.NORMAL);
    cluster.restartNode(VirtualCluster.EDGE, StartMode.NORMAL);
    cluster.assertPublishesNothing();
  }

  private void damageLog(int id, int offset) {
    cluster.crashNode(id);
    cluster.corruptFile(id, "log", offset);
    cluster.replaceDisk(id, cluster.copyDisk(id));
  }
}
