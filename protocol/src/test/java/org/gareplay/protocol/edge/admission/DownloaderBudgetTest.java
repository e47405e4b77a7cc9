package org.gareplay.protocol.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DownloaderBudgetTest {
  private static final int HEAD_ID = 1;
  private static final int OTHER_ID = 2;
  private static final long ENDED_AT_US = 10 * SECOND_US;
  private static final long QUEUE_US = 100_000;

  private final DownloaderBudget budget = new DownloaderBudget();

  @BeforeEach
  void fillOnlyPermit() {
    budget.setLimits(1, 1);
    budget.beginDownload(HEAD_ID);
  }

  private boolean isPermitFree(long nowUs) {
    budget.expireDownloaders(nowUs);
    return budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.ADOPTED_HEAD);
  }

  @Test
  void shouldReleasePermitOneSecondLessShortestRoundTripAfterConfirmation() {
    long roundTripUs = 200_000;
    budget.recordContact(ENDED_AT_US, OTHER_ID, ENDED_AT_US - roundTripUs);
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    assertThat(budget.recordContact(ENDED_AT_US + SECOND_US, HEAD_ID, ENDED_AT_US - 1)).isTrue();
    assertThat(budget.recordContact(ENDED_AT_US + 3 * SECOND_US, HEAD_ID, ENDED_AT_US)).isFalse();

    assertThat(isPermitFree(ENDED_AT_US + 4 * SECOND_US - roundTripUs - 1)).isFalse();
    assertThat(isPermitFree(ENDED_AT_US + 4 * SECOND_US - roundTripUs)).isTrue();
  }

  @Test
  void shouldReleasePermitAtMost400MsEarlyAfterSlowRoundTrips() {
    long releaseTimeUs = ENDED_AT_US + 4 * SECOND_US - 400_000;
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    assertThat(budget.recordContact(ENDED_AT_US + SECOND_US, HEAD_ID, ENDED_AT_US - 1)).isTrue();
    assertThat(budget.recordContact(ENDED_AT_US + 3 * SECOND_US, HEAD_ID, ENDED_AT_US)).isFalse();

    assertThat(isPermitFree(releaseTimeUs - 1)).isFalse();
    assertThat(isPermitFree(releaseTimeUs)).isTrue();
  }

  @Test
  void shouldReleasePermitOfSilentHeadOnlyAfterPromptRoundTrip() {
    long nowUs = ENDED_AT_US + 2 * SECOND_US;
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    budget.abandonDownload(ENDED_AT_US, HEAD_ID, ENDED_AT_US, QUEUE_US, () -> false);
    budget.recordContact(ENDED_AT_US, OTHER_ID, ENDED_AT_US - 1);
    budget.recordContact(nowUs, OTHER_ID, ENDED_AT_US);
    assertThat(isPermitFree(nowUs)).isFalse();

    budget.recordContact(nowUs, OTHER_ID, nowUs - 50_000);
    assertThat(isPermitFree(nowUs)).isTrue();
  }

  @Test
  void shouldKeepPermitOfHeadThatAnswersAfterStall() {
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    budget.abandonDownload(ENDED_AT_US, HEAD_ID, ENDED_AT_US, QUEUE_US, () -> false);
    budget.recordContact(ENDED_AT_US + 50_000, OTHER_ID, ENDED_AT_US);
    assertThat(isPermitFree(ENDED_AT_US + SECOND_US)).isFalse();

    assertThat(budget.recordContact(ENDED_AT_US + SECOND_US, HEAD_ID, 0)).isTrue();
    assertThat(isPermitFree(ENDED_AT_US + 3 * SECOND_US)).isFalse();
  }

  @Test
  void shouldKeepPermitOfSilentHeadThatStillRunsAfterAnotherLongStall() {
    long nowUs = ENDED_AT_US + 3 * SECOND_US;
    int stalledId = 3;
    budget.beginDownload(stalledId);
    for (int phoneId : Set.of(HEAD_ID, stalledId)) {
      budget.endDownload(ENDED_AT_US, phoneId);
      budget.abandonDownload(ENDED_AT_US, phoneId, ENDED_AT_US, QUEUE_US, () -> true);
    }
    budget.recordContact(ENDED_AT_US + 2 * SECOND_US, stalledId, ENDED_AT_US);
    budget.recordContact(nowUs, OTHER_ID, nowUs - 50_000);

    assertThat(isPermitFree(nowUs)).isFalse();
    assertThat(budget.getPhoneIds()).containsExactly(HEAD_ID);
    assertThat(isPermitFree(ENDED_AT_US + 6 * SECOND_US)).isTrue();
  }

  @Test
  void shouldAdmitOnlyHeadsInPlaceOfSilentHeadThatStillRuns() {
    long nowUs = ENDED_AT_US + 3 * SECOND_US;
    budget.setLimits(1.5, 1.5);
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    budget.abandonDownload(ENDED_AT_US, HEAD_ID, ENDED_AT_US, QUEUE_US, () -> true);
    budget.recordContact(nowUs, OTHER_ID, nowUs - 50_000);

    assertThat(isPermitFree(nowUs)).isTrue();
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.OVERDUE)).isFalse();

    budget.recordContact(nowUs, HEAD_ID, 0);
    assertThat(isPermitFree(nowUs)).isFalse();
  }

  @Test
  void shouldCountPermitsOfOtherEdgesAgainstSectorLimit() {
    budget.setLimits(3, 3);
    budget.setSectorLimit(3, Set.of(HEAD_ID, 3, 4));

    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.FIRST_HEAD)).isFalse();
    assertThat(budget.canAdmit(3, DownloaderBudget.Priority.ADOPTED_HEAD)).isTrue();
    budget.setSectorLimit(3, Set.of(HEAD_ID, 3));
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.FIRST_HEAD)).isTrue();
  }

  @Test
  void shouldBorrowOnePermitThatOtherEdgesLeave() {
    budget.setBorrowingAllowed(true);
    budget.setSectorLimit(5, Set.of(3, 4, 5));
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.OVERDUE)).isFalse();
    budget.setSectorLimit(5, Set.of(3));
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.OVERDUE)).isTrue();

    budget.recordBurst(ENDED_AT_US, OTHER_ID);
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.OVERDUE)).isTrue();
    assertThat(budget.canAdmit(4, DownloaderBudget.Priority.OVERDUE)).isFalse();
  }

  @Test
  void shouldCountTransferredHeadAgainstSectorLimitForTwoSeconds() {
    budget.setSectorLimit(1, Set.of());
    budget.transferDownload(ENDED_AT_US, HEAD_ID);
    assertThat(isPermitFree(ENDED_AT_US + 2 * SECOND_US - 1)).isFalse();
    assertThat(budget.getPhoneIds()).containsExactly(HEAD_ID);

    budget.expireDownloaders(ENDED_AT_US + 2 * SECOND_US);
    assertThat(budget.getPhoneIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, Long.MAX_VALUE})
  void shouldIgnoreConfirmationTimeOutOfRange(long reportedAtUs) {
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    assertThat(budget.recordContact(ENDED_AT_US, HEAD_ID, reportedAtUs)).isTrue();
    budget.recordContact(ENDED_AT_US + 50_000, HEAD_ID, ENDED_AT_US);

    assertThat(isPermitFree(ENDED_AT_US + SECOND_US - 1)).isFalse();
    assertThat(isPermitFree(ENDED_AT_US + SECOND_US)).isTrue();
  }

  @Test
  void shouldKeepPermitUntilLastOfOverlappingDownloadsEnds() {
    budget.beginDownload(HEAD_ID);
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    assertThat(isPermitFree(2 * ENDED_AT_US)).isFalse();

    budget.endDownload(2 * ENDED_AT_US, HEAD_ID);
    assertThat(isPermitFree(3 * ENDED_AT_US)).isTrue();
  }

  @Test
  void shouldAdmitAppointeeWhileClusterIsUnsettled() {
    budget.setLimits(5, 0);

    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.OPTIONAL)).isFalse();
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.APPOINTEE)).isTrue();
  }

  @Test
  void shouldAdmitReplacementBesideDownloadOfFailedHead() {
    budget.setTotalLimit(3);
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    budget.markFailed(HEAD_ID);

    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.APPOINTEE)).isTrue();
  }

  @Test
  void shouldAdmitReplacementBesideAbandonedDownloadWithinTotalLimit() {
    budget.setTotalLimit(3);
    budget.endDownload(ENDED_AT_US, HEAD_ID);
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.HEAD)).isFalse();
    budget.abandonDownload(ENDED_AT_US, HEAD_ID, ENDED_AT_US, QUEUE_US, () -> false);
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.HEAD)).isTrue();
    budget.setTotalLimit(2);
    assertThat(budget.canAdmit(OTHER_ID, DownloaderBudget.Priority.HEAD)).isFalse();
  }
}
