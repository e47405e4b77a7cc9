package org.gareplay.protocol.edge.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.testing.TestMaps;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A phone without a tower link has no repair but feedback, also while its zone starts. */
class SlowStartFeedbackTest {
  @ParameterizedTest
  @EnumSource(names = {"MBPS_6", "MBPS_54"})
  void shouldKeepContentionOpenDuringSlowStartWhereSendersHearEachOther(Rate maxRate) {
    SyntheticVenue stand = new SyntheticVenue(TestMaps.createGrid(10, 5, 7));
    stand.radio = new RadioProfile(20, maxRate, 15);
    stand.setDelivery(0.8);

    List<Integer> contentionPercents = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      if (!stand.runFor(SECOND_US / 10).isEmpty()) {
        ZoneSchedule zone = stand.getSchedule().getZone(0);
        if (zone.delivery().measured() && zone.controller().slowStartShare() < 1) {
          contentionPercents.add(zone.load().spare().contentionPercent());
        }
      }
    }

    assertThat(contentionPercents).isNotEmpty().doesNotContain(0);
  }
}
