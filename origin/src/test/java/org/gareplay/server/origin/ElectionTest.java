package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ElectionTest {
  /** The delay stands for a busy replica, and makes the followers' requests cross often. */
  @Test
  void shouldElectTheNextLeaderInOneTerm() {
    assertThat(IntStream.range(0, 60).filter(seed -> countElectionTerms(seed) != 1)).isEmpty();
  }

  private static int countElectionTerms(int seed) {
    try (VirtualCluster cluster = new VirtualCluster(3, seed)) {
      cluster.capturing = false;
      cluster.advanceMs(2000);
      int firstTerm = getLeaderTerm(cluster);
      IntStream.range(0, 3).forEach(id -> cluster.nodes.get(id).sendDelayUs = 15_000);
      cluster.crashNode(cluster.getLeaderId());
      cluster.advanceMs(2000);
      return getLeaderTerm(cluster) - firstTerm;
    }
  }

  private static int getLeaderTerm(VirtualCluster cluster) {
    return cluster.getOrigin(cluster.getLeaderId()).getStatus().replica().term();
  }
}
