package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.gareplay.protocol.record.SegmentId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The choice of rendition, on channels that are slow enough for short runs. */
class RenditionSimulationTest extends SimulationFixture {
  private static final String LADDER = "streams.0.renditions_mbps=[1.6,1.2,0.8,0.4]";
  private static final int LOWEST_RENDITION = 4;

  /** Four blocks on two edges, whose channel carries the top rendition with little to spare. */
  private static Scenario createStand(String... assignments) throws IOException {
    List<String> all =
        new ArrayList<>(
            List.of(
                "layout.0.columns=2",
                "layout.0.phones=10",
                "radio.max_rate_mbps=6",
                "streams.0.mbps=2",
                LADDER,
                "duration_s=44"));
    all.addAll(List.of(assignments));
    return readScenario("stand", all.toArray(String[]::new));
  }

  private Report runStand(String... assignments) throws IOException {
    return runScenario(createStand(assignments));
  }

  /** Returns the rendition of each segment that any phone has played whole; all agree on it. */
  private Map<Integer, Integer> readRenditions() throws IOException {
    return readRenditions(played -> false);
  }

  private Map<Integer, Integer> readRenditions(Predicate<HistoryEvent.Played> isExcluded)
      throws IOException {
    return readEvents(HistoryEvent.Played.class).stream()
        .filter(played -> played.outcome().isWhole() && !isExcluded.test(played))
        .collect(
            Collectors.toMap(
                HistoryEvent.Played::segment,
                HistoryEvent.Played::rendition,
                (first, second) -> {
                  assertThat(second).isEqualTo(first);
                  return first;
                },
                TreeMap::new));
  }

  @ParameterizedTest
  @ValueSource(strings = {"13.1", "13.9", "14.6"})
  void shouldLoseAtMostOneGroupWhenCapacityHalvesAndClimbBack(String atS) throws IOException {
    RenditionRecorder recorder = new RenditionRecorder();
    Report report =
        runScenario(
            createStand(
                "events=[{'at_s':"
                    + atS
                    + ",'duration_s':11,'action':'set','values':{'phones.loss':0.6}}]"),
            recorder);

    assertThat(recorder.stripedSegments).map(SegmentId::number).doesNotHaveDuplicates();
    Map<Integer, Integer> stripedRenditions =
        recorder.stripedSegments.stream()
            .collect(Collectors.toMap(SegmentId::number, SegmentId::rendition));
    // From the fault in segment 6 until the edges leave rendition 0, a phone may download the
    // lowest rendition. That counts as a lost group.
    Predicate<HistoryEvent.Played> isFallback =
        played ->
            played.outcome().isWhole()
                && played.rendition() == LOWEST_RENDITION
                && played.segment() >= 6
                && played.segment() < 10
                && stripedRenditions.get(played.segment()) == 0;
    long fallbackCount = readEvents(HistoryEvent.Played.class).stream().filter(isFallback).count();
    assertAtLeast(
        report, "motion_share", 1 - (40 - fallbackCount) / report.getNumber("scored_count"));
    Map<Integer, Integer> renditions = readRenditions(isFallback);
    assertThat(stripedRenditions).containsAllEntriesOf(renditions);
    assertThat(renditions.get(10)).isGreaterThanOrEqualTo(2);
    assertThat(List.of(renditions.get(5), renditions.get(18), renditions.get(19))).containsOnly(0);
  }

  @Test
  void shouldHoldOneRenditionThroughLossOfCoordinatorAndLeader() throws IOException {
    Report report =
        runStand(
            "streams.0.mbps=4",
            "streams.0.renditions_mbps=[2,1,0.4]",
            "events=[{'at_s':14.3,'action':'crash','target':{'role':'edge','count':1},'duration_s':6},"
                + "{'at_s':32.3,'action':'crash','target':{'role':'origin_leader'}}]");

    assertAtLeast(report, "motion_share", 0.99);
    assertThat(readRenditions().entrySet())
        .filteredOn(entry -> entry.getKey() >= 3)
        .map(Map.Entry::getValue)
        .containsOnly(1);
  }

  @Test
  void shouldKeepTopRenditionDespiteFalseReportsAndOneUnreachedPhone() throws IOException {
    Report report =
        runStand(
            "duration_s=28",
            "streams.0.mbps=1.6",
            "streams.0.renditions_mbps=[1.2,0.8,0.4]",
            "events=[{'at_s':0,'action':'forge','kinds':['feedback'],'target':{'clusters':[0],'count':1}},"
                + "{'at_s':0,'action':'set','target':{'clusters':[3],'count':1},'values':{'phones.loss':0.8}}]");

    assertAtLeast(report, "full_share", 0.97);
    // The unreached phone asks the edge for the lowest rendition, and must keep its motion.
    assertAtLeast(report, "motion_share", 0.99);
    List<Integer> unreachedPhones = readEvents(HistoryEvent.Fault.class).get(1).phones();
    assertThat(unreachedPhones).hasSize(1);
    assertThat(readRenditions(played -> unreachedPhones.contains(played.phone())).entrySet())
        .filteredOn(entry -> entry.getKey() >= 3)
        .map(Map.Entry::getValue)
        .containsOnly(0);
  }

  /** The channel has room for only one of two equally watched streams. */
  @ParameterizedTest
  @ValueSource(strings = {"first", "second"})
  void shouldShedTheStreamThatTheScenarioRanksLower(String topName) throws IOException {
    Report report =
        runScenario(
            readScenario(
                "cluster",
                "layout.0.phones=12",
                "radio.max_rate_mbps=6",
                "duration_s=20",
                "streams=[{'name':'first','mbps':2.2,'audience':0.5},"
                    + "{'name':'second','mbps':2.2,'audience':0.5,'offset_s':1}]",
                "streams." + (topName.equals("first") ? 0 : 1) + ".rank=1"));

    assertThat(report.json().at("/stream_full_shares/" + topName).asDouble()).isGreaterThan(0.9);
    assertAtMost(report, "worst_stream_full_share", 0.6);
  }

  /** A ring with spatial reuse, in which two blocks of three are empty. */
  @Test
  void shouldFillTheSlotsOfEmptyBlocks() throws IOException {
    Report report =
        runScenario(
            readScenario(
                "arena",
                "layout.0.rings=1",
                "layout.0.arcs=60",
                "layout.0.phones=[10,0,0]",
                "tower.sectors=10",
                "events=[]",
                "duration_s=18"));

    assertAtLeast(report, "full_share", 0.99);
    assertAtMost(report, "control_airtime_share", 0.08);
  }
}
