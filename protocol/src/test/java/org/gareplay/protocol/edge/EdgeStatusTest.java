package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.junit.jupiter.api.Test;

/** The operator must be told which resource is short. */
class EdgeStatusTest {
  private final TestNetwork network = new TestNetwork();

  @Test
  void shouldAttributeASlowTowerToTheTowerAlone() {
    EdgeStatus.Cluster cluster = streamVideo(TestNetwork.RADIO, 3);
    assertThat(cluster.towerDemand()).isGreaterThan(1);
    assertThat(cluster.airtimeDemand()).isBetween(0.01, 1.0);
  }

  @Test
  void shouldAttributeASlowChannelToTheChannelAlone() {
    EdgeStatus.Cluster cluster = streamVideo(new RadioProfile(20, Rate.findAtMost(6), 15), 100);
    assertThat(cluster.airtimeDemand()).isGreaterThan(1);
    assertThat(cluster.towerDemand()).isBetween(0.01, 1.0);
  }

  @Test
  void shouldReportTheCapacityAndWhatEachCameraTakes() {
    EdgeStatus.Cluster cluster = streamVideo(TestNetwork.RADIO, 100);
    assertThat(cluster.capacity().cameraMbps()).containsOnlyKeys("live");
    assertThat(cluster.capacity().cameraMbps().get("live")).isBetween(6.0, 6.1);
    assertThat(6 / cluster.capacity().mbps()).isCloseTo(cluster.airtimeDemand(), within(0.05));
  }

  private EdgeStatus.Cluster streamVideo(RadioProfile radio, double sectorMbps) {
    network.edges.get(0).setCapacity(radio, sectorMbps, 25);
    network.enrolViewers(6);
    for (int index = 0; index < 4; index++) {
      network.origin.publishSegment(
          network.origin.captureSegment(TestOrigin.LIVE_ID, 1_500_000, false));
      network.runFor(2 * TestNetwork.SECOND_US);
    }
    return network.edges.get(0).node.getStatus(network.getNowUs()).clusters().get(0);
  }
}
