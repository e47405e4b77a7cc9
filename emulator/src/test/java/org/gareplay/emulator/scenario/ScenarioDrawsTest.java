package org.gareplay.emulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.emulator.scenario.ScenarioParserTest.parseScenario;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;

class ScenarioDrawsTest {
  @Test
  void discIsUniformOverItsArea() {
    double[] radiiM =
        parseScenario("layout.0.phones=1000", "layout.0.x_m=50").drawVenue().phones().stream()
            .mapToDouble(seat -> Math.hypot(seat.xM() - 50, seat.yM()))
            .sorted()
            .toArray();

    assertThat(radiiM[999]).isLessThanOrEqualTo(10);
    assertThat(radiiM[500]).isCloseTo(10 / Math.sqrt(2), within(0.4));
  }

  @Test
  void gridIsNumberedRowByRowAndRepeatsItsPhoneCounts() {
    Venue venue =
        parseScenario(
                "tower.sectors=2",
                "layout.0={'shape': 'grid', 'columns': 3, 'rows': 2, 'width_m': 10, 'height_m': 4, 'y_m': 1, 'phones': [1, 20]}")
            .drawVenue();

    assertThat(venue.clusters())
        .extracting(Venue.Cluster::phoneCount)
        .containsExactly(1, 20, 1, 20, 1, 20);
    assertThat(venue.clusters())
        .extracting(Venue.Cluster::sector)
        .containsExactly(0, 0, 0, 1, 1, 1);
    assertThat(venue.map().blocks().get(4)).isEqualTo(new VenueMap.Block(15, 7, 1));
    assertThat(venue.phones())
        .filteredOn(seat -> seat.cluster() == 5)
        .hasSize(20)
        .allMatch(seat -> new Target.Rectangle(20, 5, 30, 9).containsPoint(seat.xM(), seat.yM()));
  }

  @Test
  void bowlIsNumberedArcByArcFromTheInnerRing() {
    Venue venue =
        parseScenario(
                "layout.0={'shape': 'bowl', 'inner_radius_m': 50, 'rings': 2, 'ring_depth_m': 10, 'arcs': 4, 'phones': 30}")
            .drawVenue();

    assertThat(venue.phones())
        .filteredOn(seat -> seat.cluster() == 3)
        .hasSize(30)
        .allSatisfy(
            seat -> {
              assertThat(Math.hypot(seat.xM(), seat.yM())).isBetween(60.0, 70.0);
              assertThat(Math.atan2(seat.yM(), seat.xM())).isBetween(Math.PI / 2, Math.PI);
            });
  }

  @Test
  void drawsDependOnTheSeedButNotOnTheProtocolOrOtherRanges() {
    Scenario base = parseScenario();
    Scenario changed = parseScenario("protocol=flood", "phones.loss=0.3");

    assertThat(changed.drawVenue())
        .isEqualTo(base.drawVenue())
        .isNotEqualTo(parseScenario("seed=2").drawVenue());
    assertThat(changed.drawPhone(7).battery())
        .isEqualTo(base.drawPhone(7).battery())
        .isNotEqualTo(base.drawPhone(8).battery());
  }

  @Test
  void audiencesAreExactShares() {
    int[] streamIndexes =
        parseScenario("streams=[{'name': 'a', 'audience': 0.6}, {'name': 'b', 'audience': 0.29}]")
            .drawInitialStreams();

    assertThat(
            IntStream.of(streamIndexes)
                .boxed()
                .collect(Collectors.groupingBy(index -> index, Collectors.counting())))
        .isEqualTo(Map.of(0, 60L, 1, 29L, -1, 11L));
    assertThat(new Target(Target.Role.PHONE, null, null, null, null, 0.29).getSelectedCount(100))
        .isEqualTo(29);
  }

  @Test
  void clipRequestDelaysAreLognormalAndCapped() {
    List<ClipSettings.Request> requests =
        parseScenario(
                "layout.0.phones=1000",
                "clips.0={'name': 'goal', 'at_s': 10, 'duration_s': 5, 'audience': 1}")
            .drawClipRequests(0);

    assertThat(requests)
        .extracting(ClipSettings.Request::phone)
        .hasSize(1000)
        .doesNotHaveDuplicates();
    assertThat(requests.get(500).atS()).isCloseTo(14, within(0.5));
    assertThat(requests.get(841).atS()).isCloseTo(10 + 4 * Math.exp(0.9), within(1.5));
    assertThat(requests.get(999).atS()).isEqualTo(45);
  }
}
