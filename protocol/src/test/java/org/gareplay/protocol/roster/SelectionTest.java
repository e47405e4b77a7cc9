package org.gareplay.protocol.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** States each rule of the selection, for heads 1 and 2 and standbys 3 to 5. */
class SelectionTest {
  private static final Roster ROSTER = new Roster(2, 7, List.of(1, 2, 3, 4, 5), 2);
  private static final Timeouts TIMEOUTS = new Timeouts(800, 300, 200, 10);

  private final Evidence evidence = new Evidence();

  @Test
  void expiredHead_continuesWhileOneMoreStandbyStartsPerStep() {
    evidence.recordService(1, 0);
    evidence.recordService(2, 500);

    assertThat(selectSenders(799)).isEqualTo(new Selection(Map.of(1, 0, 2, 1), 800));
    assertThat(selectSenders(800)).isEqualTo(new Selection(Map.of(1, 0, 2, 1, 3, 0), 810));
    assertThat(selectSenders(810).positionsById()).isEqualTo(Map.of(1, 0, 2, 1, 3, 0, 4, 0));
  }

  @Test
  void twoExpiredHeads_getTwoStandbysAtOnce() {
    evidence.recordService(1, 0);
    evidence.recordService(2, 0);

    assertThat(selectSenders(800).positionsById()).isEqualTo(Map.of(1, 0, 2, 1, 3, 0, 4, 1));
  }

  @Test
  void servingStandby_precedesAnIdleOneAndYieldsToABetterRank() {
    evidence.recordService(2, 900);
    evidence.recordService(5, 900);
    assertThat(selectSenders(900).positionsById()).isEqualTo(Map.of(2, 1, 5, 0));

    evidence.recordService(4, 900);
    assertThat(selectSenders(900).positionsById()).isEqualTo(Map.of(2, 1, 4, 0));

    evidence.recordService(1, 900);
    assertThat(selectSenders(900).positionsById()).isEqualTo(Map.of(1, 0, 2, 1));
  }

  @Test
  void overdueHeartbeat_shortensTheTimeoutUntilTheNextConfirmation() {
    evidence.recordService(1, 0);
    evidence.recordConfirmation(1, 50);
    evidence.recordReport(250);
    assertThat(evidence.getExpiryUs(1, TIMEOUTS)).isEqualTo(800);

    evidence.recordReport(251);
    assertThat(evidence.getExpiryUs(1, TIMEOUTS)).isEqualTo(300);

    evidence.recordConfirmation(1, 100);
    assertThat(evidence.getExpiryUs(1, TIMEOUTS)).isEqualTo(800);
  }

  @Test
  void mergedTimes_neitherFallNorExceedThePresent() {
    evidence.recordService(1, 100);
    Evidence other = new Evidence();
    other.recordService(1, 50);
    other.recordService(2, 9_000);
    evidence.mergeEvidence(other, 200);

    assertThat(evidence.getExpiryUs(1, TIMEOUTS)).isEqualTo(900);
    assertThat(evidence.getExpiryUs(2, TIMEOUTS)).isEqualTo(1_000);
  }

  @Test
  void anySelection_staysTheSameUntilItsValidityEnds() {
    SplittableRandom random = new SplittableRandom(1);
    for (long nowUs = 0; nowUs < 1_000_000; nowUs += random.nextInt(400)) {
      evidence.recordService(random.nextInt(1, 6), nowUs - random.nextInt(900));
      evidence.recordConfirmation(random.nextInt(1, 6), nowUs);
      evidence.recordReport(nowUs - random.nextInt(900));
      Selection selection = selectSenders(nowUs);
      long laterUs = random.nextLong(nowUs, Math.min(nowUs + 900, selection.validUntilUs()));

      assertThat(selectSenders(laterUs).positionsById()).isEqualTo(selection.positionsById());
    }
  }

  @Test
  void newTerm_isNewerThanEveryVersionAndUniqueToItsEdge() {
    Roster replaced = ROSTER.replaceHead(1, 4);

    assertThat(replaced.phoneIds()).containsExactly(4, 2, 3, 5, 1);
    assertThat(replaced.isNewerThan(ROSTER)).isTrue();
    assertThat(ROSTER.startTerm(0, 2).isNewerThan(replaced)).isTrue();
    assertThat(ROSTER.startTerm(1, 2).term()).isNotEqualTo(ROSTER.startTerm(0, 2).term());
  }

  @Test
  void invalidRoster_isRefused() {
    assertThatIllegalArgumentException().isThrownBy(() -> new Roster(0, 0, List.of(1, 1), 1));
    assertThatIllegalArgumentException().isThrownBy(() -> new Roster(0, 0, List.of(1), 2));
    assertThatIllegalArgumentException().isThrownBy(() -> ROSTER.replaceHead(3, 4));
  }

  @Test
  void reportOfAnOlderRoster_changesNoRole() {
    Roster newer = ROSTER.replaceHead(1, 4);
    evidence.recordService(2, 0);
    evidence.recordService(4, 0);
    RosterView view =
        new RosterView(1, new RosterReport(newer, TIMEOUTS, evidence, Map.of(), 0), 0);
    view.onReport(new RosterReport(ROSTER, TIMEOUTS, evidence, Map.of(1, 0), 5), 10);

    assertThat(view.updatePosition(10)).isNull();
  }

  @Test
  void standby_yieldsToAHeadAtOnceAndToAStandbyAfterItsMinimumTerm() {
    Timeouts timeouts = Timeouts.deriveTimeouts(270_000, 200_000);
    evidence.recordService(2, 0);
    RosterView view =
        new RosterView(4, new RosterReport(ROSTER, timeouts, evidence, Map.of(), 0), 0);
    assertThat(view.updatePosition(0)).isZero();

    view.onSenderFrame(3, true, 1);
    assertThat(view.updatePosition(1)).isZero();
    assertThat(view.getValidUntilUs()).isEqualTo(Timeouts.MIN_TERM_US);

    view.onSenderFrame(1, true, 2);
    assertThat(view.updatePosition(2)).isNull();
  }

  @Test
  void standbyWithoutAFrameForOneSecond_sendsOnlyIfTheEdgeSelectsIt() {
    RosterView view =
        new RosterView(3, new RosterReport(ROSTER, TIMEOUTS, evidence, Map.of(), 0), 0);
    assertThat(view.updatePosition(999_999)).isZero();
    assertThat(view.updatePosition(1_000_000)).isNull();

    view.onReport(new RosterReport(ROSTER, TIMEOUTS, evidence, Map.of(3, 1), 1), 1_000_000);
    assertThat(view.updatePosition(1_000_000)).isEqualTo(1);
  }

  private Selection selectSenders(long nowUs) {
    return Selection.selectSenders(ROSTER, evidence, TIMEOUTS, nowUs);
  }
}
