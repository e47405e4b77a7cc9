package org.gareplay.emulator.simulate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.protocol.content.ContentEngine;
import org.gareplay.protocol.edge.EdgeConfig;
import org.gareplay.protocol.edge.EdgeHost;
import org.gareplay.protocol.edge.EdgeNode;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.server.dashboard.report.MatchReport;
import org.gareplay.server.dashboard.report.MatchReport.Replay;
import org.gareplay.server.dashboard.report.ReportBuilder;
import org.gareplay.server.edge.audience.AudienceRecorder;
import org.gareplay.server.edge.audience.AudienceStore;
import org.gareplay.server.transport.VenueFile;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares the match report, which has only phones' reports to their edges, with the history. */
@Tag("long-simulation")
class MatchReportSimulationTest extends SimulationFixture {
  private static final int PHONES_PER_STAND = 5;
  private static final double SEGMENTS_PER_MINUTE = 30;
  private static final int PAUSE_SEGMENT_COUNT = 10;
  private static final List<String> STANDS = List.of("North", "South");

  /** Each stands for an edge's disk, and outlasts its crashes. */
  private final Map<Integer, AudienceStore> storesByEdgeId = new ConcurrentHashMap<>();

  private final class SamplingPlugin extends InterceptingPlugin {
    @Override
    public EdgeNode createEdge(EdgeConfig config, EdgeHost host, ContentEngine engine) {
      EdgeNode edge = super.createEdge(config, host, engine);
      AudienceRecorder recorder =
          new AudienceRecorder(
              storesByEdgeId.computeIfAbsent(config.edgeId(), id -> new AudienceStore(null)));
      long[] dueUs = {0};
      return observeCalls(
          EdgeNode.class,
          edge,
          (method, arguments) -> {
            if (method.getName().equals("onTimer") && (long) arguments[0] >= dueUs[0]) {
              long nowUs = (long) arguments[0];
              dueUs[0] = nowUs + 1_000_000;
              recorder.addSample(1, nowUs / 1000, true, edge.takeAudience(nowUs));
            }
          });
    }
  }

  @Test
  void matchWithFaults_agreesWithTheHistoryWithinTwoPercent() throws IOException {
    runScenario(
        createSmallScenario(
            "duration_s=900",
            """
      layout=[{'shape':'disc','radius_m':5,'phones':5},{'shape':'disc','radius_m':5,'phones':5,'x_m':300}]""",
            """
      streams=[{'name':'main','mbps':0.1,'audience':0.7},{'name':'goal','mbps':0.1,'audience':0.3}]""",
            """
      clips=[{'name':'save','at_s':62,'from':{'stream':'main','first':20,'last':22},'audience':0.8},
             {'name':'upload','at_s':240,'duration_s':4,'audience':1}]""",
            """
      events=[{'at_s':65,'duration_s':20,'action':'crash','target':{'role':'edge','count':1}},
              {'at_s':128,'duration_s':20,'action':'crash','target':{'role':'origin_leader'}},
              {'at_s':183,'duration_s':20,'action':'crash','target':{'role':'head'}},
              {'at_s':244,'duration_s':30,'action':'cut','links':['radio_rx','tower'],'target':{'role':'member','count':3}},
              {'at_s':300,'duration_s':20,'action':'pause','target':{'role':'camera'}},
              {'at_s':420,'duration_s':20,'action':'crash','target':{'role':'edge','count':2}}]"""),
        new SamplingPlugin());
    MatchReport report = buildReport();
    List<Played> history = readEvents(Played.class);

    assertAgreement(report.total(), history, played -> true);
    assertThat(report.cameras())
        .hasSize(2)
        .allSatisfy(
            camera ->
                assertAgreement(camera, history, played -> played.stream().equals(camera.name())));
    assertThat(report.stands())
        .hasSize(2)
        .allSatisfy(
            stand ->
                assertAgreement(
                    stand,
                    history,
                    played -> STANDS.get(played.phone() / PHONES_PER_STAND).equals(stand.name())));
    assertThat(report.replays().stream().collect(toMap(Replay::name, Replay::plays)))
        .hasSize(2)
        .isEqualTo(
            readEvents(HistoryEvent.Fetched.class).stream()
                .filter(fetched -> fetched.source().isClip() && fetched.segment() == 0)
                .collect(groupingBy(fetched -> fetched.source().name(), counting())));
    assertThat(report.total().figures().delayMs())
        .isCloseTo(computeDelayMs(history), withinPercentage(2));
    assertThat(report.missing()).hasSize(3).allMatch(note -> note.contains("has no record"));
    assertThat(report.incidents().toString()).contains("No video from the camera");
  }

  @Test
  void outageOfBothEdges_countsTheSkippedSegments() throws IOException {
    runScenario(
        createSmallScenario(
            "duration_s=200",
            "layout=[{'shape':'disc','radius_m':5,'phones':5}]",
            "streams=[{'name':'main','mbps':0.1}]",
            "events=[{'at_s':50,'duration_s':40,'action':'crash','target':{'role':'edge','count':2}}]"),
        new SamplingPlugin());
    List<Played> history = readEvents(Played.class);
    double wholeShare =
        (double) history.stream().filter(played -> played.outcome().isWhole()).count()
            / history.size();

    assertThat(wholeShare).isLessThan(0.85);
    assertThat(buildReport().total().figures().motionShare())
        .isCloseTo(wholeShare, withinPercentage(2));
  }

  /** Returns the mean time from the start of a segment's capture to its picture. */
  private double computeDelayMs(List<Played> history) throws IOException {
    Map<String, Long> endsUs =
        readEvents(HistoryEvent.Captured.class).stream()
            .collect(
                toMap(
                    captured -> captured.stream() + "/" + captured.segment(),
                    HistoryEvent::timeUs));
    return history.stream()
        .filter(played -> played.outcome() != Outcome.SKIPPED)
        .mapToDouble(
            played ->
                2000
                    + (played.timeUs() - endsUs.get(played.stream() + "/" + played.segment()))
                        / 1e3)
        .average()
        .orElseThrow();
  }

  private MatchReport buildReport() throws IOException {
    ReportBuilder builder =
        new ReportBuilder(
            STANDS.stream().map(stand -> new VenueFile.Block(0, 0, 0, stand)).toList());
    for (Map.Entry<Integer, AudienceStore> edge : storesByEdgeId.entrySet()) {
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      edge.getValue().copyRecords("00000000", lines);
      builder.addEdge(edge.getKey(), lines.toString(StandardCharsets.UTF_8));
    }
    return builder.buildReport("00000000", List.of());
  }

  private static void assertAgreement(
      MatchReport.Group group, List<Played> history, Predicate<Played> belongsToGroup) {
    List<Outcome> outcomes = history.stream().filter(belongsToGroup).map(Played::outcome).toList();
    double watchedCount = outcomes.stream().filter(outcome -> outcome != Outcome.SKIPPED).count();
    // Each phone has waited for the paused cameras, without outcomes.
    long waitedCount =
        PAUSE_SEGMENT_COUNT
            * history.stream().filter(belongsToGroup).map(Played::phone).distinct().count();
    double wholeCount = outcomes.stream().filter(Outcome::isWhole).count();
    assertThat(group.figures().minutesWatched())
        .as(group.name())
        .isCloseTo(watchedCount / SEGMENTS_PER_MINUTE, withinPercentage(2));
    assertThat(group.figures().motionShare())
        .as(group.name())
        .isCloseTo(wholeCount / (outcomes.size() + waitedCount), withinPercentage(2));
  }
}
