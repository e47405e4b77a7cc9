package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import org.gareplay.emulator.report.Report;
import org.gareplay.emulator.scenario.Action;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phones 0 and 1 are the heads of a cluster, and phone 0 crashes at 7 s. */
class FailoverCausesTest extends HarnessFixture {
  private static final Action CRASH = new Action.Crash(false, false);

  @ParameterizedTest
  @CsvSource({
    "7.3, 8.5, supply 1500 300",
    "7.9, 8.5, supply 1500 900",
    "8.1, 8.5, detection 1500 1100",
    "8.5, 8.5, detection 1500 1500"
  })
  void lateFailover_isLabelledByTheTimeWithoutASuccessor(
      double roleAtS, double videoAtS, String expected) throws IOException {
    crashFirstHead();
    assignRole(roleAtS, 2);
    transmitHeadFrames(videoAtS, 2, 1000);

    assertThat(finishAndListLabels()).containsExactly(expected);
  }

  @Test
  void timelyFailover_isNotListed() throws IOException {
    crashFirstHead();
    startAppointedHead(7.9, 2, 1000);

    assertThat(finishAndListLabels()).isEmpty();
  }

  @Test
  void appointmentThatThePhoneHasNotReceived_isNoSuccessor() throws IOException {
    crashFirstHead();
    advanceTo(7.2);
    harness.onHeadAppointed(2);
    transmitAsHead(8.5, 2, 1000);

    assertThat(finishAndListLabels()).containsExactly("detection 1500 1500");
  }

  @Test
  void successorOfAHealthyHead_isNoSuccessorOfTheLostOne() throws IOException {
    crashFirstHead();
    assignRole(7.2, 3);
    harness.onHeadReplaced(3, 1);
    startAppointedHead(8.5, 2, 1000);

    assertThat(finishAndListLabels()).containsExactly("detection 1500 1500");
  }

  @Test
  void timeAfterTheSuccessorsCrash_countsAsDetection() throws IOException {
    crashFirstHead();
    assignRole(7.3, 3);
    crashPhone(7.6, 3);
    startAppointedHead(8.5, 2, 1000);

    assertThat(finishAndListLabels()).containsExactly("detection 1500 1200");
  }

  @Test
  void oneSuccessor_countsForOneOfTwoLosses() throws IOException {
    crashFirstHead();
    crashPhone(7.1, 1);
    assignRole(7.3, 2);
    transmitHeadFrames(8.5, 2, 1000);
    startAppointedHead(8.6, 3, 1000);

    assertThat(finishAndListLabels()).containsExactly("supply 1500 300", "detection 1500 1500");
  }

  @Test
  void timeWithAStoppedClock_isNoDetectionTime() throws IOException {
    crashFirstHead();
    Action pause = new Action.Pause(false);
    advanceTo(7.2);
    harness.applyAction(List.of(NodeId.ofPhone(2), NodeId.ofPhone(3)), pause, 7_200_000);
    advanceTo(10);
    harness.undoAction(List.of(NodeId.ofPhone(2), NodeId.ofPhone(3)), pause);
    assignRole(10.2, 2);
    transmitHeadFrames(11, 2, 1000);

    assertThat(finishAndListLabels()).containsExactly("supply 1200 400");
  }

  private void crashFirstHead() throws IOException {
    startRun("", "layout.0.phones=4");
    startAppointedHead(4, 0, 1000);
    startAppointedHead(4, 1, 1000);
    crashPhone(7, 0);
  }

  private void crashPhone(double timeS, int phone) {
    stopTransmitting(timeS, phone);
    harness.applyAction(List.of(NodeId.ofPhone(phone)), CRASH, Scheduler.toMicroseconds(timeS));
    driver.heads.remove(phone);
  }

  private void assignRole(double timeS, int phone) {
    advanceTo(timeS);
    harness.onHeadAppointed(phone);
    driver.heads.add(phone);
  }

  /** Returns the cause, the clock and the detection time of each loss, rounded to 50 ms. */
  private List<String> finishAndListLabels() throws IOException {
    Report report = finishRun();
    JsonNode lateFailovers = report.json().path("late_failovers");
    List<String> labels =
        lateFailovers
            .path("losses")
            .valueStream()
            .map(
                loss ->
                    loss.path("cause").asText()
                        + " "
                        + 50 * Math.round(loss.path("clock_ms").asDouble() / 50)
                        + " "
                        + 50 * Math.round(loss.path("detection_ms").asDouble() / 50))
            .toList();
    assertThat(labels).hasSize(report.json().at("/violation_counts/failover").asInt());
    for (String cause : List.of("detection", "supply")) {
      assertThat(labels)
          .filteredOn(label -> label.startsWith(cause))
          .hasSize(lateFailovers.path(cause + "_count").asInt(-1));
    }
    return labels;
  }
}
