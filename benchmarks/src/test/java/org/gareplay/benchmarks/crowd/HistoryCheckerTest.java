package org.gareplay.benchmarks.crowd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.gareplay.benchmarks.crowd.Event.Kind;
import org.gareplay.benchmarks.crowd.HistoryChecker.Period;
import org.junit.jupiter.api.Test;

/** Plants errors in a correct history of two blocks with one phone each. */
class HistoryCheckerTest {
  private static final Period PERIOD = new Period("test", 1_000_000, 3_000_000);
  private static final int STREAM_ID = 7;

  private final List<Event> history = new ArrayList<>();

  HistoryCheckerTest() {
    for (int id = 0; id < 2; id++) {
      addEvent(0, Kind.STARTED, id, 0, 0);
      addEvent(100 + 400 * id, Kind.ENROLLED, id, 0, 0);
      for (int timeMs = 900; timeMs < 3000; timeMs += 200) {
        addEvent(timeMs, Kind.FIRST_STRIPE, id, 0, 5000);
      }
    }
    for (int number = 0; number < 2; number++) {
      addEvent(1000, Kind.CAPTURED, 0, number, 100 + number);
      addEvent(1000, Kind.CAPTURED, 0, number, 200 + number);
      addEvent(1030, Kind.ACKNOWLEDGED, STREAM_ID, number, 100 + number);
      addEvent(1040, Kind.MANIFEST, STREAM_ID, number, 200 + number);
      addEvent(4000, Kind.DOWNLOADED, STREAM_ID, number, 100 + number);
    }
  }

  private void addEvent(int timeMs, Kind kind, int subjectId, int number, long value) {
    history.add(new Event(1000L * timeMs, kind, subjectId, number, value));
  }

  private HistoryChecker createChecker() {
    List<Event> summary = new ArrayList<>();
    StripeSummariser summariser = new StripeSummariser(0, 2, PERIOD.startUs(), summary::add);
    history.stream().sorted(Comparator.comparingLong(Event::timeUs)).forEach(summariser::addEvent);
    summariser.endBlocks(PERIOD.endUs());
    return new HistoryChecker(summary, 2, 2);
  }

  @Test
  void acceptsCorrectHistory() {
    HistoryChecker checker = createChecker();
    assertThat(checker.getEnrolmentS()).isEqualTo(0.5);
    assertThat(checker.getLongestGapMs(PERIOD)).isEqualTo(200);
    assertThat(checker.getStripeDelayMs(PERIOD, 0.99)).isEqualTo(5);
    assertThat(checker.getPublicationLagMs(PERIOD, 0.99)).isEqualTo(30);
    assertThat(checker.getMaxMoveCount(PERIOD)).isZero();
    assertThat(checker.countUnenrolledPhones(PERIOD.endUs())).isZero();
    assertThat(checker.countWrongRecords()).isZero();
    assertThat(checker.countLostAcknowledgements()).isZero();
  }

  @Test
  void findsPhoneThatNeverEnrolled() {
    history.removeIf(event -> event.kind() == Kind.ENROLLED && event.subjectId() == 1);
    addEvent(600, Kind.ENROLLED, 0, 1, 0);
    assertThat(createChecker().getEnrolmentS()).isInfinite();
  }

  @Test
  void findsFlappingAndUnansweredMove() {
    addEvent(1100, Kind.MOVED, 0, 0, 0);
    addEvent(1150, Kind.ENROLLED, 0, 1, 0);
    addEvent(1200, Kind.MOVED, 0, 1, 0);
    assertThat(createChecker().getMaxMoveCount(PERIOD)).isEqualTo(2);
    assertThat(createChecker().countUnenrolledPhones(PERIOD.endUs())).isEqualTo(1);
  }

  @Test
  void findsGapAcrossStartOfPeriod() {
    removeStripes(1000, 2000);
    assertThat(createChecker().getLongestGapMs(PERIOD)).isEqualTo(1200);
  }

  @Test
  void findsBlockWhoseStripesNeverResume() {
    removeStripes(1600, 3000);
    assertThat(createChecker().getLongestGapMs(PERIOD)).isEqualTo(1500);
  }

