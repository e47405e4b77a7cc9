package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.protocol.testing.TestMaps;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;

/** Two blocks at different edges share the 18.75 usable downloader permits of one sector. */
class SharedPermitsTest {
  private final TestNetwork network =
      new TestNetwork(new VenueMap(TestMaps.createGrid(2, 2, 10), 2));

  private List<TestPhone> addPhones(int block, int count) {
    return Stream.generate(() -> network.addPhone(network.createConfig(block, 16 << 20)))
        .limit(count)
        .toList();
  }

  @Test
  void shouldLendSparePermitsToACrowdThatRecoversAndRemoveNoHead() {
    List<TestPhone> crowd = addPhones(0, 12);
    addPhones(1, 24);
    for (int index = 0; index < 8; index++) {
      network.origin.publishSegment(
          network.origin.captureSegment(TestOrigin.LIVE_ID, 400_000, false));
      network.runFor(TestNetwork.SEGMENT_US);
    }
    List<Integer> otherHeadIds = network.edges.get(1).listHeadIds();
    List<TestPhone> recovering = crowd.stream().filter(phone -> !phone.getStatus().head()).toList();
    for (TestPhone phone : recovering) {
      phone.receiveFilter = frame -> false;
      phone.requestSegments(0, 6);
    }

    network.runFor(8 * SECOND_US);
    recovering.forEach(TestPhone::clearTraffic);
    network.runFor(SECOND_US);

    // The block's own share of 6.65 permits leaves two beside its three heads.
    assertThat(recovering)
        .filteredOn(phone -> phone.getTowerVideoBytes() > 0)
        .hasSizeGreaterThanOrEqualTo(4);
    assertThat(network.edges.get(1).listHeadIds()).hasSize(5).isEqualTo(otherHeadIds);
  }
}
