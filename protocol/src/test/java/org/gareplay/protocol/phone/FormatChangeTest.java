package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.record.Timeline;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone skips by its last schedule while the camera changes the segment duration. */
class FormatChangeTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;

  @Test
  void shouldReportEachLongerSegmentOnceAndPassTheReservedNumbers() {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    selectSegmentDuration(200);
    network.streamSegments(10);
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    selectSegmentDuration(1000);
    origin.restartCamera();
    List<TestSegment> missed = network.streamSegments(20);

    phone.playouts.clear();
    phone.towerConnected = true;
    phone.receiveFilter = frame -> true;
    network.streamSegments(6);

    // Besides 26 segments, it skips the pauses and one playout delay of the old schedule.
    assertThat(phone.listOutcomes())
        .hasSizeLessThan(50)
        .endsWith(Outcome.FULL, Outcome.FULL, Outcome.FULL, Outcome.FULL);
    assertOutcomesFor(phone, missed);
  }

  @Test
  @ExpectedToFail("A phone that hears nothing cannot know that the schedule moved earlier.")
  void shouldSkipShorterSegmentsByTheirDeadlinesWithoutAnyRecord() {
    TestPhone phone = network.enrolMembers(1).get(0);
    network.streamSegments(2);
    phone.towerConnected = false;
    selectSegmentDuration(200);
    origin.restartCamera();
    TestSegment last = network.streamSegments(20).get(19);

    assertThat(phone.playouts)
        .map(TestPhone.Playout::segment)
        .contains(last.getManifest().segment().number());
  }

  @Test
  @ExpectedToFail("A change to longer segments reserves the numbers of only 12 hours.")
  void shouldSkipOnScheduleAfterTwelveHoursWithoutAnyRecord() {
    TestPhone phone = network.enrolMembers(1).get(0);
    network.streamSegments(2);
    long absenceMs = Timeline.MAX_AGE_MS + 60_000;

    phone.getNode().onTimer(phone.getLocalUs() + 1000 * absenceMs);

    assertThat(phone.playouts.size()).isGreaterThan((int) absenceMs / 2000);
  }

  @Test
  void shouldPassTheReservedNumbersOfTwoQuickChangesWithoutManifests() {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    selectSegmentDuration(200);
    network.streamSegments(5);
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    phone.playouts.clear();

    for (int segmentMs : List.of(200, 400, 1000)) {
      selectSegmentDuration(segmentMs);
      origin.restartCamera();
      origin.captureSegment();
      phone.receiveTimeline();
      network.runFor(400_000);
    }
    network.runFor(5 * TestNetwork.SECOND_US);

    assertThat(phone.playouts.size()).isBetween(3, 50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldSkipWhatWasSavedSinceAJumpOfMatchTimeThatThePhoneMissed(boolean towerConnected) {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    network.streamSegments(2);
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    // Match time advances by a minute in which no time passes for the phone.
    phone.running = false;
    network.runFor(60 * TestNetwork.SECOND_US);
    phone.advanceLocalClock(-60 * TestNetwork.SECOND_US);
    phone.running = true;
    origin.endOutage();
    List<TestSegment> saved = network.streamSegments(7);
    phone.playouts.clear();

    phone.towerConnected = towerConnected;
    phone.receiveFilter = frame -> true;
    network.streamSegments(5);

    assertThat(phone.listOutcomes()).hasSizeLessThan(16).endsWith(Outcome.FULL);
    assertOutcomesFor(phone, saved);
  }

  @Test
  void shouldSkipWhatWasSavedBetweenTwoMissedReservations() {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    network.streamSegments(2);
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    origin.endOutage();
    TestSegment between = network.streamSegments(3).get(1);
    origin.endOutage();
    network.streamSegments(3);

    phone.towerConnected = true;
    phone.receiveFilter = frame -> true;
    network.streamSegments(4);

    assertThat(phone.playouts)
        .map(TestPhone.Playout::segment)
        .contains(between.getManifest().segment().number());
  }

  /**
   * Each outage also moves match time by a minute in which no time passes for the phone. A timeline
   * lists seven gaps, so the numbers of an eighth are skipped.
   */
  @ParameterizedTest
  @CsvSource({"2, true, 40", "2, false, 40", "7, false, 60", "8, true, 22000"})
  void shouldSkipWhatWasSavedBetweenMissedJumpsOfMatchTime(
      int outageCount, boolean towerConnected, int maxOutcomeCount) {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    List<TestSegment> saved = new ArrayList<>(network.streamSegments(2));
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    for (int index = 0; index < outageCount; index++) {
      phone.running = false;
      network.runFor(60 * TestNetwork.SECOND_US);
      phone.advanceLocalClock(-60 * TestNetwork.SECOND_US);
      phone.running = true;
      origin.endOutage();
      saved.addAll(network.streamSegments(2));
    }

    phone.towerConnected = towerConnected;
    phone.receiveFilter = frame -> true;
    saved.addAll(network.streamSegments(8));

    assertThat(phone.listOutcomes()).hasSizeLessThan(maxOutcomeCount).endsWith(Outcome.FULL);
    assertOutcomesFor(phone, saved);
  }

  @Test
  void shouldSkipWhatWasSavedBetweenTwoMissedChangesToLongerSegments() {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    selectSegmentDuration(200);
    network.streamSegments(5);
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    List<TestSegment> saved = new ArrayList<>();
    for (int segmentMs : List.of(400, 1000)) {
      selectSegmentDuration(segmentMs);
      origin.restartCamera();
      saved.addAll(network.streamSegments(5));
    }
    phone.playouts.clear();

    // The first record that it hears is the manifest after the second range.
    phone.receiveRecord(saved.get(5).record());
    network.runFor(TestNetwork.SECOND_US / 10);
    phone.towerConnected = true;
    phone.receiveFilter = frame -> true;
    saved.addAll(network.streamSegments(6));

    assertThat(phone.listOutcomes()).hasSizeLessThan(40).endsWith(Outcome.FULL);
    assertOutcomesFor(phone, saved);
  }

  @Test
  void shouldNotSkipTheLengthOfAnOutageAgainWithoutTheFirstManifestAfterIt() {
    TestPhone phone = network.enrolMembers(1).get(0);
    selectSegmentDuration(200);
    network.streamSegments(5);
    origin.running = false;
    network.runFor(620 * TestNetwork.SECOND_US);
    phone.playouts.clear();

    origin.running = true;
    origin.endOutage();
    origin.captureSegment();
    phone.receiveTimeline();
    network.streamSegments(30);

    assertThat(phone.listOutcomes()).hasSizeLessThan(50).contains(Outcome.FULL);
  }

  @Test
  void shouldSkipWhatWasSavedAfterTwelveHoursWithoutAnyRecordOnceItHearsOne() {
    TestPhone phone = network.enrolMembers(1).get(0);
    network.streamSegments(2);
    long absenceMs = Timeline.MAX_AGE_MS + 60_000;
    phone.getNode().onTimer(phone.getLocalUs() + 1000 * absenceMs);

    long timeMs = network.getNowUs() / 1000 + absenceMs;
    Timeline.Stream earlier = origin.createTimeline().streams().get(0);
    int latestNumber = earlier.getNumberAt(timeMs) - 1;
    Timeline.Stream stream =
        new Timeline.Stream(earlier.streamId(), latestNumber, false, earlier.epochMs(), 2000);
    phone.advanceLocalClock(1000 * absenceMs);
    phone.receiveRecord(
        SignedRecord.signRecord(
            new Timeline(timeMs, 2000, List.of(stream), 1),
            origin.getMatchId(),
            timeMs,
            0,
            TestOrigin.getPrivateKey(0)));
    phone.getNode().onTimer(phone.getLocalUs());

    assertThat(phone.playouts.size()).isBetween(latestNumber, latestNumber + 1);
  }

  @Test
  void shouldSkipNoFutureNumberByTheManifestOfAnEarlierFormat() {
    network.enrolViewers(5);
    TestSegment old = network.streamSegments(20).get(0);
    selectSegmentDuration(200);
    origin.restartCamera();
    network.streamSegments(5);
    origin.running = false;
    network.edges.forEach(TestEdge::restartNode);
    origin.publishDirectory(false);
    TestPhone phone = network.addMember();
    phone.receiveFilter = frame -> false;
    network.runFor(TestNetwork.SECOND_US);
    phone.receiveRecord(old.record());
    network.runFor(4 * TestNetwork.SECOND_US);

    origin.running = true;
    phone.receiveFilter = frame -> true;
    origin.restartCamera();
    network.streamSegments(30);

    assertThat(phone.listOutcomes()).contains(Outcome.FULL);
  }

  @Test
  void shouldSkipWhatItStillAwaitedWhenMatchTimeJumped() {
    origin.playoutDelayMs = 30_000;
    origin.publishDirectory(false);
    TestPhone phone = network.enrolMembers(1).get(0);
    network.streamSegments(2);
    phone.running = false;
    List<TestSegment> missed = List.of(origin.captureSegment(), origin.captureSegment());
    network.runFor(120 * TestNetwork.SECOND_US);
    phone.advanceLocalClock(-115 * TestNetwork.SECOND_US);
    phone.running = true;
    origin.endOutage();
    network.streamSegments(20);

    assertOutcomesFor(phone, missed);
  }

  /** The phone has skipped for {@code lostMinutes} more than the servers know to have passed. */
  @ParameterizedTest
  @CsvSource({"20, true", "20, false", "800, true", "800, false"})
  void shouldPlayAgainAfterAnOutageThatServersUnderestimate(
      int lostMinutes, boolean towerConnected) {
    TestPhone phone = network.addMember();
    network.enrolViewers(5);
    network.streamSegments(2);
    phone.towerConnected = false;
    phone.receiveFilter = frame -> false;
    phone.advanceLocalClock(60 * TestNetwork.SECOND_US * lostMinutes);
    network.runFor(10 * TestNetwork.SECOND_US);
    phone.playouts.clear();

    phone.towerConnected = towerConnected;
    phone.receiveFilter = frame -> true;
    origin.endOutage();
    network.streamSegments(8);

    assertThat(phone.listOutcomes())
        .hasSizeLessThan(20)
        .endsWith(Outcome.FULL, Outcome.FULL, Outcome.FULL, Outcome.FULL);
  }

  private static void assertOutcomesFor(TestPhone phone, List<TestSegment> segments) {
    assertThat(phone.playouts)
        .map(TestPhone.Playout::segment)
        .containsAll(
            segments.stream().map(segment -> segment.getManifest().segment().number()).toList());
  }

  private void selectSegmentDuration(int segmentMs) {
    origin.format = new StreamFormat(segmentMs, 2000, List.of(4000));
    origin.publishDirectory(false);
  }
}
