package org.gareplay.server.dashboard.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.gareplay.protocol.edge.AudienceSample;
import org.gareplay.protocol.edge.Presence;
import org.gareplay.protocol.edge.Viewing;
import org.gareplay.server.dashboard.report.MatchReport.Figures;
import org.gareplay.server.dashboard.report.MatchReport.Group;
import org.gareplay.server.dashboard.report.MatchReport.Incident;
import org.gareplay.server.edge.audience.AudienceRecorder;
import org.gareplay.server.edge.audience.AudienceStore;
import org.gareplay.server.transport.Json;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Test;

class ReportBuilderTest {
  /** 2027-01-15T08:00:00Z. */
  private static final long START_MS = 1_800_000_000_000L;

  private static final String TITLE = "=1+1;@A1 <script>";
  private static final String STAND = "-Süd & <b>";

  /** One second of two phones. */
  private static final Viewing HEALTHY =
      new Viewing(1500, 500, 0, 0, 250_000, 2000 * 900, Map.of());

  private static final Viewing DEGRADED =
      new Viewing(1000, 0, 500, 500, 125_000, 1500 * 900, Map.of());

  private final ReportBuilder builder =
      new ReportBuilder(
          List.of(new VenueFile.Block(0, 0, 0, STAND), new VenueFile.Block(50, 0, 0)));

  @Test
  void sumsTheEdgesByCameraStandAndMinute() throws IOException {
    builder.addEdge(0, recordEdge(0, HEALTHY, second -> true));
    builder.addEdge(1, recordEdge(1, DEGRADED, second -> true));
    MatchReport report = builder.buildReport("00000000", List.of());

    assertThat(report.missing()).isEmpty();
    assertThat(report.stands())
        .containsExactly(
            new Group(STAND, STAND, 2, new Figures(4, 0.75, 1.0, 1.0, 1.0, 900.0)),
            new Group("Sector 0", "Sector 0", 2, new Figures(3, 0.5, 0.5, 0.75, 0.5, 900.0)));
    assertThat(report.cameras())
        .containsExactly(
            new Group("main", TITLE, 4, new Figures(7, 0.625, 0.75, 0.875, 0.75, 900.0)));
    assertThat(report.minutes()).extracting(MatchReport.Minute::viewers).containsExactly(4.0, 4.0);
    assertThat(report.details()).hasSize(4);
    assertThat(report.tower()).isEqualTo(new MatchReport.Tower(45_000_000, 240_000, 44_760_000));
    assertThat(report.incidents())
        .containsExactly(
            createIncident(
                "00:00", "01:59", "Sector 0 had moving video for less than 99 % of the time"),
            createIncident("00:09", "00:12", "An edge had no contact with the origin's leader"),
            createIncident("00:54", "01:05", "No video from the camera " + TITLE));
  }

  @Test
  void statesGapsUnreadableRecordsAndFailedEdgesInEveryFormat() throws IOException {
    builder.addEdge(0, recordEdge(0, HEALTHY, second -> second <= 20 || second >= 40));
    builder.addEdge(1, "{\"version\":\n");
    builder.addFailedEdge(2, "unreachable");
    MatchReport report = builder.buildReport("00000000", List.of());

    assertThat(report.missing())
        .containsExactly(
            "Edge 1 has unreadable records: 1.",
            "Edge 2 gave no records (unreachable), so its viewers are absent.",
            "Edge 0 has no record from 2027-01-15T08:00:20Z to 2027-01-15T08:00:40Z.",
            "Edge 1 has no record from 2027-01-15T08:00:02Z to 2027-01-15T08:01:57Z.");
    for (ReportFormat format : ReportFormat.values()) {
      assertThat(new String(format.formatReport(report), UTF_8))
          .contains(report.missing())
          .contains("Distinct fans");
    }
  }

  @Test
  void namesStayText() throws IOException {
    builder.addEdge(0, recordEdge(0, HEALTHY, second -> true));
    MatchReport report = builder.buildReport("00000000", List.of());

    assertThat(new String(ReportFormat.HTML.formatReport(report), UTF_8))
        .contains(
            "&lt;script&gt;", "-Süd &amp; &lt;b&gt;", "The full height is the peak of 2.0 viewers.")
        .doesNotContain("<script", "<b>");
    assertThat(new String(ReportFormat.CSV.formatReport(report), UTF_8))
        .contains("\"main\",\"'=1+1;'@A1 <script>\",\"'-Süd & <b>\",2.0,2.0,0.75,1.0,");
    assertThat(
            Json.MAPPER.readTree(ReportFormat.JSON.formatReport(report)).at("/stands/0").toString())
        .contains("\"name\":\"" + STAND + "\"", "\"minutes_watched\":4.0");
  }

