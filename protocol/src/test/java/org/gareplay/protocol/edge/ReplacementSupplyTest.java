package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the tower sends when heads are lost, or do not confirm their stripes. */
class ReplacementSupplyTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private List<TestPhone> heads;

  @BeforeEach
  void startStream() {
    network.enrolViewers(12);
    network.streamSegments(2);
    heads = network.listHeads();
    network.phones.forEach(TestPhone::clearTraffic);
  }

  /** After a burst of loss this long, the edge leaves faults of the radio to the standbys. */
  private void addLongLossBurst() {
    network.radioLossShare = 1;
    network.runFor(SECOND_US / 2);
    network.radioLossShare = 0;
    network.runFor(SECOND_US);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStripeToSuccessorOfLostRadioBeforeAnyTakeover(boolean transmitterLost) {
    TestPhone head = heads.get(0);
    head.transmitFilter = frame -> transmitterLost ? null : frame;
    head.receiveFilter = frame -> transmitterLost;
    network.runFor(SECOND_US / 4);
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US / 2);

    assertThat(network.phones)
        .filteredOn(phone -> !heads.contains(phone))
        .flatMap(phone -> phone.listDownlink(DownlinkMessage.Stripe.class))
        .anyMatch(stripe -> stripe.live() && stripe.quota() > 0);
    network.runFor(SECOND_US);
    assertThat(edge.listFailedHeadIds()).containsExactly(head.id);
    assertThat(edge.getCounter("head_takeovers")).isZero();
  }

  @Test
  void shouldNotTakeOverBecauseAFormerHolderReportsNoReceiver() {
    for (int count = 0; count < 10; count++) {
      network.addViewer();
    }
    network.phones.forEach(phone -> phone.setTowerDelayUs(150_000));
    network.streamSegments(3);
    network.listHeads().stream().skip(1).forEach(head -> head.receiveFilter = frame -> false);
    network.streamSegments(1);

    assertThat(edge.getCounter("head_failures_radio")).isEqualTo(4);
    assertThat(edge.getCounter("head_takeovers")).isZero();
  }

  @Test
  void shouldSendStripesAgainThatAnOutageOfAllLinksHasLost() {
    network.phones.forEach(phone -> phone.towerConnected = false);
    network.startLiveSegment();
    network.runFor(SECOND_US / 4);
    network.phones.forEach(phone -> phone.towerConnected = true);
    network.phones.forEach(TestPhone::clearTraffic);
    network.runFor(SECOND_US / 5);

    assertThat(heads)
        .flatMap(head -> head.listDownlink(DownlinkMessage.Stripe.class))
        .anyMatch(stripe -> stripe.quota() > 0 && !stripe.symbols().isEmpty());
  }

  @Test
  void shouldKeepHeadThroughLossBurstOfAnObservedLength() {
    addLongLossBurst();
    heads.get(0).receiveFilter = frame -> false;
    network.runFor(SECOND_US / 2);
    heads.get(0).receiveFilter = frame -> true;
    network.runFor(SECOND_US);

    assertThat(network.listHeads()).isEqualTo(heads);
  }

  @Test
  void shouldStripeToStandInsWhileAllHoldersAreSilent() {
    heads.forEach(head -> head.towerConnected = false);
    network.runFor(SECOND_US / 2);
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US / 2);

    assertThat(edge.listFailedHeadIds()).isEmpty();
    assertThat(network.phones)
        .flatMap(phone -> phone.listDownlink(DownlinkMessage.Stripe.class))
        .anyMatch(stripe -> stripe.live() && !stripe.symbols().isEmpty());
  }

  @Test
  void shouldCopyStripesOfSilentHeadsAfterRepeatedStalls() {
    for (int count = 0; count < 4; count++) {
      heads.forEach(head -> head.stallTower(7 * SECOND_US / 10));
      network.streamSegments(1);
    }
    network.phones.forEach(TestPhone::clearTraffic);
    heads.forEach(head -> head.towerConnected = false);
    network.origin.publishSegment(network.origin.captureSegment());

    network.runFor(7 * SECOND_US / 10);

    assertThat(network.phones)
        .filteredOn(phone -> !heads.contains(phone))
        .flatMap(phone -> phone.listDownlink(DownlinkMessage.Stripe.class))
        .anyMatch(stripe -> stripe.live() && !stripe.symbols().isEmpty());
  }

  @Test
  void shouldHaveSuccessorsBroadcastManifestOfCrashedHeads() {
    heads.forEach(head -> head.running = false);
    TestSegment segment = network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US);

    assertThat(network.phones)
        .flatMap(phone -> phone.listDownlink(DownlinkMessage.RecordDelivery.class))
        .anyMatch(
            delivery ->
                delivery.broadcastCount() > 0
                    && delivery.record().getBody().equals(segment.getManifest()));
  }

  @Test
  void shouldQueueLittleVideoUntilHeadsConfirmIt() {
    heads.forEach(head -> head.uplinkFilter = HeartbeatEdits.removeDownlinkProgress());
    network.origin.publishSegment(
        network.origin.captureSegment(TestOrigin.LIVE_ID, 400_000, false));
    network.runFor(SECOND_US / 4);
    assertThat(network.sumTowerVideoBytes()).isBetween(10_000L, 60_000L);

    heads.forEach(head -> head.uplinkFilter = message -> message);
    network.runFor(7 * SECOND_US / 4);
    network.assertAllSegmentsFull(3);
  }

  /** Each segment is one transmission, at the same phase of the heads' turns. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void shouldGiveNewHeadAShareOfAQuietScene(int position) {
    network.repeatTask(
        100_000,
        () ->
            network.origin.publishSegment(
                network.origin.captureSegment(TestOrigin.LIVE_ID, 400, false)));
    heads.get(position).running = false;
    network.runUntil(() -> network.listHeads().size() == 5, SECOND_US);
    TestPhone successor =
        network.listHeads().stream()
            .filter(phone -> !heads.contains(phone))
            .findFirst()
            .orElseThrow();
    network.phones.forEach(TestPhone::clearTraffic);
    network.runFor(SECOND_US);

    assertThat(successor.getTowerVideoBytes()).isGreaterThan(network.sumTowerVideoBytes() / 15);
  }

  @Test
  void shouldDismissSurplusStandInsOnceOneOfThemServes() {
    addLongLossBurst();
    network.startLiveSegment();
    network.dropStandInAppointments();
    network.phones.stream()
        .filter(phone -> !heads.contains(phone))
        .forEach(
            phone ->
                phone.receiveFilter =
                    frame -> heads.contains(network.phones.get(frame.senderId())));
    heads.get(0).transmitFilter = frame -> null;
    network.runUntil(() -> network.listHeads().size() > 6, SECOND_US);

    network.runUntil(() -> network.listHeads().size() == 5, SECOND_US / 2);
  }

  @Test
  void shouldDiscardQueueOfDismissedHeadWithoutReceiver() {
    addLongLossBurst();
    TestPhone head = heads.get(0);
    head.receiveFilter = frame -> false;
    network.runFor(SECOND_US / 2);
    network.origin.publishSegment(
        network.origin.captureSegment(TestOrigin.LIVE_ID, 400_000, false));
    network.runUntil(() -> head.getTowerVideoBytes() > 0, SECOND_US / 10);
    head.receiveTowerMessage(0, new DownlinkMessage.Dismissal().toBytes());
    head.towerConnected = false;
    head.clearTraffic();
    network.runFor(SECOND_US / 2);

    assertThat(head.listBroadcasts(FrameBody.Data.class)).isEmpty();
  }
}
