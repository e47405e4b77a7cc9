package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.radio.FrameTags;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One head with a valid ticket sends false messages to its edge. */
class FalseReportTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private TestPhone head;

  @BeforeEach
  void enrolViewers() {
    network.enrolViewers(10);
    head = network.listHeads().get(0);
  }

  @Test
  void shouldNotDissolveClusterOnFailbackFromPreferredEdge() {
    head.sendToEdge(0, new UplinkMessage.Leave(0).toBytes());
    network.runFor(SECOND_US);

    assertThat(edge.removals).map(TestEdge.Removal::phoneId).containsExactly(head.id);
  }

  @Test
  void shouldNotAcceptHeadAsItsOwnWitness() {
    head.transmitFilter =
        frame -> {
          if (frame.fromHead()) {
            head.uplinkFilter =
                HeartbeatEdits.replacePeers(
                    List.of(
                        new UplinkMessage.PeerReport(
                            head.id,
                            0,
                            100,
                            FrameTags.createSample(frame.clockUs(), frame.tag()))));
          }
          return null;
        };
    network.runFor(SECOND_US);

    assertThat(edge.removals).containsExactly(new TestEdge.Removal(head.id, false));
  }

  @Test
  void shouldNotAppointMemberThatClaimsToBeHead() {
    TestPhone forger =
        network.phones.stream()
            .filter(phone -> !phone.getStatus().head())
            .findFirst()
            .orElseThrow();
    forger.uplinkFilter =
        message ->
            message instanceof UplinkMessage.Status status
                ? new UplinkMessage.Status(
                    status.sentAtUs(),
                    status.requestedAtUs(),
                    status.ticket(),
                    status.block(),
                    status.streamId(),
                    100,
                    true,
                    status.versions(),
                    status.radio(),
                    status.playback(),
                    new UplinkMessage.HeadClaim(0, 0, 0, 5, true))
                : message;
    network.runFor(5 * SECOND_US);
    assertThat(edge.removals).allMatch(removal -> removal.phoneId() == forger.id);
    head.running = false;
    network.runFor(SECOND_US);

    assertThat(edge.listHeadIds())
        .hasSize(DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT)
        .doesNotContain(head.id, forger.id);
  }

  @Test
  void shouldSendNoStripeToStandbyThatClaimsToStandInForServingHead() {
    TestPhone forger =
        network.phones.stream().filter(TestPhone::isStandby).findFirst().orElseThrow();
    forger.uplinkFilter =
        HeartbeatEdits.replaceClaim(new UplinkMessage.HeadClaim(0, 0, 0, 5, true));
    network.streamSegments(3);

    assertThat(edge.getCounter("head_takeovers")).isPositive();
    assertThat(forger.getTowerVideoBytes()).isZero();
    assertThat(edge.listHeadIds()).contains(head.id).doesNotContain(forger.id);
  }

  @Test
  void shouldKeepPenaltyOfFailedHeadThatEnrolsAgain() {
    head.transmitFilter = frame -> null;
    head.batteryLevel = 1;
    network.runFor(SECOND_US);
    head.sendToEdge(0, new UplinkMessage.Leave(UplinkMessage.Leave.OTHER_BLOCK).toBytes());
    head.restartNode();
    network.runFor(2 * SECOND_US);
    head.clearTraffic();
    network.listHeads().get(0).running = false;
    network.runFor(SECOND_US);

    assertThat(edge.removals).hasSize(2);
    assertThat(head.listDownlink(DownlinkMessage.HeadAssignment.class))
        .noneMatch(assignment -> assignment.headIds().contains(head.id));
  }
}
