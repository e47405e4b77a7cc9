package org.gareplay.protocol.phone.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalityTest {
  private final Locality locality =
      new Locality(new VenueMap(Collections.nCopies(50, new VenueMap.Block(0, 0, 0)), 1), 0);

  @Test
  void shouldCountOnlyBlocksThatWereHeardLately() {
    for (int block : new int[] {3, 4, 4, 9, 50}) {
      locality.onHeadFrame(0, block);
    }
    locality.onHeadFrame(2_000_000, 3);
    assertThat(locality.getNearbyBlockCount()).isEqualTo(3);

    locality.onHeadFrame(4_000_000, 3);
    assertThat(locality.getNearbyBlockCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"500, 15000", "40000, 80000", "5000000, 200000"})
  void shouldFollowFrameSpacingWithinLimits(long spacingUs, long expectedGapUs) {
    for (int index = 0; index < 40_000; index++) {
      locality.addSymbolGap(spacingUs);
    }

    assertThat(locality.getSymbolGapUs()).isBetween(expectedGapUs - 1, expectedGapUs);
  }

  @Test
  void shouldFollowLastingRepairDelayButNotSingleOutlier() {
    long initialUs = locality.getRepairTimeoutUs();
    locality.addRepairDelay(1_000_000);
    assertThat(locality.getRepairTimeoutUs()).isLessThan(initialUs + 10_000);

    for (int index = 0; index < 50; index++) {
      locality.addRepairDelay(80_000);
    }
    assertThat(locality.getRepairTimeoutUs()).isBetween(160_000L, 180_000L);
  }
}
