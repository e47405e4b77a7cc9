package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** Evidence from another time or another location is no reason to replace a head. */
class HealthyHeadTest {
  private static final int SEGMENT_BYTES = 60_000;

  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);

  @CartesianTest
  void shouldAppointNoStandInForVerdictFromBeforeTheEdgeReturned(
      @Values(longs = {50_000, 100_000, 200_000}) long delayUs,
      @Values(longs = {2_000_000, 2_400_000}) long outageUs) {
    network.enrolViewers(8).forEach(phone -> phone.setTowerDelayUs(delayUs + 2000L * phone.id));
    network.runFor(3 * SECOND_US);
    TestPhone head = network.listHeads().get(0);
    head.towerConnected = false;
    network.runFor(delayUs + 150_000);
    head.towerConnected = true;
    edge.phonesConnected = false;
    network.runFor(outageUs);
    long expectedCount = edge.getCounter("head_stand_ins");

    edge.phonesConnected = true;
    network.runFor(3 * SECOND_US);

    assertThat(edge.listHeadIds()).hasSize(5);
    assertThat(edge.getCounter("head_stand_ins")).isEqualTo(expectedCount);
  }

  /** The heads that have left become standbys, which receive no frame of the other heads. */
  @ParameterizedTest
  @ValueSource(ints = {9, 10})
  void shouldReplaceOnlyTheHeadsThatLeftTheBlock(int phoneCount) {
    network.enrolViewers(phoneCount);
    streamSegments(4);
    List<Integer> departedIds =
        network.listHeads().stream().limit(3).map(phone -> phone.id).toList();
    for (TestPhone phone : network.phones) {
      phone.receiveFilter =
          frame -> departedIds.contains(frame.senderId()) == departedIds.contains(phone.id);
    }
    edge.removals.clear();

    streamSegments(7);

    assertThat(edge.removals).map(TestEdge.Removal::phoneId).hasSameElementsAs(departedIds);
    assertThat(edge.listHeadIds()).doesNotContainAnyElementsOf(departedIds);
  }

  private void streamSegments(int count) {
    IntStream.range(0, count).forEach(index -> network.streamSegment(SEGMENT_BYTES));
  }
}
