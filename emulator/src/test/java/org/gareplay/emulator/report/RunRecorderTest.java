package org.gareplay.emulator.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.emulator.history.TestHistory.LIVE;
import static org.gareplay.emulator.history.TestHistory.createHash;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gareplay.emulator.channel.ChannelTotals;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.Offline;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.TestHistory;
import org.gareplay.emulator.scenario.Overrides;
import org.gareplay.emulator.scenario.ScenarioParser;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The venue has phones 0 and 1 in cluster 0, and 2 and 3 in cluster 1. Segment 0 is warm-up. */
class RunRecorderTest {
  private static final String SCENARIO_JSON =
      """
      {"warmup_s": 2,
       "layout": [{"shape": "grid", "columns": 2, "rows": 1, "width_m": 5, "height_m": 5, "phones": 2}],
       "clips": [{"name": "goal", "at_s": 5, "audience": 1, "from": {"stream": "live", "first": 0, "last": 1}}]}
      """;
  private static final HistoryEvent.Source GOAL = HistoryEvent.Source.ofClip("goal");

  private final TestHistory history = new TestHistory();
  private final List<String> warnings = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void scoresOnlyPhonesThatAreOnlineFromCaptureStartToDeadline() throws IOException {
    history
        .addSegment(0)
        .addSegment(1)
        .addOnline(0, 0)
        .addOnline(2001, 1)
        .addOnline(2000, 2)
        .addOnline(0, 3)
        .addOffline(6000, 3);
    history
        .addPlayed(4100, 0, 1, Outcome.FULL)
        .addPlayed(4100, 1, 1, Outcome.FULL)
        .addPlayed(6000, 2, 1, Outcome.KEY_ONLY)
        .addPlayed(4100, 3, 1, Outcome.FULL);

    assertFigures(
        "scored_count=2 full_share=0.5 key_share=1 worst_cluster_full_share=0 wait_p50_ms=100 wait_p99_ms=null publish_lag_p99_ms=10 violation_count=0");
  }

  @Test
  void shortSegmentIsScoredOnlyForPhonesThatSawItsKeyFrame() throws IOException {
    history
        .addOnline(0, 0)
        .addOnline(2100, 1)
        .addOnline(2000, 2)
        .addShortSegment(10)
        .addShortSegment(11);
    history
        .addPlayed(2300, 0, 10, Outcome.FULL)
        .addPlayed(2500, 0, 11, Outcome.FULL)
        .addPlayed(2700, 2, 10, Outcome.REDUCED)
        .addPlayed(2700, 2, 11, Outcome.KEY_ONLY);

    assertFigures(
        "scored_count=4 full_share=0.5 motion_share=0.75 key_share=1 worst_cluster_motion_share=0.5 worst_stream_motion_share=0.75 played_mbps=0.0225 wait_p50_ms=100 violation_count=0");
  }

  @Test
  void clipFiguresUseItsRenditionsAndSegmentDurations() throws IOException {
    history
        .addEvent(TestHistory.createClip(5_000_000, 200, 0, 1))
        .addRequest(7000, 0, GOAL, 0)
        .addRequest(7000, 0, GOAL, 1)
        .addFetch(7100, 0, GOAL, 0)
        .addEvent(
            new HistoryEvent.Fetched(
                7_301_000, 0, GOAL, 1, 1, TestHistory.createRenditions(1).get(1).sha256()));

    assertFigures("clip_mbps=0.025 clip_stall_share=1 clip_complete_share=1 violation_count=0");
  }

  @Test
  void unpublishedLateAndMissingSegmentsCountAsSkipped() throws IOException {
    history.addOnline(0, 0).addSegment(1).addSegment(2).addSegment(3).addCapture(4);
    history.addPlayed(4100, 0, 1, Outcome.FULL).addPlayed(8200, 0, 2, Outcome.FULL);

    assertFigures("scored_count=4 full_share=0.25 key_share=0.25 publish_lag_p99_ms=null");
    assertThat(Report.readFile(directory).getExitCode()).isEqualTo(1);
  }

  @Test
  void skipBeforeADelayedPublicationIsTheSegmentsOutcome() throws IOException {
    history
        .addOnline(0, 0)
        .addCapture(1)
        .addPlayed(6000, 0, 1, Outcome.SKIPPED)
        .addEvent(
            new Published(
                20_000_000, "live", 1, createHash(1), TestHistory.createKeyHash(1), 22_000_000));

    assertFigures("scored_count=1 key_share=0 publish_lag_max_ms=16000 violation_count=0");
  }

