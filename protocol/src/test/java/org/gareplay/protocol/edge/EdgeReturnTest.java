package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void shouldLeavePreferredEdgeThatCrashesRightAfterReturn() {
    restartPreferredEdge();
    List<Integer> headIds = backup.listHeadIds();
    network.runUntil(() -> countPhones(preferred) > 0, 2 * SECOND_US);
    preferred.running = false;
    network.runUntil(() -> !backup.listHeadIds().containsAll(headIds), SECOND_US / 10);

    network.runUntil(() -> backup.listHeadIds().size() == headIds.size(), SECOND_US);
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

  @ParameterizedTest
  @CsvSource({"3000000, 0", "60000000, 1"})
  void shouldWaitForFirstAnswerOfAcceptedConnectionUntilTimeout(
      long connectDelayUs, int expectedMoveCount) {
    preferred.connectDelayUs = connectDelayUs;
    TestPhone member = network.addMember();
    runSeconds(7);

    assertThat(member.listUplink(UplinkMessage.Leave.class)).hasSize(expectedMoveCount);
    assertThat(member.getStatus().enrolled()).isTrue();
  }

  @Test
  void shouldQueueFewPingsBehindHandshakesThatOverloadBothEdges() {
    network.edges.forEach(edge -> edge.connectDelayUs = 12 * SECOND_US);
    TestPhone member = network.addMember();
    runSeconds(14);

    assertThat(member.listUplink(UplinkMessage.Ping.class)).hasSizeLessThan(10);
    assertThat(member.getStatus().enrolled()).isTrue();
  }

  @Test
  void shouldCancelSecondHandshakeOnceThePreferredEdgeAnswers() {
    network.edges.forEach(edge -> edge.connectDelayUs = 8 * SECOND_US);
    TestPhone member = network.addMember();
    runSeconds(9);

    assertThat(member.getStatus().enrolled()).isTrue();
    assertThat(backup.cancelledConnectionIds).containsExactly(member.id);
    assertThat(preferred.cancelledConnectionIds).isEmpty();
  }

  @Test
  void shouldKeepPendingHandshakeWithThePreferredEdgeAtTheBackup() {
    preferred.connectDelayUs = 20 * SECOND_US;
    TestPhone member = network.addMember();
    runSeconds(9);

    assertThat(member.listUplink(UplinkMessage.Leave.class)).hasSize(1);
    assertThat(preferred.cancelledConnectionIds).isEmpty();
  }

  /** Only every second heartbeat of a standby follows a silence of its edge. */
  @ParameterizedTest
  @ValueSource(longs = {1_000_000, 1_250_000})
  void shouldKeepStandbyAtBackupThatBecomesSlowerThanTheBusyPreferredEdge(long startUs) {
    restartPreferredEdge();
    preferred.inputLagUs = 150_000;
    network.runFor(startUs);
    backup.inputDelayUs = 130_000;
    runSeconds(1);

    assertThat(network.phones).anyMatch(TestPhone::isStandby);
    assertThat(network.phones)
        .flatMap(phone -> phone.listUplink(UplinkMessage.Leave.class))
        .isEmpty();
  }

  @Test
  void shouldSlowDownOnlyMembersProbesWhileBothEdgesAreStale() {
    TestPhone head = network.listHeads().get(0);
    TestPhone member = network.addMember();
    network.edges.forEach(edge -> edge.originConnected = false);
    runSeconds(8);
    network.phones.forEach(TestPhone::clearTraffic);
    runSeconds(6);

    assertThat(member.listUplink(UplinkMessage.Ping.class))
        .filteredOn(UplinkMessage.Ping::selected)
        .hasSizeBetween(1, 3);
    assertThat(head.listUplink(UplinkMessage.Ping.class)).hasSizeGreaterThanOrEqualTo(25);
  }

  @ParameterizedTest
  @CsvSource({"1, 150000", "6, 0"})
  void shouldStayThroughOutageOfTheOrigin(int outageS, long backupLagUs) {
    network.phones.forEach(TestPhone::clearTraffic);
    preferred.inputDelayUs = 5000;
    backup.inputLagUs = backupLagUs;
    network.edges.forEach(edge -> edge.originConnected = false);
    runSeconds(outageS);
    network.edges.forEach(edge -> edge.originConnected = true);
    runSeconds(4);

    assertThat(network.phones)
        .flatMap(phone -> phone.listUplink(UplinkMessage.Leave.class))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 1"})
  void shouldLeaveStaleEdgeOnlyForOneThatWasFreshNoEarlier(long offsetUs, int expectedMoveCount) {
    TestPhone head = network.listHeads().get(0);
    head.clearTraffic();
    long sentAtUs = head.getLocalUs();
    long staleAtUs = network.getNowUs();
    head.receiveTowerMessage(
        0, new DownlinkMessage.TimeReply(sentAtUs, staleAtUs, FeedState.STALE).toBytes());
    head.receiveTowerMessage(
        1,
        new DownlinkMessage.TimeReply(sentAtUs, staleAtUs + offsetUs, FeedState.FRESH).toBytes());

    assertThat(head.listUplink(UplinkMessage.Leave.class)).hasSize(expectedMoveCount);
  }

  @Test
  void shouldMoveMemberThatHasBackedOffOnceOnlyTheOtherEdgeIsFresh() {
    network.phones.forEach(phone -> phone.running = false);
    TestPhone member = network.addMember();
    preferred.inputDelayUs = 5000;
    network.edges.forEach(edge -> edge.originConnected = false);
    runSeconds(8);
    backup.originConnected = true;

    network.runUntil(() -> !member.listUplink(UplinkMessage.Leave.class).isEmpty(), 5 * SECOND_US);
  }

  @Test
  void shouldNotReturnToEdgeWithBacklogOfHandshakes() {
    restartPreferredEdge();
    preferred.handshakeBacklog = true;
    runSeconds(4);
    assertThat(countPhones(preferred)).isZero();

    preferred.handshakeBacklog = false;
    runSeconds(3);
    assertThat(countPhones(preferred)).isEqualTo(network.phones.size());
  }

  @Test
  void shouldNotCountASlowHandshakeAsTheLinksRoundTrip() {
    preferred.connectDelayUs = 3 * SECOND_US;
    TestPhone member = network.addMember();
    runSeconds(8);

    assertPromptMoveAfterCrash(member);
  }

  @Test
  void shouldNotCountAnswersOfAResumedEdgeAsTheLinksRoundTrip() {
    TestPhone member = network.addMember();
    long sentAtUs = member.getLocalUs();
    runSeconds(5);
    for (int index = 0; index < 5; index++) {
      member.receiveTowerMessage(
          1,
          new DownlinkMessage.TimeReply(sentAtUs, network.getNowUs(), FeedState.STALE).toBytes());
    }

    assertPromptMoveAfterCrash(member);
  }

  private void assertPromptMoveAfterCrash(TestPhone member) {
    preferred.running = false;
    member.clearTraffic();
    network.runUntil(
        () -> !member.listUplink(UplinkMessage.Status.class).isEmpty(), 10 * SECOND_US);
    network.runFor(SECOND_US * 7 / 10);

    assertThat(member.listUplink(UplinkMessage.Leave.class)).hasSize(1);
  }

  @Test
  void shouldMoveHeadsAtOnceFromEdgeThatHangsAfterRestart() {
    List<Integer> headIds = preferred.listHeadIds();
    preferred.restartNode();
    preferred.connectDelayUs = 60 * SECOND_US;
    network.runFor(SECOND_US * 7 / 10);

    assertThat(backup.listHeadIds()).hasSameElementsAs(headIds);
  }

  @Test
  void shouldNotReturnToBusyEdge() {
    restartPreferredEdge();
    preferred.inputLagUs = 150_000;
    runSeconds(4);
    assertThat(countPhones(preferred)).isZero();

    preferred.inputLagUs = 0;
    runSeconds(3);
    assertThat(countPhones(preferred)).isEqualTo(network.phones.size());
  }

  @Test
  void shouldStayWhileInputLagExplainsMissingTimelines() {
    network.phones.forEach(TestPhone::clearTraffic);
    preferred.originConnected = false;
    preferred.inputLagUs = SECOND_US;
    runSeconds(1);
    assertThat(network.phones)
        .flatMap(phone -> phone.listUplink(UplinkMessage.Leave.class))
        .isEmpty();

    runSeconds(1);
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
