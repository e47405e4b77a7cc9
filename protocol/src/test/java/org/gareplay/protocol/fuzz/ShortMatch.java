package org.gareplay.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.Collections;
import java.util.List;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.venue.VenueMap;

/** The workload of the fuzz tests: a live stream and a clip on a lossy radio. */
final class ShortMatch {
  static final int PHONE_COUNT = 7;
  static final int SEGMENT_COUNT = 3;

  private static final VenueMap VENUE =
      new VenueMap(List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(10, 0, 0)), 1);

  private ShortMatch() {}

  /** Returns the number of live phone-segments played in full. */
  static int runMatch(TestNetwork.Interceptor interceptor) {
    TestNetwork network = new TestNetwork(VENUE);
    network.interceptor = interceptor;
    network.radioLossShare = 0.4;
    for (int index = 0; index < PHONE_COUNT; index++) {
      network.addViewer();
    }
    for (int count = 1; count <= SEGMENT_COUNT; count++) {
      network.runFor(SEGMENT_US);
      network.origin.publishSegment(
          network.origin.captureSegment(LIVE_ID, 12_000, count == SEGMENT_COUNT));
    }
    network.origin.publishClip("goal", network.origin.uploadSegments(1));
    network.phones.forEach(phone -> phone.requestClip("goal"));
    network.runFor(2 * SEGMENT_US);
    assertThat(network.edges.get(0).listHeadIds()).doesNotHaveDuplicates();
    return network.phones.stream()
        .mapToInt(phone -> Collections.frequency(phone.listOutcomes(), Outcome.FULL))
        .sum();
  }
}