  @Test
  void percentilesUseTheNearestRank() {
    Durations durations = new Durations();
    IntStream.rangeClosed(1, 99).forEach(index -> durations.addDuration(100L * index));
    durations.addInfinite();

    assertThat(durations.getPercentileMs(50)).isEqualTo(5.0);
    assertThat(durations.getPercentileMs(99)).isEqualTo(9.9);
    assertThat(durations.getPercentileMs(99.1)).isNull();
  }

  @Test
  void segmentInAStreamAndAClipCountsOncePerCluster() throws IOException {
    history
        .addOnline(0, 0)
        .addOnline(0, 1)
        .addSegment(0)
        .addSegment(1)
        .addSegment(2)
        .addEvent(TestHistory.createClip(5_000_000, 2000, 0, 1))
        .addRequest(7000, 0, GOAL, 1)
        .addRequest(7000, 2, GOAL, 1)
        .addRequest(7000, 3, LIVE, 1);

    assertFigures("tower_copies=1.5 air_bytes_per_source_byte=3");
  }

  @Test
  void clipStallsIfASegmentArrivesAfterItsPlaybackTime() throws IOException {
    for (int phone = 0; phone < 3; phone++) {
      history.addRequest(7000, phone, GOAL, 0).addRequest(7000, phone, GOAL, 1);
    }
    history
        .addFetch(7100, 0, GOAL, 0)
        .addFetch(9100, 0, GOAL, 1)
        .addFetch(7300, 1, GOAL, 0)
        .addFetch(9301, 1, GOAL, 1);
    history
        .addSegment(0)
        .addSegment(1)
        .addRequest(7000, 3, LIVE, 0)
        .addRequest(7000, 3, LIVE, 1)
        .addFetch(8000, 3, LIVE, 1)
        .addFetch(8000, 3, LIVE, 1);

    assertFigures(
        "clip_start_p50_ms=300 clip_start_p95_ms=null clip_stall_share=0.5 clip_complete_share=0.66666 recovered_share=0.5");
  }

  @Test
  void requestOfACrashedPhoneIsUnservedButNotPending() throws IOException {
    history
        .addSegment(0)
        .addRequest(7000, 0, LIVE, 0)
        .addRequest(7000, 1, LIVE, 0)
        .addCrash(7100, 1);

    assertFigures("recovered_share=0 pending_request_count=1");
  }

  @Test
  void requestOfARestartedPhoneIsPending() throws IOException {
    history.addRequest(7000, 1, GOAL, 0).addCrash(7100, 1).addRestart(7200, 1);

    assertFigures("clip_complete_share=0 pending_request_count=1");
  }

  @Test
  void failoverIsZeroWithoutFaultsAndNullWithoutAReplacement() throws IOException {
    assertFigures("failover_p50_ms=n/a failover_max_ms=n/a");
    assertThat(Report.readFile(directory).getNumber("failover_p50_ms")).isZero();
    assertThat(Report.readFile(directory).getNumber("failover_max_ms")).isZero();
    history
        .addEvent(new HeadLost(3_000_000, 0, 0, false))
        .addEvent(new HeadStarted(3_250_000, 1, 0, 0))
        .addEvent(new HeadLost(3_000_000, 2, 1, false));
    assertFigures("failover_p50_ms=250 failover_max_ms=null");
  }

  @Test
  void switchEndsWithTheFirstVerifiedPicture() throws IOException {
    history
        .addEvent(new Offline(3_000_000, 0, 0, "other"))
        .addOnline(3000, 0)
        .addPlayed(4000, 0, 0, Outcome.SKIPPED)
        .addPlayed(4200, 0, 1, Outcome.KEY_ONLY);

    assertFigures("switch_p95_ms=1200");
  }

  @Test
  void measurementsGivePeaksAndWorstCases() throws IOException {
    assertFigures(
        "collision_share=0.25 control_airtime_share=0.375 tower_peak_mbps=9 tower_uplink_peak_mbps=3 tower_uplink_peak_after_warmup_mbps=1 worst_battery_per_hour=0.6 median_battery_per_hour=0.12");
  }

  @Test
  void pageEscapesTextAndLoadsNothingExternal() throws IOException {
    warnings.add("</script><img src=x> $1 {{page.css}}");
    recordRun();

    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("\\u003c/script>\\u003cimg src=x> $1 {{page.css}}")
        .doesNotContain("<img", "<link", "<script src");
  }

