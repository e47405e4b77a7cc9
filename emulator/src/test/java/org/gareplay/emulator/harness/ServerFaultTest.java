package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import org.gareplay.emulator.history.HistoryEvent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerFaultTest extends HarnessFixture {
  @Test
  void leaderOnlyCut_followsTheLeaderAndYieldsToAFullCut() throws IOException {
    startRun(
        """
        {'at_s': 1, 'duration_s': 5, 'action': 'cut', 'links': ['origin'], 'leader_only': true, 'target': {'role': 'camera'}},
        {'at_s': 3, 'duration_s': 1, 'action': 'cut', 'links': ['origin'], 'target': {'role': 'camera'}}""");
    advanceTo(2);
    driver.leader = 2;
    advanceTo(7);
    assertThat(driver.lifecycleCalls)
        .containsExactly(
            "unreachable [1] CAMERA 0",
            "unreachable [2] CAMERA 0",
            "unreachable [0, 1, 2] CAMERA 0",
            "unreachable [2] CAMERA 0",
            "unreachable [] CAMERA 0");
  }

  @Test
  void overlappingClockSteps_addUpAndAreUndone() throws IOException {
    startRun(
        """
        {'at_s': 1, 'duration_s': 2, 'action': 'clock_step', 'offset_ms': 600000, 'target': {'role': 'origin_leader'}},
        {'at_s': 2, 'action': 'clock_step', 'offset_ms': -3000, 'target': {'role': 'origin'}}""");
    NodeId leader = new NodeId(NodeId.Kind.ORIGIN, 1);
    advanceTo(2);
    assertThat(driver.wallClockErrorsUs).containsEntry(leader, 597_000_000L);
    advanceTo(3);
    assertThat(driver.wallClockErrorsUs).containsEntry(leader, -3_000_000L);
  }

  @Test
  void diskAge_restartsOnTheCopyFromBeforeTheCrash() throws IOException {
    startRun(
        "{'at_s': 8, 'duration_s': 1, 'action': 'crash', 'disk_age_s': 5, 'target': {'role': 'origin_leader'}}");
    advanceTo(3);
    assertThat(driver.lifecycleCalls).contains("copy 0 ORIGIN 1");
    advanceTo(9);
    assertThat(driver.lifecycleCalls)
        .endsWith("crash ORIGIN 1", "restore 0 ORIGIN 1", "start NORMAL ORIGIN 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash"})
  void cameraFault_endsItsSegmentEarlyAndLeavesAGap(String action) throws IOException {
    startRun(
        "{'at_s': 4.5, 'duration_s': 4, 'action': '" + action + "', 'target': {'role': 'camera'}}");
    finishRun();
    assertThat(readEvents(HistoryEvent.Captured.class))
        .extracting(HistoryEvent.Captured::segment, HistoryEvent.Captured::durationMs)
        .containsExactly(
            tuple(0, 2000),
            tuple(1, 2000),
            tuple(2, 500),
            tuple(5, 2000),
            tuple(6, 2000),
            tuple(7, 2000));
  }

  @Test
  void cutAcrossACameraPause_startsAtAKeyFrameAndHasOnlyExistingSegments() throws IOException {
    startRun(
        "{'at_s': 1.5, 'duration_s': 1, 'action': 'pause', 'target': {'role': 'camera'}}",
        "streams.0.segment_ms=200",
        "streams.0.gop_ms=1000",
        "clips=[{'name': 'goal', 'at_s': 6, 'from': {'stream': 'live', 'first': 6, 'last': 16}, 'audience': 0.05, 'median_delay_s': 0.1}]");
    finishRun();
    assertThat(driver.lifecycleCalls).contains("cut clip goal 5-16");
    assertThat(readEvents(HistoryEvent.Requested.class)).hasSize(4);
  }
}
