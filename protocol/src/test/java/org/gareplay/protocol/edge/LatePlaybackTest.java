package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The edges count each outcome of a phone once, whatever happens to its reports. */
class LatePlaybackTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone phone = network.enrolViewers(1).get(0);
  private final List<AudienceSample> samples = new ArrayList<>();

  @BeforeEach
  void playFirstSegments() {
    network.streamSegments(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 150})
  void shouldCountOutcomesOfAnOutageOfBothEdges(int segmentCount) {
    takeSamples();
    network.edges.forEach(edge -> edge.running = false);
    phone.towerConnected = false;
    network.streamSegments(segmentCount);
    for (TestEdge edge : network.edges) {
      edge.restartNode();
      edge.running = true;
    }
    phone.towerConnected = true;
    network.origin.publishDirectory(false);
    network.streamSegments(5);

    assertThat(phone.listOutcomes()).contains(Outcome.SKIPPED);
    endCamera();
    assertEachOutcomeCountedOnce();
  }

  @Test
  void shouldCountOnceWhenOnlyTheAnswersAreLost() {
    playUnreportedSegment();
    network.interceptor =
        (link, message) -> link == TestNetwork.Link.DOWNLINK ? List.of() : List.of(message);
    phone.subscribeStream(null);
    network.streamSegments(10);
    network.interceptor = (link, message) -> List.of(message);

    assertEachOutcomeCountedOnce();
    assertThat(phone.listUplink(UplinkMessage.LatePlayback.class)).isNotEmpty();
  }

  @Test
  void shouldIdentifyAReportThatBothEdgesReceive() {
    playUnreportedSegment();
    phone.subscribeStream(null);
    network.interceptor =
        (link, message) -> link == TestNetwork.Link.DOWNLINK ? List.of() : List.of(message);
    network.runFor(SECOND_US);
    network.interceptor = (link, message) -> List.of(message);
    network.edges.get(0).phonesConnected = false;

    assertEachOutcomeCountedOnce();
    assertThat(samples.get(1).lateViewing()).hasSize(1);
  }

  @Test
  void shouldIdentifyAnUnconfirmedReportThatAConfirmedOneFollows() {
    playUnreportedSegment();
    phone.subscribeStream("goal-camera");
    network.interceptor =
        (link, message) -> link == TestNetwork.Link.DOWNLINK ? List.of() : List.of(message);
    network.runFor(SECOND_US / 20);
    network.interceptor = (link, message) -> List.of(message);
    phone.subscribeStream("live");
    network.streamSegments(3);
    phone.subscribeStream(null);
    network.runFor(SECOND_US);
    network.edges.get(0).phonesConnected = false;

    assertEachOutcomeCountedOnce();
    assertThat(samples.get(1).lateViewing()).hasSize(1);
  }

  @Test
  void shouldKeepOnlyTheLatestIdOfAPhoneWhoseReportsAreConfirmed() {
    network.streamSegments(30);
    takeSamples();

    assertThat(samples.get(0).unsettledReportIds()).hasSizeLessThan(2);
    assertThat(samples.get(0).repeatableReportIds()).isEmpty();
  }

  @Test
  void shouldCountUnderTheNewCameraAfterALostSwitch() {
    network.interceptor =
        (link, message) -> link == TestNetwork.Link.UPLINK ? List.of() : List.of(message);
    phone.subscribeStream("goal-camera");
    network.runFor(SECOND_US / 10);
    network.interceptor = (link, message) -> List.of(message);
    phone.uplinkFilter =
        message ->
            message instanceof UplinkMessage.Status status && !status.playback().hasOutcomes()
                ? new UplinkMessage.Ping(status.sentAtUs())
                : message;
    for (int index = 0; index < 12; index++) {
      network.origin.publishSegment(
          network.origin.captureSegment(TestOrigin.GOAL_CAMERA_ID, 20_000, false));
      network.runFor(SEGMENT_US);
    }
    takeSamples();

    assertThat(samples.get(0).viewing().get("goal-camera").get(0).sumSubscribedMs()).isPositive();
    assertThat(samples.get(0).viewing().get("live").get(0).sumSubscribedMs())
        .isLessThanOrEqualTo(10_000);
  }

  @Test
  void shouldCountACachedSegmentUnderTheNewCamera() {
    phone.receiveSegment(
        network.origin.publishSegment(
            network.origin.captureSegment(TestOrigin.GOAL_CAMERA_ID, 20_000, false)),
        0);
    phone.subscribeStream("goal-camera");
    network.runUntil(() -> phone.playouts.size() == 6, SEGMENT_US);
    phone.subscribeStream(null);
    network.runFor(3 * SECOND_US);
    takeSamples();

    assertThat(phone.playouts.get(5).stream()).isEqualTo("goal-camera");
    assertThat(samples.get(0).viewing().get("live").get(0).sumSubscribedMs())
        .isEqualTo(5 * SEGMENT_US / 1000);
    assertThat(samples.get(0).viewing().get("goal-camera").get(0).sumSubscribedMs())
        .isEqualTo(SEGMENT_US / 1000);
  }

  @Test
  void shouldCountUnderTheCameraOfALostReport() {
    playUnreportedSegment();
    phone.towerConnected = false;
    phone.subscribeStream(null);
    network.streamSegments(20);
    phone.towerConnected = true;

    assertEachOutcomeCountedOnce();
  }

  @Test
  void shouldRepeatNothingThatAnEdgeHasConfirmed() {
    network.streamSegments(20);
    endCamera();

    assertEachOutcomeCountedOnce();
    assertThat(phone.listUplink(UplinkMessage.LatePlayback.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldRepeatAReportOnlyIfItsEdgeCrashesBeforeStoringIt(boolean stored) {
    TestEdge edge = network.edges.get(0);
    playUnreportedSegment();
    takeSamples();
    edge.storingAudience = true;
    phone.subscribeStream(null);
    network.runFor(SECOND_US);
    if (stored) {
      takeSamples();
      edge.node.onAudienceStored(network.getNowUs());
    }

    edge.restartNode();
    edge.storingAudience = false;
    network.origin.publishDirectory(false);

    assertEachOutcomeCountedOnce();
    assertThat(phone.listUplink(UplinkMessage.LatePlayback.class).isEmpty()).isEqualTo(stored);
  }

  @Test
  void shouldSendAnOutagesReportsToAnEdgeThatCannotStoreUntilItHasCountedThem() {
    network.edges.forEach(edge -> edge.storingAudience = true);
    phone.towerConnected = false;
    network.streamSegments(120);
    phone.towerConnected = true;
    network.streamSegments(5);
    endCamera();

    assertEachOutcomeCountedOnce();
    assertThat(phone.listUplink(UplinkMessage.LatePlayback.class)).hasSizeGreaterThan(1);
    phone.clearTraffic();
    network.streamSegments(15);
    assertThat(phone.listUplink(UplinkMessage.LatePlayback.class)).isEmpty();
  }

  /** Such a phone reads a TimeReply up to its flags, and knows no PlaybackConfirmation. */
  @Test
  void shouldConfirmReportsToAPhoneThatReadsNoAppendedField() {
    network.edges.forEach(edge -> edge.storingAudience = true);
    network.interceptor =
        (link, message) ->
            List.of(
                link == TestNetwork.Link.DOWNLINK
                        && DownlinkMessage.parseMessage(message)
                            instanceof DownlinkMessage.TimeReply
                    ? Arrays.copyOf(message, new DownlinkMessage.TimeReply(0, 0).toBytes().length)
                    : message);
    phone.towerConnected = false;
    network.streamSegments(20);
    phone.towerConnected = true;
    network.streamSegments(10);
    phone.clearTraffic();
    network.streamSegments(10);
    assertThat(phone.listDownlink(DownlinkMessage.TimeReply.class))
        .anyMatch(DownlinkMessage.TimeReply::playbackCounted);
    endCamera();

    assertEachOutcomeCountedOnce();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldCountTheWaitForACameraThatIsStoppedOrSilent(boolean stopped) {
    network.origin.publishDirectory(stopped);
    network.runFor(38 * SECOND_US);
    takeSamples();
    network.origin.publishDirectory(false);
    network.origin.restartCamera();
    network.streamSegments(3);
    phone.subscribeStream(null);
    network.runFor(SECOND_US);
    takeSamples();

    assertThat(samples.get(0).stalledCameras()).containsExactly("live");
    assertThat(
            samples.get(0).viewing().get("live").get(0).skippedMs()
                + samples.get(2).viewing().get("live").get(0).skippedMs())
        .isBetween(37_000L, 40_000L);
  }

  @Test
  void shouldCountEachOutcomeOnceBesideAWait() {
    phone.towerConnected = false;
    network.streamSegments(10);
    phone.towerConnected = true;
    network.streamSegments(10);
    network.runFor(32 * SECOND_US);
    phone.subscribeStream(null);

    Viewing total = sumViewingAfterLateReports();
    int skippedCount = Collections.frequency(phone.listOutcomes(), Outcome.SKIPPED);
    assertThat(total.sumWatchedMs())
        .isEqualTo((phone.listOutcomes().size() - skippedCount) * SEGMENT_US / 1000);
    assertThat(total.skippedMs() - skippedCount * SEGMENT_US / 1000).isBetween(31_500L, 32_500L);
  }

  @Test
  @ExpectedToFail("Only the edge measures waits, between statuses at most 15 s apart.")
  void shouldCountTheWaitOfAPhoneWithoutATowerLink() {
    phone.uplinkFilter = message -> new UplinkMessage.Ping(phone.getLocalUs());
    network.runFor(25 * SECOND_US);
    network.origin.restartCamera();
    network.streamSegments(1);
    phone.uplinkFilter = message -> message;
    network.streamSegments(15);
    takeSamples();

    assertThat(samples.get(0).viewing().get("live").get(0).skippedMs()).isGreaterThan(20_000);
  }

  @Test
  void shouldCountAPhoneAsOneViewerInItsBusiestInterval() {
    network.streamSegments(19);
    takeSamples();

    assertThat(samples.get(0).presence().values())
        .extracting(presence -> presence.durationsMsByCamera().get("live"))
        .contains(Presence.INTERVAL_MS)
        .allMatch(durationMs -> durationMs <= Presence.INTERVAL_MS);
  }

  private void playUnreportedSegment() {
    network.origin.publishSegment(network.origin.captureSegment());
    network.runUntil(() -> phone.playouts.size() == 6, SEGMENT_US);
  }

  /** A subscribed phone would otherwise wait for the camera, which counts too. */
  private void endCamera() {
    network.origin.publishSegment(network.origin.captureSegment(TestOrigin.LIVE_ID, 20_000, true));
  }

  private void takeSamples() {
    network.edges.forEach(edge -> samples.add(edge.node.takeAudience(network.getNowUs())));
  }

  private Viewing sumViewingAfterLateReports() {
    for (int second = 0; second < 30; second++) {
      network.runFor(SECOND_US);
    }
    takeSamples();
    Set<Long> countedIds = new HashSet<>();
    samples.forEach(sample -> countedIds.addAll(sample.unsettledReportIds()));
    samples.forEach(sample -> countedIds.addAll(sample.repeatableReportIds()));
    Viewing total = Viewing.NONE;
    for (AudienceSample sample : samples) {
      for (Viewing viewing :
          sample.viewing().getOrDefault("live", Collections.emptyMap()).values()) {
        total = total.addViewing(viewing);
      }
      for (AudienceSample.LateViewing late : sample.lateViewing()) {
        if (late.reportId() == 0 || countedIds.add(late.reportId())) {
          total = total.addViewing(late.viewing());
        }
      }
    }
    return total;
  }

  private void assertEachOutcomeCountedOnce() {
    Viewing total = sumViewingAfterLateReports();
    List<Outcome> outcomes = phone.listOutcomes();
    assertThat(total.sumSubscribedMs()).isEqualTo(outcomes.size() * SEGMENT_US / 1000);
    assertThat(total.skippedMs())
        .isEqualTo(Collections.frequency(outcomes, Outcome.SKIPPED) * SEGMENT_US / 1000);
  }
}
