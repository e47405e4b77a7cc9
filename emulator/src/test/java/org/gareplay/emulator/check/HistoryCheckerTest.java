package org.gareplay.emulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.emulator.history.TestHistory.LIVE;
import static org.gareplay.emulator.history.TestHistory.createHash;
import static org.gareplay.emulator.history.TestHistory.createKeyHash;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.history.HistoryEvent.FailoverClock;
import org.gareplay.emulator.history.HistoryEvent.HeadLost;
import org.gareplay.emulator.history.HistoryEvent.HeadStarted;
import org.gareplay.emulator.history.HistoryEvent.Played;
import org.gareplay.emulator.history.HistoryEvent.Published;
import org.gareplay.emulator.history.HistoryEvent.RunEnded;
import org.gareplay.emulator.history.HistoryEvent.RunStarted;
import org.gareplay.emulator.history.TestHistory;
import org.gareplay.protocol.phone.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test changes a valid history, in which the deadline of segment 2 is 8,010 ms. */
class HistoryCheckerTest {
  private static final HistoryEvent.Source GOAL = HistoryEvent.Source.ofClip("goal");

  private final TestHistory history = TestHistory.createValid();

  @Test
  void validHistoryHolds() {
    assertHeld();
  }

  @Test
  void fullOutcomeWithAnotherHashBreaksIntegrity() {
    replaceLastOutcome(Outcome.FULL, createKeyHash(2), 0);
    assertBroken(Promise.INTEGRITY, "expected " + createHash(2));
  }

  @Test
  void keyOnlyOutcomeWithAnotherHashBreaksIntegrity() {
    replaceLastOutcome(Outcome.KEY_ONLY, createKeyHash(2), 0);
    assertHeld();
    replaceLastOutcome(Outcome.KEY_ONLY, createHash(2), 0);
    assertBroken(Promise.INTEGRITY, "expected " + createKeyHash(2));
  }

  @Test
  void playingBeforeVerificationBreaksIntegrity() {
    replaceLastOutcome(Outcome.FULL, createHash(2), 7_500_000);
    assertBroken(Promise.INTEGRITY, "before verifying");
  }

  @Test
  void missingHashOfAHashingPhoneBreaksIntegrity() {
    replaceLastOutcome(Outcome.FULL, null, 0);
    assertBroken(Promise.INTEGRITY, "without sha256");
    history.removeEvents(RunStarted.class).addEvent(new RunStarted(0, 1001, 2000, 0));
    assertBroken(Promise.INTEGRITY, "without sha256");
  }

  @Test
  void playingBeforePublicationBreaksIntegrity() {
    history.removePlayed(1, 2).addPlayed(6005, 1, 2, Outcome.FULL);
    assertBroken(Promise.INTEGRITY, "not published");
  }

  @Test
  void publishingOtherBytesThanCapturedBreaksIntegrity() {
    history
        .addCapture(3)
        .addEvent(
            new Published(59_000_000, "live", 3, createHash(9), createKeyHash(3), 61_000_000));
    assertBroken(Promise.INTEGRITY, "did not capture");
  }

  @Test
  void clipSegmentWithAnotherHashBreaksIntegrity() {
    history.addEvent(TestHistory.createClip(0, 2000, 0, 9)).addFetch(1, 0, GOAL, 0);
    assertHeld();
    history.addFetch(2, 0, GOAL, 1);
    assertBroken(Promise.INTEGRITY, "segment 1 of clip goal");
  }

  @Test
  void missingOutcomeBreaksPlayoutUnlessThePhoneWasOffline() {
    history.removePlayed(1, 2);
    assertBroken(Promise.PLAYOUT, "phone 1 gave no outcome for segment 2");
    history.addOffline(5000, 1).addOnline(5001, 1);
    assertHeld();
  }

  @Test
  void warmupExcusesAMissingOutcomeButNotADuplicate() {
    history
        .removeEvents(RunStarted.class)
        .addEvent(new RunStarted(0, 3, 2000, 2_000_000))
        .removePlayed(1, 0);
    assertHeld();
    history.addPlayed(2200, 0, 0, Outcome.FULL);
    assertBroken(Promise.PLAYOUT, "second outcome");
  }

