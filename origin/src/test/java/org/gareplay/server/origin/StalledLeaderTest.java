package org.gareplay.server.origin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's heartbeats arrive, but its links cannot carry a publication. */
class StalledLeaderTest extends ThreeReplicaFixture {
  @Test
  void shouldReplaceALeaderWhoseDelayRisesGradually() {
    raiseSendDelay(leaderId);
    cluster.advanceMs(2000);

    assertPublishes();
    assertKeepsEverySegment();
  }

  @Test
  void shouldReplaceALeaderWhoseDataChannelsAreBlocked() {
    cluster.dataBlockedSenderId = leaderId;
    cluster.advanceMs(5000);

    assertPublishes();
    cluster.dataBlockedSenderId = -1;
    assertKeepsEverySegment();
  }

  @Test
  void shouldReportAProblemIfNoReplicaHasUsableLinks() {
    raiseSendDelay(0, 1, 2);
    cluster.advanceMs(3000);
    assertThat(IntStream.range(0, 3).mapToObj(cluster::getProblem)).anyMatch(text -> text != null);

    cluster.nodes.forEach(node -> node.sendDelayUs = 1000);
    assertPublishes();
  }

  private void raiseSendDelay(int... ids) {
    for (int delayMs = 50; delayMs <= 450; delayMs += 50) {
      for (int id : ids) {
        cluster.nodes.get(id).sendDelayUs = 1000L * delayMs;
      }
      cluster.advanceMs(300);
    }
  }
}
