package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverMeasurementTest extends HarnessFixture {
  private static final String HEAD_CRASH =
      "{'at_s': 7, 'action': 'crash', 'target': {'role': 'head', 'count': 1}}";

  @Test
  void failover_endsAtFirstFrameOfNewHeadInSameCluster() throws IOException {
    startRun(
        "{'at_s': 7, 'action': 'cut', 'links': ['tower'], 'target': {'role': 'head', 'count': 1}}");
    transmitAsHead(6, 0, 1000);
    transmitAsHead(6, 1, 100);
    transmitAsHead(7.2, 10, 100);
    transmitAsHead(7.3, 2, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(300, within(1.0));
  }

  @Test
  void forgedHeadFrame_isNoReplacement() throws IOException {
    startRun("{'at_s': 1, 'action': 'forge', 'kinds': ['head_claim']}, " + HEAD_CRASH);
    transmitAsHead(6, 0, 1000);
    transmitHeadFrames(7.1, 1, 100);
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
    transmitHeadFrames(7.1, 1, 100);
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
    stopTransmitting(5, 0);
    stopTransmitting(5, 1);
    startAppointedHead(6, 0, 1000);
    startAppointedHead(7.4, 1, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(400, within(1.0));
    assertThat(listLostHeads()).containsExactly(0);
  }

  @Test
  void headReappointedWithinASecondOfItsEarlierStart_countsAsReplacement() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    startAppointedHead(6.7, 1, 1000);
    advanceTo(6.9);
    harness.onHeadRemoved(6_900_000, 1, true);
    stopTransmitting(7.1, 1);
    driver.heads.remove(1);
    startAppointedHead(7.4, 1, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(400, within(1.0));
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

  @ParameterizedTest
  @CsvSource({"'', 0", "', \"count\": 1', 1"})
  void removedHead_isLostOnlyIfItsEarlierAppointmentCanHaveSurvived(String count, int lossCount)
      throws IOException {
    startRun(
        "{'at_s': 4, 'duration_s': 1, 'action': 'crash', 'target': {'role': 'edge'" + count + "}}");
    startAppointedHead(3, 0, 100);
    advanceTo(5.5);
    harness.onHeadAppointed(0);
    removeHead(6, 0);
    advanceTo(6.9);
    harness.applyAction(List.of(NodeId.ofPhone(0)), new Action.Crash(false, true), 6_900_000);

    finishRun();
    assertThat(listLostHeads()).hasSize(lossCount);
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
    transmitHeadFrames(7.2, 1, 100);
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
    transmitHeadFrames(7.2, 1, 100);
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
    stopTransmitting(7.05, 1);
    startAppointedHead(8.3, 1, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(1200, within(2.0));
  }

  @Test
  void failoverClock_stopsWhileNoPhoneHasWorkingRadio() throws IOException {
    startRun("{'at_s': 7, 'duration_s': 5, 'action': 'cut', 'links': ['radio_tx']}");
    transmitAsHead(6, 0, 1000);
    stopTransmitting(7, 0);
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

  @ParameterizedTest
  @ValueSource(doubles = {7.19, 7.36})
  void testFrame_doesNotStopTheClock(double testFrameS) throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    startAppointedHead(4, 5, 900);
    driver.heads.add(1);
    transmitHeadFrame(testFrameS, 1, 1000);
    transmitAsHead(7.39, 1, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(390, within(1.0));
    assertThat(readEvents(HistoryEvent.HeadStarted.class))
        .last()
        .isEqualTo(new HistoryEvent.HeadStarted(7_390_000, 1, 0, 0));
  }

  @Test
  void trickleOfFrames_isNoReplacementEvenWhileAllHeadsAreSilent() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    stopTransmitting(7, 0);
    driver.heads.add(1);
    for (int index = 0; index < 40; index++) {
      transmitHeadFrame(7.2 + 0.2 * index, 1, 1000);
    }
    assertThat(finishRun().getNumber("failover_max_ms")).isNaN();
  }

  /**
   * The lost head sent 100 kB/s. A frame of 250 bytes every 100 ms is below a sixteenth of that.
   */
  @ParameterizedTest
  @CsvSource({
    "1, 250, false", // The scene is unchanged.
    "0.5, 250, false", // The source has more than a quarter of its bitrate.
    "0.05, 250, true", // Half of the lost head's share of the quiet scene.
    "0.05, 20, false" // Under a quarter of that share.
  })
  void lowerLimitOfAShare_fallsOnlyWithTheSourcesBitrate(
      double sizeFactor, int symbolBytes, boolean isReplaced) throws IOException {
    startRun(HEAD_CRASH + "," + createSceneChange(sizeFactor), "streams.0.mbps=4");
    startAppointedHead(2, 0, 1000);
    stopTransmitting(7, 0);
    transmitEvery100Ms(7.2, 1, symbolBytes);
    assertThat(finishRun().getNumber("failover_max_ms") < 1000).isEqualTo(isReplaced);
  }

  @Test
  void quietScene_stillRequiresAQuarterOfTheOtherHeadsRate() throws IOException {
    startRun(HEAD_CRASH + "," + createSceneChange(0.05), "streams.0.mbps=4");
    startAppointedHead(2, 0, 1000);
    startAppointedHead(2, 5, 200);
    stopTransmitting(7, 0);
    transmitEvery100Ms(7.2, 1, 250);
    assertThat(finishRun().getNumber("failover_max_ms")).isNaN();
  }

  /** Changes the bitrate from the group of pictures at 6 s on. */
  private static String createSceneChange(double sizeFactor) {
    return "{'at_s': 5.9, 'action': 'set', 'values': {'streams.0.size_factor': "
        + sizeFactor
        + "}}";
  }

  private void transmitEvery100Ms(double startS, int phone, int symbolBytes) {
    advanceTo(startS);
    driver.heads.add(phone);
    for (int index = 0; index < 80; index++) {
      transmitHeadFrame(startS + 0.1 * index, phone, symbolBytes);
    }
  }

  @Test
  void headThatSendsInTurns_startsWithItsFirstTurn() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    startAppointedHead(4, 5, 900);
    driver.heads.add(1);
    for (int frame = 0; frame < 5 * 40; frame++) {
      int turn = frame / 40;
      transmitHeadFrame(7.3 + 0.4 * turn, 1, 1000);
    }
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(300, within(1.0));
  }

  @Test
  void successorOfAnotherHead_doesNotEndTheLoss() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    startAppointedHead(4, 1, 900);
    startAppointedHead(4, 2, 900);
    harness.onHeadReplaced(3, 1);
    startAppointedHead(7.1, 3, 1000);
    removeHead(7.2, 2);
    startAppointedHead(7.2, 4, 1000);
    harness.onHeadReplaced(5, 0);
    startAppointedHead(7.6, 5, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(600, within(1.0));
  }

  @Test
  void replacementLostBeforeItsStart_leavesNoSecondVacancy() throws IOException {
    startRun(HEAD_CRASH + "," + HEAD_CRASH.replace("7", "7.3"));
    startAppointedHead(4, 0, 1000);
    advanceTo(7.2);
    driver.heads.add(1);
    harness.onHeadReplaced(1, 0);
    harness.onHeadReplaced(2, 1);
    startAppointedHead(7.7, 2, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(700, within(1.0));
    assertThat(listLostHeads()).containsExactly(0);
  }

  @Test
  void standbyTakeover_countsFromItsTransmissionsAndIsFalseOnlyAgainstAHealthyHead()
      throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    startAppointedHead(4, 1, 900);
    advanceTo(7.1);
    harness.onPhoneOutput(new PhoneOutput.Takeover(7_100_000, 2, 0));
    transmitAsHead(7.25, 2, 1000);
    advanceTo(10);
    harness.onPhoneOutput(new PhoneOutput.Takeover(10_000_000, 3, 1));
    transmitAsHead(10, 3, 1000);
    removeHead(10.2, 1);
    Report report = finishRun();
    assertThat(report.getNumber("failover_max_ms")).isCloseTo(250, within(1.0));
    assertThat(report.getNumber("false_takeovers")).isEqualTo(1);
  }

  @Test
  void deputyThatWasDismissedDuringItsTrial_canStartAgain() throws IOException {
    startRun(HEAD_CRASH);
    startAppointedHead(4, 0, 1000);
    transmitAsHead(6.6, 1, 1000);
    stopTransmitting(6.9, 1);
    driver.heads.remove(Integer.valueOf(1));
    advanceTo(7.8);
    harness.onPhoneOutput(new PhoneOutput.Takeover(7_800_000, 1, 0));
    transmitAsHead(7.8, 1, 1000);

    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(800, within(1.0));
  }

  @Test
  void towerCollapse_doesNotStopTheClock() throws IOException {
    startRun(HEAD_CRASH.replace("'count'", "'clusters': [0], 'count'"), "layout.0.phones=15");
    startAppointedHead(4, 0, 1000);
    IntStream.range(0, 30)
        .forEach(phone -> harness.getTower().sendDownlink(6_000_000, 0, phone, new byte[10], true));
    startAppointedHead(9, 1, 1000);
    Report report = finishRun();
    assertThat(report.getNumber("tower_collapses")).isEqualTo(1);
    assertThat(report.getNumber("failover_max_ms")).isCloseTo(2000, within(1.0));
  }

  @ParameterizedTest
  @CsvSource({"15, 1500", "-40, 10"})
  void stalledCandidate_countsOnlyInRangeOfTheLostHead(int powerDbm, double expectedMs)
      throws IOException {
    startRun(HEAD_CRASH, "layout.0.phones=2", "radio.max_power_dbm=" + powerDbm);
    startAppointedHead(4, 0, 1000);
    advanceTo(6.9);
    harness.getTower().startStall(6_900_000, 1, 8_500_000);
    startAppointedHead(8.5, 1, 1000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(expectedMs, within(10.0));
  }

  @Test
  void withholdingHead_isTimedOutsideThePromise() throws IOException {
    startRun(HEAD_CRASH.replace("crash", "withhold"));
    startAppointedHead(4, 0, 1000);
    startAppointedHead(8.5, 1, 1000);
    Report report = finishRun();
    assertThat(report.getNumber("withhold_max_ms")).isCloseTo(1500, within(1.0));
    assertThat(report.getNumber("failover_count")).isZero();
    assertThat(report.formatViolations()).noneMatch(line -> line.startsWith("failover"));
  }

  @Test
  void lossDetectedAfterItsReplacementStarted_isEnded() throws IOException {
    startRun("");
    startAppointedHead(4, 0, 1000);
    startAppointedHead(7.3, 1, 1000);
    advanceTo(9.5);
    harness.applyAction(List.of(NodeId.ofPhone(0)), new Action.Crash(false, true), 7_000_000);
    assertThat(finishRun().getNumber("failover_max_ms")).isCloseTo(300, within(1.0));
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
