package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One member receives hand-made frames. The edge knows only the segments that a test publishes. */
class LivePlayoutTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addMember();

  @BeforeEach
  void enrolPhone() {
    network.runFor(SEGMENT_US);
  }

  @Test
  void shouldPlayCompleteSegmentImmediatelyAndOnce() {
    TestSegment segment = origin.captureSegment();
    phone.receiveSegment(segment, 0);
    network.runFor(1000);
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);

    phone.receiveSegment(segment, 0);
    network.runFor(SEGMENT_US);
    assertThat(phone.playouts).hasSize(1);
  }

  @Test
  void shouldPlayKeyLayerShortlyBeforeDeadline() {
    TestSegment segment = origin.captureSegment();
    phone.receiveSegment(segment, 1);
    network.runFor(SEGMENT_US);

    long deadlineUs = 1000 * segment.getManifest().deadlineMs();
    assertThat(phone.listOutcomes()).containsExactly(Outcome.KEY_ONLY);
    assertThat(phone.playouts.get(0).timeUs()).isBetween(deadlineUs - 100_000, deadlineUs);
  }

  @Test
  void shouldNotPlayDependentLayerWithoutKeyLayer() {
    TestSegment segment = origin.captureSegment();
    phone.receiveRecord(segment.record());
    segment.encodeSymbols(1, 0).forEach(phone::receiveFromHead);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.SKIPPED);
  }

  @Test
  void shouldHoldCompleteSegmentUntilPredecessorHasOutcome() {
    TestSegment first = origin.captureSegment();
    phone.receiveSegment(first, 1);
    network.runFor(SECOND_US);
    phone.receiveSegment(origin.captureSegment(), 0);
    network.runFor(SECOND_US / 2);
    assertThat(phone.playouts).isEmpty();

    phone.receiveSegment(first, 0);
    network.runFor(1000);
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldNotPlayAnnouncedGenerationsBeforeManifest() {
    TestSegment segment = origin.captureSegment();
    receiveWithoutManifest(segment);
    network.runFor(SECOND_US);
    assertThat(phone.playouts).isEmpty();

    phone.receiveRecord(segment.record());
    network.runFor(1000);
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldKeepSymbolsThatPrecedeTheirRecord() {
    TestSegment segment = origin.captureSegment();
    segment.encodeSymbols(0, 0).forEach(phone::receiveFromHead);
    segment.encodeSymbols(1, 0).forEach(phone::receiveFromHead);
    network.runFor(100_000);
    phone.receiveRecord(segment.record());
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldRequestWithheldManifestAndSkipByDeadline() {
    playSegment();
    phone.towerConnected = false;
    TestSegment withheld = origin.captureSegment();
    receiveWithoutManifest(withheld);
    phone.receiveTimeline();
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.SKIPPED);
    assertThat(phone.listBroadcasts(FrameBody.Feedback.class))
        .flatMap(FrameBody.Feedback::records)
        .contains(RecordKey.forRelayedManifest(withheld.getManifest().segment()));
  }

  @Test
  void shouldFetchWithheldManifestFromEdgeWithoutVideo() {
    playSegment();
    receiveWithoutManifest(origin.publishSegment(origin.captureSegment()));
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
    assertThat(phone.getTowerVideoBytes()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 30, 60})
  void shouldNotSkipUnpublishedSegmentsDuringCameraPause(int pauseSeconds) {
    playSegment();
    network.runFor(pauseSeconds * SECOND_US);
    playSegment();

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1400, 1600, 1800, 1900, 2100})
  void shouldNotSkipOverdueSegmentAfterRestart(int overdueMs) {
    playSegment();
    network.runFor(1000L * overdueMs);
    phone.restartNode();
    phone.subscribeStream("live");
    network.runFor(5 * SECOND_US);
    playSegment();

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldNotSkipOverdueSegmentAfterWaitingForPredecessor() {
    playSegment();
    network.runFor(3 * SECOND_US);
    phone.receiveSegment(origin.captureSegment(), 1);
    network.runFor(5 * SECOND_US);
    playSegment();

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.KEY_ONLY, Outcome.FULL);
  }

  @Test
  void shouldSkipOnlySegmentWhoseDeadlinePassedDuringItsCommit() {
    playSegment();
    TestSegment interrupted = origin.captureSegment();
    network.runFor(35 * SECOND_US);
    phone.receiveRecord(interrupted.record());
    TestSegment next = origin.captureSegment();
    receiveWithoutManifest(next);
    network.runFor(SECOND_US / 2);
    phone.receiveRecord(next.record());
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.SKIPPED, Outcome.FULL);
  }

  @ParameterizedTest
  @CsvSource({"400, 200", "400, 280", "600, 400", "600, 450", "2000, 600"})
  void shouldNotSkipUnpublishedSegmentOnSlowLink(int playoutDelayMs, int roundTripMs) {
    origin.playoutDelayMs = playoutDelayMs;
    phone.receiveRecord(origin.publishDirectory(false));
    phone.downlinkDelayUs = 1000L * roundTripMs - TestNetwork.TOWER_DELAY_US;
    network.runFor(20 * SECOND_US);
    playSegment();
    network.runFor(3 * SECOND_US);
    phone.receiveSegment(origin.captureSegment(), 0);
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldMeetDeadlineIfOnlyEdgeKnowsThatStalledFeedResumed() {
    playSegment();
    network.repeatTask(200_000, () -> phone.receiveFromHead(new FrameBody.Beacon(true, 0, 0)));
    network.runFor(41 * SECOND_US);
    origin.publishSegment(origin.captureSegment());
    network.runFor(SEGMENT_US);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).containsExactly(0, 1);
  }

  @Test
  void shouldMeetDeadlineWithoutManifestInBurstOfSegments() {
    playSegment();
    phone.towerConnected = false;
    phone.receiveSegment(origin.captureSegment(), 0);
    origin.captureSegment();
    network.runFor(100_000);
    phone.receiveSegment(origin.captureSegment(), 0);
    network.runFor(SEGMENT_US - 100_000);

    assertThat(phone.listOutcomes())
        .containsExactly(Outcome.FULL, Outcome.FULL, Outcome.SKIPPED, Outcome.FULL);
  }

  @Test
  void shouldStartAtWatchedSegmentIfSuccessorIsAnnouncedFirst() {
    TestSegment first = origin.captureSegment();
    network.runFor(SECOND_US / 2);
    receiveWithoutManifest(origin.captureSegment());
    network.runFor(100_000);
    phone.receiveSegment(first, 0);
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldGiveOutcomeToWatchedSegmentIfSuccessorIsPublishedBeforeAnyRecordArrives() {
    origin.playoutDelayMs = 3000;
    phone.receiveRecord(origin.publishDirectory(false));
    phone.towerConnected = false;
    TestSegment missed = origin.captureSegment();
    network.runFor(SEGMENT_US);

    phone.receiveSegment(origin.captureSegment(), 0);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.SKIPPED, Outcome.FULL);
    assertThat(phone.playouts.get(0).timeUs()).isLessThan(1000 * missed.getManifest().deadlineMs());
  }

  @Test
  void shouldPlayWatchedSegmentThatArrivedBeforeClockWasConfirmed() {
    phone.towerConnected = false;
    phone.restartNode();
    phone.subscribeStream("live");
    network.runFor(SEGMENT_US);
    phone.receiveRecord(origin.publishDirectory(false));
    TestSegment first = origin.captureSegment();
    receiveWithoutManifest(origin.captureSegment());
    phone.receiveSegment(first, 0);

    phone.towerConnected = true;
    network.runFor(3 * SECOND_US / 2);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldSkipByDeadlineIfEdgeResumesWithoutManifest() {
    playSegment();
    network.edges.forEach(edge -> edge.running = false);
    origin.captureSegment();
    network.runFor(SECOND_US / 2);
    network.edges.forEach(edge -> edge.running = true);
    network
        .edges
        .get(0)
        .node
        .onPhoneMessage(
            network.getNowUs(),
            phone.id,
            new UplinkMessage.RecordRequest(RecordKey.forManifest(new SegmentId(LIVE_ID, 1)))
                .toBytes());
    network.runFor(100_000);
    phone.towerConnected = false;
    network.runFor(1_400_000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.SKIPPED);
  }

  @Test
  void shouldAskBackupEdgeBeforeSkippingOverdueSegment() {
    network.runFor(40 * SECOND_US); // Status messages are now 10 s apart.
    playSegment();
    network.edges.get(0).running = false;
    network.runFor(5 * SECOND_US);
    playSegment();

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
  }

  @Test
  void shouldNotAskEdgeWhileHeadsBroadcastManifestsAndTimelines() {
    network.repeatTask(SECOND_US / 2, phone::receiveTimeline);
    phone.clearTraffic();
    for (int count = 0; count < 5; count++) {
      playSegment();
    }
    network.runFor(10 * SECOND_US);

    assertThat(phone.playouts).hasSize(5);
    assertThat(phone.listUplink(UplinkMessage.RecordRequest.class)).isEmpty();
  }

  @Test
  void shouldSkipSegmentWhoseDeadlinePassedDuringSuspension() {
    phone.receiveSegment(origin.captureSegment(), 0);
    phone.running = false;
    network.runFor(SEGMENT_US + SECOND_US / 2);
    phone.running = true;
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.SKIPPED);
  }

  @Test
  void shouldNotPlayReplayedOldSegmentAfterRestart() {
    TestSegment old = origin.captureSegment();
    SignedRecord directory = origin.publishDirectory(false);
    network.runFor(10 * SECOND_US);
    phone.restartNode();
    phone.subscribeStream("live");
    phone.receiveRecord(directory);
    receiveWithoutManifest(old);
    phone.receiveRecord(old.record());
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).doesNotContain(Outcome.FULL, Outcome.KEY_ONLY);
  }

  @Test
  void shouldNotPlaySegmentThatDiffersFromSignedHashes() {
    TestSegment segment = origin.captureSegment();
    Manifest real = segment.getManifest();
    Sha256 wrongHash = Sha256.hashBytes(new byte[1]);
    Manifest wrong =
        new Manifest(
            real.segment(),
            -1,
            true,
            2000,
            real.capturedAtMs(),
            real.deadlineMs(),
            false,
            wrongHash,
            wrongHash,
            real.encryption(),
            real.generations());
    phone.receiveSegment(
        new TestSegment(origin.signRecord(wrong), segment.layers(), segment.contents()), 0);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.SKIPPED);
  }

  @Test
  void shouldNotRepeatSegmentAfterSwitchingStreamsAndBack() {
    phone.receiveSegment(origin.captureSegment(), 0);
    network.runFor(100_000);
    phone.subscribeStream("goal-camera");
    network.runFor(100_000);
    phone.subscribeStream("live");
    network.runFor(SEGMENT_US - 200_000);
    playSegment();

    assertThat(phone.playouts).map(TestPhone.Playout::segment).containsExactly(0, 1);
  }

  @Test
  void shouldNotPlayAfterUnsubscribing() {
    playSegment();
    phone.subscribeStream(null);
    playSegment();

    assertThat(phone.playouts).hasSize(1);
  }

  private void playSegment() {
    phone.receiveSegment(origin.publishSegment(origin.captureSegment()), 0);
    network.runFor(SEGMENT_US);
  }

  private void receiveWithoutManifest(TestSegment segment) {
    for (GenerationInfo generation : segment.getManifest().generations()) {
      phone.receiveRecord(
          SignedRecord.signRecord(
              new GenerationAnnouncement(generation),
              segment.record().getSignedAtMs(),
              0,
              TestOrigin.getPrivateKey(0)));
      segment.encodeSymbols(generation.index(), 0).forEach(phone::receiveFromHead);
    }
  }
}
