package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.List;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A head keeps sending a pushed segment for other phones, and hears no request of this one. */
class StalledPushTest {
  private final TestNetwork network = new TestNetwork();

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void shouldCompleteSegmentFromEdgeWithinItsDuration(int missingSymbolCount) {
    TestPhone viewer = network.enrolMembers(1).get(0);
    network.runFor(3 * SECOND_US);
    List<TestSegment> segments = network.origin.uploadSegments(1);
    network.origin.publishClip("goal", segments);
    FrameBody.Data held = segments.get(0).encodeSymbols(1, 0).get(0);
    FrameBody.Data duplicate =
        new FrameBody.Data(
            held.generationId(), held.bytes(), held.offset(), held.length(), RateStep.PLANNED);
    viewer.receiveSegment(segments.get(0), missingSymbolCount);
    network.repeatTask(
        SECOND_US / 5,
        () -> {
          viewer.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(100, 0xffff)));
          viewer.receiveFromHead(duplicate);
        });

    viewer.requestClip("goal");
    network.runFor(SEGMENT_US);

    assertThat(viewer.fetchedClipIndexes).containsExactly(0);
  }
}
