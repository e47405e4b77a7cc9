package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every replica restarts on an old disk, and only a client knows of the later commits. */
class CommitReceiptTest {
  @ParameterizedTest
  @CsvSource({"1, edge", "1, publisher", "3, edge", "3, publisher"})
  void shouldRefuseToContinueUntilTheMatchIsRestored(int replicaCount, String witness) {
    try (VirtualCluster cluster =
        new VirtualCluster(replicaCount, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3000);
      SimulatedDisk backup = cluster.copyDisk(0);
      List<SimulatedDisk> oldDisks =
          IntStream.range(0, replicaCount).mapToObj(cluster::copyDisk).toList();
      cluster.advanceMs(1000);
      cluster.restartNode(witness.equals("edge") ? PUBLISHER : EDGE, StartMode.NORMAL);
      restartReplicas(cluster, oldDisks);
      cluster.assertPublishesNothing();
      assertThat(IntStream.range(0, replicaCount).mapToObj(cluster::getProblem))
          .anyMatch(problem -> problem.contains("old copy"));

      for (int id = 0; id <= EDGE; id++) {
        if (id < replicaCount || id >= PUBLISHER) {
          cluster.restartNode(id, StartMode.NORMAL);
        }
      }
      cluster.assertPublishesNothing();

      backup.appendBytes("restored", new byte[] {1});
      cluster.published.clear();
      restartReplicas(
          cluster,
          IntStream.range(0, replicaCount)
              .mapToObj(id -> id == 0 ? backup : new SimulatedDisk())
              .toList());
      cluster.advanceMs(5000);
      assertThat(cluster.published).isNotEmpty();
    }
  }

  @Test
  void shouldNotMistakeItsSuccessorsReceiptForALoss() {
    try (VirtualCluster cluster = new VirtualCluster(3, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3000);
      int leaderId = cluster.getLeaderId();
      // The leader's clock stands still during the pause, as in a suspended virtual machine.
      cluster.setIsolated(leaderId, true);
      cluster.nodes.get(leaderId).pausedUntilUs = cluster.nowUs + 2_000_000;
      cluster.nodes.get(leaderId).clockOffsetUs -= 2_000_000;
      cluster.advanceMs(3000);
      cluster.setIsolated(leaderId, false);
      cluster.advanceMs(1000);
      assertThat(cluster.getProblem(leaderId)).isNull();
    }
  }

  private static void restartReplicas(VirtualCluster cluster, List<SimulatedDisk> disks) {
    for (int id = 0; id < disks.size(); id++) {
      cluster.replaceDisk(id, disks.get(id));
      cluster.startNode(id);
    }
  }
}