  @Test
  void outcomesOutOfOrderBreakPlayout() {
    history.removePlayed(1, 1).addPlayed(6105, 1, 1, Outcome.FULL);
    assertBroken(Promise.PLAYOUT, "out of order");
  }

  @Test
  void deadlineHasAToleranceOf100Ms() {
    history.removePlayed(1, 2).addPlayed(8110, 1, 2, Outcome.FULL);
    assertHeld();
    history.removePlayed(1, 2).addPlayed(8111, 1, 2, Outcome.SKIPPED);
    assertBroken(Promise.PLAYOUT, "by its deadline");
  }

  @Test
  void resumedPhoneMaySkipButNotPlayAfterTheDeadline() {
    history
        .addOffline(5000, 1)
        .addOnline(9000, 1)
        .removePlayed(1, 2)
        .addPlayed(9000, 1, 2, Outcome.SKIPPED);
    assertHeld();
    history.removePlayed(1, 2).addPlayed(9000, 1, 2, Outcome.FULL);
    assertBroken(Promise.PLAYOUT, "990 ms after its deadline");
  }

  @Test
  void repeatedSegmentIsAllowedAfterACrashButNotAfterAPause() {
    history.addOffline(6200, 1).addOnline(6300, 1).addPlayed(6400, 1, 2, Outcome.FULL);
    assertBroken(Promise.PLAYOUT, "second outcome");
    history.addCrash(6200, 1);
    assertHeld();
  }

  @Test
  void unservedRecoveryBreaksDurability() {
    history.addRequest(20_000, 2, LIVE, 1);
    assertBroken(Promise.DURABILITY, "never received");
    history.addFetch(50_001, 2, LIVE, 1);
    assertBroken(Promise.DURABILITY, "after 30001 ms");
    history.addFetch(50_000, 2, LIVE, 1);
    assertHeld();
  }

  @Test
  void recoveryIsNotJudgedForUnsavedSegmentsOrShortlyBeforeTheEnd() {
    history.addRequest(20_000, 2, LIVE, 3).addRequest(30_001, 2, LIVE, 1);
    assertHeld();
  }

  @Test
  void recoveryIsPromisedForAnAbsenceOfUpTo60Seconds() {
    history.removeEvents(RunEnded.class).addEvent(new RunEnded(200_000_000));
    history.addOffline(7000, 0).addOnline(67_001, 0).addRequest(67_001, 0, LIVE, 2);
    assertHeld();
    history.addOffline(7000, 1).addOnline(67_000, 1).addRequest(67_000, 1, LIVE, 2);
    assertBroken(Promise.DURABILITY, "phone 1");
  }

  @Test
  void changingAPublishedHashBreaksDurability() {
    history.addEvent(
        new Published(9_000_000, "live", 2, createHash(9), createKeyHash(9), 11_000_000));
    assertThat(findViolations())
        .extracting(Violation::promise)
        .containsExactly(Promise.INTEGRITY, Promise.DURABILITY);
  }

  @Test
  void eachLostHeadNeedsItsOwnReplacementWithinOneSecond() {
    history
        .addEvent(new HeadLost(3_000_000, 5, 0, false))
        .addEvent(new HeadStarted(4_000_000, 0, 0, 5));
    assertHeld();
    history
        .addEvent(new HeadLost(3_000_000, 6, 0, false))
        .addEvent(new HeadStarted(3_100_000, 9, 0, null));
    assertBroken(Promise.FAILOVER, "never replaced");
    history.addEvent(new HeadStarted(4_001_000, 1, 0, 6));
    assertBroken(Promise.FAILOVER, "replaced after 1001 ms");
  }

  @Test
  void failoverExcludesTheTimeInWhichItsOwnClockIsStopped() {
    history
        .addEvent(new HeadLost(3_000_000, 5, 0, false))
        .addEvent(new FailoverClock(3_600_000, 5, null, 0, false))
        .addEvent(new FailoverClock(3_700_000, 6, null, 0, true))
        .addEvent(new HeadStarted(9_500_000, 0, 0, 5));
    assertHeld();
    history.addEvent(new FailoverClock(9_000_000, 5, null, 0, true));
    assertBroken(Promise.FAILOVER, "replaced after 1100 ms");
  }

