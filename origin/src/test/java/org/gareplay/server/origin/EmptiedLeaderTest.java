package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.server.origin.state.MatchState;
import org.junit.jupiter.api.Test;

/** {@link VirtualCluster} asserts that no segment is published with two deadlines. */
class EmptiedLeaderTest extends ThreeReplicaFixture {
  @Test
  void shouldKeepADeadlineThatOnlyTheSlowerFollowerStillHas() {
    MatchState match = cluster.getOrigin(leaderId).getMatch();
    while (!match.getUnrecordedSegments().isEmpty()) {
      cluster.runNextEvent();
    }
    int publishedCount = cluster.published.size();
    cluster.messageFilter =
        (receiverId, message) ->
            cluster.published.size() == publishedCount
                && (receiverId != followerId || match.getUnrecordedSegments().isEmpty());
    while (cluster.published.size() == publishedCount) {
      cluster.runNextEvent();
    }

    cluster.replaceDisk(leaderId, new SimulatedDisk());
    cluster.messageFilter = (receiverId, message) -> true;
    cluster.nodes.get(lostId).sendDelayUs = 100_000;
    cluster.startNode(leaderId);
    cluster.advanceMs(3000);

    assertThat(cluster.getLeaderId()).isEqualTo(followerId);
    cluster.assertConvergedWithoutLoss();
  }
}
