package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.testing.TestWindows;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member of a cluster without heads completes short segments through the tower. */
class TopUpTest {
  private static final int SEGMENT_MS = 200;
  private static final int GROUP_LENGTH = 5;
  private static final int LOWEST_RENDITION = 5;

  private final TestNetwork network = new TestNetwork();
  private final TestPhone phone = network.addMember();

  @BeforeEach
  void publishLadder() {
    network.origin.format =
        new StreamFormat(
            SEGMENT_MS, GROUP_LENGTH * SEGMENT_MS, List.of(4000, 2000, 1300, 1000, 800, 660));
    network.origin.publishDirectory(false);
    network.runFor(6 * SECOND_US);
  }

  @Test
  void shouldAskForWholeBacklogAtOnce() {
    Set<Long> requestTimesUs = new HashSet<>();
    phone.uplinkFilter =
        message -> {
          if (message instanceof UplinkMessage.SymbolRequest request && !request.early()) {
            requestTimesUs.add(network.getNowUs());
          }
          return emptyEarlyRequest(message);
        };
    startHead();
    receiveGroup(3);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).hasSize(GROUP_LENGTH).containsOnly(Outcome.FULL);
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class))
        .filteredOn(request -> !request.early())
        .flatMap(UplinkMessage.SymbolRequest::deficits)
        .map(Deficit::symbolCount)
        .containsExactly(3, 3, 3, 3, 3);
    assertThat(requestTimesUs).hasSize(1);
  }

  /** One phone's share of the tower carries the lowest rendition, but not the top one. */
  @Test
  void shouldPlayMovingVideoWithoutRadio() {
    for (int count = 0; count < 10 * GROUP_LENGTH; count++) {
      publishSegment();
    }
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes())
        .hasSize(10 * GROUP_LENGTH)
        .contains(Outcome.REDUCED)
        .isSubsetOf(Outcome.FULL, Outcome.REDUCED);
  }

  @Test
  void shouldPlayLowestRenditionWhileRadioBringsOnlyManifestsAndReturnAtKeyFrame() {
    startHead();
    for (int count = 0; count < 2 * GROUP_LENGTH; count++) {
      phone.receiveRecord(publishSegment().record());
    }
    receiveGroup(0);
    network.runFor(SEGMENT_US);

    assertThat(phone.playouts)
        .hasSize(3 * GROUP_LENGTH)
        .allSatisfy(
            playout -> {
              boolean received = playout.segment() >= 2 * GROUP_LENGTH;
              assertThat(playout.outcome()).isEqualTo(received ? Outcome.FULL : Outcome.REDUCED);
              assertThat(playout.rendition()).isEqualTo(received ? 0 : LOWEST_RENDITION);
            });
  }

  @Test
  void shouldPreferLowestRenditionToTopUpsAfterMiss() {
    startHead();
    phone.uplinkFilter =
        message ->
            message instanceof UplinkMessage.SymbolRequest request
                ? new UplinkMessage.SymbolRequest(request.segment(), List.of())
                : message;
    receiveGroup(5);
    network.runFor(SEGMENT_US);
    phone.uplinkFilter = message -> message;
    phone.playouts.clear();
    receiveGroup(5);
    receiveGroup(0);
    network.runFor(SEGMENT_US);

    assertThat(phone.playouts)
        .map(playout -> playout.rendition())
        .containsExactly(5, 5, 5, 5, 5, 0, 0, 0, 0, 0);
  }

  @Test
  void shouldNotAskForSymbolsThatWindowsReplace() {
    startHead();
    List<TestSegment> segments = List.of(receiveSegment(12), receiveSegment(2));
    TestWindows.encodeSymbols(segments, 9, new SplittableRandom(1)).forEach(phone::receiveFromHead);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL, Outcome.FULL);
    assertThat(listRequestedCounts()).containsExactly(5);
  }

  @Test
  void shouldCountWindowSymbolsForAKeyLayer() {
    phone.uplinkFilter = TopUpTest::emptyEarlyRequest;
    startHead();
    TestSegment segment = publishSegment();
    phone.receiveRecord(segment.record());
    segment.encodeSymbols(0, 6).forEach(phone::receiveFromHead);
    segment.encodeSymbols(1, 0).forEach(phone::receiveFromHead);
    TestWindows.encodeSymbols(List.of(segment), 4, new SplittableRandom(1))
        .forEach(phone::receiveFromHead);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
    assertThat(listRequestedCounts()).containsExactly(2);
  }

  /** The next group has only window symbols in place of 20 of its own, which span a missed one. */
  @Test
  void shouldCompleteAMissedSegmentIfThatFreesWindowSymbols() {
    network.origin.format = new StreamFormat(SEGMENT_MS, GROUP_LENGTH * SEGMENT_MS, List.of(4000));
    network.origin.publishDirectory(false);
    phone.uplinkFilter =
        message ->
            message instanceof UplinkMessage.SymbolRequest request
                ? new UplinkMessage.SymbolRequest(request.segment(), List.of())
                : message;
    startHead();
    for (int count = 1; count < GROUP_LENGTH; count++) {
      receiveSegment(0);
    }
    TestSegment missed = receiveSegment(3);
    network.runFor(400_000);
    List<TestSegment> window = List.of(missed, receiveSegment(20));
    for (FrameBody.Data frame : TestWindows.encodeSymbols(window, 20, new SplittableRandom(1))) {
      network.runFor(72_500);
      phone.receiveFromHead(frame);
    }
    assertThat(phone.listOutcomes()).endsWith(Outcome.KEY_ONLY);
    int requestCount = listRequestedCounts().size();
    phone.uplinkFilter = message -> message;
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).endsWith(Outcome.KEY_ONLY, Outcome.FULL);
    assertThat(listRequestedCounts().stream().skip(requestCount)).containsExactly(3);
  }

  @Test
  void shouldPlayHalfAPlayoutDelayEarlyIfTheEdgeGrantsIt() {
    startHead();
    receiveSegment(3);
    network.runFor(SECOND_US);

    assertThat(phone.listOutcomes()).containsExactly(Outcome.FULL);
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class))
        .singleElement()
        .matches(UplinkMessage.SymbolRequest::early);
  }

  @Test
  void shouldRarelyAskEarlyAfterRefusals() {
    phone.uplinkFilter = TopUpTest::emptyEarlyRequest;
    startHead();
    for (int count = 0; count < 50; count++) {
      receiveSegment(3);
    }
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).hasSize(50).containsOnly(Outcome.FULL);
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class))
        .filteredOn(UplinkMessage.SymbolRequest::early)
        .hasSizeBetween(1, 10);
  }

  /** Has the effect of a refusal. */
  private static UplinkMessage emptyEarlyRequest(UplinkMessage message) {
    return message instanceof UplinkMessage.SymbolRequest request && request.early()
        ? new UplinkMessage.SymbolRequest(request.segment(), List.of(), true)
        : message;
  }

  private List<Integer> listRequestedCounts() {
    return phone.listUplink(UplinkMessage.SymbolRequest.class).stream()
        .flatMap(request -> request.deficits().stream())
        .map(Deficit::symbolCount)
        .toList();
  }

  private TestSegment receiveSegment(int omittedCount) {
    TestSegment segment = publishSegment();
    phone.receiveSegment(segment, omittedCount);
    return segment;
  }

  /** Lets the phone hear a head on a full channel, which answers no feedback. */
  private void startHead() {
    network.repeatTask(
        20_000,
        () -> phone.receiveFromHead(new FrameBody.Beacon(false, 0, 0, new SpareAirtime(0, 0))));
  }

  private TestSegment publishSegment() {
    network.runFor(1000L * SEGMENT_MS);
    return network.origin.publishSegment(network.origin.captureSegment(LIVE_ID, 100_000, false));
  }

  private void receiveGroup(int omittedCount) {
    for (int count = 0; count < GROUP_LENGTH; count++) {
      receiveSegment(omittedCount);
    }
  }
}
