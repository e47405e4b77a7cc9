package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that hit a stand-in, a head beside its stand-in, or a head that returns. */
class LostStandInTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);

  /** Returns the only head of a cluster of {@code phoneCount} phones that is relaying a segment. */
  private TestPhone startLoneHead(int phoneCount) {
    return startLoneHead(phoneCount, TestNetwork.TOWER_DELAY_US);
  }

  private TestPhone startLoneHead(int phoneCount, long towerDelayUs) {
    edge.setCapacity(TestNetwork.RADIO, 100, 4);
    network.enrolViewers(phoneCount).forEach(phone -> phone.setTowerDelayUs(towerDelayUs));
    network.streamSegments(1);
    network.startLiveSegment();
    assertThat(network.listHeads()).hasSize(1);
    return network.listHeads().get(0);
  }

  /** Stalls the link of {@code head} until a stand-in transmits beside it, and returns both. */
  private List<TestPhone> startStandIn(TestPhone head) {
    head.stallTower(SECOND_US - 50_000);
    network.runFor(SECOND_US - 50_000);
    assertThat(network.listHeads()).hasSize(2);
    return network.listHeads();
  }

  private static boolean hasAssignment(TestPhone phone) {
    return !phone.listDownlink(DownlinkMessage.HeadAssignment.class).isEmpty();
  }

  private long countNewHeads(List<TestPhone> earlier) {
    return network.listHeads().stream().filter(phone -> !earlier.contains(phone)).count();
  }

  static Stream<Arguments> listFaults() {
    Consumer<TestPhone> crash = phone -> phone.running = false;
    Consumer<TestPhone> cutTower = phone -> phone.towerConnected = false;
    Consumer<TestPhone> cutTransmitter = phone -> phone.transmitFilter = frame -> null;
    Consumer<TestPhone> cutReceiver = phone -> phone.receiveFilter = frame -> false;
    return Stream.of(
        arguments("crash", crash),
        arguments("no tower link", cutTower),
        arguments("no transmitter", cutTransmitter),
        arguments("no receiver", cutReceiver));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listFaults")
  void shouldReplaceBothHeadAndStandIn(String name, Consumer<TestPhone> fault) {
    List<TestPhone> lost = startStandIn(startLoneHead(6));
    network.runFor(TestNetwork.TOWER_DELAY_US);
    lost.forEach(fault);

    network.runUntil(() -> countNewHeads(lost) == 2, SECOND_US);
  }

  @Test
  @ExpectedToFail(
      "The edge cannot tell an outage of 200 ms from a burst of loss or an idle channel.")
  void shouldReplaceStandInWhoseReceiverFailsBrieflyAsItIsDismissed() {
    TestPhone head = startLoneHead(6);
    List<TestPhone> senders = new ArrayList<>(startStandIn(head));
    senders.remove(head);
    network.runUntil(() -> !edge.removals.isEmpty(), 3 * SECOND_US);
    senders.get(0).receiveFilter = frame -> false;
    network.runFor(200_000);
    senders.get(0).receiveFilter = frame -> true;
    assertThat(network.listHeads()).containsExactly(head);

    network.runUntil(() -> network.listHeads().size() == 2, SECOND_US - 200_000);
    network.runUntil(() -> network.listHeads().size() == 1, 3 * SECOND_US);
  }

  @Test
  void shouldReplaceBothHeadAndStandInOverSlowLink() {
    TestPhone head = startLoneHead(6);
    List<TestPhone> lost = startStandIn(head);
    network.phones.forEach(phone -> phone.setTowerDelayUs(300_000));
    lost.forEach(phone -> phone.receiveFilter = frame -> false);

    network.runUntil(() -> countNewHeads(lost) == 2, SECOND_US);
  }

  @Test
  void shouldReplaceStandInWhenCandidatesReturnMuchLater() {
    List<TestPhone> lost = startStandIn(startLoneHead(6));
    network.phones.forEach(phone -> phone.running = false);
    network.runFor(6 * SECOND_US);
    network.phones.stream()
        .filter(phone -> !lost.contains(phone))
        .forEach(TestPhone::restartProcess);
    network.phones.forEach(phone -> phone.running = !lost.contains(phone));

    network.runUntil(() -> countNewHeads(lost) == 2, SECOND_US);
  }

  @Test
  void shouldReplaceStandInAfterAllSessionsHaveTimedOut() {
    startStandIn(startLoneHead(6));
    network.phones.forEach(phone -> phone.running = false);
    network.runUntil(() -> edge.listClusters().isEmpty(), 40 * SECOND_US);
    network.phones.forEach(phone -> phone.running = true);
    network.phones.forEach(TestPhone::restartProcess);

    network.runUntil(() -> network.listHeads().size() == 2, SECOND_US);
    network.runFor(4 * SECOND_US);
    assertThat(network.listHeads()).hasSize(1);
  }

  @Test
  void shouldReplaceAppointedStandInWhoseReceiverFailedJustBefore() {
    TestPhone head = startLoneHead(6);
    List<TestPhone> earlier = startStandIn(head);
    network.runFor(TestNetwork.TOWER_DELAY_US);
    earlier.stream().filter(phone -> phone != head).forEach(phone -> phone.running = false);
    network.runFor(SECOND_US / 4);
    network.phones.stream()
        .filter(phone -> phone != head)
        .forEach(phone -> phone.receiveFilter = frame -> false);
    network.runUntil(() -> edge.countStandIns() == 2, SECOND_US);
    network.runFor(2 * TestNetwork.TOWER_DELAY_US);
    network.phones.stream()
        .filter(phone -> !phone.getStatus().head())
        .forEach(phone -> phone.receiveFilter = frame -> true);

    network.runUntil(() -> edge.countStandIns() == 3, SECOND_US);
  }

  @Test
  void shouldLetStalledStandbyTakeOverFromHeadWithoutReceiver() {
    TestPhone head = startLoneHead(2);
    head.receiveFilter = frame -> false;
    network.runFor(SECOND_US / 4);
    network.phones.stream()
        .filter(phone -> phone != head)
        .forEach(phone -> phone.stallTower(SECOND_US - 50_000));

    network.runUntil(() -> countNewHeads(List.of(head)) > 0, 3 * SECOND_US / 4);
  }

  @Test
  void shouldReplaceHeadThatWasAppointedWithoutReceiver() {
    TestPhone head = startLoneHead(2);
    TestPhone successor = network.phones.get(1 - head.id);
    successor.receiveFilter = frame -> false;
    network.runFor(3 * SECOND_US);
    head.running = false;
    network.runUntil(() -> edge.listHeadIds().contains(successor.id), 3 * SECOND_US);
    network.runFor(SECOND_US);
    TestPhone newcomer = network.addViewer();

    network.runUntil(() -> newcomer.getStatus().head(), SECOND_US);
  }

  @Test
  void shouldReplaceSuccessorThatCrashesBeforeItsFirstFrameOfHandover() {
    List<TestPhone> members = new ArrayList<>(network.enrolViewers(12));
    network.streamSegments(1);
    network.startLiveSegment();
    List<TestPhone> heads = network.listHeads();
    members.removeAll(heads);
    members.forEach(phone -> phone.transmitFilter = frame -> null);
    heads.get(0).batteryLevel = 0.1;
    network.runUntil(() -> countNewHeads(heads) == 1, SECOND_US);
    members.forEach(phone -> phone.running = !phone.getStatus().head());
    members.forEach(phone -> phone.transmitFilter = frame -> frame);
    heads.get(0).batteryLevel = 1;

    network.runUntil(() -> countNewHeads(heads) == 1, SECOND_US);
  }

  @Test
  void shouldAppointNoStandInForOneThatLeavesInGoodHealth() {
    TestPhone head = startLoneHead(6);
    startStandIn(head);
    network.runFor(4 * SECOND_US);

    assertThat(edge.countStandIns()).isOne();
    assertThat(network.listHeads()).containsExactly(head);
  }

  @Test
  void shouldAppointNoStandInForFormerHeadIfAllReportsStopAfterItsHandover() {
    TestPhone head = startLoneHead(6);
    head.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    network.runUntil(() -> !edge.removals.isEmpty(), 4 * SECOND_US);
    network.phones.forEach(phone -> phone.towerConnected = false);
    network.runFor(2 * SECOND_US);
    network.phones.forEach(phone -> phone.towerConnected = true);
    network.runFor(2 * SECOND_US);

    assertThat(edge.countStandIns()).isZero();
  }

  @Test
  void shouldMarkHeadAsSuspectWhenOnlyHeartbeatsShowLostReceiver() {
    TestPhone head = startLoneHead(3);
    head.transmitFilter = frame -> frame.body() instanceof FrameBody.ServiceReport ? null : frame;
    head.receiveFilter = frame -> false;

    network.runUntil(() -> countNewHeads(List.of(head)) > 0, SECOND_US);
  }

  @Test
  void shouldReportLostReceiverToStandbysOneRoundTripBeforeExpiry() {
    TestPhone head = startLoneHead(3, 200_000);
    head.transmitFilter = frame -> frame.body() instanceof FrameBody.ServiceReport ? null : frame;
    head.receiveFromMember(new FrameBody.ServiceReport(-1, false, List.of()));
    head.receiveFilter = frame -> false;

    network.runUntil(() -> countNewHeads(List.of(head)) > 0, SECOND_US);
  }

  @Test
  void shouldReplaceStandInThatRestartsBeforeItsSilenceShows() {
    TestPhone head = startLoneHead(6);
    List<TestPhone> earlier = startStandIn(head);
    earlier.stream().filter(phone -> phone != head).forEach(TestPhone::restartProcess);

    assertThat(network.listHeads()).containsExactly(head);

    network.runUntil(() -> network.listHeads().size() == 2, SECOND_US / 2);
    network.runFor(SECOND_US / 2);
    assertThat(network.listHeads()).hasSize(2);
  }

  @Test
  void shouldKeepHolderWhoseTransmitterReturnsJustAfterItsStandIns() {
    TestPhone head = startLoneHead(2);
    network.phones.forEach(phone -> phone.transmitFilter = frame -> null);
    network.runUntil(() -> network.listHeads().size() == 2, 2 * SECOND_US);
    network.runFor(SECOND_US + SECOND_US / 5);
    network.phones.stream()
        .filter(phone -> phone != head)
        .forEach(phone -> phone.transmitFilter = frame -> frame);
    network.runFor(80_000);
    head.transmitFilter = frame -> frame;
    network.runFor(SECOND_US);

    assertThat(edge.listFailedHeadIds()).isEmpty();
  }

  @Test
  void shouldStartTwoSendersWhenAppointmentsCrossOwnStarts() {
    network.enrolViewers(12).forEach(phone -> phone.setTowerDelayUs(300_000));
    network.streamSegments(2);
    network.startLiveSegment();
    List<TestPhone> earlier = network.listHeads();
    earlier.subList(0, 2).forEach(phone -> phone.transmitFilter = frame -> null);

    network.runUntil(() -> countNewHeads(earlier) >= 2, SECOND_US);
    network.runFor(SECOND_US / 2);
    assertThat(edge.getCounter("head_stand_ins")).isPositive();
    assertThat(network.phones).anyMatch(phone -> phone.ownStartCount > 0);
    network.runFor(3 * SECOND_US);
    assertThat(network.listHeads()).hasSize(5).doesNotContainAnyElementsOf(earlier.subList(0, 2));
  }

  @Test
  void shouldKeepMembersSilentBesideAppointedStandIn() {
    TestPhone head = startLoneHead(30);
    List<Integer> listedIds = head.getAssignment().standbyIds();
    head.transmitFilter = frame -> null;

    for (int step = 0; step < 150; step++) {
      network.runFor(10_000);
      assertThat(network.listHeads())
          .allMatch(phone -> phone == head || listedIds.contains(phone.id));
    }
    assertThat(countNewHeads(List.of(head))).isOne();
  }

  @Test
  void shouldKeepRecruitedMembersSilentBesideAudibleStandIn() {
    TestPhone head = startLoneHead(30);
    network.dropStandInAppointments();
    List<Integer> listedIds = head.getAssignment().standbyIds();
    for (TestPhone phone : network.phones) {
      phone.receiveFilter =
          frame ->
              listedIds.contains(phone.id) || !(frame.body() instanceof FrameBody.ServiceReport);
    }
    head.transmitFilter = frame -> null;
    network.runUntil(
        () -> network.phones.stream().allMatch(LostStandInTest::hasAssignment), SECOND_US);
    network.phones.forEach(phone -> phone.downlinkDelayUs = 300_000);

    network.runUntil(() -> countNewHeads(List.of(head)) > 0, SECOND_US / 4);
    for (int step = 0; step < 50; step++) {
      network.runFor(10_000);
      assertThat(network.listHeads())
          .allMatch(phone -> phone == head || listedIds.contains(phone.id));
    }
  }

  @Test
  void shouldTimeImpairmentFromFirstOfTwoOverlappingFaults() {
    TestPhone head = startLoneHead(3);
    head.receiveFilter = frame -> false;
    network.runFor(SECOND_US / 4);
    head.towerConnected = false;
    network.runFor(SECOND_US / 4);
    head.receiveFilter = frame -> true;

    network.runUntil(() -> countNewHeads(List.of(head)) > 0, SECOND_US / 2);
  }

  @Test
  void shouldRelayStripesThroughMuteHeadOnItsReturn() {
    network.enrolViewers(2);
    network.streamSegments(2);
    TestPhone head = network.listHeads().get(0);

    head.transmitFilter = frame -> null;
    network.streamSegments(1);
    head.clearTraffic();
    head.transmitFilter = frame -> frame;
    network.startLiveSegment();
    network.runFor(SECOND_US / 2);

    assertThat(head.listBroadcasts(FrameBody.Data.class)).anyMatch(frame -> frame.probe() != null);
    assertThat(edge.listFailedHeadIds()).isEmpty();
  }
}