  @Test
  void refusesAMatchWithoutViewers() {
    builder.addFailedEdge(0, "unreachable");
    assertThatThrownBy(() -> builder.buildReport("", List.of("00000001")))
        .hasMessageContainingAll("no edge has recorded a viewer", "unreachable", "00000001");
  }

  @Test
  void countsLateReportsInTheMinuteOfTheirPlayback() throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      for (int second = 125; second < 128; second++) {
        recorder.addSample(
            1,
            START_MS + 1000L * second,
            true,
            new AudienceSample(
                Map.of(),
                List.of(
                    new AudienceSample.LateViewing(
                        100_000, "main", 0, 0, new Viewing(0, 0, 0, 20_000, 0, 0, Map.of()))),
                List.of(),
                Map.of(),
                List.of(),
                0));
      }
      store.copyRecords("00000000", lines);
    }
    builder.addEdge(0, recordEdge(0, HEALTHY, second -> true) + lines.toString(UTF_8));

    assertThat(builder.buildReport("00000000", List.of()).minutes())
        .extracting(MatchReport.Minute::viewers)
        .containsExactly(3.0, 2.0);
  }

  @Test
  void countsARepeatedReportOnlyIfNoEdgeHasCountedIt() throws IOException {
    Viewing minute = new Viewing(60_000, 0, 0, 0, 0, 0, Map.of("replay/goal", 1L));
    List<AudienceSample.LateViewing> repeated =
        List.of(
            new AudienceSample.LateViewing(0, "main", 0, 7, minute),
            new AudienceSample.LateViewing(0, "main", 0, 9, minute));
    builder.addEdge(
        1, recordSample(new AudienceSample(Map.of(), repeated, List.of(), Map.of(), List.of(), 0)));
    builder.addEdge(
        0,
        recordSample(
            new AudienceSample(
                Map.of("main", Map.of(0, minute)),
                repeated.subList(1, 2),
                List.of(7L),
                Map.of(),
                List.of(),
                0)));

    MatchReport report = builder.buildReport("00000000", List.of());
    assertThat(report.total().figures().minutesWatched()).isEqualTo(2);
    assertThat(report.replays()).extracting(MatchReport.Replay::plays).containsExactly(2L);
  }

  @Test
  void listsThePlaysOfReplaysInEveryFormat() throws IOException {
    Viewing plays = new Viewing(0, 0, 0, 0, 0, 0, Map.of("replay/main", 3L, "replay/goal", 5L));
    builder.addEdge(
        0,
        recordSample(
            new AudienceSample(
                Map.of(
                    "main",
                    Map.of(0, HEALTHY),
                    AudienceSample.NO_CAMERA,
                    Map.of(0, plays, 1, plays)),
                List.of(),
                List.of(),
                Map.of("main", TITLE, "replay/main", "Save", "replay/goal", "=<b>"),
                List.of(),
                0)));
    MatchReport report = builder.buildReport("00000000", List.of());

    assertThat(report.cameras()).extracting(Group::title).containsExactly(TITLE);
    assertThat(report.replays())
        .containsExactly(
            new MatchReport.Replay("goal", "=<b>", 10), new MatchReport.Replay("main", "Save", 6));
    assertThat(new String(ReportFormat.CSV.formatReport(report), UTF_8))
        .contains("\r\n,,,,,,,,,,,\"goal\",\"'=<b>\",10,\r\n");
    assertThat(new String(ReportFormat.HTML.formatReport(report), UTF_8))
        .contains("<td>=&lt;b&gt;</td><td>goal</td><td>10</td>");
  }

  @Test
  void namesTheLossOfTheRecordsThatPrecedeAllSurvivingOnes() throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      AudienceSample sample =
          new AudienceSample(
              Map.of("main", Map.of(0, HEALTHY)), List.of(), List.of(), Map.of(), List.of(), 0);
      recorder.addSample(1, START_MS, true, sample);
      recorder.addEarlierRun(START_MS - 20_000);
      recorder.addSample(1, START_MS + 1000, true, sample);
      store.copyRecords("00000000", lines);
    }
    builder.addEdge(0, lines.toString(UTF_8));

    assertThat(builder.buildReport("00000000", List.of()).missing())
        .containsExactly(
            "Edge 0 has lost its records from the start of the match to 2027-01-15T07:59:40Z.");
  }

  @Test
  void namesNoLossIfMatchTimeJumpsAtARestart() throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      recorder.addSample(1, START_MS - 21_000, true, AudienceSample.NONE);
      recorder.addSample(1, START_MS - 20_000, true, AudienceSample.NONE);
      recorder = new AudienceRecorder(store);
      recorder.addSample(1, START_MS, true, AudienceSample.NONE);
      recorder.addEarlierRun(START_MS - 600_000);
      recorder.addSample(
          1,
          START_MS + 1000,
          true,
          new AudienceSample(
              Map.of("main", Map.of(0, HEALTHY)), List.of(), List.of(), Map.of(), List.of(), 0));
      store.copyRecords("00000000", lines);
    }
    builder.addEdge(0, lines.toString(UTF_8));

    assertThat(builder.buildReport("00000000", List.of()).missing()).isEmpty();
  }

  @Test
  void takesThePeakFromTheBusiestIntervalOfAllEdges() throws IOException {
    for (int block = 0; block < 2; block++) {
      Presence eightPhones = new Presence(Map.of("main", 80_000L), Map.of(block, 80_000L));
      builder.addEdge(
          block,
          recordSample(
              new AudienceSample(
                  Map.of("main", Map.of(block, Viewing.NONE.withSkippedMs(80_000))),
                  List.of(),
                  List.of(),
                  Map.of(),
                  List.of(),
                  0,
                  List.of(),
                  Map.of(0L, eightPhones))));
    }

    MatchReport report = builder.buildReport("00000000", List.of());

    assertThat(report.total().peakViewers()).isEqualTo(16);
    assertThat(report.cameras()).extracting(Group::peakViewers).containsExactly(16.0);
    assertThat(report.stands()).extracting(Group::peakViewers).containsExactly(8.0, 8.0);
  }

  @Test
  void namesAGapAfterTheLastStoredViewer() throws IOException {
    ByteArrayOutputStream restarted = new ByteArrayOutputStream();
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      recorder.addSample(1, START_MS + 70_000, true, AudienceSample.NONE);
      recorder.addEarlierRun(START_MS + 65_000);
      recorder.addSample(1, START_MS + 71_000, true, AudienceSample.NONE);
      store.copyRecords("00000000", restarted);
    }
    builder.addEdge(0, recordEdge(0, HEALTHY, second -> second <= 20) + restarted.toString(UTF_8));

    assertThat(builder.buildReport("00000000", List.of()).missing())
        .containsExactly(
            "Edge 0 has lost its records from 2027-01-15T08:00:20Z to 2027-01-15T08:01:05Z.",
            "Edge 0 has no record from 2027-01-15T08:00:20Z to 2027-01-15T08:01:10Z.");
  }

  private static String recordSample(AudienceSample sample) throws IOException {
    try (AudienceStore store = new AudienceStore(null)) {
      new AudienceRecorder(store).addSample(1, START_MS, true, sample);
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      store.copyRecords("00000000", lines);
      return lines.toString(UTF_8);
    }
  }

  private static Incident createIncident(String start, String end, String description) {
    return new Incident("2027-01-15T08:" + start + "Z", "2027-01-15T08:" + end + "Z", description);
  }

  /** Records two minutes, in which the origin and then the camera fail. */
  private static String recordEdge(int block, Viewing viewing, IntPredicate isRunning)
      throws IOException {
    try (AudienceStore store = new AudienceStore(null)) {
      AudienceRecorder recorder = new AudienceRecorder(store);
      for (int second = 0; second < 120; second++) {
        if (isRunning.test(second)) {
          recorder.addSample(
              1,
              START_MS + 1000L * second,
              second < 10 || second > 12,
              new AudienceSample(
                  Map.of("main", Map.of(block, viewing)),
                  List.of(),
                  List.of(),
                  Map.of("main", second < 60 ? "Earlier title" : TITLE),
                  second >= 55 && second <= 65 ? List.of("main") : List.of(),
                  1000));
        }
      }
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      store.copyRecords("00000000", lines);
      return lines.toString(UTF_8);
    }
  }
}
