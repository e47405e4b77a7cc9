package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.IntStream;
import org.gareplay.protocol.airtime.Propagation;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;

class PlanSelectorTest {
  private static final VenueMap VENUE =
      new VenueMap(
          IntStream.range(0, 100)
              .mapToObj(block -> new VenueMap.Block(7.5 * (block % 50), block < 50 ? 0 : 7.5, 0))
              .toList(),
          2);
  private static final RadioProfile RADIO = new RadioProfile(40, Rate.MBPS_54, 15);

  private final PlanSelector selector = new PlanSelector(VENUE, RADIO, 0);

  private static int getSlotCount(Propagation propagation) {
    return PlanCache.getPlans(VENUE, RADIO).get(propagation).get(0).slotCount();
  }

  private int selectSlotCount(int excessLossDb, Set<Integer> overheardSlotCounts) {
    // Every tenth phone lies.
    selector.selectPlan(
        IntStream.range(0, 100).map(index -> index % 10 == 0 ? 40 : excessLossDb).toArray(),
        overheardSlotCounts);
    return selector.getPlan(0).slotCount();
  }

  @Test
  void shouldReuseSlotsMoreDenselyAsLossGrows() {
    assertThat(IntStream.of(6, -2, -7).map(lossDb -> selectSlotCount(lossDb, Set.of())).toArray())
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @Test
  void shouldFollowNeighbourOnlyNearThreshold() {
    int denseSlotCount = getSlotCount(Propagation.EXPONENT_3_5);
    assertThat(selectSlotCount(0, Set.of())).isEqualTo(getSlotCount(Propagation.DEFAULT));
    assertThat(selectSlotCount(-1, Set.of(denseSlotCount)))
        .isEqualTo(getSlotCount(Propagation.DEFAULT));
    assertThat(selectSlotCount(0, Set.of(denseSlotCount))).isEqualTo(denseSlotCount);
    assertThat(selectSlotCount(0, Set.of())).isEqualTo(denseSlotCount);
  }

  @Test
  void shouldKeepPlanWithFewReports() {
    assertThat(selector.selectPlan(new int[] {9, 9, 9, 9}, Set.of())).isFalse();
  }
}
