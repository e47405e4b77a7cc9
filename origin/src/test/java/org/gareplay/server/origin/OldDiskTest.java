package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.replication.ReplicaStatus.Role;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.storage.StorageFormatException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica restarts on an old copy of its disk, and no running process knows that. */
class OldDiskTest {
  private static final int INTACT_ID = 0;
  private static final int RESTORED_ID = 1;
  private static final int LAGGING_ID = 2;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldWaitForTheOnlyReplicaWithTheNewestEntries(boolean laggingReplicaKeepsRunning) {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      cluster.setIsolated(LAGGING_ID, true);
      SimulatedDisk oldDisk = cluster.copyDisk(RESTORED_ID);
      cluster.advanceMs(10_000);
      cluster
          .executeCommand(INTACT_ID, new Command.CutRecentClip("goal", "", "live", 4000))
          .requireOk();
      int acknowledgedCount = cluster.acknowledged.size();
      cluster.crashNode(INTACT_ID);
      cluster.replaceDisk(RESTORED_ID, oldDisk);
      if (!laggingReplicaKeepsRunning) {
        cluster.crashNode(LAGGING_ID);
        cluster.startNode(LAGGING_ID);
      }
      cluster.setIsolated(LAGGING_ID, false);
      cluster.startNode(RESTORED_ID);
      cluster.advanceMs(10_000);

      assertThat(cluster.acknowledged).hasSize(acknowledgedCount);
      assertThat(cluster.getOrigin(RESTORED_ID).getStatus().problem())
          .startsWith("waiting for replicas [0]");
      cluster.startNode(INTACT_ID);
      cluster.assertConvergedWithoutLoss();
      assertThat(cluster.getOrigin(RESTORED_ID).getMatch().getCatalogue().findClip("goal"))
          .isNotNull();
    }
  }

  /** With {@code reusedTerm}, both histories have an entry with the same term and index. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStopRatherThanDiscardACommittedEntry(boolean reusedTerm) {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      cluster.capturing = false;
      cluster.advanceMs(3000);
      cluster.crashNode(LAGGING_ID);
      SimulatedDisk oldDisk = cluster.copyDisk(RESTORED_ID);
      if (reusedTerm) {
        cluster.setIsolated(INTACT_ID, true);
        cluster.advanceMs(1000);
        cluster.setIsolated(INTACT_ID, false);
      }
      cluster
          .executeCommand(INTACT_ID, new Command.CutRecentClip("first", "", "live", 2000))
          .requireOk();
      int firstTerm = cluster.getOrigin(INTACT_ID).getStatus().replica().term();
      cluster.nodes.get(INTACT_ID).running = false;
      restartClients(cluster);
      cluster.replaceDisk(RESTORED_ID, oldDisk);
      cluster.startNode(RESTORED_ID, StartMode.CURRENT_DISK);
      cluster.startNode(LAGGING_ID, StartMode.CURRENT_DISK);
      cluster.advanceMs(3000);
      cluster
          .executeCommand(RESTORED_ID, new Command.CutRecentClip("second", "", "live", 2000))
          .requireOk();
      assertThat(cluster.getOrigin(RESTORED_ID).getStatus().replica().term())
          .isEqualTo(reusedTerm ? firstTerm : firstTerm + 1);

      cluster.startNode(INTACT_ID);
      assertThatThrownBy(() -> cluster.advanceMs(3000))
          .isInstanceOf(StorageFormatException.class)
          .hasMessageContaining("contradicts this replica's");

      restartClients(cluster);
      for (int id : List.of(RESTORED_ID, LAGGING_ID)) {
        cluster.replaceDisk(id, new SimulatedDisk());
      }
      IntStream.range(0, 3).forEach(cluster::startNode);
      cluster.advanceMs(3000);
      assertThat(cluster.getOrigin(LAGGING_ID).getMatch().getCatalogue().findClip("first"))
          .isNotNull();
    }
  }

  @Test
  void shouldStopOnlyTheIntactReplicaIfItKeptRunningDuringAFork() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      cluster.capturing = false;
      cluster.advanceMs(3000);
      int intactId = (cluster.getLeaderId() + 1) % 3;
      List<Integer> restoredIds = List.of((intactId + 1) % 3, (intactId + 2) % 3);
      List<SimulatedDisk> oldDisks = restoredIds.stream().map(cluster::copyDisk).toList();
      for (int index = 0; index < 50; index++) {
        cluster.executeCommand(intactId, new Command.RankStreams(List.of("live"))).requireOk();
      }
      cluster.setIsolated(intactId, true);
      restartClients(cluster);
      for (int index = 0; index < 2; index++) {
        cluster.replaceDisk(restoredIds.get(index), oldDisks.get(index));
        cluster.startNode(restoredIds.get(index), StartMode.CURRENT_DISK);
      }
      cluster.advanceMs(3000);
      int forkTerm = cluster.getOrigin(restoredIds.get(0)).getStatus().replica().term();
      cluster.setIsolated(intactId, false);

      assertThatThrownBy(() -> cluster.advanceMs(3000))
          .isInstanceOf(StorageFormatException.class)
          .hasMessageContaining("contradicts this replica's");
      cluster.crashNode(intactId);
      cluster
          .executeCommand(restoredIds.get(0), new Command.RankStreams(List.of("live")))
          .requireOk();
      assertThat(cluster.getOrigin(restoredIds.get(0)).getStatus().replica().term())
          .isEqualTo(forkTerm);
    }
  }

  @Test
  void shouldNotCatchUpWhileAnUnreachablePeerHoldsTheLastCopyOfAFile() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      int leaderId = cluster.getLeaderId();
      int restartedId = (leaderId + 1) % 3;
      int holderId = (leaderId + 2) % 3;
      String file = cluster.listSegmentFiles(leaderId).get(0);
      cluster.crashNode(restartedId);
      List.of(leaderId, restartedId).forEach(id -> cluster.nodes.get(id).disk.deleteFile(file));
      cluster.cutLinks[leaderId][restartedId] = true;
      cluster.startNode(restartedId);
      cluster.advanceMs(300);
      cluster.cutLinks[holderId][restartedId] = true;
      cluster.advanceMs(1500);
      cluster.cutLinks[leaderId][restartedId] = false;
      cluster.advanceMs(3000);
      assertThat(cluster.getRole(restartedId)).isEqualTo(Role.CATCHING_UP);

      cluster.cutLinks[holderId][restartedId] = false;
      cluster.advanceMs(1000);
      assertThat(cluster.getRole(restartedId)).isEqualTo(Role.FOLLOWER);
      assertThat(cluster.listSegmentFiles(restartedId)).contains(file);
    }
  }

  @Test
  void shouldNotCatchUpBeforeTheCopiedFilesAreDurable() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(7000);
      int wipedId = (cluster.getLeaderId() + 1) % 3;
      List<String> files = cluster.listSegmentFiles(wipedId);
      cluster.replaceDisk(wipedId, new SimulatedDisk());
      cluster.nodes.get(wipedId).fsyncUs = 100_000;
      cluster.startNode(wipedId);
      while (cluster.getRole(wipedId) != Role.FOLLOWER) {
        cluster.runNextEvent();
      }
      cluster.nodes.get(wipedId).disk.cutPower();

      assertThat(cluster.listSegmentFiles(wipedId)).containsAll(files);
    }
  }

  @Test
  void shouldRejoinWithinOneHeartbeatWhileBothPeersRun() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(3000);
      int followerId = (cluster.getLeaderId() + 1) % 3;
      cluster.crashNode(followerId);
      cluster.startNode(followerId);
      cluster.advanceMs(150);
      assertThat(cluster.getRole(followerId)).isEqualTo(Role.FOLLOWER);
    }
  }

  /** A client's receipt would reveal the old disks before the replicas can fork. */
  private static void restartClients(VirtualCluster cluster) {
    cluster.replaceDisk(VirtualCluster.PUBLISHER, new SimulatedDisk());
    cluster.startNode(VirtualCluster.PUBLISHER);
    cluster.restartNode(VirtualCluster.EDGE, StartMode.NORMAL);
  }
}
