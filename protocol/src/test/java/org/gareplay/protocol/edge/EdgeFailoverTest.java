package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EdgeFailoverTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge preferred = network.edges.get(0);
  private final TestEdge backup = network.edges.get(1);

  @BeforeEach
  void startStream() {
    network.enrolViewers(12);
    network.streamSegments(1);
  }

  @Test
  void shouldMoveHeadsToBackupWithoutGap() {
    List<Integer> headIds = preferred.listHeadIds();
    assertThat(backup.listClusters()).isEmpty();
    preferred.running = false;
    network.streamSegments(3);

    assertThat(backup.listHeadIds()).isNotEmpty().hasSameElementsAs(headIds);
    assertThat(backup.getCounter("direct_downloads")).isZero();
    network.assertAllSegmentsFull(4);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 200000", "5, 100000"})
  void shouldReplaceHeadsThatCrashWhileTheirBlockChangesEdge(int crashCount, long delayUs) {
    List<TestPhone> heads = network.listHeads();
    network.startLiveSegment();
    preferred.originConnected = false;
    network.runFor(300_000 + delayUs);
    heads.subList(0, crashCount).forEach(head -> head.running = false);

    network.runUntil(
        () ->
            network.listHeads().stream().filter(phone -> !heads.contains(phone)).count()
                >= crashCount,
        SECOND_US);
  }

  @Test
  void shouldCountPhonesOnceWhileTheirFormerEdgeKeepsTheirSessions() {
    preferred.phonesConnected = false;

    network.streamSegments(10);

    assertThat(preferred.listClusters().get(0).phoneCount()).isEqualTo(12);
    assertThat(backup.listClusters().get(0).phoneCount()).isEqualTo(12);
    assertThat(backup.node.getStatus(network.getNowUs()).sectorPhoneCount()).isEqualTo(12);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 12"})
  void shouldCountOnlyTheTimeoutsOfPhonesThatHaveNotMoved(boolean moved, long expectedCount) {
    preferred.phonesConnected = false;
    backup.phonesConnected = moved;
    network.streamSegments(3);
    network.phones.forEach(phone -> phone.running = false);

    network.runFor(28 * SECOND_US);

    assertThat(preferred.listClusters()).allMatch(cluster -> cluster.phoneCount() == 0);
    assertThat(preferred.getCounter("sessions_timed_out")).isEqualTo(expectedCount);
  }

  @Test
  void shouldReturnPositionToHeadThatComesBackFromBackupAtOnce() {
    List<Integer> headIds = preferred.listHeadIds();
    TestPhone head = network.phones.get(headIds.get(0));
    head.clearTraffic();
    head.receiveTowerMessage(0, new DownlinkMessage.Redirect(1).toBytes());
    head.receiveTowerMessage(1, new DownlinkMessage.Redirect(0).toBytes());
    network.streamSegments(1);

    assertThat(preferred.removals).contains(new TestEdge.Removal(head.id, true));
    assertThat(head.listUplink(UplinkMessage.Status.class))
        .allMatch(status -> status.claim() != null);
    assertThat(preferred.listHeadIds()).hasSameElementsAs(headIds);
    network.assertAllSegmentsFull(2);
  }

  @Test
  void shouldStripeGenerationsThatOnlyFirstMovedHeadMissed() {
    List<TestPhone> heads = network.listHeads();
    preferred.running = false;
    long failedAtUs = network.getNowUs();
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(100_000);
    heads.forEach(TestPhone::clearTraffic); // Later stripes come from the backup.
    for (TestPhone head : heads) {
      head.uplinkFilter =
          message ->
              message instanceof UplinkMessage.Status status
                  ? replaceClaim(
                      status, head.id == heads.get(0).id ? failedAtUs : network.getNowUs())
                  : message;
    }
    network.runFor(SECOND_US);

    assertThat(heads.get(0).listDownlink(DownlinkMessage.Stripe.class))
        .anyMatch(stripe -> stripe.live() && stripe.quota() > 0);
  }

  private static UplinkMessage.Status replaceClaim(UplinkMessage.Status status, long stripedAtUs) {
    UplinkMessage.HeadClaim claim = status.claim();
    return new UplinkMessage.Status(
        status.sentAtUs(),
        status.requestedAtUs(),
        status.ticket(),
        status.block(),
        status.streamId(),
        status.batteryPercent(),
        status.headDutyAllowed(),
        status.versions(),
        status.radio(),
        status.playback(),
        new UplinkMessage.HeadClaim(stripedAtUs, 1, claim.position(), claim.headCount(), false));
  }

  @Test
  void shouldReturnWholeClusterToPreferredEdgeWithoutGap() {
    preferred.running = false;
    network.streamSegments(6);
    preferred.running = true;
    network.streamSegments(1);
    assertThat(backup.listClusters()).isEmpty();

    network.streamSegments(2);
    assertThat(preferred.listClusters()).map(EdgeStatus.Cluster::phoneCount).containsExactly(12);
    assertThat(network.listHeads())
        .map(phone -> phone.id)
        .hasSameElementsAs(preferred.listHeadIds());
    network.assertAllSegmentsFull(10);
  }

  @Test
  void shouldKeepHeadsThatReturnToAPausedEdge() {
    List<TestPhone> heads = network.listHeads();
    preferred.running = false;
    network.streamSegments(1);
    preferred.running = true;
    // A paused process reads the messages that were sent meanwhile.
    network.phones.forEach(
        phone ->
            preferred.node.onPhoneMessage(
                network.getNowUs(), phone.id, new UplinkMessage.Leave(1).toBytes()));
    heads.forEach(TestPhone::clearTraffic);
    network.runFor(SECOND_US);

    assertThat(heads).flatMap(head -> head.listDownlink(DownlinkMessage.Dismissal.class)).isEmpty();
    assertThat(preferred.listHeadIds())
        .hasSameElementsAs(heads.stream().map(head -> head.id).toList());
  }

  @Test
  void shouldNotAppointHeadsWhileAppointmentsOfAnotherEdgeAreInFlight() {
    TestNetwork split = new TestNetwork();
    split.runFor(SECOND_US);
    Stream.generate(split::addViewer).limit(4).forEach(phone -> phone.setTowerDelayUs(150_000));
    split.runFor(SECOND_US / 10);
    for (TestPhone phone : Stream.generate(split::addViewer).limit(4).toList()) {
      phone.setTowerDelayUs(150_000);
      phone.receiveTowerMessage(0, new DownlinkMessage.Redirect(1).toBytes());
      phone.uplinkFilter =
          message -> message instanceof UplinkMessage.Ping ? new UplinkMessage.Leave(1) : message;
    }
    split.repeatTask(
        10_000, () -> assertThat(split.edges).anyMatch(edge -> edge.listHeadIds().isEmpty()));
    split.runFor(SECOND_US);

    assertThat(split.edges).allMatch(edge -> !edge.listClusters().isEmpty());
    assertThat(split.listHeads()).isNotEmpty();
  }

  @Test
  void shouldNotAppointHeadsWhileBackupStillHasThem() {
    preferred.running = false;
    network.streamSegments(1);
    preferred.restartNode();
    preferred.running = true;
    network
        .listHeads()
        .forEach(
            head ->
                head.uplinkFilter =
                    message ->
                        message instanceof UplinkMessage.Ping
                            ? new UplinkMessage.Leave(1)
                            : message);
    network.enrolViewers(2);

    assertThat(backup.listHeadIds()).hasSize(5);
    assertThat(preferred.listClusters()).isNotEmpty();
    assertThat(preferred.listHeadIds()).isEmpty();
  }

  @Test
  void shouldNotEnrolPhoneWhoseStatusCrossesItsRedirect() {
    TestPhone member = network.enrolMembers(1).get(0);
    member.downlinkDelayUs = SECOND_US;
    preferred.originConnected = false;
    network.runUntil(() -> preferred.listClusters().isEmpty(), SECOND_US);
    member.sendToEdge(0, member.listUplink(UplinkMessage.Status.class).get(0).toBytes());
    network.runFor(2 * TestNetwork.TOWER_DELAY_US);

    assertThat(preferred.listClusters()).isEmpty();
  }

  @Test
  void shouldLeaveStaleEdgeWithinOneSecondAndReturn() {
    List<Integer> headIds = preferred.listHeadIds();
    preferred.originConnected = false;
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US);
    assertThat(preferred.listClusters()).isEmpty();
    assertThat(backup.listClusters()).map(EdgeStatus.Cluster::phoneCount).containsExactly(12);
    assertThat(backup.listHeadIds()).hasSameElementsAs(headIds);

    network.runFor(SECOND_US);
    preferred.originConnected = true;
    network.streamSegments(2);
    assertThat(backup.listClusters()).isEmpty();
    network.assertAllSegmentsFull(4);
  }

  @Test
  void shouldNotReturnToBackupForAnswersThatWereQueued() {
    preferred.running = false;
    network.streamSegments(1);
    TestPhone head = network.listHeads().get(0);
    backup.running = false;
    head.clearTraffic();
    network.runFor(SECOND_US / 2);
    List<UplinkMessage.Heartbeat> heartbeats = head.listUplink(UplinkMessage.Heartbeat.class);
    long pingedAtUs = head.listUplink(UplinkMessage.Ping.class).get(0).sentAtUs();

    head.receiveTowerMessage(0, createTimeReply(pingedAtUs));
    head.receiveTowerMessage(0, createTimeReply(pingedAtUs));
    head.receiveTowerMessage(1, createTimeReply(heartbeats.get(heartbeats.size() - 1).sentAtUs()));
    network.runFor(SECOND_US);

    assertThat(head.listUplink(UplinkMessage.Leave.class))
        .containsExactly(new UplinkMessage.Leave(0));
  }

  private byte[] createTimeReply(long requestSentAtUs) {
    return new DownlinkMessage.TimeReply(requestSentAtUs, network.getNowUs()).toBytes();
  }

  @Test
  void shouldStayWhileAllEdgesAreStale() {
    network.edges.forEach(edge -> edge.originConnected = false);
    network.runFor(SECOND_US);
    backup.originConnected = true;
    network.runFor(SECOND_US / 5);
    preferred.originConnected = true;
    network.repeatTask(10_000, () -> assertThat(backup.listClusters()).isEmpty());
    network.runFor(2 * SECOND_US);

    assertThat(preferred.removals).isEmpty();
  }

  @Test
  void shouldNotUseBackupAfterOutageOfOwnLink() {
    TestPhone phone = network.listHeads().get(0);
    phone.towerConnected = false;
    network.streamSegments(2);
    assertThat(phone.getStatus().enrolled()).isFalse();

    phone.towerConnected = true;
    network.repeatTask(10_000, () -> assertThat(backup.listClusters()).isEmpty());
    network.streamSegments(1);
    assertThat(phone.getStatus().enrolled()).isTrue();
  }

  @Test
  void shouldSendOnlySparsePingsWhileNoEdgeAnswers() {
    network.edges.forEach(edge -> edge.running = false);
    network.runFor(15 * SECOND_US);
    network.phones.forEach(TestPhone::clearTraffic);
    network.runFor(10 * SECOND_US);

    assertThat(network.phones)
        .allSatisfy(
            phone ->
                assertThat(phone.listUplink(UplinkMessage.class))
                    .hasSizeBetween(2, 100)
                    .hasOnlyElementsOfType(UplinkMessage.Ping.class));
  }

  @Test
  void shouldExtendSilenceTimeoutByOwnInputLag() {
    TestPhone head = network.listHeads().get(0);
    preferred.inputLagUs = SECOND_US;
    head.uplinkFilter = HeartbeatEdits.replaceByPings();
    network.runFor(2 * SECOND_US);
    assertThat(preferred.removals).isEmpty();

    network.runFor(SECOND_US / 2);
    assertThat(preferred.removals).containsExactly(new TestEdge.Removal(head.id, false));
  }

  @Test
  void shouldNotRemoveHeadsAfterOwnPause() {
    network.edges.forEach(edge -> edge.running = false);
    network.runFor(170_000);
    preferred.running = true;
    network.runFor(SECOND_US);

    assertThat(preferred.removals).isEmpty();
  }
}
