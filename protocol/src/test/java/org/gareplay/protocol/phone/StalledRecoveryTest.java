package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;

class StalledRecoveryTest {
  /** The deficit is too small for a replay request, and too large for a head's direct download. */
  @Test
  void shouldCompleteGenerationThatNoPhoneHolds() {
    TestNetwork network = new TestNetwork();
    TestSegment segment =
        network.origin.publishSegment(
            network.origin.captureSegment(TestOrigin.LIVE_ID, 280_000, false));
    network.runFor(5 * SECOND_US);
    TestPhone head = network.enrolViewers(1).get(0);
    assertThat(segment.encodeSymbols(1, 0)).hasSizeGreaterThan(160);
    head.receiveSegment(segment, 80);

    head.requestSegments(0, 0);
    network.runFor(6 * SECOND_US);

    assertThat(head.fetchedSegments).containsExactly(0);
  }
}
