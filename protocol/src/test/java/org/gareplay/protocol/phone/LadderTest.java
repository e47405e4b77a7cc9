package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A member hears heads that never answer, so its needs take every step. */
class LadderTest {
  private static final int BLOCK_COUNT = 200;
  private static final FrameBody.Beacon IDLE_BEACON = new FrameBody.Beacon(true, 0, 0);
  private static final FrameBody.Beacon BUSY_BEACON = new FrameBody.Beacon(false, 0, 0);

  private final TestNetwork network =
      new TestNetwork(
          new VenueMap(
              IntStream.range(0, BLOCK_COUNT)
                  .mapToObj(index -> new VenueMap.Block(0, 0, index))
                  .toList(),
              1));
  private final TestPhone phone = network.addMember();
  private boolean headsAudible = true;

  @Test
  void shouldAskHeadsThenMembersThenTower() {
    startHeads(1, IDLE_BEACON);
    receiveNextSegment(3);
    network.runFor(SECOND_US);
    assertThat(listFeedback())
        .map(FrameBody.Feedback::relayId)
        .startsWith(FrameBody.Feedback.HEADS_ONLY, FrameBody.Feedback.HEADS_ONLY)
        .endsWith(FrameBody.Feedback.ANY_MEMBER);
    assertThat(listFeedback()).map(FrameBody.Feedback::stallCount).startsWith(0, 1, 2);
    assertThat(phone.getTowerVideoBytes()).isZero();

    network.runFor(SECOND_US);
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldAskForLittleRepairOnceItsRadioFallsSilent() {
    startHeads(1, IDLE_BEACON);
    receiveNextSegment(0);
    headsAudible = false;
    network.runFor(SECOND_US / 2);
    phone.clearTraffic();
    network.streamSegments(2);

    assertThat(listFeedback())
        .hasSizeBetween(1, (int) (2 * SEGMENT_US / SECOND_US) + 1)
        .allMatch(report -> report.deficits().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(longs = {10_000, 275_000, 575_000})
  void shouldDownloadOnceAndInTimeAtAnyRoundTrip(long downlinkDelayUs) {
    phone.downlinkDelayUs = downlinkDelayUs;
    startHeads(1, BUSY_BEACON);
    network.runFor(5 * SEGMENT_US);
    receiveNextSegment(3);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class)).hasSize(1);
  }

  @Test
  void shouldLeaveNewSegmentToRadioHoweverSlowTowerIs() {
    phone.downlinkDelayUs = 775_000;
    startHeads(1, IDLE_BEACON);
    network.runFor(5 * SEGMENT_US);
    TestSegment segment = network.origin.publishSegment(network.origin.captureSegment());
    network.runFor(SECOND_US / 2);
    phone.receiveRecord(segment.record());
    network.runFor(SECOND_US / 3);

    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class)).isEmpty();
  }

  @Test
  void shouldAskTowerOnlyForStalledKeyLayerWhileSegmentIsCaptured() {
    startHeads(1, IDLE_BEACON);
    network.runFor(SEGMENT_US);
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 80_000, false);
    for (int index = 0; index < 2; index++) {
      phone.receiveRecord(
          network.origin.signRecord(new GenerationAnnouncement(segment.getGeneration(index))));
      segment.encodeSymbols(index, 3).forEach(phone::receiveFromHead);
    }
    network.runFor(SECOND_US);

    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class))
        .flatMap(UplinkMessage.SymbolRequest::deficits)
        .containsOnly(new Deficit(segment.getGeneration(0).id(), 3));
  }

  @Test
  void shouldReportPromptlyAfterSparseFramesOfCompleteGeneration() {
    startHeads(1, IDLE_BEACON);
    TestSegment complete = network.origin.captureSegment(LIVE_ID, 80_000, false);
    phone.receiveSegment(complete, 0);
    for (FrameBody.Data data : complete.encodeSymbols(1, 0).subList(0, 10)) {
      phone.receiveFromHead(
          new FrameBody.Data(
              data.generationId(), data.bytes(), 0, data.length(), RateStep.PLANNED));
      network.runFor(200_000);
    }
    receiveNextSegment(3);
    network.runFor(70_000);

    assertThat(listFeedback()).isNotEmpty();
  }

  @Test
  void shouldNotAskMembersWhileHeadsAreBusy() {
    startHeads(1, BUSY_BEACON);
    receiveNextSegment(3);
    network.runFor(SEGMENT_US);

    assertThat(listFeedback())
        .isNotEmpty()
        .allMatch(report -> report.relayId() == FrameBody.Feedback.HEADS_ONLY);
  }

  @Test
  void shouldAskOnlyTowerOnFullChannel() {
    startHeads(1, IDLE_BEACON.withSpareAirtime(new SpareAirtime(0, 0)));
    receiveNextSegment(3);
    network.runFor(SEGMENT_US);

    assertThat(phone.listBroadcasts(FrameBody.Feedback.class)).isEmpty();
    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
  }

  @Test
  void shouldAskNeighboursOnFullChannelOnceNoHeadIsHeard() {
    network.runFor(SECOND_US);
    phone.receiveFromHead(IDLE_BEACON.withSpareAirtime(new SpareAirtime(0, 0)));
    network.runFor(5 * SEGMENT_US);
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 80_000, false);
    phone.receiveFromMember(new FrameBody.RecordCopy(segment.record()));
    network.runFor(SECOND_US);

    assertThat(listFeedback()).isNotEmpty();
  }

  @Test
  void shouldNotReportWhileNeighboursUseUpBudget() {
    startHeads(1, IDLE_BEACON.withSpareAirtime(new SpareAirtime(10, 0)));
    FrameBody.Feedback request =
        new FrameBody.Feedback(
            FrameBody.Feedback.HEADS_ONLY, List.of(new Deficit(9, 1)), List.of());
    AtomicInteger requestCount = new AtomicInteger();
    network.repeatTask(
        10_000,
        () ->
            IntStream.generate(() -> 1 + requestCount.getAndIncrement() % 40)
                .limit(2)
                .forEach(
                    index ->
                        phone.receiveBytes(
                            new Frame(
                                    TestPhone.NEIGHBOUR_ID + index,
                                    0,
                                    false,
                                    15,
                                    (int) network.getNowUs(),
                                    request)
                                .toBytes())));
    receiveNextSegment(3);
    network.runFor(SEGMENT_US);

    assertThat(listFeedback()).isEmpty();
  }

  @Test
  void shouldNotReportDuringBurstOfLoss() {
    receiveNextSegment(30);
    network.runFor(400_000);
    assertThat(listFeedback()).isEmpty();

    phone.receiveFromHead(IDLE_BEACON);
    network.runFor(50_000);
    assertThat(listFeedback()).hasSize(1);
  }

  @Test
  void shouldNotReportGenerationThatIsQueuedBehindEarlierOne() {
    startHeads(1, IDLE_BEACON);
    network.runFor(SEGMENT_US);
    TestSegment segment = network.origin.captureSegment(LIVE_ID, 500_000, false);
    phone.receiveRecord(segment.record());
    segment.encodeSymbols(0, 0).forEach(phone::receiveFromHead);
    for (FrameBody.Data data : segment.encodeSymbols(1, 0)) {
      phone.receiveFromHead(
          new FrameBody.Data(
              data.generationId(), data.bytes(), 0, data.length(), RateStep.PLANNED));
      network.runFor(3000);
    }
    assertThat(listFeedback()).isEmpty();

    network.runFor(100_000);
    assertThat(listFeedback().get(0).deficits())
        .map(Deficit::generationId)
        .containsExactly(segment.getGeneration(2).id());
  }

  @Test
  void shouldLowerPowerAmongManyBlocksAndRaiseItWhileStalled() {
    startHeads(BLOCK_COUNT, IDLE_BEACON);
    receiveNextSegment(3);
    network.runFor(SECOND_US);

    assertThat(listFeedbackPowersDbm()).isSorted().endsWith(TestNetwork.RADIO.maxPowerDbm());
    assertThat(listFeedbackPowersDbm().get(0)).isLessThan(TestNetwork.RADIO.maxPowerDbm() - 10);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "200, false"})
  void shouldUseFullPowerUnlessManyBlocksAreHeardAndPowerIsAdjustable(
      int blockCount, boolean powerControl) {
    phone.radio = new RadioProfile(20, Rate.MBPS_54, 15, powerControl, true);
    startHeads(blockCount, IDLE_BEACON);
    receiveNextSegment(3);
    network.runFor(SECOND_US);

    assertThat(listFeedbackPowersDbm()).containsOnly(15);
  }

  @Test
  void shouldDownloadSavedSegmentThatArrivesMoreSlowlyThanItPlays() {
    phone.subscribeStream(null);
    TestSegment segment =
        network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 300_000, false));
    network.runFor(2 * SEGMENT_US);
    phone.requestSegments(0, 0);
    Iterator<FrameBody.Data> symbols = segment.encodeSymbols(1, 0).iterator();
    network.repeatTask(SECOND_US / 4, () -> phone.receiveFromHead(symbols.next()));
    network.runFor(2 * SEGMENT_US);
    assertThat(phone.getTowerVideoBytes()).isZero();

    network.runFor(SEGMENT_US);
    assertThat(phone.fetchedSegments).containsExactly(0);
    assertThat(phone.getTowerVideoBytes()).isLessThan(320_000);
  }

  private void startHeads(int blockCount, FrameBody.Beacon beacon) {
    network.repeatTask(
        20_000,
        () -> {
          for (int block = 0; headsAudible && block < blockCount; block++) {
            phone.receiveBytes(
                new Frame(
                        TestPhone.NEIGHBOUR_ID + block,
                        block,
                        true,
                        15,
                        (int) network.getNowUs(),
                        beacon)
                    .toBytes());
          }
        });
  }

  /** Publishes a segment, of which the radio delivers all but {@code omittedCount} symbols. */
  private void receiveNextSegment(int omittedCount) {
    network.runFor(SEGMENT_US);
    phone.clearTraffic();
    phone.receiveSegment(
        network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 80_000, true)),
        omittedCount);
  }

  private List<FrameBody.Feedback> listFeedback() {
    return phone.listBroadcasts(FrameBody.Feedback.class).stream()
        .filter(report -> !report.deficits().isEmpty())
        .toList();
  }

  private List<Integer> listFeedbackPowersDbm() {
    return phone.transmissions.stream()
        .map(TestPhone.Transmission::frame)
        .filter(frame -> frame.body() instanceof FrameBody.Feedback)
        .map(Frame::powerDbm)
        .toList();
  }
}
