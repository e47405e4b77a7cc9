package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.ClipSettings;
import org.gareplay.emulator.scenario.Range;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.GenerationCutter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that have broken other peer-delivery, multicast and streaming systems. */
class SystemFaultTest extends SimulationFixture {
  @Test
  void withholdingHeadSendsOnlyControlFrames() throws IOException {
    Scenario scenario =
        createSmallScenario(
            "duration_s=12",
            "events=[{'at_s':5,'action':'withhold','target':{'role':'head','count':1}}]");
    Simulation.runSimulation(
        scenario,
        new SimulationOptions(
            outputDirectory,
            1,
            SimulationOptions.PayloadMode.AUTO,
            false,
            new Range(5, 8),
            timeS -> {}));
    String head = readEvents(HistoryEvent.Fault.class).get(0).phones().get(0).toString();
    assertThat(
            Files.readAllLines(outputDirectory.resolve("transmissions.csv")).stream()
                .map(line -> line.split(",", -1))
                .filter(row -> row[1].equals(head))
                .map(row -> row[2]))
        .isNotEmpty()
        .doesNotContain("Data");
  }

  private static final String BLACKOUT =
      """
      {'at_s': %s, 'duration_s': %s, 'action': 'cut', 'links': ['radio_tx', 'radio_rx', 'tower'],
       'recover': true, 'label': 'victim', 'target': {'role': 'member', 'count': 1}}""";

  @Test
  void sixtyPercentLeaveMidSegment_survivorsMeetDeadlines() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "duration_s=18",
                """
        events=[{'at_s': 7.1, 'action': 'crash', 'target': {'role': 'head', 'count': 3}},
                {'at_s': 7.1, 'action': 'crash', 'target': {'role': 'member', 'count': 57}}]"""));
    assertAtLeast(report, "failover_count", 3);
    assertAtMost(report, "failover_max_ms", 1000);
    assertAtLeast(report, "full_share", 0.999);
    assertAtMost(report, "tower_copies", 1.3);
  }

  @Test
  void longPause_receptionResumes() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "duration_s=90",
                "phones.cache_mb=4",
                "events=[{'at_s': 7, 'duration_s': 70, 'action': 'pause', 'target': {'share': 0.5}}]"));
    assertThat(report.getFullShareFrom(78)).isEqualTo(1);
  }

  @Test
  void allFeedbackLost_streamKeepsItsRate() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "events=[{'at_s': 7, 'action': 'cut', 'links': ['radio_tx'], 'target': {'role': 'member'}}]"));
    assertAtLeast(report, "full_share", 0.99);
  }

  @Test
  void oneReceiverWith95PercentLoss_doesNotHarmTheOthers() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "streams.0.mbps=4",
                """
        events=[{'at_s': 5, 'action': 'set', 'values': {'phones.loss': 0.95},
                 'target': {'role': 'member', 'count': 1}}]"""));
    List<Integer> victims = readEvents(HistoryEvent.Fault.class).get(0).phones();
    assertThat(readEvents(HistoryEvent.Played.class))
        .filteredOn(played -> played.segment() >= 3 && !victims.contains(played.phone()))
        .extracting(HistoryEvent.Played::outcome)
        .containsOnly(Outcome.FULL);
    assertAtMost(report, "tower_copies", 2.2);
  }

  @Test
  void twiceTheCapacityWithLargeKeyFrames_shedsDependentLayersAndRecovers() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "layout.0.phones=50",
                "duration_s=26",
                "radio.max_rate_mbps=6",
                "streams.0.key_share=0.25",
                "events=[{'at_s': 6, 'duration_s': 8, 'action': 'set', 'values': {'streams.0.mbps': 7}}]"));
    assertAtLeast(report, "key_share", 0.999);
    assertThat(report.getFullShareFrom(18)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 59, 61})
  void blackoutOfOnePhone_isRecoveredAndLivePlaybackResumes(int durationS) throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "duration_s=" + (durationS + 37),
                "streams.0.mbps=0.5",
                "events=[" + BLACKOUT.formatted(7, durationS) + "]"));
    assertAtLeast(report, "recovery_request_count", durationS / 2.0);
    assertAtLeast(report, "recovered_share", 1);
    assertAtLeast(report, "full_share", 1);
  }

  @Test
  void repeatedlyFailingRecovery_succeedsOnceTheLinkHeals() throws IOException {
    String secondCut =
        """
        {'at_s': 13.01, 'duration_s': 30, 'action': 'cut', 'links': ['radio_rx', 'tower'],
         'target': {'label': 'victim'}}""";
    Report report =
        runScenario(
            createSmallScenario(
                "duration_s=60", "events=[" + BLACKOUT.formatted(7, 6) + "," + secondCut + "]"));
    assertThat(readEvents(HistoryEvent.Fetched.class))
        .anyMatch(fetched -> fetched.timeUs() > 43_000_000);
    assertAtLeast(report, "recovered_share", 1);
  }

  @Test
  void replayAcrossSkippedSegments_isDeliveredInOrder() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "duration_s=36",
                """
        events=[{'at_s': 7, 'duration_s': 6, 'action': 'cut', 'links': ['radio_rx', 'tower'],
                 'target': {'role': 'member', 'count': 1}}]""",
                """
        clips=[{'name': 'goal', 'at_s': 17, 'audience': 1, 'median_delay_s': 0.5,
                'from': {'stream': 'live', 'first': 2, 'last': 7}}]"""));
    int victim = readEvents(HistoryEvent.Fault.class).get(0).phones().get(0);
    assertThat(readOutcomes(victim)).doesNotContainEntry(4, Outcome.FULL);
    assertThat(readEvents(HistoryEvent.Fetched.class))
        .filteredOn(fetched -> fetched.phone() == victim)
        .extracting(HistoryEvent.Fetched::segment)
        .containsExactly(0, 1, 2, 3, 4, 5);
    assertAtLeast(report, "clip_complete_share", 1);
  }

  /** The clips' dependent layers end after one symbol, and around the end of a generation. */
  @Test
  void clipTails_decodeWithoutLaterTraffic() throws IOException {
    int generationBytes = GenerationCutter.LIVE_TARGET_BYTES;
    double dependentBytesPerS = 0.85 * ClipSettings.MBPS * 1e6 / 8;
    String clips =
        IntStream.of(800, generationBytes - 1400, generationBytes + 1400)
            .mapToObj(
                tailBytes ->
                    "{'name': 'tail-%d', 'at_s': 2, 'duration_s': %s, 'audience': 1, 'median_delay_s': 0.1}"
                        .formatted(tailBytes, 2 + tailBytes / dependentBytesPerS))
            .collect(Collectors.joining(",", "clips=[", "]"));
    Report report =
        runScenario(createSmallScenario("streams.0.audience=0", "phones.loss=0.3", clips));
    assertAtLeast(report, "clip_request_count", 60);
    assertAtLeast(report, "clip_complete_share", 1);
  }

  @Test
  void radioBlackoutOfWholeCluster_sparesTowerAndEndsWithinTwoSegments() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "radio-blackout",
                "duration_s=42",
                "layout.0.columns=1",
                "layout.0.phones=30",
                "streams.0.mbps=2"));
    assertThat(report.getFullShareFrom(34)).isEqualTo(1);
  }
}
