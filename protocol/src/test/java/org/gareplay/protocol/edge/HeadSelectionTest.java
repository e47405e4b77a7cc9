package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeadSelectionTest {
  private static final int HEAD_COUNT = DownlinkMessage.HeadAssignment.MAX_HEAD_COUNT;
  private static final int STANDBY_COUNT = DownlinkMessage.HeadAssignment.MAX_STANDBY_COUNT;

  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private List<TestPhone> initialHeads;
  private TestPhone head;

  @BeforeEach
  void startStream() {
    network.enrolViewers(HEAD_COUNT + STANDBY_COUNT + 2);
    network.streamSegments(1);
    initialHeads = network.listHeads();
    head = initialHeads.get(0);
    network.phones.forEach(TestPhone::clearTraffic);
  }

  @Test
  void shouldKeepHealthyHeadsOnLossyRadio() {
    network.radioLossShare = 0.3;
    network.streamSegments(5);

    assertThat(network.listHeads()).hasSize(HEAD_COUNT).isEqualTo(initialHeads);
    assertThat(initialHeads).map(phone -> phone.id).hasSameElementsAs(edge.listHeadIds());
    assertThat(edge.removals).isEmpty();
  }

  static Stream<Arguments> listFaults() {
    return Stream.of(
        createCase("crash", phone -> phone.running = false),
        createCase("no tower link", phone -> phone.towerConnected = false),
        createCase("no transmitter", phone -> phone.transmitFilter = frame -> null),
        createCase("no receiver", phone -> phone.receiveFilter = frame -> false),
        createCase("slow", phone -> phone.uplinkFilter = HeartbeatEdits.removeDownlinkProgress()));
  }

  @ParameterizedTest(name = "{index}: {0}")
  @MethodSource("listFaults")
  void shouldHaveReplacementTransmittingWithinOneSecond(String kind, Consumer<TestPhone> fault) {
    network.origin.publishSegment(network.origin.captureSegment());
    fault.accept(head);
    network.runFor(SECOND_US);

    assertThat(countTransmittingReplacements()).isOne();

    // Only silence that outlasts a stall of the tower ends the term.
    network.runFor(SECOND_US / 4);
    assertThat(edge.removals).as(kind).containsExactly(new TestEdge.Removal(head.id, false));
  }

  @ParameterizedTest
  @ValueSource(longs = {300_000, 600_000, 900_000, SECOND_US})
  void shouldKeepHeadThroughStallOfItsTowerLink(long stallUs) {
    network.startLiveSegment();
    head.stallTower(stallUs);
    network.runFor(890_000);
    assertThat(countTransmittingReplacements()).isEqualTo(stallUs < 900_000 ? 0 : 1);

    network.runFor(SECOND_US);
    assertThat(network.listHeads()).isEqualTo(initialHeads);
    assertThat(edge.removals).noneMatch(removal -> removal.phoneId() == head.id);
    network.assertAllSegmentsFull(2);
  }

  @Test
  void shouldStartAnotherHeadForOneThatCrashesBesideItsStandIn() {
    network.startLiveSegment();
    head.stallTower(SECOND_US);
    network.runUntil(() -> countTransmittingReplacements() == 1, SECOND_US);
    network.runFor(SECOND_US / 10);
    List<TestPhone> earlier = network.listHeads();
    head.running = false;

    network.runUntil(() -> !earlier.containsAll(network.listHeads()), SECOND_US);
  }

  @Test
  void shouldStartAnotherHeadForOneThatCrashesBeforeItsNextFrameAfterItsStandInHasStarted() {
    network.startLiveSegment();
    head.stallTower(SECOND_US);
    network.runUntil(() -> network.listHeads().size() > HEAD_COUNT, SECOND_US);
    List<TestPhone> earlier = network.listHeads();
    head.running = false;

    network.runUntil(() -> !earlier.containsAll(network.listHeads()), SECOND_US);
  }

  @Test
  void shouldStartAnotherHeadForStandInThatCrashesBeforeItsDismissal() {
    network.startLiveSegment();
    head.stallTower(SECOND_US);
    network.runFor(SECOND_US);
    List<TestPhone> earlier = network.listHeads();
    assertThat(earlier).hasSize(HEAD_COUNT + 1);
    earlier.stream()
        .filter(phone -> !initialHeads.contains(phone))
        .forEach(phone -> phone.running = false);

    network.runUntil(() -> !earlier.containsAll(network.listHeads()), SECOND_US);
    network.runFor(SECOND_US / 2);
    assertThat(network.listHeads()).containsAll(initialHeads).hasSize(HEAD_COUNT + 1);
    network.runFor(3 * SECOND_US);
    assertThat(network.listHeads()).containsExactlyInAnyOrderElementsOf(initialHeads);
  }

  @Test
  void shouldKeepOnlyHeadWithWorkingRadio() {
    network.phones.stream()
        .filter(phone -> phone != head)
        .forEach(phone -> phone.transmitFilter = frame -> null);
    network.streamSegments(5);

    assertThat(edge.listHeadIds()).contains(head.id);
    assertThat(edge.listFailedHeadIds()).doesNotContain(head.id);
  }

  @Test
  void shouldReplaceHeadsThatAllWithholdVideo() {
    initialHeads.forEach(
        phone ->
            phone.transmitFilter = frame -> frame.body() instanceof FrameBody.Data ? null : frame);
    network.streamSegments(1);

    assertThat(network.listHeads()).isNotEmpty().doesNotContainAnyElementsOf(initialHeads);
  }

  @Test
  void shouldReplaceHeadThatWithholdsVideoWithinTwoSeconds() {
    head.transmitFilter = frame -> frame.body() instanceof FrameBody.Data ? null : frame;
    network.streamSegments(1);

    assertThat(edge.removals).containsExactly(new TestEdge.Removal(head.id, false));
    assertThat(countTransmittingReplacements()).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 200_000, 400_000})
  void shouldKeepHeadsWhenTowerDelayRises(long delayUs) {
    network.phones.forEach(phone -> phone.setTowerDelayUs(delayUs));
    network.streamSegments(4);

    assertThat(edge.removals).isEmpty();
    network.assertAllSegmentsFull(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, HEAD_COUNT})
  void shouldMeetDeadlineWhenHeadsCrashWithTheirStripes(int crashCount) {
    network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 300_000, false));
    initialHeads.subList(0, crashCount).forEach(phone -> phone.running = false);
    network.runFor(SECOND_US);
    assertThat(countTransmittingReplacements()).isEqualTo(crashCount);

    network.runFor(SECOND_US);
    network.assertAllSegmentsFull(2);
  }

  @Test
  void shouldRecruitMembersWhenHeadsAndStandbysCrashTogether() {
    network.runFor(SECOND_US);
    List<TestPhone> standbys = listStandbys();
    assertThat(standbys).isNotEmpty();
    network.startLiveSegment();
    Stream.concat(initialHeads.stream(), standbys.stream()).forEach(phone -> phone.running = false);
    network.runFor(SECOND_US);

    assertThat(countTransmittingReplacements()).isPositive();
  }

  @Test
  void shouldNotSpendLastDownloaderPermitsOnDeadStandbys() {
    edge.setCapacity(TestNetwork.RADIO, 100, 3 * HEAD_COUNT);
    network.runFor(SECOND_US);
    List<TestPhone> standbys = listStandbys();
    assertThat(standbys).hasSize(STANDBY_COUNT);
    network.startLiveSegment();
    Stream.concat(initialHeads.stream(), standbys.stream()).forEach(phone -> phone.running = false);
    network.runFor(SECOND_US);

    assertThat(countTransmittingReplacements()).isEqualTo(2);
    assertThat(edge.removals).hasSize(HEAD_COUNT);
  }

  static Stream<Arguments> listRadioFaults() {
    return Stream.of(
        createCase("no transmitter", phone -> phone.transmitFilter = frame -> null),
        createCase("no receiver", phone -> phone.receiveFilter = frame -> false));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listRadioFaults")
  void shouldAppointOnlyCandidateWithWorkingRadio(String name, Consumer<TestPhone> fault) {
    network.streamSegments(2);
    TestPhone expected =
        listMembers().stream()
            .filter(phone -> !listStandbys().contains(phone))
            .findAny()
            .orElseThrow();
    network.startLiveSegment();
    listMembers().stream().filter(phone -> phone != expected).forEach(fault);
    fault.accept(head);
    network.runFor(SECOND_US);

    assertThat(expected.listBroadcasts(FrameBody.Data.class)).as(name).isNotEmpty();

    network.runFor(SECOND_US / 2);
    assertThat(edge.listHeadIds()).contains(expected.id);
    // A standby that only transmits is better than the head, and may hold the position meanwhile.
    assertThat(edge.listFailedHeadIds()).startsWith(head.id).hasSizeLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 200_000})
  void shouldNotReappointHeadThatLostReceiverBeforeHandover(long reviewPhaseUs) {
    listMembers().forEach(phone -> phone.batteryLevel = 1);
    network.runFor(15 * SECOND_US + reviewPhaseUs);
    head.receiveFilter = frame -> false;
    network.runFor(230_000);
    lowerHeadScore();
    network.runFor(SECOND_US);
    assertThat(edge.removals).map(TestEdge.Removal::phoneId).containsExactly(head.id);

    head.batteryLevel = 1;
    network.runFor(SECOND_US);
    network.listHeads().forEach(phone -> phone.running = false);
    network.runFor(SECOND_US);
    assertThat(edge.listHeadIds()).hasSize(HEAD_COUNT).doesNotContain(head.id);
  }

  @Test
  void shouldRotateOnlyWhilePermitsForFailuresRemain() {
    listMembers().forEach(phone -> phone.batteryLevel = 1);
    network.runFor(15 * SECOND_US);
    edge.setCapacity(TestNetwork.RADIO, 100, 14);
    initialHeads.subList(1, 4).forEach(phone -> phone.running = false);
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(300_000);
    lowerHeadScore();
    network.runFor(3 * SECOND_US / 4);
    assertThat(edge.listHeadIds()).contains(head.id);

    network.runFor(SECOND_US);
    network.streamSegments(2);
    assertThat(edge.removals).contains(new TestEdge.Removal(head.id, true));
  }

  @Test
  void shouldPostponeRotationAfterVideoHasStopped() {
    listMembers().forEach(phone -> phone.batteryLevel = 1);
    network.runFor(15 * SECOND_US);
    network.startLiveSegment();
    network.runFor(SECOND_US / 5);

    lowerHeadScore();
    network.runFor(SECOND_US);
    assertThat(edge.listHeadIds()).contains(head.id);

    network.streamSegments(2);
    assertThat(edge.removals).containsExactly(new TestEdge.Removal(head.id, true));
  }

  private void lowerHeadScore() {
    head.batteryLevel = 0.21;
    head.receiveTowerMessage(0, new DownlinkMessage.StatusRequest(network.getNowUs()).toBytes());
  }

  @Test
  void shouldKeepHealthyHeadWhosePeersReceiveNothing() {
    initialHeads.stream().skip(1).forEach(phone -> phone.receiveFilter = frame -> false);
    network.runFor(SECOND_US);

    assertThat(edge.listFailedHeadIds()).hasSize(HEAD_COUNT - 1).doesNotContain(head.id);
  }

  @Test
  void shouldBackOffOnJammedChannel() {
    network.radioLossShare = 1;
    network.runFor(10 * SECOND_US);
    int earlyCount = edge.listFailedHeadIds().size();
    network.phones.forEach(TestPhone::clearTraffic);
    network.runFor(10 * SECOND_US);

    assertThat(earlyCount).isLessThanOrEqualTo(3 * HEAD_COUNT);
    assertThat(edge.listFailedHeadIds()).hasSizeLessThanOrEqualTo(earlyCount + HEAD_COUNT);
    assertThat(network.listBroadcasts(FrameBody.ServiceReport.class))
        .hasSizeLessThan(10 * (HEAD_COUNT + STANDBY_COUNT));
  }

  @Test
  void shouldRemoveHeadImmediatelyWhenConnectionCloses() {
    edge.node.onPhoneDisconnected(network.getNowUs(), head.id);

    assertThat(edge.removals).containsExactly(new TestEdge.Removal(head.id, false));
    assertThat(edge.listHeadIds()).doesNotContain(head.id);
  }

  @Test
  void shouldRemoveOnlyThePollutingHead() {
    streamWithPollutingHead();

    assertThat(edge.getCounter("head_failures_polluting")).isOne();
    assertThat(edge.removals).containsExactly(new TestEdge.Removal(head.id, false));
  }

  @Test
  void shouldNotRemoveAndReappointPollutingHeadWithoutReplacement() {
    listMembers().forEach(phone -> phone.running = false);
    streamWithPollutingHead();

    assertThat(initialHeads.get(1).listUplink(UplinkMessage.Heartbeat.class))
        .anyMatch(heartbeat -> heartbeat.polluterId() == head.id);
    assertThat(edge.removals).isEmpty();
  }

  private void streamWithPollutingHead() {
    SplittableRandom random = new SplittableRandom(1);
    head.transmitFilter =
        frame -> {
          if (frame.body() instanceof FrameBody.Data data) {
            ByteBuffer.wrap(data.bytes())
                .putLong(
                    data.offset() + data.length() - Long.BYTES - random.nextInt(500),
                    random.nextLong());
          }
          return frame;
        };
    for (int count = 0; count < 8; count++) {
      network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 200_000, false));
      network.runFor(SEGMENT_US);
    }
  }

  @Test
  void shouldNotRemoveHeadOnSingleAccusation() {
    head.uplinkFilter = HeartbeatEdits.accusePhone(initialHeads.get(1).id);
    network.streamSegments(2);

    assertThat(edge.removals).isEmpty();
  }

  static Stream<Arguments> listDutyLimits() {
    return Stream.of(
        createCase("declined", phone -> phone.setDutyLimits(TestPhone.NO_HEAD_DUTY)),
        createCase(
            "battery",
            phone -> {
              phone.setDutyLimits(new DutyLimits(true, 0.15, Long.MAX_VALUE));
              phone.batteryLevel = 0.1;
            }),
        createCase("mobile data", phone -> phone.setDutyLimits(new DutyLimits(true, 0, 100))));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listDutyLimits")
  void shouldHandOverWithoutGapAtDutyLimit(String name, Consumer<TestPhone> limit) {
    limit.accept(head);
    network.streamSegments(1);
    head.clearTraffic();
    network.streamSegments(1);

    assertThat(edge.removals).as(name).containsExactly(new TestEdge.Removal(head.id, true));
    assertThat(network.listHeads()).hasSize(HEAD_COUNT).doesNotContain(head);
    assertThat(head.getTowerVideoBytes()).isZero();
    assertThat(head.listBroadcasts(FrameBody.Data.class)).isEmpty();
    network.assertAllSegmentsFull(3);
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listDutyLimits")
  void shouldRespectDutyLimitEvenWithoutOtherCandidates(String name, Consumer<TestPhone> limit) {
    network.phones.forEach(limit);
    network.streamSegments(2);

    assertThat(network.listHeads()).as(name).isEmpty();
    assertThat(edge.listHeadIds()).isEmpty();
  }

  @Test
  void shouldRotateDutyWithoutGap() {
    network.streamSegments(60);

    assertThat(edge.removals).hasSizeBetween(1, 4 * HEAD_COUNT).allMatch(TestEdge.Removal::planned);
    network.assertAllSegmentsFull(61);
  }

  private static Arguments createCase(String name, Consumer<TestPhone> change) {
    return arguments(name, change);
  }

  @Test
  void shouldNotFindHeadsSlowBesideNewHeadWithoutQueue() {
    network.phones.forEach(phone -> phone.downlinkDelayUs = 700_000);
    network.runFor(3 * SECOND_US);
    network.phones.stream()
        .filter(phone -> !phone.getStatus().head())
        .forEach(phone -> phone.downlinkDelayUs = TestNetwork.TOWER_DELAY_US);
    network.listHeads().get(0).running = false;

    network.runFor(3 * SECOND_US / 2);

    assertThat(network.edges)
        .anyMatch(edge -> edge.getCounter("head_failures_silent") > 0)
        .allMatch(edge -> edge.getCounter("head_failures_not_delivering") == 0);
  }

  @Test
  void shouldSendNoSymbolsToHeadThatLagsBehindItsPeers() {
    head.downlinkDelayUs = 3 * SECOND_US;
    network.runFor(480_000);
    assertThat(edge.listHeadIds()).contains(head.id);
    head.clearTraffic();
    network.startLiveSegment();
    network.runFor(4 * SECOND_US);

    assertThat(head.listDownlink(DownlinkMessage.Stripe.class))
        .noneMatch(stripe -> stripe.live() && !stripe.symbols().isEmpty());
  }

  private List<TestPhone> listStandbys() {
    return head.getAssignment().standbyIds().stream().map(network.phones::get).toList();
  }

  private List<TestPhone> listMembers() {
    return network.phones.stream().filter(phone -> !initialHeads.contains(phone)).toList();
  }

  private long countTransmittingReplacements() {
    return network.listHeads().stream()
        .filter(
            phone ->
                !initialHeads.contains(phone)
                    && !phone.listBroadcasts(FrameBody.Data.class).isEmpty())
        .count();
  }
}
