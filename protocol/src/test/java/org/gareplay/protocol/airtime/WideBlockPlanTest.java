package org.gareplay.protocol.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;

class WideBlockPlanTest {
  @Test
  void blocksThatMayTouchTakeTurnsAtFullPower() {
    VenueMap venue =
        new VenueMap(List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(32, 0, 0)), 2);

    List<BlockPlan> plans =
        AirtimePlanner.createPlans(venue, new RadioProfile(20, Rate.MBPS_54, 15))
            .get(Propagation.DEFAULT);

    assertThat(plans).extracting(BlockPlan::slot).doesNotHaveDuplicates();
    assertThat(plans).extracting(BlockPlan::powerDbm).containsOnly(15);
  }
}
