package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;

/** A phone without a tower link gets from heads what key rotations have changed. */
class RadioRotationTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;

  @Test
  void shouldJoinWithinTwentySecondsAfterTheMostRotations() {
    network.enrolViewers(5);
    for (int count = 0; count < 255; count++) {
      origin.publishRotation();
      network.runFor(SECOND_US / 50);
    }
    origin.publishDirectory(false);
    network.streamSegments(6);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    network.streamSegments(10);

    assertThat(phone.listOutcomes()).endsWith(Outcome.FULL);
  }

  @Test
  void shouldLearnOfAGapFromBeforeTheRotation() {
    origin.format = new StreamFormat(2000, 2000, List.of(40_000, 1000));
    origin.publishDirectory(false);
    network.enrolViewers(5);
    network.streamSegments(2);
    network.runFor(4 * SECOND_US);
    origin.restartCamera();
    TestSegment afterGap = origin.captureSegment();
    network.phones.forEach(head -> head.receiveSegment(origin.getRendition(afterGap, 1), 0));
    network.runFor(2 * SECOND_US);
    origin.publishRotation();
    origin.publishDirectory(false);
    network.streamSegments(6);
    TestPhone phone = network.addMember();
    phone.towerConnected = false;
    phone.requestSegments(2, 2);
    network.streamSegments(5);

    assertThat(phone.unusedSegments).containsExactly(2);
  }
}