  @Test
  void versionOneHistoryHasUnnamedReplacementsAndClusterClocks() {
    history
        .removeEvents(RunStarted.class)
        .addEvent(new RunStarted(0, 1, 3, 2000, 0))
        .addEvent(new HeadStarted(1_000_000, 5, 0, null))
        .addEvent(new HeadLost(3_000_000, 5, 0, false))
        .addEvent(new FailoverClock(3_600_000, null, null, 0, false));
    history.addEvent(new HeadStarted(9_500_000, 0, 0, null));
    assertHeld();
    history.addEvent(new FailoverClock(9_000_000, null, null, 0, true));
    assertBroken(Promise.FAILOVER, "replaced after 1100 ms");
  }

  @Test
  void historyWithOnlyTheRequiredEventsIsJudgedToo() {
    history
        .removeEvents(RunStarted.class)
        .removeEvents(RunEnded.class)
        .addEvent(new HeadStarted(0, 5, 0, null))
        .addCrash(3000, 6);
    assertHeld();
    history.addCrash(3000, 5).addRequest(5000, 2, LIVE, 0).removePlayed(1, 2);
    assertThat(findViolations())
        .extracting(Violation::promise)
        .containsExactly(Promise.FAILOVER, Promise.DURABILITY, Promise.PLAYOUT);
  }

  @ParameterizedTest
  @CsvSource({
    "REDUCED, 0, 0, did not capture",
    "REDUCED, 2, 1, did not capture",
    "FULL, 1, 1, did not capture",
    "REDUCED, 1, 0, with sha256",
    "KEY_ONLY, 1, 1, with sha256"
  })
  void outcomeMustHaveTheHashOfItsRendition(
      Outcome outcome, int rendition, int hashedRendition, String expectedMessage) {
    history.removePlayed(1, 2).addPlayed(7000, 1, 2, Outcome.REDUCED);
    assertHeld();
    String sha256 = TestHistory.createRenditions(2).get(hashedRendition).sha256();
    history
        .removePlayed(1, 2)
        .addEvent(new Played(7_000_000, 1, "live", 2, outcome, rendition, sha256, 7_000_000));
    assertBroken(Promise.INTEGRITY, expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "FULL, FULL, true",
    "REDUCED, REDUCED, true",
    "SKIPPED, KEY_ONLY, true",
    "FULL, REDUCED, false",
    "KEY_ONLY, FULL, false",
    "SKIPPED, REDUCED, false"
  })
  void segmentWithoutKeyFrameNeedsItsWholePredecessor(
      Outcome first, Outcome second, boolean expectedToHold) {
    history
        .addOffline(9000, 1)
        .addShortSegment(50)
        .addShortSegment(51)
        .addPlayed(10_500, 0, 50, first)
        .addPlayed(10_500, 0, 51, second);
    if (expectedToHold) {
      assertHeld();
    } else {
      assertBroken(Promise.PLAYOUT, "without all of segment 50");
    }
  }

  @Test
  void numberThatIsNeverPublishedMayOnlyBeSkipped() {
    history.addPlayed(10_000, 0, 3, Outcome.SKIPPED);
    assertHeld();
    history.addPlayed(10_000, 1, 3, Outcome.FULL);
    assertBroken(Promise.INTEGRITY, "not published");
  }

  @Test
  void lowerRenditionDoesNotServeARecovery() {
    history
        .addRequest(8000, 0, LIVE, 0)
        .addEvent(
            new HistoryEvent.Fetched(
                9_000_000, 0, LIVE, 0, 1, TestHistory.createRenditions(0).get(1).sha256()));
    assertBroken(Promise.DURABILITY, "never received");
  }

  @Test
  void phoneWithoutPayloadIsAllowedOnlyAbove1000PhonesBesideAHashingOne() {
    history.addEvent(new Played(7_000_000, 2, "live", 2, Outcome.FULL, 0, null, 0));
    assertBroken(Promise.INTEGRITY, "at most 1000 phones");
    history.removeEvents(RunStarted.class).addEvent(new RunStarted(0, 1001, 2000, 0));
    assertHeld();
    history
        .removeEvents(HistoryEvent.Online.class)
        .removeEvents(Played.class)
        .addEvent(new Played(7_000_000, 2, "live", 2, Outcome.FULL, 0, null, 0));
    assertBroken(Promise.INTEGRITY, "no phone");
  }

