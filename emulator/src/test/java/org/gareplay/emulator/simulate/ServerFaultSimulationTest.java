package org.gareplay.emulator.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Scenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that each injected server fault reaches the real origin, publisher or edge. */
class ServerFaultSimulationTest extends SimulationFixture {
  @Test
  void renditionsAndShortSegments_arePlayedLiveAndInClips() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "duration_s=18",
                "streams.0.segment_ms=200",
                "streams.0.renditions_mbps=[0.4]",
                """
      clips=[{'name':'upload','at_s':7,'duration_s':2.1,'segment_ms':200,'renditions_mbps':[0.4],'audience':0.3,'median_delay_s':0.1},
             {'name':'cut','at_s':9,'from':{'stream':'live','first':13,'last':24},'audience':0.3,'median_delay_s':0.1}]"""));

    assertThat(report.getNumber("scored_count")).isEqualTo(20 * 40);
    assertAtLeast(report, "motion_share", 0.999);
    assertAtLeast(report, "clip_complete_share", 1);
    assertThat(readEvents(HistoryEvent.Fetched.class)).hasSize(6 * 11 + 6 * 15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash"})
  void cameraFault_publishesThePartialSegmentAndKeepsTheNumbering(String action)
      throws IOException {
    runFault("'action':'" + action + "','target':{'role':'camera'}");

    assertThat(readEvents(HistoryEvent.Published.class))
        .extracting(HistoryEvent.Published::segment)
        .containsExactly(0, 1, 2, 3, 4, 7, 8, 9);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 1000", "false, 3500, 4500"})
  void cameraCut_delaysPublicationOnlyIfNoFollowerIsReachable(
      boolean leaderOnly, double minLagMs, double maxLagMs) throws IOException {
    Report report =
        runFault(
            "'action':'cut','links':['origin'],'leader_only':"
                + leaderOnly
                + ",'target':{'role':'camera'}");

    assertThat(report.getNumber("publish_lag_max_ms")).isBetween(minLagMs, maxLagMs);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'action':'cut','links':['origin'],'leader_only':true,'target':{'role':'edge'}",
        "'action':'clock_step','offset_ms':600000,'target':{'role':'origin_leader'}",
        "'action':'clock_step','offset_ms':-3000,'target':{'role':'origin_leader'}",
        "'action':'crash','disk_age_s':5,'target':{'role':'origin_leader'}"
      })
  void faultThatTheServersMask_costsNoVideo(String eventFields) throws IOException {
    assertAtLeast(runFault(eventFields), "full_share", 1);
  }

  @Test
  void cameraThatStartsWithWrongWallClock_keepsTheNumberingAcrossFailover() throws IOException {
    Report report =
        runScenario(
            createSmallScenario(
                "layout.0.phones=3",
                "duration_s=14",
                "streams.0.segment_ms=200",
                """
      events=[{'at_s':0,'action':'clock_step','offset_ms':-600000,'target':{'role':'camera'}},
              {'at_s':7.9,'action':'crash','target':{'role':'origin_leader'}}]"""));

    assertAtLeast(report, "full_share", 1);
  }

  @Test
  void oldDiskOfTheOnlyReplicaWithoutAnyWitness_losesPublishedSegments() throws IOException {
    runWithOldDisk("");

    assertThat(readEvents(HistoryEvent.Fetched.class))
        .extracting(HistoryEvent.Fetched::segment)
        .contains(0)
        .doesNotContain(2);
  }

  @Test
  void oldDiskOfTheOnlyReplica_isRefusedBecauseOfARestartedCamerasReceipt() throws IOException {
    runWithOldDisk("'duration_s':1,");

    assertThat(readEvents(HistoryEvent.Fetched.class)).isEmpty();
    assertThat(readEvents(HistoryEvent.Published.class))
        .isNotEmpty()
        .allMatch(published -> published.timeUs() < 8_500_000);
  }

  /** Shows that only the disk's age stops the origin in the test above. */
  @Test
  void currentDiskOfTheOnlyReplica_isAcceptedDespiteARestartedCamerasReceipt() throws IOException {
    runWithDisk("", "'duration_s':1,");

    assertThat(readEvents(HistoryEvent.Published.class))
        .anyMatch(published -> published.timeUs() > 9_500_000);
  }

  private void runWithOldDisk(String cameraCrashFields) throws IOException {
    runWithDisk("'disk_age_s':5,", cameraCrashFields);
  }

  private void runWithDisk(String diskFields, String cameraCrashFields) throws IOException {
    Scenario scenario =
        createSmallScenario(
            "origin.replicas=1",
            "layout.0.phones=3",
            "events=[{'at_s':8.5,'duration_s':1,'action':'crash',%s'target':{'role':'origin'}},{'at_s':0,'duration_s':12,'action':'crash','recover':true},{'at_s':8.5,'duration_s':1,'action':'crash','target':{'role':'edge'}},{'at_s':8.5,%s'action':'crash','target':{'role':'camera'}}]"
                .formatted(diskFields, cameraCrashFields));
    Simulation.runSimulation(scenario, outputDirectory, 1);
  }

  @Test
  void longOutageOfTheOrigin_keepsTheHistoryInTheOriginsNumbers() throws IOException {
    Scenario scenario =
        createSmallScenario(
            "duration_s=680",
            "layout.0.phones=2",
            "streams.0.mbps=0.2",
            "events=[{'at_s':15,'duration_s':640,'action':'crash','target':{'role':'origin'}}]");

    assertThat(Simulation.runSimulation(scenario, outputDirectory, 1).formatViolations()).isEmpty();
    assertThat(readEvents(HistoryEvent.Published.class))
        .anyMatch(published -> published.segment() > 20_000);
  }

  /** From 15 s, a segment that is cut short waits in the spool; from 5 s, none does. */
  @ParameterizedTest
  @ValueSource(ints = {5, 15})
  void cameraThatReturnsAfterALongOutage_keepsTheHistoryInTheOriginsNumbers(int cameraFaultS)
      throws IOException {
    Scenario scenario =
        createSmallScenario(
            "duration_s=690",
            "layout.0.phones=2",
            "streams.0.mbps=0.2",
            "events=[{'at_s':15,'duration_s':640,'action':'crash','target':{'role':'origin'}},"
                + "{'at_s':%d,'duration_s':%d,'action':'crash','target':{'role':'camera'}}]"
                    .formatted(cameraFaultS, 665 - cameraFaultS));

    assertThat(Simulation.runSimulation(scenario, outputDirectory, 1).formatViolations()).isEmpty();
    assertThat(readEvents(HistoryEvent.Published.class))
        .anyMatch(published -> published.segment() > 20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 2000})
  void outageOfAllServersAndCameras_keepsTheHistoryInTheOriginsNumbers(int segmentMs)
      throws IOException {
    runScenario(
        createSmallScenario(
            "layout.0.phones=3",
            "duration_s=30",
            "streams.0.segment_ms=" + segmentMs,
            """
      events=[{'at_s':8.5,'duration_s':3,'action':'crash','target':{'role':'camera'}},
              {'at_s':8.5,'duration_s':2,'action':'crash','target':{'role':'edge'}},
              {'at_s':8.5,'duration_s':2,'action':'crash','target':{'role':'origin'}}]"""));

    assertThat(readEvents(HistoryEvent.Played.class))
        .anyMatch(played -> played.outcome().isWhole() && played.segment() > 600_000 / segmentMs);
  }

  @Test
  void restartsOfAllClientsDuringAnOutageOfTheOrigin_keepTheHistoryInTheOriginsNumbers()
      throws IOException {
    runScenario(
        createSmallScenario(
            "layout.0.phones=3",
            "duration_s=26",
            "streams.0.segment_ms=200",
            """
      events=[{'at_s':6,'duration_s':10,'action':'crash','target':{'role':'origin'}},
              {'at_s':8,'duration_s':1,'action':'crash','target':{'role':'edge'}},
              {'at_s':12,'duration_s':2,'action':'crash','target':{'role':'camera'}}]"""));

    assertThat(readEvents(HistoryEvent.Played.class))
        .anyMatch(played -> played.outcome().isWhole() && played.segment() > 3000);
  }

  private Report runFault(String eventFields) throws IOException {
    return runScenario(
        createSmallScenario(
            "layout.0.phones=8", "events=[{'at_s':8.5,'duration_s':5," + eventFields + "}]"));
  }
}
