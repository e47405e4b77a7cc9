package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.api.Test;

/** Failover when downloader permits, charged batteries or working radios are scarce. */
class ScarceCandidateTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private List<TestPhone> heads;
  private List<TestPhone> members;

  private void startStream(int phoneCount) {
    network.enrolViewers(phoneCount);
    network.streamSegments(1);
    heads = network.listHeads();
    members = network.phones.stream().filter(phone -> !heads.contains(phone)).toList();
    network.phones.forEach(TestPhone::clearTraffic);
  }

  private List<TestPhone> listTransmittingReplacements() {
    return members.stream()
        .filter(
            phone ->
                phone.running
                    && phone.getStatus().head()
                    && !phone.listBroadcasts(FrameBody.Data.class).isEmpty())
        .toList();
  }

  @Test
  void shouldRelayOverheardVideoUntilDownloaderPermitIsFree() {
    startStream(11);
    edge.setCapacity(TestNetwork.RADIO, 100, 14);
    network.startLiveSegment();
    heads.subList(0, 3).forEach(phone -> phone.running = false);
    network.runUntil(() -> listTransmittingReplacements().size() == 3, SECOND_US);
    listTransmittingReplacements().forEach(phone -> phone.running = false);
    network.runFor(SECOND_US / 2);
    assertThat(listTransmittingReplacements())
        .hasSize(3)
        .allMatch(phone -> phone.getTowerVideoBytes() == 0);

    network.runFor(SECOND_US);
    network.streamSegments(2);
    assertThat(listTransmittingReplacements()).anyMatch(phone -> phone.getTowerVideoBytes() > 0);
    network.assertAllSegmentsFull(4);
  }

  @Test
  void shouldStopRecodingWhenStripesReachReplacement() {
    startStream(6);
    network.startLiveSegment();
    TestPhone replacement = members.get(0);
    heads.forEach(phone -> phone.running = false);
    network.runUntil(() -> replacement.getStatus().head(), SECOND_US);
    network.runFor(SECOND_US / 2);
    assertThat(countRecodedFramesOfNextSegment(replacement)).isZero();
  }

  /** Streams a segment, and counts the video frames of {@code head} beyond its stripes. */
  private long countRecodedFramesOfNextSegment(TestPhone head) {
    head.clearTraffic();
    network.streamSegments(1);
    assertThat(head.getTowerVideoBytes()).isPositive();
    return head.listBroadcasts(FrameBody.Data.class).stream()
        .filter(frame -> frame.probe() == null)
        .count();
  }

  @Test
  void shouldUseLowBatteryOnlyBrieflyAfterFailure() {
    startStream(6);
    members.get(0).batteryLevel = 0.05;
    network.runFor(SECOND_US);
    network.startLiveSegment();
    heads.get(0).running = false;
    network.runFor(SECOND_US);
    assertThat(listTransmittingReplacements()).isEqualTo(members);

    network.streamSegments(2);
    assertThat(network.listHeads()).isEqualTo(heads.subList(1, heads.size()));
  }

  @Test
  void shouldHandOverWithoutGapAtLowBattery() {
    startStream(12);
    heads.get(0).batteryLevel = 0.1;
    network.streamSegments(1);
    heads.get(0).clearTraffic();
    network.streamSegments(1);
    assertThat(edge.removals).containsExactly(new TestEdge.Removal(heads.get(0).id, true));
    assertThat(heads.get(0).getTowerVideoBytes()).isZero();
    assertThat(heads.get(0).listBroadcasts(FrameBody.Data.class)).isEmpty();
    network.assertAllSegmentsFull(3);
  }

  @Test
  void shouldPostponeHandoverWhileAnotherHeadLosesItsReceiver() {
    startStream(6);
    network.streamSegments(1);
    network.startLiveSegment();
    heads.get(0).receiveFilter = frame -> false;
    network.runFor(2 * SECOND_US / 5);
    heads.get(1).batteryLevel = 0.1;
    network.runFor(SECOND_US / 3);
    assertThat(edge.listHeadIds()).contains(heads.get(1).id);

    network.runUntil(() -> members.get(0).getStatus().head(), SECOND_US / 4);
  }

  @Test
  void shouldKeepOnlyAudibleHeadWhenFewerHeadsAreAllowed() {
    startStream(3);
    network.streamSegments(1);
    heads.stream().skip(1).forEach(phone -> phone.transmitFilter = frame -> null);
    network.streamSegments(1);
    edge.setCapacity(TestNetwork.RADIO, 100, 4);
    network.streamSegments(1);

    assertThat(edge.removals).noneMatch(removal -> removal.phoneId() == heads.get(0).id);
  }

  @Test
  void shouldAppointNoStandInForFormerHolderThatStallsAfterItsStepDown() {
    startStream(12);
    TestPhone former = heads.get(0);
    network.startLiveSegment();
    former.batteryLevel = 0.1;
    network.runUntil(() -> !edge.listHeadIds().contains(former.id), 3 * SECOND_US);
    network.origin.publishSegment(network.origin.captureSegment());
    network.runUntil(former::isStandby, SECOND_US);
    former.stallTower(SECOND_US - 10_000);
    network.runFor(2 * SECOND_US);

    assertThat(edge.countStandIns()).isZero();
  }

  @Test
  void shouldKeepOneHeadWhenAllBatteriesAreLow() {
    startStream(8);
    network.phones.forEach(phone -> phone.batteryLevel = 0.1);
    network.streamSegments(3);
    assertThat(network.listHeads()).hasSize(1);
    network.assertAllSegmentsFull(4);
  }

  @Test
  void shouldReappointHeadThatMissedItsDismissal() {
    startStream(2);
    network.runFor(30 * SECOND_US);
    heads.get(0).uplinkFilter = HeartbeatEdits.replaceByPings();
    network.runUntil(() -> edge.getCounter("head_failures_silent") > 0, 2 * SECOND_US);
    heads.get(0).uplinkFilter = message -> message;
    heads.get(0).towerConnected = false;
    network.runFor(2 * TestNetwork.TOWER_DELAY_US);
    heads.get(0).towerConnected = true;
    assertThat(edge.listHeadIds()).doesNotContain(heads.get(0).id);
    network.runFor(SECOND_US / 2);
    assertThat(edge.listHeadIds()).contains(heads.get(0).id);
  }

  @Test
  void shouldFindOnlyWorkingRadioAmongStandbys() {
    startStream(12);
    network.startLiveSegment();
    heads.get(0).transmitFilter = frame -> null;
    members.stream().skip(1).forEach(phone -> phone.transmitFilter = frame -> null);
    network.runFor(SECOND_US / 5);
    TestPhone newcomer = network.addViewer();
    newcomer.batteryLevel = 1;
    newcomer.transmitFilter = frame -> null;
    network.runFor(4 * SECOND_US / 5);
    assertThat(listTransmittingReplacements()).containsExactly(members.get(0));
  }

  @Test
  void shouldNotReplaceHeadsInChainOnCongestedTower() {
    startStream(24);
    for (TestPhone phone : network.phones) {
      if (phone != heads.get(0)) {
        phone.uplinkFilter = HeartbeatEdits.removeDownlinkProgress();
      }
    }
    network.runFor(6 * SECOND_US);
    assertThat(edge.getCounter("head_failures_not_delivering")).isZero();
  }

  @Test
  void shouldNotCycleThroughBrokenRadios() {
    startStream(7);
    heads.get(0).transmitFilter = frame -> null;
    members.forEach(phone -> phone.transmitFilter = frame -> null);
    network.streamSegments(3);
    long takeoverCount = edge.countStandIns();
    assertThat(takeoverCount).isPositive();
    network.streamSegments(3);
    assertThat(edge.countStandIns()).isEqualTo(takeoverCount);
    assertThat(edge.listFailedHeadIds()).isEmpty();
  }
}