  @Test
  void clusterWithoutAHashingPhoneBreaksIntegrity() {
    history.removeEvents(RunStarted.class).addEvent(new RunStarted(0, 1001, 2000, 0));
    for (int phone = 2; phone <= 1000; phone++) {
      history
          .addEvent(new HistoryEvent.Online(6_500_000, phone, 1, "live"))
          .addEvent(new Played(7_000_000, phone, "live", 2, Outcome.FULL, 0, null, 0));
    }
    assertBroken(Promise.INTEGRITY, "no phone of 1 clusters");
    history.removePlayed(2, 2).addPlayed(7000, 2, 2, Outcome.FULL);
    assertHeld();
  }

  @Test
  void unservedReplayBreaksDurability() {
    history.addEvent(TestHistory.createClip(7_000_000, 2000, 0, 1)).addRequest(8000, 0, GOAL, 1);
    assertBroken(Promise.DURABILITY, "segment 1 of clip goal");
    // Any rendition serves a replay, and its second segment is needed 2 s after its first.
    history.addEvent(
        new HistoryEvent.Fetched(
            40_000_000, 0, GOAL, 1, 1, TestHistory.createRenditions(1).get(1).sha256()));
    assertHeld();
  }

  @Test
  void republishingAClipWithOtherSegmentsBreaksDurability() {
    history
        .addEvent(TestHistory.createClip(7_000_000, 2000, 0, 1))
        .addEvent(TestHistory.createClip(8_000_000, 2000, 0, 1));
    assertHeld();
    history.addEvent(TestHistory.createClip(9_000_000, 2000, 0));
    assertBroken(Promise.DURABILITY, "clip goal was published again");
  }

  @Test
  void requestKeepsItsElapsedTimeAcrossACrash() {
    history.addRequest(10_000, 0, LIVE, 1).addCrash(30_000, 0).addOffline(30_000, 0);
    assertHeld();
    history.addRestart(45_000, 0).addOnline(45_000, 0);
    assertBroken(Promise.DURABILITY, "never received");
    history.addFetch(55_000, 0, LIVE, 1);
    assertHeld();
  }

  @Test
  void switchOfStreamDoesNotRestartARequestsTimeout() {
    history
        .addRequest(10_000, 0, LIVE, 1)
        .addOffline(35_000, 0)
        .addEvent(new HistoryEvent.Online(35_000_000, 0, 0, "other"));
    assertBroken(Promise.DURABILITY, "never received");
  }

  @Test
  void overdueRequestStaysBrokenIfThePhoneLeavesLater() {
    history.addRequest(10_000, 0, LIVE, 1).addOffline(50_000, 0);
    assertBroken(Promise.DURABILITY, "never received");
  }

  @Test
  void phoneWithoutLinksOwesItsSkipsUntilItCrashes() {
    history
        .addEvent(
            new HistoryEvent.Fault(
                4_500_000, "cut", false, List.of(1), List.of(), List.of("radio_rx", "tower")))
        .addOffline(4500, 1)
        .removePlayed(1, 2)
        .addPlayed(8010, 1, 2, Outcome.SKIPPED);
    assertHeld();
    history.removePlayed(1, 2);
    assertBroken(Promise.PLAYOUT, "phone 1 gave no outcome for segment 2");
    history.addCrash(7000, 1);
    assertHeld();
  }

