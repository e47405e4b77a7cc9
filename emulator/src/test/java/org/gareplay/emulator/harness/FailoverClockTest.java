package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.FailoverTimer;
import org.gareplay.emulator.history.FailoverTimer.Failover;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Action;
import org.gareplay.emulator.tower.TowerListener;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * States each rule that decides when a failover clock runs, and which start ends it. The video ends
 * at 16.5 s, and so does the clock of a loss that no start ends.
 */
class FailoverClockTest extends HarnessFixture {
  private static final Action CRASH = new Action.Crash(false, false);
  private static final Action PAUSE = new Action.Pause(false);

  /** The clocks are sampled every 10 ms, so durations are compared in steps of 50 ms. */
  private static final long RESOLUTION_MS = 50;

  @ParameterizedTest
  @CsvSource({"0, 0, 0, 0", "1, 9000, 0, 0", "2, 9000, 8900, 0", "3, 9000, 8900, 8800"})
  void withKCandidates_clocksOfKOldestLossesRun(
      int candidateCount, long firstMs, long secondMs, long thirdMs) throws IOException {
    startCluster(3, candidateCount);
    crashHeads(7.5, 7.6, 7.7);
    applyAction(16.5, CRASH, listPhones(3, 3 + candidateCount));
    assertThat(finishAndListDurationsMs()).containsExactly(firstMs, secondMs, thirdMs);
  }

