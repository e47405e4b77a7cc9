package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.gareplay.protocol.testing.TestMaps;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Limits the rendition by the downlinks and the loss alone, without the planner's supply ratio. */
class TowerRenditionTest {
  private static final int BLOCK_COUNT = 10;

  /** The documented least supply of a stand. */
  private static final double MIN_COPY_COUNT = 1.5;

  private static final double DELIVERY_SHARE = 0.34;

  @CartesianTest
  void shouldSelectRenditionWhoseCopiesFitTheSlowestDownlinks(
      @Values(ints = {200, 300, 450, 550}) int blockKbps,
      @Values(ints = {1, BLOCK_COUNT}) int slowBlockCount) {
    SyntheticVenue venue = new SyntheticVenue(TestMaps.createGrid(BLOCK_COUNT, 5, 7));
    venue.setDelivery(DELIVERY_SHARE);
    venue.runFor(10 * SECOND_US);
    venue.towerKbps = block -> block < slowBlockCount ? blockKbps : 100_000;
    venue.runFor(10 * SECOND_US);

    // The lower limit is half of what fits if the tower supplies every frame.
    double zoneKbps = BLOCK_COUNT * blockKbps;
    assertThat((double) venue.getLiveKbps(0))
        .isBetween(DELIVERY_SHARE * zoneKbps / 2, zoneKbps / MIN_COPY_COUNT);
  }
}
