package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process restarts after a failed fsync, and reads pages that the disk never stored. */
class FailedSyncTest {
  /** The delays select the sync of a segment file and that of its log entry. */
  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldKeepASingleReplicasMatchThroughTheNextReboot(int delayMs) {
    try (VirtualCluster cluster = new VirtualCluster(1, 1)) {
      cluster.advanceMs(4000 + delayMs);
      failSync(cluster, 0);
      restartAndReboot(cluster, 0);
      cluster.assertConverged();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8})
  void shouldKeepAFollowersCopyThroughTheNextReboot(int delayMs) {
    try (VirtualCluster cluster = new VirtualCluster(3, 1)) {
      cluster.advanceMs(4000 + delayMs);
      int followerId = (cluster.getLeaderId() + 1) % 3;
      failSync(cluster, followerId);
      // The file system's journal stores the names and sizes, although the pages are lost.
      SimulatedDisk disk = cluster.nodes.get(followerId).disk;
      disk.listFiles().forEach(name -> disk.appendBytes(name, new byte[0]));
      restartAndReboot(cluster, followerId);
      cluster.assertConverged();
      assertThat(disk.listFiles()).doesNotContain("log.damaged");
    }
  }

  @Test
  void shouldKeepTheSpoolThroughTheNextReboot() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(2100);
      cluster.setIsolated(PUBLISHER, true);
      failSync(cluster, PUBLISHER);
      restartAndReboot(cluster, PUBLISHER);
      cluster.setIsolated(PUBLISHER, false);
      cluster.assertConverged();
      assertThat(cluster.listTopManifests().size()).isEqualTo(cluster.capturedHashes.size());
    }
  }

  private static void failSync(VirtualCluster cluster, int id) {
    cluster.expectingDiskErrors = true;
    cluster.nodes.get(id).disk.failNextSync();
    while (cluster.nodes.get(id).running) {
      cluster.runNextEvent();
    }
  }

  private static void restartAndReboot(VirtualCluster cluster, int id) {
    cluster.startNode(id);
    cluster.advanceMs(5100);
    cluster.restartNode(id, StartMode.NORMAL);
  }
}