  @Test
  void clock_keepsTheTimeThatItRanAndNoOther() throws IOException {
    startCluster(1, 1);
    crashHeads(7);
    applyAction(7.6, PAUSE, 1);
    undoAction(12, PAUSE, 1);
    startAppointedHead(12.5, 1, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(1100L);
  }

  @ParameterizedTest
  @CsvSource({
    "CAMERA, false, 3, 1000",
    "CAMERA, true, 3, 5000",
    "CAMERA, true, 1, 1000",
    "EDGE, true, 3, 5000",
    "EDGE, true, 1, 500"
  })
  void clock_stopsOnlyWhileNoPathLeadsThroughTheOrigin(
      NodeId.Kind kind, boolean leaderOnly, int replicaCount, long expectedMs) throws IOException {
    startRun(
        "", "layout.0.phones=2", "origin.replicas=" + replicaCount, "tower.edges_per_sector=1");
    startAppointedHead(4, 0, 1000);
    crashHeads(7);
    advanceTo(7.5);
    Action cut = new Action.Cut(Set.of(Action.Link.ORIGIN), false, leaderOnly);
    harness.applyAction(List.of(new NodeId(kind, 0)), cut, 7_500_000);
    applyAction(12, CRASH, 1);
    assertThat(finishAndListDurationsMs().get(0)).isCloseTo(expectedMs, within(100L));
  }

  @Test
  void secondClock_startsWhenItsCandidateAppears() throws IOException {
    startCluster(2, 2);
    applyAction(6, PAUSE, 3);
    crashHeads(7, 7);
    startAppointedHead(7.7, 2, 1000);
    undoAction(10, PAUSE, 3);
    startAppointedHead(10.8, 3, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(700L, 800L);
  }

  @Test
  void phoneThatSendsLessThanAShare_staysACandidate() throws IOException {
    startCluster(2, 1);
    crashHeads(7);
    harness.onHeadReplaced(2, 1);
    driver.heads.add(2);
    for (int frame = 0; frame < 10; frame++) {
      transmitHeadFrame(7.2 + 0.2 * frame, 2, 10);
    }
    assertThat(finishAndListDurationsMs()).containsExactly(9500L);
  }

  @Test
  void phone_isACandidateUntilItsStartAndNoLonger() throws IOException {
    startCluster(2, 1);
    crashHeads(7);
    harness.onHeadReplaced(2, 1);
    startAppointedHead(7.4, 2, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(400L);
  }

  @ParameterizedTest
  @CsvSource({"9.5, 2500", "11.5, 1000"})
  void newProcess_isACandidateFromItsFirstMessageOrAfterTwoSeconds(double messageS, long expectedMs)
      throws IOException {
    startCluster(1, 1);
    deliverEdgeMessage(5, 1);
    applyAction(6, CRASH, 1);
    crashHeads(7);
    undoAction(9, CRASH, 1);
    deliverEdgeMessage(messageS, 1);
    startAppointedHead(12, 1, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(expectedMs);
  }

  @ParameterizedTest
  @CsvSource({"TOWER", "RADIO_RX", "RADIO_TX"})
  void returningLink_getsNoGrace(Action.Link link) throws IOException {
    Action cut = new Action.Cut(Set.of(link), false, false);
    startCluster(1, 1);
    applyAction(6, cut, 1);
    crashHeads(7);
    undoAction(9, cut, 1);
    startAppointedHead(12, 1, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(3000L);
  }

  @Test
  void phoneThatWalkedIntoTheCluster_isACandidate() throws IOException {
    startRun(
        "{'at_s': 1, 'action': 'walk', 'path_m': [[5, 5]], 'speed_mps': 5, 'spread_m': 1,"
            + " 'target': {'clusters': [1]}}",
        "layout.0.phones=1");
    startAppointedHead(4, 0, 1000);
    driver.clustersByPhone.put(1, 0);
    crashHeads(7);
    assertThat(finishAndListDurationsMs()).containsExactly(9500L);
  }

  @Test
  void withholdingHead_keepsNoCandidateFromALaterLoss() throws IOException {
    startCluster(2, 1);
    applyAction(7, new Action.Withhold(), 0);
    applyAction(8, CRASH, 1);
    assertThat(finishAndListDurationsMs()).containsExactly(9500L, 8500L);
  }

  @Test
  void start_endsTheLossThatItNamesOrElseTheOldest() throws IOException {
    startCluster(3, 3);
    crashHeads(7, 7.1, 7.2);
    harness.onHeadReplaced(3, 2);
    startAppointedHead(7.3, 3, 1000);
    harness.onHeadReplaced(5, 0);
    startAppointedHead(7.5, 4, 1000);
    startAppointedHead(7.9, 5, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(500L, 800L, 100L);
    assertThat(readEvents(HistoryEvent.HeadStarted.class))
        .extracting(HistoryEvent.HeadStarted::phone, HistoryEvent.HeadStarted::replaces)
        .endsWith(tuple(3, 2), tuple(4, 0), tuple(5, 1));
  }

  @Test
  void start_endsOnlyOneLoss() throws IOException {
    startCluster(2, 2);
    crashHeads(7, 7);
    startAppointedHead(7.3, 2, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(300L, 9500L);
  }

  @Test
  void start_endsNoLaterLoss() throws IOException {
    startCluster(1, 2);
    harness.onHeadReplaced(1, 0);
    startAppointedHead(6.8, 1, 1000);
    crashHeads(7);
    assertThat(finishAndListDurationsMs()).containsExactly(9500L);
  }

  @Test
  void successorOfHealthyHead_endsNoLoss() throws IOException {
    startCluster(2, 2);
    crashHeads(7);
    harness.onHeadReplaced(2, 1);
    startAppointedHead(7.3, 2, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(9500L);
  }

  @Test
  void returningHead_endsTheOldestLossAndGetsASecondClockIfItIsLostAgain() throws IOException {
    startCluster(2, 2);
    crashHeads(7);
    applyAction(7.1, PAUSE, 1);
    stopTransmitting(7.1, 1);
    undoAction(7.3, PAUSE, 1);
    transmitAsHead(7.4, 1, 1000);
    applyAction(10, PAUSE, 1);
    assertThat(finishAndListDurationsMs()).containsExactly(400L, 9400L, 6500L);
  }

  @Test
  void replacementLostBeforeItsStart_leavesTheFirstClockRunning() throws IOException {
    startCluster(1, 2);
    crashHeads(7);
    harness.onHeadAppointed(1);
    driver.heads.add(1);
    applyAction(7.6, CRASH, 1);
    startAppointedHead(8.2, 2, 1000);
    assertThat(finishAndListDurationsMs()).containsExactly(1200L);
  }

  @ParameterizedTest
  @CsvSource({"6.9, 0, 0", "7.1, 0, 1", "6.9, 1, 1"})
  void handover_isPlannedOnlyIfItsOwnSuccessorStartsFirst(
      double successorStartS, int namedHead, int expectedCount) throws IOException {
    startCluster(2, 1);
    harness.onHeadReplaced(2, namedHead);
    if (successorStartS < 7) {
      startAppointedHead(successorStartS, 2, 1000);
    }
    handOver(7, 0);
    if (successorStartS > 7) {
      startAppointedHead(successorStartS, 2, 1000);
    }
    assertThat(finishRun().getNumber("false_takeovers")).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void standIn_mayLeaveOnlyWhileTheHeadThatItJoinedServes(boolean removesBoth, int expectedCount)
      throws IOException {
    startCluster(1, 1);
    harness.onHeadReplaced(1, 0);
    startAppointedHead(7, 1, 1000);
    handOver(10, 1);
    if (removesBoth) {
      handOver(12, 0);
    }
    assertThat(finishRun().getNumber("false_takeovers")).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void takeoverOfHealthyHead_isFalseOnlyIfTheHeadLosesItsRole(boolean resigns, int expectedCount)
      throws IOException {
    startCluster(1, 1);
    advanceTo(7);
    harness.onPhoneOutput(new PhoneOutput.Takeover(7_000_000, 1, 0));
    transmitAsHead(7, 1, 1000);
    if (resigns) {
      driver.heads.remove(0);
    }
    Report report = finishRun();
    assertThat(report.getNumber("false_takeovers")).isEqualTo(expectedCount);
    assertThat(report.getNumber("stand_in_count")).isEqualTo(1);
  }

  @Test
  void headThatContinuesAtAnotherEdge_isNoFalseTakeover() throws IOException {
    startCluster(1, 0);
    advanceTo(7);
    harness.onHeadRemoved(7_000_000, 0, true);
    harness.onHeadAppointed(0);
    assertThat(finishRun().getNumber("false_takeovers")).isZero();
  }

  /** Starts a cluster whose first {@code headCount} phones are heads. */
  private void startCluster(int headCount, int candidateCount) throws IOException {
    startRun("", "layout.0.phones=" + (headCount + candidateCount));
    for (int phone = 0; phone < headCount; phone++) {
      startAppointedHead(4, phone, 1000);
    }
  }

  /** Crashes phone 0 at the first time, phone 1 at the second, and so on. */
  private void crashHeads(double... timesS) {
    for (int phone = 0; phone < timesS.length; phone++) {
      applyAction(timesS[phone], CRASH, phone);
      stopTransmitting(timesS[phone], phone);
    }
  }

  private void handOver(double timeS, int phone) {
    stopTransmitting(timeS, phone);
    harness.onHeadRemoved(Scheduler.toMicroseconds(timeS), phone, true);
    driver.heads.remove(phone);
  }

  private void applyAction(double timeS, Action action, int... phones) {
    advanceTo(timeS);
    harness.applyAction(toNodes(phones), action, Scheduler.toMicroseconds(timeS));
  }

  private void undoAction(double timeS, Action action, int... phones) {
    advanceTo(timeS);
    harness.undoAction(toNodes(phones), action);
  }

  private void deliverEdgeMessage(double timeS, int phone) {
    long timeUs = Scheduler.toMicroseconds(timeS);
    advanceTo(timeS);
    harness.getTower().sendDownlink(timeUs, 0, phone, new byte[1], false);
    harness.getTower().advanceTo(timeUs + 100);
    harness
        .getTower()
        .deliverMessages(
            timeUs + 100_000,
            new TowerListener() {
              @Override
              public void onDownlinkMessage(long arrivalUs, int edgeId, int phone, byte[] bytes) {}

              @Override
              public void onUplinkMessage(long arrivalUs, int phone, int edgeId, byte[] bytes) {}
            });
  }

  /** Returns how long each clock ran, in the order of the losses. */
  private List<Long> finishAndListDurationsMs() throws IOException {
    finishRun();
    List<Failover> failovers = new ArrayList<>();
    FailoverTimer timer = new FailoverTimer(failovers::add);
    readEvents(HistoryEvent.class).forEach(timer);
    timer.finishHistory(harness.getEndUs());
    return failovers.stream()
        .sorted(Comparator.comparingLong(failover -> failover.loss().timeUs()))
        .map(failover -> RESOLUTION_MS * Math.round(failover.durationUs() / 1e3 / RESOLUTION_MS))
        .toList();
  }

  private static int[] listPhones(int first, int end) {
    return IntStream.range(first, end).toArray();
  }

  private static List<NodeId> toNodes(int[] phones) {
    return IntStream.of(phones).mapToObj(NodeId::ofPhone).toList();
  }
}
