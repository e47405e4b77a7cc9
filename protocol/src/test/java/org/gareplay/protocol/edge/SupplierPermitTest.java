package org.gareplay.protocol.edge;

import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.api.Test;

/** Of 2.25 downloader permits, the head holds one and a remote group's supplier the other. */
class SupplierPermitTest {
  @Test
  void shouldYieldLastPermitToRecoveryAndThenResume() {
    TestNetwork network = new TestNetwork();
    TestEdge edge = network.edges.get(0);
    edge.setCapacity(TestNetwork.RADIO, 100, 3);
    network.enrolViewers(6);
    List<Integer> remoteIds =
        network.phones.stream()
            .filter(phone -> !phone.getStatus().head())
            .limit(3)
            .map(phone -> phone.id)
            .toList();
    for (TestPhone phone : network.phones) {
      phone.receiveFilter =
          frame -> remoteIds.contains(frame.senderId()) == remoteIds.contains(phone.id);
    }
    network.repeatTask(
        TestNetwork.SEGMENT_US,
        () ->
            network.origin.publishSegment(
                network.origin.captureSegment(TestOrigin.LIVE_ID, 400_000, false)));
    network.runUntil(() -> edge.getCounter("remote_suppliers") == 1, 30 * SECOND_US);

    TestPhone returning = network.addMember();
    returning.subscribeStream(null);
    returning.receiveFilter = frame -> false;
    returning.requestSegments(0, 0);

    network.runUntil(() -> returning.fetchedSegments.contains(0), 10 * SECOND_US);
    network.runUntil(() -> edge.getCounter("remote_suppliers") == 2, 10 * SECOND_US);
  }
}
