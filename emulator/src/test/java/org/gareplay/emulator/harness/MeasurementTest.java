package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.junit.jupiter.api.Test;

class MeasurementTest extends HarnessFixture {
  private static final String HEAD_CRASH =
      "{'at_s': 7, 'action': 'crash', 'target': {'role': 'head', 'count': 1}}";

  @Test
  void failover_endsAtFirstFrameOfNewHeadInSameCluster() throws IOException {
    startRun(
        "{'at_s': 7, 'action': 'cut', 'links': ['tower'], 'target': {'role': 'head', 'count': 1}}");
    transmitAsHead(6, 0, 1000);
    transmitAsHead(6, 1, 100);
    transmitAsHead(7.05, 0, 100);
    transmitAsHead(7.1, 1, 100);
    transmitAsHead(7.2, 10, 100);
    transmitAsHead(7.3, 2, 100);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(300, within(1.0));
  }

  @Test
  void forgedHeadFrame_isNoReplacement() throws IOException {
    startRun("{'at_s': 1, 'action': 'forge', 'kinds': ['head_claim']}, " + HEAD_CRASH);
    transmitAsHead(6, 0, 1000);
    transmitHeadFrame(7.1, 1, 100);
    Report report = finishRun();
    assertThat(report.getNumber("failover_max_ms")).isNaN();
    assertThat(report.formatViolations()).anyMatch(line -> line.startsWith("failover"));
  }

