package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Six blocks, which are out of each other's radio range, prefer an edge that restarts. */
class EdgeReturnTest {
  private static final int BLOCK_COUNT = 6;
  private static final int PHONES_PER_BLOCK = 20;

  private final TestNetwork network =
      new TestNetwork(
          new VenueMap(
              IntStream.range(0, 2 * BLOCK_COUNT)
                  .mapToObj(block -> new VenueMap.Block(1000 * block, 0, 0))
                  .toList(),
              2));
  private final TestEdge preferred = network.edges.get(0);
  private final TestEdge backup = network.edges.get(1);

  @BeforeEach
  void enrolPhones() {
    network.edges.forEach(edge -> edge.setCapacity(TestNetwork.RADIO, 100, 200));
    for (int index = 0; index < BLOCK_COUNT * PHONES_PER_BLOCK; index++) {
      int block = 2 * (index / PHONES_PER_BLOCK);
      TestPhone phone = network.addPhone(network.createConfig(block, 1 << 20));
      phone.receiveFilter = frame -> frame.block() == block;
      phone.subscribeStream("live");
    }
    runSeconds(2);
  }

  private void runSeconds(int count) {
    IntStream.range(0, count).forEach(second -> network.runFor(SECOND_US));
  }

  private void restartPreferredEdge() {
    preferred.running = false;
    runSeconds(5);
    assertThat(countPhones(backup)).isEqualTo(network.phones.size());
    network.phones.forEach(TestPhone::clearTraffic);
    preferred.restartNode();
    preferred.setCapacity(TestNetwork.RADIO, 100, 200);
    preferred.running = true;
    network.origin.publishDirectory(false);
  }

  private static int countPhones(TestEdge edge) {
    return edge.listClusters().stream().mapToInt(EdgeStatus.Cluster::phoneCount).sum();
  }

  @ParameterizedTest
  @CsvSource({"10000, 0", "0, 800000"})
  void shouldMoveEachPhoneOnceToEdgeWithSlowHandshakes(long handshakeUs, long connectDelayUs) {
    restartPreferredEdge();
    preferred.handshakeUs = handshakeUs;
    preferred.connectDelayUs = connectDelayUs;
    runSeconds(6);

    assertThat(network.phones)
        .map(phone -> phone.listUplink(UplinkMessage.Leave.class).size())
        .containsOnly(1);
    assertThat(countPhones(preferred)).isEqualTo(network.phones.size());
  }

  @Test
  void shouldLeaveSilentBackupBeforeOwnTurnToReturn() {
    restartPreferredEdge();
    List<Integer> headIds = backup.listHeadIds();
    network.runUntil(() -> countPhones(preferred) > 0, 2 * SECOND_US);
    backup.running = false;
    network.runFor(SECOND_US / 2);

    assertThat(preferred.listHeadIds()).hasSameElementsAs(headIds);
  }

  @Test
  void shouldLeaveEdgeThatNeverAnswersAfterRedirect() {
    TestPhone member = network.enrolMembers(1).get(0);
    preferred.running = false;
    network.runUntil(() -> countPhones(backup) == network.phones.size(), 6 * SECOND_US);
    runSeconds(1);
    member.receiveTowerMessage(1, new DownlinkMessage.Redirect(0).toBytes());
    runSeconds(1);
    assertThat(countPhones(backup)).isEqualTo(network.phones.size() - 1);

    runSeconds(3);
    assertThat(countPhones(backup)).isEqualTo(network.phones.size());
  }

  @Test
  void shouldReturnAtOnceAfterMistakenMove() {
    List<TestPhone> heads = network.listHeads();
    TestPhone head = heads.get(heads.size() - 1);
    head.receiveTowerMessage(0, new DownlinkMessage.Redirect(1).toBytes());
    network.runFor(SECOND_US / 2);

    assertThat(head.listUplink(UplinkMessage.Leave.class))
        .containsExactly(new UplinkMessage.Leave(1), new UplinkMessage.Leave(0));
  }
}
