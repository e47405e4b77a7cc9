package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.server.origin.VirtualCluster.EDGE;
import static org.gareplay.server.origin.VirtualCluster.PUBLISHER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.replication.StartMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @ParameterizedTest
  @CsvSource({"1, 200", "3, 200", "3, 60000"})
  void shouldRefuseToContinueAfterAllClientsRestartToo(int replicaCount, int lostMs) {
    try (VirtualCluster cluster =
        new VirtualCluster(replicaCount, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3050);
      List<SimulatedDisk> oldDisks =
          IntStream.range(0, replicaCount).mapToObj(cluster::copyDisk).toList();
      cluster.advanceMs(lostMs);
      cluster.restartNode(PUBLISHER, StartMode.NORMAL);
      cluster.restartNode(EDGE, StartMode.NORMAL);
      restartReplicas(cluster, oldDisks);

      cluster.assertPublishesNothing();
      assertThat(IntStream.range(0, replicaCount).mapToObj(cluster::getProblem))
          .anyMatch(problem -> problem.contains("old copy"));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldAcceptNoRevokedTicketUntilARunningEdgeHasReconnected(int replicaCount) {
    try (VirtualCluster cluster =
        new VirtualCluster(replicaCount, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3000);
      cluster.crashNode(PUBLISHER);
      List<SimulatedDisk> oldDisks =
          IntStream.range(0, replicaCount).mapToObj(cluster::copyDisk).toList();
      cluster.executeCommand(0, new Command.RevokeTickets(List.of(new Revocation(7, 1))));
      cluster.advanceMs(200);
      cluster.setIsolated(EDGE, true);
      restartReplicas(cluster, oldDisks);
      cluster.scheduleEvent(cluster.nowUs + 1_000_000, () -> cluster.setIsolated(EDGE, false));

      List<CommandResult> results = new ArrayList<>();
      for (int stepCount = 0; stepCount < 100; stepCount++) {
        for (VirtualCluster.Node node : cluster.nodes.subList(0, replicaCount)) {
          node.scheduleCall(
              cluster.nowUs, () -> node.origin.awaitCurrent(node.getLocalUs(), results::add));
        }
        cluster.advanceMs(50);
      }
      cluster.advanceMs(6000);

      assertThat(results).hasSize(100 * replicaCount).noneMatch(CommandResult::isOk);
    }
  }

  @Test
  @ExpectedToFail("No disk and no process holds evidence of the later commits")
  void shouldRefuseToContinueAfterEveryDiskIsReverted() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3050);
      SimulatedDisk oldDisk = cluster.copyDisk(0);
      SimulatedDisk oldSpool = cluster.copyDisk(PUBLISHER);
      cluster.advanceMs(1000);
      cluster.replaceDisk(PUBLISHER, oldSpool);
      cluster.startNode(PUBLISHER);
      cluster.restartNode(EDGE, StartMode.NORMAL);
      restartReplicas(cluster, List.of(oldDisk));

      cluster.assertPublishesNothing();
    }
  }

  @Test
  void shouldContinueOnTheCurrentDiskIfTheOldOneAcknowledgedNothing() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3050);
      SimulatedDisk oldDisk = cluster.copyDisk(0);
      cluster.advanceMs(1000);
      SimulatedDisk currentDisk = cluster.copyDisk(0);
      cluster.setIsolated(PUBLISHER, true);
      cluster.restartNode(EDGE, StartMode.NORMAL);
      restartReplicas(cluster, List.of(oldDisk));
      // The leader ends the camera in this time, and the edge gets its receipts.
      cluster.advanceMs(40_000);
      cluster.setIsolated(PUBLISHER, false);
      cluster.advanceMs(1000);
      assertThat(cluster.getProblem(0)).contains("old copy");

      restartReplicas(cluster, List.of(currentDisk));
      cluster.assertPublishesWithin(5000);
    }
  }

  @Test
  void shouldCoverASegmentWhoseTokenIsEven() {
    try (VirtualCluster cluster = new VirtualCluster(1, 1, VirtualCluster.SHORT_FORMAT)) {
      cluster.advanceMs(3050);
      SimulatedDisk oldDisk = cluster.copyDisk(0);
      cluster.publisher.setSegmentToken(2);
      cluster.advanceMs(300);
      cluster.crashNode(PUBLISHER);
      restartReplicas(cluster, List.of(oldDisk));
      cluster.advanceMs(3000);

      assertThat(cluster.getProblem(0)).contains("old copy");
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