  @Test
  void removedHead_isNoReplacementWhileItDrains() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(5, 0, 1000);
    startAppointedHead(5, 1, 100);
    removeHead(6, 1);
    transmitHeadFrame(7.1, 1, 100);
    assertThat(finishRun().formatViolations()).anyMatch(line -> line.startsWith("failover"));
    assertThat(readEvents(HistoryEvent.HeadStarted.class)).hasSize(2);
  }

  @Test
  void removedHead_isNotLostBeforeItLearnsOfRemoval() throws IOException {
    startRun(HEAD_CRASH.replace("'role': 'head', 'count': 1", "'clusters': [0]"));
    startAppointedHead(5, 0, 100);
    startAppointedHead(5, 1, 100);
    removeHead(6, 1);
    finishRun();
    assertThat(listLostHeads()).containsExactly(0);
  }

  @Test
  void reappointedHead_isLostAndCountsAsReplacement() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    startAppointedHead(4, 1, 100);
    removeHead(5, 0);
    removeHead(5, 1);
    startAppointedHead(6, 0, 1000);
    startAppointedHead(7.4, 1, 100);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(400, within(1.0));
    assertThat(listLostHeads()).containsExactly(0);
  }

  @Test
  void headOfTwoEdges_isLostAfterOneRemoval() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(5, 0, 100);
    harness.onHeadAppointed(0);
    removeHead(6, 0);
    finishRun();
    assertThat(listLostHeads()).containsExactly(0);
  }

  @Test
  void headRemovedBetweenFaultAndDetection_isLost() throws IOException {
    startRun("");
    startAppointedHead(5, 0, 100);
    removeHead(7.2, 0);
    advanceTo(9);
    harness.applyAction(
        List.of(new NodeId(NodeId.Kind.PHONE, 0)), new Action.Crash(false, true), 7_000_000);
    assertThat(finishRun().formatViolations()).anyMatch(line -> line.startsWith("failover"));
    assertThat(listLostHeads()).containsExactly(0);
  }

  @Test
  void headThatChangesEdges_isNoReplacement() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(5, 0, 1000);
    startAppointedHead(5, 1, 100);
    advanceTo(6.9);
    harness.onHeadRemoved(6_900_000, 1, true);
    startAppointedHead(6.95, 1, 100);
    transmitHeadFrame(7.2, 1, 100);
    assertThat(finishRun().formatViolations()).anyMatch(line -> line.startsWith("failover"));
  }

  @Test
  void formerHeadOfPausedEdge_isNoReplacementWhileItDrains() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(5, 0, 1000);
    startAppointedHead(5, 1, 100);
    harness.onHeadAppointed(1);
    advanceTo(6);
    harness.onHeadRemoved(6_000_000, 1, true);
    driver.heads.remove(Integer.valueOf(1));
    transmitHeadFrame(7.2, 1, 100);
    assertThat(finishRun().formatViolations()).anyMatch(line -> line.startsWith("failover"));
  }

  @Test
  void failoverClock_runsWhileOnlyCandidateIsFormerHead() throws IOException {
    startRun(HEAD_CRASH.replace("7", "7.1"), "layout.0.phones=2");
    startAppointedHead(5, 0, 1000);
    startAppointedHead(5, 1, 100);
    advanceTo(7.05);
    harness.onHeadRemoved(7_050_000, 1, true);
    driver.heads.remove(Integer.valueOf(1));
    startAppointedHead(8.3, 1, 100);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(1200, within(2.0));
  }

  @Test
  void failoverClock_stopsWhileNoPhoneHasWorkingRadio() throws IOException {
    startRun("{'at_s': 7, 'duration_s': 5, 'action': 'cut', 'links': ['radio_tx']}");
    transmitAsHead(6, 0, 1000);
    transmitAsHead(12.2, 0, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(200, within(1.0));
  }

  @Test
  void falseTakeover_isUnplannedRemovalOfHealthyHead() throws IOException {
    startRun(HEAD_CRASH);
    transmitAsHead(6, 0, 1000);
    advanceTo(7.2);
    harness.onHeadRemoved(7_200_000, 0, false);
    harness.onHeadRemoved(7_200_000, 1, true);
    harness.onHeadRemoved(7_200_000, 2, false);
    assertThat(finishRun().getNumber("false_takeovers")).isEqualTo(1);
  }

  @Test
  void clockError_comparesOnlySendersWithinRange() throws IOException {
    startRun(
        "",
        """
        layout=[{'shape': 'disc', 'radius_m': 5, 'phones': 10},
                {'shape': 'disc', 'radius_m': 5, 'phones': 10, 'x_m': 200}]""");
    driver.clockOffsetsUs.putAll(Map.of(1, 1500L, 2, 90_000L, 10, 50_000L));
    for (int phone : new int[] {0, 1, 10}) {
      transmitAsHead(8.5, phone, 100);
    }
    assertThat(finishRun().getNumber("clock_error_p99_ms")).isCloseTo(1.5, within(0.01));
  }

  @Test
  void battery_drainsIdleAndDownloadCurrent() throws IOException {
    startRun("");
    harness.getTower().sendDownlink(0, 0, 0, new byte[2_000_000], true);
    Report report = finishRun();
    assertThat(report.getNumber("worst_battery_per_hour"))
        .isCloseTo((38 + 145 * 0.1) / 4400, within(1e-5));
    assertThat(report.json().at("/phone_counters/events").asLong()).isEqualTo(40);
  }

  @Test
  void emptyBattery_crashesPhone() throws IOException {
    startRun("", "phones.battery=0.00001");
    finishRun();
    assertThat(driver.lifecycleCalls).hasSize(20).allMatch(call -> call.startsWith("crash PHONE"));
    assertThat(readEvents(HistoryEvent.Offline.class))
        .extracting(HistoryEvent::timeUs)
        .containsOnly(5_000_000L);
  }

  @Test
  void progressiveCamera_emitsTenChunksAndStopsFourSecondsEarly() throws IOException {
    startRun("", "streams.0.size_factor=1");
    advanceTo(0.4);
    assertThat(driver.chunks)
        .extracting(chunk -> Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()).length)
        .containsExactly(23_500, 8500);
    finishRun();
    assertThat(driver.chunks).hasSize(80);
    assertThat(driver.feedEndCount).isEqualTo(1);
    assertThat(readEvents(HistoryEvent.Captured.class))
        .hasSize(8)
        .allMatch(
            event ->
                event.byteCount() == 100_000
                    && event.timeUs() == (event.segment() + 1) * 2_000_000L);
  }

  @Test
  void wholeCamera_emitsOneChunkAtCaptureEnd() throws IOException {
    startRun("", "streams.0.ingest=whole", "streams.0.offset_s=0.5");
    advanceTo(2.499);
    assertThat(driver.chunks).isEmpty();
    advanceTo(2.5);
    assertThat(driver.chunks).singleElement().matches(LayerChunk::endOfSegment);
  }

  private void startAppointedHead(double timeS, int phone, int symbolBytes) {
    advanceTo(timeS);
    harness.onHeadAppointed(phone);
    transmitAsHead(timeS, phone, symbolBytes);
  }

  /** Reports a removal by the edge; the phone's sample still has the head role. */
  private void removeHead(double timeS, int phone) {
    advanceTo(timeS);
    harness.onHeadRemoved(Scheduler.toMicroseconds(timeS), phone, false);
  }

  private List<Integer> listLostHeads() throws IOException {
    return readEvents(HistoryEvent.HeadLost.class).stream()
        .map(HistoryEvent.HeadLost::phone)
        .toList();
  }
}
