package org.gareplay.protocol.edge.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Map;
import org.junit.jupiter.api.Test;

class DownloaderSharesTest {
  private static final long SECOND_US = 1_000_000;
  private static final double PERMIT_COUNT = 20;

  private final DownloaderShares shares = new DownloaderShares(4);

  @Test
  void shouldDivideEquallyUntilPhonesAreCounted() {
    shares.setPhoneCounts(0, Map.of());

    assertThat(shares.getPermitCount(2, PERMIT_COUNT, 1)).isEqualTo(5);
  }

  @Test
  void shouldGiveEachBlockOneHeadAndTheRestByPhoneCount() {
    shares.setPhoneCounts(0, Map.of(0, 1, 1, 99));

    assertThat(shares.getPermitCount(0, PERMIT_COUNT, 4)).isBetween(1.0, 2.0);
    assertThat(
            shares.getPermitCount(0, PERMIT_COUNT, 4) + shares.getPermitCount(1, PERMIT_COUNT, 4))
        .isCloseTo(PERMIT_COUNT, within(1e-9));
    assertThat(shares.getPermitCount(2, PERMIT_COUNT, 4))
        .as("first head of an empty block")
        .isEqualTo(1);
  }

  @Test
  void shouldNotRaiseShareWhileAnotherEdgeMayStillUseItsPermits() {
    Map<Integer, Integer> before = Map.of(0, 10, 1, 90);
    Map<Integer, Integer> after = Map.of(0, 90, 1, 10);
    shares.setPhoneCounts(0, before);
    double smallCount = shares.getPermitCount(0, PERMIT_COUNT, 4);
    double largeCount = shares.getPermitCount(1, PERMIT_COUNT, 4);

    shares.setPhoneCounts(10 * SECOND_US, after);
    shares.setPhoneCounts(12 * SECOND_US, after);
    assertThat(shares.getPermitCount(0, PERMIT_COUNT, 4)).isEqualTo(smallCount);
    assertThat(shares.getPermitCount(1, PERMIT_COUNT, 4)).isEqualTo(smallCount);

    shares.setPhoneCounts(14 * SECOND_US, after);
    assertThat(shares.getPermitCount(0, PERMIT_COUNT, 4)).isEqualTo(largeCount);
  }

  @Test
  void shouldKeepSharesWhileANewPlanHasNoCounts() {
    shares.setPhoneCounts(0, Map.of(0, 100));
    shares.setPhoneCounts(10 * SECOND_US, Map.of());
    assertThat(shares.getPermitCount(0, PERMIT_COUNT, 4)).isEqualTo(PERMIT_COUNT);
  }
}
