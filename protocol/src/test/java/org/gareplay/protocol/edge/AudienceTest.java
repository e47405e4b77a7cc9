package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.Random;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Beacons still arrive, but fewer video frames do, as when heads walk away from their block. */
class AudienceTest {
  private static final int SEGMENT_BYTES = 200_000;

  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);
  private final Random random = new Random(1);

  @BeforeEach
  void startStream() {
    network.enrolViewers(14);
    streamSegments(4);
  }

  private void streamSegments(int count) {
    for (int index = 0; index < count; index++) {
      network.streamSegment(SEGMENT_BYTES);
    }
  }

  private void dropHalfOfVideo(TestPhone sender) {
    sender.transmitFilter =
        frame -> frame.body() instanceof FrameBody.Data && random.nextBoolean() ? null : frame;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void shouldHandOverHeadsWhoseVideoIsHalfLost(int headCount) {
    List<Integer> walkerIds = edge.listHeadIds().subList(0, headCount);
    walkerIds.forEach(id -> dropHalfOfVideo(network.phones.get(id)));
    streamSegments(headCount + 2);

    assertThat(edge.listHeadIds()).hasSize(5).doesNotContainAnyElementsOf(walkerIds);
  }

  @Test
  void shouldReplaceAtMostOneHeadWhenWholeChannelWorsens() {
    network.phones.forEach(
        phone ->
            phone.receiveFilter =
                frame -> !(frame.body() instanceof FrameBody.Data) || random.nextBoolean());
    streamSegments(6);

    assertThat(edge.removals).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void shouldReplaceHeadThatAlwaysWithholdsHalf() {
    List<TestPhone> heads = network.listHeads();
    heads.get(0).running = false;
    network.runFor(SECOND_US);
    TestPhone successor =
        network.listHeads().stream()
            .filter(phone -> !heads.contains(phone))
            .findFirst()
            .orElseThrow();
    dropHalfOfVideo(successor);
    streamSegments(6);

    assertThat(edge.listHeadIds()).doesNotContain(successor.id);
  }
}
