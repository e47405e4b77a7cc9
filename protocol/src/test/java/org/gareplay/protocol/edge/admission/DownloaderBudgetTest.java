package org.gareplay.protocol.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DownloaderBudgetTest {
  private static final int HEAD_ID = 1;
  private static final int OTHER_ID = 2;
  private static final long REMOVED_AT_US = 10 * SECOND_US;

  private final DownloaderBudget budget = new DownloaderBudget();

  @BeforeEach
  void removeSilentHead() {
    budget.setLimits(1, 1);
    budget.endDownload(REMOVED_AT_US, HEAD_ID);
    budget.abandonDownload(REMOVED_AT_US, HEAD_ID);
  }

  @Test
  void shouldReleaseSlotOnlyAfterPromptRoundTrip() {
    long nowUs = REMOVED_AT_US + 2 * SECOND_US;
    budget.recordRoundTrip(REMOVED_AT_US, REMOVED_AT_US - 1);
    budget.recordRoundTrip(nowUs, REMOVED_AT_US);
    budget.expireDownloaders(nowUs);
    assertThat(budget.canAdmit(OTHER_ID)).isFalse();

    budget.recordRoundTrip(nowUs, nowUs - 50_000);
    budget.expireDownloaders(nowUs);
    assertThat(budget.canAdmit(OTHER_ID)).isTrue();
  }

  @Test
  void shouldKeepSlotOfHeadWhoseHeartbeatArrivesLate() {
    budget.recordRoundTrip(REMOVED_AT_US + 50_000, REMOVED_AT_US);
    assertThat(budget.resumeDownload(REMOVED_AT_US + 500_000, HEAD_ID)).isTrue();
    budget.expireDownloaders(REMOVED_AT_US + 2 * SECOND_US);

    assertThat(budget.canAdmit(OTHER_ID)).isFalse();
  }
}
