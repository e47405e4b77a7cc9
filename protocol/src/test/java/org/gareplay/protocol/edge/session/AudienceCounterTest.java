package org.gareplay.protocol.edge.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.Map;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.edge.AudienceSample;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.RecordBody;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.tower.PlaybackReport;
import org.gareplay.protocol.tower.UplinkMessage.LatePlayback;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AudienceCounterTest {
  private static final long NOW_US = 1000 * SECOND_US;

  private final AudienceCounter counter = new AudienceCounter(new byte[32]);

  @BeforeEach
  void publishOneSegmentOfEachCamera() {
    addRecord(
        new Directory(
            1,
            1,
            2000,
            List.of(
                new Directory.Entry(1, "main", false),
                new Directory.Entry(2, "goal", false),
                new Directory.Entry(3, "fan-10123456789", false).withTitle("A fan's name"))));
    for (int streamId = 1; streamId <= 3; streamId++) {
      addRecord(createManifest(streamId));
    }
  }

  @Test
  void shouldCountOutcomesUnderThePreviousStreamAndOnlyOnce() {
    counter.addReport(
        NOW_US, 7, 4, 0, new PlaybackReport(2, 1, List.of(4, 3, 2, 1), 0, 2400, List.of(), false));

    AudienceSample sample = counter.takeSample(NOW_US, 500);
    assertThat(sample.viewing()).containsOnlyKeys("main");
    assertThat(sample.viewing().get("main"))
        .containsEntry(4, new Viewing(8000, 6000, 4000, 2000, 0, 18_000 * 2400, Map.of()));
    AudienceSample next = counter.takeSample(NOW_US, 600);
    assertThat(next.viewing()).isEmpty();
    assertThat(next.towerBytes()).isEqualTo(100);
  }

  @Test
  void shouldLimitAPhoneToTheElapsedTimeAndItsBacklog() {
    PlaybackReport inflated = new PlaybackReport(1, List.of(255, 255), Integer.MAX_VALUE);
    for (int second = 0; second <= 10; second++) {
      counter.addReport(NOW_US + second * SECOND_US, 7, 0, second, inflated);
    }

    Viewing viewing = counter.takeSample(NOW_US, 0).viewing().get("main").get(0);
    assertThat(viewing.sumSubscribedMs()).isEqualTo(130_000);
    assertThat(viewing.playedBytes()).isLessThan(100_000_000);
  }

  @Test
  void shouldDateALateReportAndIgnoreDuplicatesAndOtherMatches() {
    counter.addReport(NOW_US, 7, 4, 0, createReport(1));
    LatePlayback late =
        new LatePlayback(
            300 * SECOND_US,
            List.of(
                new LatePlayback.Entry(0, 1, false, createReport(1)),
                new LatePlayback.Entry(10 * SECOND_US, 1, false, createReport(2)),
                new LatePlayback.Entry(20 * SECOND_US, 1L << 32, false, createReport(2))));
    counter.addLateReports(NOW_US, 7, 4, late);
    counter.addLateReports(NOW_US, 7, 4, late);

    assertThat(counter.takeSample(NOW_US, 0).lateViewing())
        .containsExactly(
            new AudienceSample.LateViewing(
                290_000, "goal", 4, 0, new Viewing(2000, 0, 0, 0, 0, 0, Map.of())));
  }

  @Test
  void shouldLimitLateReportsToTheTimeThatTheySpanAndTheBacklog() {
    PlaybackReport inflated = new PlaybackReport(1, List.of(0, 0, 0, 255), 0);
    for (int index = 0; index < 100; index++) {
      long reportedAtUs = index % 11 * SECOND_US + index;
      counter.addLateReports(
          NOW_US,
          7,
          0,
          new LatePlayback(
              60 * SECOND_US, List.of(new LatePlayback.Entry(reportedAtUs, 1, false, inflated))));
    }

    assertThat(
            counter.takeSample(NOW_US, 0).lateViewing().stream()
                .mapToLong(late -> late.viewing().skippedMs())
                .sum())
        .isEqualTo(130_000);
  }

  @Test
  void shouldNameNoFansCamera() {
    counter.addReport(NOW_US, 7, 0, 0, createReport(3));

    AudienceSample sample = counter.takeSample(NOW_US + 60 * SECOND_US, 0);
    assertThat(sample.viewing()).containsOnlyKeys(AudienceSample.FAN_CAMERAS);
    assertThat(sample.toString()).doesNotContain("10123456789", "A fan's name");
  }

  @Test
  void shouldListTheVenuesCamerasWhoseSegmentIsOverdue() {
    assertThat(counter.takeSample(NOW_US + 5 * SECOND_US, 0).stalledCameras()).isEmpty();
    assertThat(counter.takeSample(NOW_US + 6 * SECOND_US, 0).stalledCameras())
        .containsExactly("main", "goal");
  }

  @Test
  void shouldBoundAPhonesDelayAndPlays() {
    addRecord(
        new ClipEntry(
            1,
            5,
            "goal",
            "Goal",
            false,
            2000,
            StreamFormat.BASIC,
            1,
            List.of(new ClipEntry.Run(0, 1))));
    for (int index = 0; index < 100; index++) {
      counter.addReport(
          NOW_US,
          7,
          4,
          index,
          new PlaybackReport(1, 1, List.of(1), 0, 60_000, List.of(5, 5, 6), false));
    }

    AudienceSample sample = counter.takeSample(NOW_US, 0);
    assertThat(sample.viewing().get("main"))
        .containsEntry(
            4, new Viewing(120_000, 0, 0, 0, 0, 120_000 * 5500, Map.of("replay/goal", 120L)));
    assertThat(sample.titles()).containsEntry("replay/goal", "Goal");
  }

  @Test
  void shouldCountFansReplaysWithoutTheirTitlesOrACamera() {
    addRecord(
        new ClipEntry(
            1,
            5,
            "upload-1",
            "A fan's name",
            false,
            2000,
            StreamFormat.BASIC,
            9,
            List.of(new ClipEntry.Run(0, 1)),
            0,
            2000,
            ClipEntry.Rank.FAN,
            5));
    counter.addReport(
        NOW_US, 7, 4, 0, new PlaybackReport(0, 0, List.of(), 0, 0, List.of(5), false));

    AudienceSample sample = counter.takeSample(NOW_US, 0);
    assertThat(sample.viewing().get(AudienceSample.NO_CAMERA).get(4).playCounts())
        .isEqualTo(Map.of("replay/(fans)", 1L));
    assertThat(sample.toString()).doesNotContain("upload-1", "A fan's name");
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void shouldKeepFewIdsOfAPhoneWhoseClockStandsStillOrRunsBackwards(int stepUs) {
    for (int index = 0; index < 300; index++) {
      counter.addReport(
          NOW_US + 2 * SECOND_US * index,
          7,
          4,
          NOW_US + (long) stepUs * index,
          createReport(1).withEarlierUnconfirmed());
    }

    // One for each 7.5 s of these 600, and twice the 32 that the edge remembers.
    AudienceSample sample = counter.takeSample(NOW_US, 0);
    assertThat(sample.unsettledReportIds().size() + sample.repeatableReportIds().size())
        .isLessThanOrEqualTo(80 + 64);
  }

  @Test
  void shouldListTheIdsOfASleepingPhoneInOneSampleOnly() {
    counter.addReport(NOW_US, 7, 4, 0, createReport(1));
    counter.addReport(NOW_US + 20 * SECOND_US, 7, 4, 20 * SECOND_US, createReport(1));

    assertThat(counter.takeSample(NOW_US + 40 * SECOND_US, 0).repeatableReportIds()).hasSize(2);
    AudienceSample next = counter.takeSample(NOW_US + 41 * SECOND_US, 0);
    assertThat(next.repeatableReportIds()).isEmpty();
    assertThat(next.unsettledReportIds()).isEmpty();
  }

  @Test
  void shouldNotCountTheSkippedBacklogOfAnOutageBesideItsWait() {
    for (int second = 0; second <= 22; second++) {
      long nowUs = NOW_US + second * SECOND_US;
      addRecord(new Timeline(nowUs / 1000, 2000, List.of()));
      int skippedCount = second == 22 ? 10 : 0;
      counter.addReport(
          nowUs, 7, 4, nowUs, new PlaybackReport(1, List.of(0, 0, 0, skippedCount), 0));
    }

    assertThat(counter.takeSample(NOW_US, 0).viewing().get("main").get(4).skippedMs())
        .isEqualTo(20_000);
  }

  @Test
  void shouldBoundTheLateReportsOfOneSample() {
    LatePlayback late =
        new LatePlayback(SECOND_US, List.of(new LatePlayback.Entry(0, 1, true, createReport(1))));
    for (int phoneId = 0; phoneId < 10_000 && counter.canAddLateReports(); phoneId++) {
      counter.addLateReports(NOW_US, phoneId, 0, late);
    }

    assertThat(counter.takeSample(NOW_US, 0).lateViewing()).hasSize(8192);
    assertThat(counter.canAddLateReports()).isTrue();
  }

  @Test
  void shouldCountTheTimeOfAWaitOnceIfThePhoneThenPlaysTheCamerasBacklog() {
    addReportAt(0, 0);
    for (long timeMs = 0; timeMs <= 18_000; timeMs += Timeline.INTERVAL_MS) {
      addRecord(new Timeline(NOW_US / 1000 + timeMs, 2000, List.of()));
      if (timeMs == 10_000) {
        addReportAt(10, 1);
      }
    }
    addReportAt(20, 9);
    addReportAt(30, 5);

    Viewing viewing = counter.takeSample(NOW_US, 0).viewing().get("main").get(0);
    assertThat(viewing.skippedMs()).isEqualTo(16_000);
    assertThat(viewing.sumSubscribedMs()).isBetween(30_000L, 34_000L);
  }

  private void addReportAt(int timeS, int fullCount) {
    counter.addReport(
        NOW_US + timeS * SECOND_US,
        7,
        0,
        timeS * SECOND_US,
        new PlaybackReport(1, List.of(fullCount), 0));
  }

  private static PlaybackReport createReport(int streamId) {
    return new PlaybackReport(streamId, List.of(1), 0);
  }

  private static Manifest createManifest(int streamId) {
    Manifest model = new TestNetwork().origin.captureSegment().getManifest();
    return new Manifest(
        new SegmentId(streamId, 0),
        -1,
        true,
        2000,
        NOW_US / 1000,
        NOW_US / 1000 + 1500,
        false,
        model.sha256(),
        model.keySha256(),
        model.encryption(),
        model.generations());
  }

  private void addRecord(RecordBody body) {
    counter.addRecord(
        SignedRecord.signRecord(
            body,
            body instanceof Timeline timeline ? timeline.timeMs() : NOW_US / 1000,
            0,
            TestOrigin.getPrivateKey(0)));
  }
}