  @Test
  void runWithoutFaultsThatSkipsEverythingBreaksPlayout() {
    history.removeEvents(Played.class);
    for (int segment = 0; segment < 3; segment++) {
      long timeMs = 2000L * segment + 4010;
      history
          .addPlayed(timeMs, 0, segment, Outcome.SKIPPED)
          .addPlayed(timeMs, 1, segment, Outcome.SKIPPED);
    }
    assertBroken(Promise.PLAYOUT, "none of 6");
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "305, 0"})
  void phoneWithoutLinksOwesOnlyTheNumbersOfItsSchedule(int segment, int expectedCount) {
    history
        .addEvent(
            new HistoryEvent.Fault(
                9_000_000, "cut", false, List.of(1), List.of(), List.of("radio_rx", "tower")))
        .addOffline(9000, 1)
        .addOffline(9000, 0)
        .addEvent(
            new HistoryEvent.Captured(
                12_000_000, "live", segment, 2000, true, TestHistory.createRenditions(segment)))
        .addEvent(
            new Published(
                12_000_000,
                "live",
                segment,
                createHash(segment),
                createKeyHash(segment),
                14_000_000));
    assertThat(findViolations()).hasSize(expectedCount);
  }

  @Test
  void phoneWithoutLinksOwesItsSkipsAgainAfterAPause() {
    history
        .addEvent(
            new HistoryEvent.Fault(
                8_500_000, "cut", false, List.of(1), List.of(), List.of("radio_rx", "tower")))
        .addOffline(8500, 1)
        .addOffline(8500, 0)
        .addEvent(
            new HistoryEvent.Fault(9_000_000, "pause", false, List.of(1), List.of(), List.of()))
        .addSegment(5);
    assertHeld();
    history.addEvent(
        new HistoryEvent.Fault(9_500_000, "pause", true, List.of(1), List.of(), List.of()));
    assertBroken(Promise.PLAYOUT, "phone 1 gave no outcome for segment 5");
  }

  /** The captures of segments 0 to 2 start at 0, 2,000 and 4,000 ms. */
  @ParameterizedTest
  @CsvSource({"2, 3000, 2", "2, 5000, 0", "1, 5000, 6"})
  void venueWithoutAnyTowerLinkSinceItsStartOwesOutcomesFromItsFirstLink(
      int cutCount, long restoredAtMs, int expectedCount) {
    history.removeEvents(Played.class);
    cutTowerLinks(IntStream.range(0, cutCount).boxed().toList(), 50, restoredAtMs);
    assertThat(findViolations()).hasSize(expectedCount);
  }

  @Test
  void venueWithoutAnyTowerLinkOwesOutcomesAfterTheFirstOfAnyMember() {
    cutTowerLinks(List.of(0, 1), 0, 59_000);
    history.removePlayed(1, 0).removePlayed(1, 1).removePlayed(1, 2);
    assertBroken(Promise.PLAYOUT, "phone 1 gave no outcome for segment 2");
  }

  @Test
  void clusterWithoutAnyTowerLinkOwesOutcomesWhileAnotherClusterHasOne() {
    history.removeEvents(Played.class).addOnline(0, 2);
    cutTowerLinks(List.of(0, 1), 0, 59_000);
    assertThat(findViolations()).hasSize(3 * 3);
  }

  @Test
  void venueThatLosesEveryTowerLinkStillOwesTheOutcomesThatWereDueBefore() {
    history.removeEvents(Played.class);
    cutTowerLinks(List.of(0, 1), 6500, 59_000);
    assertThat(findViolations()).hasSize(2 * 2);
  }

  @Test
  void runWithoutFaultsThatPublishesNothingBreaksPlayout() {
    history.removeEvents(Played.class).removeEvents(Published.class);
    assertBroken(Promise.PLAYOUT, "no scored segment was published");
  }

  private void cutTowerLinks(List<Integer> phones, long fromMs, long untilMs) {
    List<String> links = List.of("tower");
    history
        .addEvent(new HistoryEvent.Fault(1000 * fromMs, "cut", false, phones, List.of(), links))
        .addEvent(new HistoryEvent.Fault(1000 * untilMs, "cut", true, phones, List.of(), links));
  }

  private void replaceLastOutcome(Outcome outcome, String sha256, long verifiedUs) {
    history
        .removePlayed(1, 2)
        .addEvent(new Played(7_000_000, 1, "live", 2, outcome, 0, sha256, verifiedUs));
  }

  private void assertHeld() {
    assertThat(findViolations()).isEmpty();
  }

  private void assertBroken(Promise promise, String expectedMessage) {
    List<Violation> violations = findViolations();
    assertThat(violations).extracting(Violation::promise).containsExactly(promise);
    assertThat(violations.get(0).message()).contains(expectedMessage);
  }

  private List<Violation> findViolations() {
    HistoryChecker checker = new HistoryChecker();
    history.getSortedEvents().forEach(checker);
    return checker.finishCheck().getViolations();
  }
}
