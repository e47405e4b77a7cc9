package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;
import static org.gareplay.protocol.testing.TestOrigin.UPLOAD_ID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.DutyLimits;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The radio is dead, so every phone asks the tower for every segment. */
class TowerBudgetTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);

  @BeforeEach
  void disableRadio() {
    network.radioLossShare = 1;
  }

  @Test
  void shouldServeFewPhonesDirectly() {
    network.enrolMembers(3);
    streamSegments(3, 12_000);

    network.assertAllSegmentsFull(3);
  }

  @Test
  void shouldKeepDownloadersOfEachSecondWithinLimit() {
    int downloaderLimit = 20;
    edge.setCapacity(TestNetwork.RADIO, 100, downloaderLimit);
    network.enrolViewers(60);
    Map<Integer, Long> downloadTimesUs = new HashMap<>();
    List<Integer> downloaderCounts = new ArrayList<>();
    network.repeatTask(
        10_000,
        () -> {
          network.phones.stream()
              .filter(phone -> phone.getTowerVideoBytes() > 0)
              .forEach(phone -> downloadTimesUs.put(phone.id, network.getNowUs()));
          network.phones.forEach(TestPhone::clearTraffic);
          downloadTimesUs.values().removeIf(timeUs -> network.getNowUs() - timeUs >= SECOND_US);
          downloaderCounts.add(downloadTimesUs.size());
        });
    streamSegments(5, 12_000);

    assertThat(Collections.max(downloaderCounts)).isBetween(downloaderLimit / 2, downloaderLimit);
    assertThat(edge.getCounter("direct_downloads_refused")).isPositive();
    assertThat(network.phones)
        .allSatisfy(
            phone ->
                assertThat(phone.playouts)
                    .map(TestPhone.Playout::segment)
                    .containsExactly(0, 1, 2, 3, 4));
  }

  @Test
  void shouldAdmitRecoveryWhileLiveDownloadsCompeteForPermits() {
    edge.setCapacity(TestNetwork.RADIO, 100, 8);
    network.origin.format = new StreamFormat(200, 200, List.of(4000));
    network.origin.publishDirectory(false);
    network.enrolMembers(40);
    network.streamSegments(20);
    TestPhone returning = network.addPhone(network.createConfig(0, 16 << 20));
    returning.setDutyLimits(TestPhone.NO_HEAD_DUTY);
    network.repeatTask(
        200_000, () -> network.origin.publishSegment(network.origin.captureSegment()));
    network.runFor(4 * SECOND_US);

    returning.requestSegments(0, 19);
    network.runFor(10 * SECOND_US);

    assertThat(returning.fetchedSegments).hasSize(20);
  }

  @Test
  void shouldKeepBytesWithinSectorBandwidthAndPreferKeyLayers() {
    edge.setCapacity(TestNetwork.RADIO, 4, 1000);
    network.enrolMembers(20);
    streamSegments(5, 160_000);

    List<Outcome> outcomes =
        network.phones.stream().flatMap(phone -> phone.listOutcomes().stream()).toList();
    // The demand is 16 MB; 4 Mbit/s carries 5 MB in these 10 s.
    assertThat(network.sumTowerVideoBytes()).isBetween(500_000L, 5_000_000L);
    assertThat(Collections.frequency(outcomes, Outcome.KEY_ONLY))
        .isGreaterThan(3 * Collections.frequency(outcomes, Outcome.FULL));
  }

  @Test
  void shouldServeOnlyHeadsWhileNoOptionalPermitIsFree() {
    network.radioLossShare = 0;
    // Of 2.25 usable permits the head holds one, and a second would reach into the reserved sixth.
    edge.setCapacity(TestNetwork.RADIO, 100, 3);
    TestPhone member = network.addMember();
    network.enrolViewers(6);
    TestSegment segment = network.streamSegments(3).get(2);
    assertThat(network.listHeads()).hasSize(1);
    TestPhone head = network.listHeads().get(0);
    network.phones.forEach(TestPhone::clearTraffic);

    for (TestPhone phone : List.of(member, head)) {
      phone.sendToEdge(
          0,
          new UplinkMessage.SymbolRequest(
                  segment.getManifest().segment(),
                  List.of(new Deficit(segment.getGeneration(0).id(), 1)))
              .toBytes());
    }
    network.runFor(SECOND_US / 4);

    assertThat(head.getTowerVideoBytes()).isPositive();
    assertThat(member.getTowerVideoBytes()).isZero();
  }

  @Test
  void shouldNotLetOnePhoneExhaustBudget() {
    List<TestPhone> phones = network.enrolMembers(2);
    TestSegment upload = network.origin.captureSegment(UPLOAD_ID, 80_000, false);
    byte[] request =
        new UplinkMessage.SymbolRequest(
                upload.getManifest().segment(),
                List.of(new Deficit(upload.getGeneration(0).id(), 0xffff)))
            .toBytes();
    network.repeatTask(
        20_000,
        () -> {
          phones
              .get(0)
              .sendToEdge(0, phones.get(0).listUplink(UplinkMessage.Status.class).get(0).toBytes());
          phones.get(0).sendToEdge(0, request);
        });
    network.runFor(20 * SECOND_US);
    streamSegments(3, 80_000);

    assertThat(phones.get(0).getTowerVideoBytes()).isGreaterThan(1_000_000);
    assertThat(phones.get(1).listOutcomes()).hasSize(3).containsOnly(Outcome.FULL);
  }

  @ParameterizedTest
  @CsvSource({"false, SKIPPED", "true, FULL"})
  void shouldCountMobileDataAcrossRestartsWithinOneMatch(boolean nextMatch, Outcome expected) {
    TestPhone phone = network.enrolMembers(1).get(0);
    DutyLimits limits = new DutyLimits(false, 0, 60_000);
    phone.setDutyLimits(limits);
    network.streamSegments(8);
    assertThat(phone.listOutcomes()).contains(Outcome.FULL).endsWith(Outcome.SKIPPED);
    assertThat(phone.getStatus().mobileBytes()).isGreaterThanOrEqualTo(60_000);
    if (nextMatch) {
      network.origin.startEmptyMatch();
    }

    phone.restartNode();
    phone.setDutyLimits(limits);
    phone.subscribeStream("live");
    network.runFor(2 * SECOND_US);
    phone.playouts.clear();
    network.streamSegments(2);

    assertThat(phone.listOutcomes()).containsOnly(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, SKIPPED",
    "false, true, SKIPPED",
    "true, false, FULL",
    "true, true, FULL"
  })
  void shouldCountMobileDataAcrossARestoreButNotIntoTheNextMatch(
      boolean nextMatch, boolean restarted, Outcome expected) {
    TestPhone phone = network.enrolMembers(1).get(0);
    DutyLimits limits = new DutyLimits(false, 0, 60_000);
    phone.setDutyLimits(limits);
    network.streamSegments(8);
    if (!nextMatch) {
      phone.restartNode();
      phone.setDutyLimits(limits);
      phone.subscribeStream("live");
      network.origin.restoreEmptyBackup();
    } else {
      network.origin.startEmptyMatch();
    }
    network.runFor(15 * SECOND_US);
    if (restarted) {
      phone.restartNode();
      phone.setDutyLimits(limits);
      phone.subscribeStream("live");
    }

    network.runFor(2 * SECOND_US);
    phone.playouts.clear();
    network.streamSegments(2);

    assertThat(phone.listOutcomes()).containsOnly(expected);
  }

  @Test
  void shouldNotRequestVideoBeyondMobileDataLimit() {
    TestPhone phone = network.enrolMembers(1).get(0);
    phone.setDutyLimits(new DutyLimits(true, 0, 100));
    phone.requestSegments(0, 0);
    streamSegments(3, 12_000);

    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class)).isEmpty();
    assertThat(phone.listOutcomes()).hasSize(3).containsOnly(Outcome.SKIPPED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldServeContentUnlessStoppedOrWithdrawn(boolean removed) {
    TestPhone phone = network.enrolMembers(1).get(0);
    phone.subscribeStream(null);
    network.runFor(
        SECOND_US); // Until the cluster has been at the edge for 3 s, only heads download.
    List<TestSegment> upload = network.origin.uploadSegments(1);
    edge.node.onStoredSegment(network.getNowUs(), upload.get(0).record(), upload.get(0).contents());
    network.origin.publishClip("goal", upload);
    TestSegment live = network.streamSegments(1).get(0);
    if (removed) {
      network.origin.publishWithdrawal("goal", upload);
      network.origin.publishDirectory(true);
    }
    for (TestSegment segment : List.of(live, upload.get(0))) {
      phone.sendToEdge(
          0,
          new UplinkMessage.SymbolRequest(
                  segment.getManifest().segment(),
                  List.of(new Deficit(segment.getGeneration(0).id(), 1)))
              .toBytes());
      network.runFor(SECOND_US);
    }

    assertThat(phone.listDownlink(DownlinkMessage.Stripe.class)).hasSize(removed ? 0 : 2);
  }

  private void streamSegments(int count, int byteCount) {
    // A phone starts with the first segment whose capture it has mostly watched.
    network.runFor(SECOND_US);
    for (int index = 0; index < count; index++) {
      network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, byteCount, false));
      network.runFor(SEGMENT_US);
    }
  }
}
