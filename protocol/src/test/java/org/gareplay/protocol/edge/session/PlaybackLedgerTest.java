package org.gareplay.protocol.edge.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.gareplay.protocol.edge.EdgeStatus;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.PlaybackReport;
import org.junit.jupiter.api.Test;

class PlaybackLedgerTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldCountOutcomesUnderTheStreamThatPlayedThem() {
    List<TestPhone> viewers = network.enrolViewers(3);
    network.streamSegments(3);
    viewers.get(0).subscribeStream("goal-camera");
    network.runFor(11 * SECOND_US);

    List<EdgeStatus.Stream> streams = listEdgeStreams();
    assertThat(streams).extracting(EdgeStatus.Stream::viewerCount).containsExactly(2, 1);
    assertThat(streams.get(0).outcomeCounts()).containsEntry(Outcome.FULL, 9L);
    assertThat(streams.get(1).outcomeCounts()).isEmpty();
  }

  @Test
  void shouldReportTheAgeOfTheLatestSegmentAndAStop() {
    network.enrolViewers(1);
    network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(7 * SECOND_US);
    network.origin.publishDirectory(true);

    EdgeStatus.Stream live = listEdgeStreams().get(0);
    assertThat(Objects.requireNonNull(live.latestSegment()).ageMs()).isEqualTo(7000);
    assertThat(live.stopped()).isTrue();
    assertThat(listEdgeStreams().get(1).latestSegment()).isNull();
  }

  @Test
  void shouldReportAnEndedCameraOnlyIfItIsTheVenues() {
    List<Directory.Entry> streams =
        List.of(
            new Directory.Entry(1, "live", false).withEnded(true),
            new Directory.Entry(2, "fan-10123456789", false).withEnded(true));
    PlaybackLedger ledger = new PlaybackLedger();
    ledger.addRecord(
        SignedRecord.signRecord(
            new Directory(1, 1, 2000, streams), 0, 0, TestOrigin.getPrivateKey(0)));

    assertThat(ledger.listStreams(0, List.of()))
        .extracting(EdgeStatus.Stream::name)
        .containsExactly("live");
  }

  @Test
  void shouldKeepCountingTheViewersOfAStoppedStream() {
    network.enrolViewers(3);
    network.streamSegments(1);
    network.origin.publishDirectory(true);
    network.runFor(25 * SECOND_US);

    assertThat(listEdgeStreams().get(0).viewerCount()).isEqualTo(3);
  }

  @Test
  void shouldSumTheBitratesThatViewersPlayed() {
    network.enrolViewers(2);
    long playedBytes =
        2L
            * network.streamSegments(3).stream()
                .flatMap(segment -> segment.getManifest().generations().stream())
                .mapToInt(GenerationInfo::length)
                .sum();
    network.runFor(11 * SECOND_US);

    assertThat(listEdgeStreams().get(0).playedKbpsSum())
        .isCloseTo(8 * playedBytes / 2000, within(6L));
  }

  @Test
  void shouldCountNoMoreBytesForASegmentThanWerePublished() {
    PlaybackLedger ledger = new PlaybackLedger();
    PlaybackLedger.Viewer viewer = new PlaybackLedger.Viewer(1);
    ledger.addRecord(network.origin.publishDirectory(false));
    ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(), 0));
    Manifest manifest = network.origin.captureSegment().getManifest();
    ledger.addRecord(network.origin.signRecord(manifest));
    ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(1), Integer.MAX_VALUE));

    assertThat(getLiveStream(ledger, viewer).playedKbpsSum())
        .isEqualTo(
            8L * manifest.generations().stream().mapToInt(GenerationInfo::length).sum() / 2000);
  }

  @Test
  void shouldCountViewerAsUnreportedByPublishedVideoAndNotByTime() {
    PlaybackLedger ledger = new PlaybackLedger();
    PlaybackLedger.Viewer viewer = new PlaybackLedger.Viewer(1);
    ledger.addRecord(network.origin.publishDirectory(false));
    ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(), 0));
    // The limit is 17 s of video: the report timeout and the playout delay.
    for (int index = 0; index < 9; index++) {
      assertThat(getLiveStream(ledger, viewer).unreportedViewerCount()).isZero();
      SignedRecord manifest =
          network.origin.signRecord(network.origin.captureSegment().getManifest());
      ledger.addRecord(manifest);
      ledger.addRecord(manifest);
      ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(0, 0, 0), 0));
    }
    assertThat(getLiveStream(ledger, viewer).unreportedViewerCount()).isOne();

    ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(1), 0));
    assertThat(getLiveStream(ledger, viewer).unreportedViewerCount()).isZero();
    assertThat(getLiveStream(ledger, viewer).outcomeCounts()).isEqualTo(Map.of(Outcome.FULL, 1L));
  }

  @Test
  void shouldCountNoMoreOutcomesForAPhoneThanSegmentsWerePublished() {
    PlaybackLedger ledger = new PlaybackLedger();
    PlaybackLedger.Viewer viewer = new PlaybackLedger.Viewer(1);
    ledger.addRecord(network.origin.publishDirectory(false));
    ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(), 0));
    ledger.addRecord(network.origin.signRecord(network.origin.captureSegment().getManifest()));
    for (int streamId : List.of(TestOrigin.LIVE_ID, 0, TestOrigin.LIVE_ID, TestOrigin.LIVE_ID)) {
      ledger.addReport(viewer, new PlaybackReport(streamId, List.of(255, 255, 255, 255), 0));
    }
    assertThat(getLiveStream(ledger, viewer).outcomeCounts())
        .isEqualTo(Map.of(Outcome.SKIPPED, 1L));
  }

  @Test
  void shouldWeighAPhoneThatSavesUpItsReportsAsOneViewer() {
    PlaybackLedger ledger = new PlaybackLedger();
    PlaybackLedger.Viewer viewer = new PlaybackLedger.Viewer(1);
    ledger.addRecord(network.origin.publishDirectory(false));
    ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(), 0));
    for (int index = 0; index < 30; index++) {
      ledger.addRecord(network.origin.signRecord(network.origin.captureSegment().getManifest()));
    }
    for (int index = 0; index < 5; index++) {
      ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(0, 0, 0, 255), 0));
    }

    assertThat(getLiveStream(ledger, viewer).outcomeCounts())
        .isEqualTo(Map.of(Outcome.SKIPPED, 9L));
    Map<Outcome, Double> viewerCounts = new EnumMap<>(Outcome.class);
    viewer.addRecentShares(viewerCounts);
    assertThat(viewerCounts).isEqualTo(Map.of(Outcome.SKIPPED, 1.0));
  }

  @Test
  void shouldAttributeRecentSkipsToTheirPhoneAcrossItsSessions() {
    PlaybackLedger ledger = new PlaybackLedger();
    ledger.addRecord(network.origin.publishDirectory(false));
    for (int phoneId : List.of(1, 1, 2, 1)) {
      PlaybackLedger.Viewer viewer = new PlaybackLedger.Viewer(phoneId);
      ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(), 0));
      ledger.addRecord(network.origin.signRecord(network.origin.captureSegment().getManifest()));
      ledger.addReport(viewer, new PlaybackReport(TestOrigin.LIVE_ID, List.of(0, 0, 0, 255), 0));
    }
    assertThat(ledger.listStreams(0, List.of()).get(0).worstViewerShare()).isEqualTo(0.75);

    for (int index = 0; index < 9; index++) {
      ledger.addRecord(network.origin.signRecord(network.origin.captureSegment().getManifest()));
    }
    assertThat(ledger.listStreams(0, List.of()).get(0).worstViewerShare()).isZero();
  }

  @Test
  void shouldReportEachPhoneOnceInItsBlockAndTheSectorsPhonesAtEveryEdge() {
    network.enrolViewers(3);
    network.streamSegments(3);
    network.runFor(11 * SECOND_US);

    long nowUs = network.getNowUs();
    assertThat(
            network
                .edges
                .get(0)
                .node
                .getStatus(nowUs)
                .clusters()
                .get(0)
                .viewerCounts()
                .get(Outcome.FULL))
        .isCloseTo(3, within(1e-9));
    assertThat(network.edges)
        .extracting(edge -> edge.node.getStatus(nowUs).sectorPhoneCount())
        .containsExactly(3, 3);
  }

  private static EdgeStatus.Stream getLiveStream(
      PlaybackLedger ledger, PlaybackLedger.Viewer viewer) {
    return ledger.listStreams(3600 * SECOND_US, List.of(viewer)).get(0);
  }

  private List<EdgeStatus.Stream> listEdgeStreams() {
    return network.edges.get(0).node.getStatus(network.getNowUs()).streams();
  }
}
