package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.api.Test;

/** Losses of senders while a slow link delays what the edge knows of their successors. */
class SlowLinkFailoverTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge preferred = network.edges.get(0);

  private List<TestPhone> startHeads(int phoneCount, long towerDelayUs) {
    network.enrolViewers(phoneCount).forEach(phone -> phone.setTowerDelayUs(towerDelayUs));
    network.streamSegments(2);
    return network.listHeads();
  }

  /** Returns the first phone outside {@code earlier} that transmits within {@code timeoutUs}. */
  private TestPhone awaitNewSender(List<TestPhone> earlier, long timeoutUs) {
    network.runUntil(() -> !earlier.containsAll(network.listHeads()), timeoutUs);
    return network.listHeads().stream()
        .filter(phone -> !earlier.contains(phone))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void shouldReplaceAStandInThatNoEdgeHasListed() {
    List<TestPhone> heads = startHeads(12, 250_000);
    heads.get(0).stallTower(SECOND_US);
    network.runFor(400_000);
    preferred.running = false;
    TestPhone standIn = awaitNewSender(heads, SECOND_US);
    network.runFor(SECOND_US / 5);
    standIn.running = false;

    awaitNewSender(network.listHeads(), SECOND_US);
  }

  /** The round trip of 600 ms must not pass twice, for its dismissal and for its appointment. */
  @Test
  void shouldAppointARestartedPhoneBeforeItConfirmsItsDismissal() {
    List<TestPhone> heads = startHeads(6, 300_000);
    TestPhone restarted = heads.get(0);
    restarted.running = false;
    network.runFor(5 * SECOND_US);
    heads.get(1).transmitFilter = frame -> null;
    network.runFor(3 * SECOND_US);
    List<TestPhone> remaining = network.listHeads();
    restarted.running = true;
    restarted.restartProcess();

    assertThat(awaitNewSender(remaining, SECOND_US).id).isEqualTo(restarted.id);
  }
}
