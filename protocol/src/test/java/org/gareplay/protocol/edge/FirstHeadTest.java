package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.Stream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster that has no working head gets one, with new video to send. */
class FirstHeadTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);

  /** The round trip of 400 ms is longer than what a takeover leaves of the second. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldGiveStandbyTheVideoOfALoneHeadBeforeItsTakeover(boolean mute) {
    edge.setCapacity(TestNetwork.RADIO, 100, 4);
    network.enrolViewers(6).forEach(phone -> phone.setTowerDelayUs(200_000));
    network.streamSegments(3);
    TestPhone head = network.listHeads().get(0);
    head.towerConnected = mute;
    head.transmitFilter = frame -> mute ? null : frame;
    TestSegment segment = network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US + SECOND_US / 20);

    assertThat(network.listBroadcasts(FrameBody.Data.class))
        .anyMatch(frame -> frame.generationId() == segment.getGeneration(0).id());
  }

  @Test
  void shouldRelayTheWholeVideoOfFiveMuteHeadsAtTheTakeover() {
    network.enrolViewers(16).forEach(phone -> phone.setTowerDelayUs(150_000));
    network.streamSegments(3);
    network.listHeads().forEach(head -> head.transmitFilter = frame -> null);
    TestSegment segment = network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US);

    assertThat(network.listBroadcasts(FrameBody.Data.class))
        .filteredOn(frame -> frame.generationId() == segment.getGeneration(1).id())
        .hasSizeGreaterThanOrEqualTo(segment.getGeneration(1).getSymbolCount());
  }

  @Test
  void shouldKeepOnlyPermitFromDirectDownloadsUntilFirstHeadIsAppointed() {
    edge.setCapacity(TestNetwork.RADIO, 100, 2);
    network.origin.format = new StreamFormat(200, 200, List.of(4000));
    network.origin.publishDirectory(false);
    network.repeatTask(
        200_000, () -> network.origin.publishSegment(network.origin.captureSegment()));
    network.enrolMembers(8);
    network.runFor(4 * SECOND_US);
    assertThat(edge.getCounter("direct_downloads")).isPositive();

    Stream.generate(network::addViewer).limit(2).forEach(phone -> phone.subscribeStream(null));
    network.runUntil(() -> !edge.listHeadIds().isEmpty(), 2 * SECOND_US);
  }

  @Test
  void shouldReplaceMuteHeadOnceAJammedChannelCarriesAnother() {
    edge.setCapacity(TestNetwork.RADIO, 100, 8);
    network.enrolViewers(8);
    network.streamSegments(2);
    network.radioLossShare = 1;
    network.runFor(4 * SECOND_US);
    network.radioLossShare = 0;
    network.runFor(3 * SECOND_US);

    TestPhone head = network.phones.get(edge.listHeadIds().get(0));
    head.transmitFilter = frame -> null;
    network.runUntil(() -> !edge.listHeadIds().contains(head.id), 3 * SECOND_US / 2);
  }
}