  @Test
  void figuresWithoutSamplesMeetNoBound() throws IOException {
    recordRun();
    Report report = Report.readFile(directory);
    assertThat(
            List.of(
                "clip_stall_share",
                "clip_complete_share",
                "clip_mbps",
                "clip_start_p95_ms",
                "recovered_share",
                "wait_p99_ms",
                "switch_p95_ms",
                "publish_lag_max_ms",
                "publication_gap_max_ms"))
        .allSatisfy(key -> assertThat(report.getNumber(key)).as(key).isNaN());
    assertThat(report.formatFigure("wait_p99_ms")).isEqualTo("n/a");
  }

  @Test
  void overlappingFaultsCountEachNodeOnce() throws IOException {
    history
        .addCrash(1000, 0)
        .addCrash(2000, 0)
        .addCrash(2000, 1)
        .addRestart(3000, 0)
        .addRestart(4000, 0);
    recordRun();

    assertThat(Report.readFile(directory).json().at("/series/faults/crash"))
        .hasToString("[[1.0,1],[2.0,2],[3.0,2],[4.0,1]]");
  }

  @Test
  void collapseBreaksAPromise() throws IOException {
    history.addEvent(new HistoryEvent.TowerCollapsed(9_000_000));
    recordRun();

    Report report = Report.readFile(directory);
    assertThat(report.formatViolations()).containsExactly("tower at 9000 ms: a sector collapsed");
    assertThat(report.getExitCode()).isEqualTo(1);
  }

  @Test
  void skipOfHealthyPhoneAfterAHeadsLossBreaksAPromise() throws IOException {
    Report report = recordSkipsAfterHeadLoss();

    assertThat(report.formatViolations())
        .singleElement()
        .asString()
        .startsWith("churn at 6010 ms: phone 0 skipped segment 1");
    assertThat(report.getExitCode()).isEqualTo(1);
  }

  @Test
  void skipAfterAHeadsLossAndAServersFaultIsOnlyAFinding() throws IOException {
    history.addEvent(
        new HistoryEvent.Fault(2_500_000, "crash", false, List.of(), List.of("edge-0"), List.of()));

    assertThat(recordSkipsAfterHeadLoss().formatSummary())
        .contains("All promises held.", "skipped 1 segments after the loss of a head");
  }

  /** Phone 0 is healthy, phone 1 is the lost head, and phone 2 is in another cluster. */
  private Report recordSkipsAfterHeadLoss() throws IOException {
    history
        .addSegment(1)
        .addSegment(5)
        .addOnline(0, 0)
        .addOnline(0, 1)
        .addOnline(0, 2)
        .addEvent(
            new HistoryEvent.Fault(
                3_000_000, "cut", false, List.of(1), List.of(), List.of("tower")))
        .addEvent(new HeadLost(3_000_000, 1, 0, false))
        .addEvent(new HeadStarted(3_250_000, 0, 0, 1));
    for (int phone = 0; phone < 3; phone++) {
      history
          .addPlayed(6010, phone, 1, Outcome.SKIPPED)
          .addPlayed(14_010, phone, 5, Outcome.SKIPPED);
    }
    recordRun();
    return Report.readFile(directory);
  }

  @Test
  void segmentWhoseDeadlineFollowsTheRunIsNotScored() throws IOException {
    history.addOnline(0, 0).addSegment(1).addPlayed(4100, 0, 1, Outcome.FULL).addSegment(28);

    assertFigures("scored_count=1 full_share=1");
  }

  private void assertFigures(String expectedFigures) throws IOException {
    recordRun();
    Report report = Report.readFile(directory);
    Overrides.parseAssignments(List.of(expectedFigures.split(" ", -1)))
        .forEach(
            (key, expected) -> assertThat(report.formatFigure(key)).as(key).isEqualTo(expected));
  }

  private void recordRun() throws IOException {
    try (RunRecorder recorder =
        RunRecorder.create(
            ScenarioParser.parseJson(SCENARIO_JSON, directory, List.of()), directory)) {
      history.getSortedEvents().forEach(recorder);
      recorder.finishRun(
          new Measurements(
              new Measurements.Run("simulate", 4, 1),
              new Measurements.Radio(
                  new ChannelTotals(1, 1, 9000, 0, 0, 0, 8, 2), List.of(0.625, 0.0, 0.25, 0.5)),
              new Measurements.Tower(6000, 0),
              new Measurements.Phones(0.5, 0, List.of(0.001, 0.01, 0.002, 0.003)),
              List.of(
                  new Measurements.Sample(0, 0, 5, 3),
                  new Measurements.Sample(0, 0, 9, 2),
                  new Measurements.Sample(0, 0, 4, 1)),
              warnings,
              Map.of()));
    }
  }
}
