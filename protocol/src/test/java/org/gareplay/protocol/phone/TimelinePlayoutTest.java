package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.FeedState;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Camera pauses and lost links in a cluster with heads. */
class TimelinePlayoutTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addMember();

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void shouldSkipNothingDuringPauseWithoutTowerLink(int segmentMs) {
    startStream(segmentMs);
    phone.towerConnected = false;
    pauseCamera(20);
    network.streamSegments(3);

    network.assertAllSegmentsFull(2000 / segmentMs + 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void shouldLoseNoLaterVideoAfterSkippingOnSchedule(int segmentMs) {
    startStream(segmentMs);
    setIsolated(true);
    pauseCamera(20);
    assertThat(phone.listOutcomes()).endsWith(Outcome.SKIPPED);

    setIsolated(false);
    phone.playouts.clear();
    network.streamSegments(3);
    assertThat(phone.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL, Outcome.FULL);
  }

  @ParameterizedTest
  @CsvSource({"5, false", "60, false", "60, true"})
  void shouldSkipByDeadlineIfFeedResumesUnheard(int pauseSeconds, boolean ended) {
    startStream(2000);
    origin.publishSegment(origin.captureSegment(LIVE_ID, 12_000, ended));
    pauseCamera(pauseSeconds);
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);

    setIsolated(true);
    assertSkippedByDeadline(network.streamSegments(3));
  }

  @Test
  void shouldReportNothingAfterLastSegmentWithoutTowerLink() {
    startStream(2000);
    phone.towerConnected = false;
    origin.publishSegment(origin.captureSegment(LIVE_ID, 12_000, true));
    network.runFor(10 * SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldSkipUnheardBacklogByDeadline() {
    startStream(2000);
    network.runFor(40 * SECOND_US);
    setIsolated(true);
    List<TestSegment> backlog = List.of(origin.captureSegment(), origin.captureSegment());
    network.runFor(SEGMENT_US);

    assertSkippedByDeadline(backlog);
  }

  @Test
  void shouldSkipByDeadlineAfterSubscribingWithoutAnyManifest() {
    startStream(2000);
    pauseCamera(40);
    phone.towerConnected = false;
    phone.restartNode();
    phone.subscribeStream("live");
    phone.receiveFilter =
        frame ->
            !(frame.body() instanceof FrameBody.RecordCopy copy
                && copy.records().stream()
                    .anyMatch(record -> record.getBody() instanceof Manifest));
    network.runFor(2 * SEGMENT_US);
    setIsolated(true);

    assertSkippedByDeadline(network.streamSegments(3));
  }

  @Test
  void shouldSkipByDeadlineWhileAllEdgesAreCutFromWorkingOrigin() {
    startStream(2000);
    network.edges.forEach(edge -> edge.originConnected = false);
    assertSkippedByDeadline(network.streamSegments(10));

    network.edges.forEach(edge -> edge.originConnected = true);
    network.streamSegments(2);
    assertThat(phone.listOutcomes()).endsWith(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldNotRelayBacklogThatPhonesSkippedWhileOriginWasDown() {
    startStream(2000);
    origin.running = false;
    network.runFor(5 * SECOND_US);
    origin.running = true;
    network.runFor(SECOND_US / 5);
    network.phones.forEach(TestPhone::clearTraffic);
    origin.publishSegment(origin.captureSegment());
    origin.publishSegment(origin.captureSegment());
    network.runFor(SECOND_US / 4);
    assertThat(network.sumTowerVideoBytes()).isZero();

    network.streamSegments(1);
    assertThat(phone.listOutcomes())
        .containsExactly(Outcome.FULL, Outcome.SKIPPED, Outcome.SKIPPED, Outcome.FULL);
  }

  @Test
  void shouldGiveTowerOnlyPhoneOneTimelineStreamForOneRequestPerSecond() {
    startStream(2000);
    phone.receiveFilter = frame -> false;
    network.runFor(SEGMENT_US);
    phone.clearTraffic();
    network.runFor(10 * SECOND_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
    assertThat(phone.listUplink(UplinkMessage.RecordRequest.class)).hasSize(10);
    assertThat(phone.listDownlink(DownlinkMessage.RecordDelivery.class)).hasSize(20);
  }

  @Test
  void shouldGetDirectoryRightAfterFirstRecordWithoutTowerLink() {
    startStream(2000);
    phone.towerConnected = false;
    phone.restartNode();
    phone.subscribeStream("live");
    phone.directories.clear();
    network.runFor(1000);
    phone.receiveTimeline();
    network.runFor(SECOND_US / 3);

    assertThat(phone.directories).hasSize(1);
  }

  @Test
  void shouldSkipOnAPhoneThatCanOnlyListenSinceItsStart() {
    startStream(2000);
    TestPhone listener = network.addMember();
    listener.towerConnected = false;
    listener.transmitFilter = frame -> null;

    network.streamSegments(5);

    assertThat(listener.playouts).isNotEmpty();
  }

  @Test
  void shouldSkipOnAPhoneThatCanOnlyListenAndStartsAfterARotation() {
    network.origin.publishRotation();
    shouldSkipOnAPhoneThatCanOnlyListenSinceItsStart();
  }

  @Test
  void shouldLearnOfResumedStreamWithoutAsking() {
    startStream(2000);
    origin.publishDirectory(true);
    network.runFor(2 * SEGMENT_US);
    phone.receiveFilter = frame -> false;
    phone.uplinkDelayUs = 3 * SEGMENT_US;
    network.runFor(SECOND_US);
    origin.restartCamera();
    origin.publishDirectory(false);

    assertSkippedByDeadline(network.streamSegments(2).subList(1, 2));
  }

  @Test
  void shouldIgnoreTimelineOfAnotherMatch() {
    startStream(2000);
    long timeMs = network.getNowUs() / 1000 + 600_000;
    phone.receiveRecord(
        SignedRecord.signRecord(
            new Timeline(timeMs, 2000, List.of()), 99, timeMs, 0, TestOrigin.getPrivateKey(0)));
    network.streamSegments(2);

    network.assertAllSegmentsFull(3);
  }

  @Test
  void shouldEndRequestForUnusedNumbersAndNotPollForFutureOnes() {
    startStream(2000);
    pauseCamera(6);
    network.streamSegments(1);
    TestPhone late = network.addPhone(network.createConfig(0, 16 << 20));
    late.requestSegments(0, 6);
    network.runFor(5 * SECOND_US);
    assertThat(late.fetchedSegments).containsExactlyInAnyOrder(0, 4);
    assertThat(late.unusedSegments).containsExactlyInAnyOrder(1, 2, 3);

    late.clearTraffic();
    network.runFor(10 * SECOND_US);
    assertThat(late.listUplink(UplinkMessage.RecordRequest.class)).isEmpty();
    assertThat(late.listBroadcasts(FrameBody.Feedback.class)).isEmpty();
  }

  /** The slow uplink leaves match time open by more than the phone's deadlines assume. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldPlayAgainAfterALostSegmentDespiteASlowRoundTrip(boolean hasManifest) {
    network.origin.playoutDelayMs = 4000;
    network.origin.format = new StreamFormat(200, 2000, List.of(4000));
    network.origin.publishDirectory(false);
    TestPhone phone = network.addMember();
    phone.uplinkDelayUs = 1_300_000;
    phone.receiveFilter = frame -> !(frame.body() instanceof FrameBody.TimeProof);
    network.enrolViewers(5);
    network.streamSegments(30);
    TestSegment lost = network.origin.captureSegment();
    if (hasManifest) {
      phone.receiveRecord(lost.record());
    }
    phone.towerConnected = false;
    network.runFor(200_000);
    for (int count = 0; count < 60; count++) {
      phone.receiveSegment(network.origin.captureSegment(), 0);
      network.runFor(200_000);
    }

    assertThat(phone.listOutcomes()).contains(Outcome.SKIPPED).endsWith(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldReportFeedStateOfEdge() {
    startStream(2000);
    TestPhone head = network.listHeads().get(0);
    head.clearTraffic();
    origin.running = false;
    network.runFor(SECOND_US / 2 + TestNetwork.TOWER_DELAY_US + SECOND_US / 20);
    assertThat(head.listDownlink(DownlinkMessage.TimeReply.class))
        .map(DownlinkMessage.TimeReply::feed)
        .endsWith(FeedState.STALE);

    origin.running = true;
    network.runFor(SECOND_US);
    assertThat(
            head.listDownlink(DownlinkMessage.TimeReply.class).stream()
                .map(DownlinkMessage.TimeReply::feed))
        .containsSubsequence(
            FeedState.FRESH, FeedState.STALE, FeedState.RECOVERING, FeedState.FRESH);
  }

  /** Plays one group of pictures. */
  private void startStream(int segmentMs) {
    origin.format = new StreamFormat(segmentMs, 2000, List.of(4000));
    origin.publishDirectory(false);
    network.enrolViewers(6);
    network.runFor(SEGMENT_US);
    network.streamSegments(2000 / segmentMs);
  }

  private void pauseCamera(int seconds) {
    network.runFor(seconds * SECOND_US);
    origin.restartCamera();
  }

  private void setIsolated(boolean isolated) {
    phone.towerConnected = !isolated;
    phone.receiveFilter = frame -> !isolated;
  }

  private void assertSkippedByDeadline(List<TestSegment> segments) {
    for (TestSegment segment : segments) {
      Manifest manifest = segment.getManifest();
      assertThat(phone.playouts)
          .filteredOn(playout -> playout.segment() == manifest.segment().number())
          .singleElement()
          .matches(playout -> playout.outcome() == Outcome.SKIPPED)
          .matches(playout -> playout.timeUs() <= 1000 * manifest.deadlineMs());
    }
  }
}