  @Test
  void findsBlockWithoutAnyStripe() {
    removeStripes(0, 3000);
    assertThat(createChecker().getLongestGapMs(PERIOD)).isEqualTo(2000);
  }

  @Test
  void findsMissingHistories() {
    HistoryChecker checker = new HistoryChecker(history, 2, 2);
    assertThat(checker.countIncompleteBlocks()).isEqualTo(2);
    assertThat(checker.getLongestGapMs(PERIOD)).isInfinite();
    assertThat(checker.countFailedCameras()).isPositive();
  }

  @Test
  void refusesUnfinishedHistoryOfTheCameras() {
    assertThatIllegalArgumentException().isThrownBy(createChecker()::requireCompleteHistories);
    addEvent(4000, Kind.CAMERAS_ENDED, 0, 0, 0);
    createChecker().requireCompleteHistories();
  }

  @Test
  void refusesHistoriesOfTwoRuns() {
    addEvent(0, Kind.SCHEDULED, 0, 80, 0);
    addEvent(1000, Kind.SCHEDULED, 0, 80, 0);
    assertThatIllegalArgumentException().isThrownBy(createChecker()::getRun);
  }

  @Test
  void measuresCoresOfEachProcessWithinThePeriod() {
    addEvent(500, Kind.EDGE_CPU_TIME, 0, 0, 0);
    addEvent(1000, Kind.EDGE_CPU_TIME, 0, 0, 4_000_000);
    addEvent(2000, Kind.EDGE_CPU_TIME, 0, 0, 5_500_000);
    addEvent(2000, Kind.EDGE_CPU_TIME, 1, 0, 1_000_000);
    assertThat(createChecker().listCoreCounts(Kind.EDGE_CPU_TIME, PERIOD)).containsExactly(1.5);
  }

  private void removeStripes(long startMs, long endMs) {
    Period outage = new Period("outage", 1000 * startMs, 1000 * endMs);
    history.removeIf(
        event ->
            event.kind() == Kind.FIRST_STRIPE
                && event.subjectId() == 1
                && outage.containsEvent(event));
  }

  @Test
  void findsSlowAndRefusedCuts() {
    addEvent(1000, Kind.CUT_REQUESTED, 0, 0, 0);
    addEvent(1000, Kind.CUT_REQUESTED, 1, 0, 0);
    addEvent(1700, Kind.CUT_ANSWERED, 0, 200, 0);
    addEvent(1001, Kind.CUT_ANSWERED, 1, 503, 0);
    assertThat(createChecker().getCutDelayMs(0.5)).isEqualTo(700);
    assertThat(createChecker().countUnsavedCuts()).isEqualTo(1);
  }

  @Test
  void findsLateStripe() {
    addEvent(2000, Kind.FIRST_STRIPE, 0, 0, 90_000);
    assertThat(createChecker().getStripeDelayMs(PERIOD, 0.99)).isEqualTo(90);
  }

  @Test
  void separatesLateOptionalStripe() {
    addEvent(2000, Kind.FIRST_STRIPE, 0, 1, 90_000);
    assertThat(createChecker().getStripeDelayMs(PERIOD, 0.99)).isEqualTo(90);
    assertThat(createChecker().getNeededStripeDelayMs(PERIOD, 0.99)).isEqualTo(5);
  }

  @Test
  void findsUnknownSwappedAndForgedRecords() {
    addEvent(2000, Kind.MANIFEST, STREAM_ID, 2, 999);
    addEvent(2000, Kind.MANIFEST, STREAM_ID, 0, 201);
    addEvent(2000, Kind.FORGED_RECORD, 0, 0, 0);
    assertThat(createChecker().countWrongRecords()).isEqualTo(3);
  }

  @Test
  void findsMissingAndChangedSegments() {
    history.removeIf(event -> event.kind() == Kind.DOWNLOADED);
    addEvent(4000, Kind.DOWNLOADED, STREAM_ID, 1, 201);
    assertThat(createChecker().countLostAcknowledgements()).isEqualTo(2);
  }
}
