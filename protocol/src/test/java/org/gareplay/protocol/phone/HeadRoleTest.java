package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.radio.Turn;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.ClusterSchedule;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HeadRoleTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone member = network.addMember();

  @BeforeEach
  void startStream() {
    network.enrolViewers(10);
    network.streamSegments(1);
    network.phones.forEach(TestPhone::clearTraffic);
  }

  @Test
  void shouldShareOneTowerCopyAndRecodeTheRedundancy() {
    network.radioLossShare = 0.3;
    publishSegment(500_000);

    assertThat(network.phones)
        .allSatisfy(
            phone -> assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL));
    assertThat(network.listHeads())
        .hasSizeGreaterThan(1)
        .allSatisfy(
            head -> {
              assertThat(head.getTowerVideoBytes()).isBetween(1L, 250_000L);
              assertThat(head.listBroadcasts(FrameBody.Data.class)).isNotEmpty();
            });
    assertThat(network.sumTowerVideoBytes()).isBetween(500_000L, 750_000L);
    assertThat(
            network.listBroadcasts(FrameBody.Data.class).stream()
                .map(data -> ByteBuffer.wrap(data.bytes(), data.offset(), data.length()))
                .distinct()
                .count())
        .isEqualTo(network.listBroadcasts(FrameBody.Data.class).size());
    assertThat(member.getTowerVideoBytes()).isZero();
    assertThat(member.listBroadcasts(FrameBody.Data.class)).isEmpty();
  }

  @Test
  void shouldSpanEarlierSegmentsOnlyWithSymbolsOfDependentLayers() {
    TestNetwork venue = new TestNetwork();
    venue.origin.format = new StreamFormat(200, 2000, List.of(4000));
    venue.origin.publishDirectory(false);
    venue.radioLossShare = 0.2;
    venue.enrolViewers(10);
    Set<Long> keyLayerIds = new HashSet<>();
    for (int count = 0; count < 20; count++) {
      keyLayerIds.add(
          venue
              .origin
              .publishSegment(venue.origin.captureSegment(LIVE_ID, 40_000, false))
              .getGeneration(0)
              .id());
      venue.runFor(200_000);
    }

    // Each segment has two generations.
    assertThat(venue.listBroadcasts(FrameBody.Data.class))
        .filteredOn(
            data -> {
              WindowSymbol symbol =
                  WindowSymbol.parseSymbol(data.bytes(), data.offset(), data.length(), 0);
              return symbol != null && symbol.span() > 2;
            })
        .isNotEmpty()
        .map(FrameBody.Data::generationId)
        .doesNotContainAnyElementsOf(keyLayerIds);
  }

  @Test
  void shouldNotRepairAgainForLateCopyOfFeedback() {
    TestSegment segment = network.streamSegments(1).get(0);
    TestPhone head = network.listHeads().get(0);
    Deficit deficit = new Deficit(segment.encodeSymbols(1, 0).get(0).generationId(), 3);
    byte[] frame =
        new Frame(
                member.id,
                0,
                false,
                15,
                (int) network.getNowUs(),
                new FrameBody.Feedback(FrameBody.Feedback.HEADS_ONLY, List.of(deficit), List.of()))
            .toBytes();
    head.receiveBytes(frame);
    network.runFor(SECOND_US);
    long repairCount = head.getCounter("repair_frames_sent");
    head.receiveBytes(frame);
    network.runFor(SECOND_US);
    assertThat(head.getCounter("repair_frames_sent")).isPositive().isEqualTo(repairCount);
  }

  @Test
  void shouldQueueVideoOnlyDuringOwnTurn() {
    TestPhone head = network.listHeads().get(0);
    Turn turn = new Turn(40_000, 10_000, 5000);
    network.interceptor =
        (link, bytes) ->
            link == TestNetwork.Link.DOWNLINK
                    && DownlinkMessage.parseMessage(bytes) instanceof DownlinkMessage.HeadAssignment
                ? List.of()
                : List.of(bytes);
    head.receiveTowerMessage(
        0,
        new DownlinkMessage.HeadAssignment(
                new ClusterSchedule(
                    8, 25_000, List.of(2), Rate.MBPS_24, 15, 1, 48, SpareAirtime.UNLIMITED),
                List.of(head.id),
                List.of())
            .toBytes());
    network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 200_000, false));
    network.runFor(SECOND_US / 4);

    long toleranceUs = 2000;
    long turnOffsetUs = head.getStatus().protocolTimeUs() - network.getNowUs();
    assertThat(head.transmissions)
        .filteredOn(sent -> sent.frame().body() instanceof FrameBody.Data)
        .hasSizeGreaterThan(20)
        .allSatisfy(
            sent ->
                assertThat((sent.timeUs() + turnOffsetUs) % turn.cycleUs())
                    .isBetween(10_000 - toleranceUs, 15_000 + toleranceUs));
  }

  @Test
  void shouldAnswerRepeatedFeedbackOnceAcrossAllHeads() {
    TestSegment segment = publishSegment(80_000);
    network.phones.forEach(TestPhone::clearTraffic);
    for (int count = 0; count < 5; count++) {
      network
          .listHeads()
          .forEach(
              head ->
                  head.receiveFromMember(
                      segment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 20)));
    }
    network.runFor(SECOND_US);

    assertThat(network.listBroadcasts(FrameBody.Data.class)).hasSizeBetween(20, 45);
  }

  @Test
  void shouldIgnoreFeedbackThatNamesMember() {
    TestSegment segment = publishSegment(80_000);
    network.phones.forEach(TestPhone::clearTraffic);
    network
        .listHeads()
        .forEach(head -> head.receiveFromMember(segment.createFeedback(member.id, 20)));
    network.runFor(SECOND_US);

    assertThat(network.listBroadcasts(FrameBody.Data.class)).isEmpty();
  }

  @Test
  void shouldStepDownWithoutTowerLink() {
    TestPhone head = network.listHeads().get(0);
    head.towerConnected = false;
    network.streamSegments(1);
    head.clearTraffic();
    network.streamSegments(1);

    assertThat(head.getStatus().head()).isFalse();
    assertThat(head.transmissions).noneMatch(sent -> sent.frame().fromHead());
    assertThat(head.listOutcomes()).hasSize(3).containsOnly(Outcome.FULL);
  }

  private TestSegment publishSegment(int byteCount) {
    TestSegment segment =
        network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, byteCount, true));
    network.runFor(SEGMENT_US);
    return segment;
  }
}
