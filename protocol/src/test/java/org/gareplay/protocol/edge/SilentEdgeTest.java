package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;

class SilentEdgeTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldTopUpAMemberFromTheBackupBeforeItsNextStatus() {
    network.enrolViewers(3);
    TestPhone member = network.enrolMembers(1).get(0);
    network.streamSegments(15);
    member.clearTraffic();
    while (member.listUplink(UplinkMessage.Status.class).isEmpty()) {
      network.streamSegments(1);
    }
    network.runFor(SECOND_US / 10);

    network.edges.get(0).running = false;
    member.receiveFilter = frame -> !(frame.body() instanceof FrameBody.Data);
    network.streamSegments(2);

    assertThat(member.listOutcomes()).endsWith(Outcome.FULL);
    assertThat(member.getTowerVideoBytes()).isPositive();
  }
}
