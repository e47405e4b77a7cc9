package org.gareplay.protocol.edge.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;
import static org.gareplay.protocol.testing.TestOrigin.UPLOAD_ID;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.gareplay.protocol.content.RlncContentEngine;
import org.gareplay.protocol.edge.catalogue.ContentCatalogue;
import org.gareplay.protocol.radio.FrameBody.ReplayRequest.Part;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An upload of six segments is requested at time 0, and a cut of live video later. */
class ReplayQueueTest {
  private static final long ALL_GENERATIONS = -1L;
  private final TestNetwork network = new TestNetwork();
  private final ContentCatalogue catalogue =
      new ContentCatalogue(network.edges.get(0), new RlncContentEngine());
  private final ReplayQueue queue = new ReplayQueue(catalogue);
  private final List<TestSegment> upload =
      Stream.generate(() -> storeSegment(UPLOAD_ID)).limit(6).toList();
  private final TestSegment cut = storeSegment(LIVE_ID);

  @ParameterizedTest
  @CsvSource({"-1, 3", "2, 0"})
  void shouldServeGapFirstAndNewClipOncePlayingClipIsAhead(long generationMask, int expectedIndex) {
    upload.forEach(segment -> requestSegment(0, segment, ALL_GENERATIONS));
    requestSegment(SECOND_US, cut, generationMask);

    List<TestSegment> expected = new ArrayList<>(upload);
    expected.add(expectedIndex, cut);
    assertSentSegments(3 * SECOND_US / 2, expected);
  }

  @Test
  void shouldSkipSegmentThatNobodyRequestsAgain() {
    requestSegment(0, upload.get(0), ALL_GENERATIONS);
    requestSegment(0, upload.get(1), ALL_GENERATIONS);
    requestSegment(SECOND_US, upload.get(1), ALL_GENERATIONS);

    assertSentSegments(2 * SECOND_US, upload.subList(1, 2));
  }

  @Test
  void shouldLeaveRestOfUploadToItsPushButKeepRequestsForCamera() {
    upload.forEach(segment -> requestSegment(0, segment, ALL_GENERATIONS));
    requestSegment(SECOND_US, cut, ALL_GENERATIONS);
    catalogue.addRecord(network.origin.publishDirectory(false));

    queue.yieldToPush(upload.get(2).getManifest().segment());
    queue.yieldToPush(cut.getManifest().segment());

    assertSentSegments(3 * SECOND_US / 2, List.of(upload.get(0), upload.get(1), cut));
  }

  @Test
  void shouldNotLetGapTakeRestOfItsStreamAhead() {
    requestSegment(0, cut, ALL_GENERATIONS);
    requestSegment(SECOND_US, upload.get(0), 2);
    requestSegment(SECOND_US, upload.get(1), ALL_GENERATIONS);

    assertSentSegments(3 * SECOND_US / 2, List.of(upload.get(0), cut, upload.get(1)));
  }

  @Test
  void shouldReleaseLargestDeficitOfEachGeneration() {
    for (List<Integer> deficits : List.of(List.of(Part.WHOLE, 1), List.of(0, 2))) {
      Part part = new Part(cut.getManifest().segment(), deficits);
      queue.addRequest(0, 1, new UplinkMessage.StripeRequest(part, 0));
    }

    assertThat(Stream.generate(() -> queue.pollItem(SECOND_US)).takeWhile(Objects::nonNull))
        .map(ReplayQueue.Item::symbolCount)
        .containsExactly(cut.getGeneration(0).getSymbolCount(), 2);
  }

  @Test
  void shouldDropRequestThatPredatesTheFramesHoweverLongItWaits() {
    requestSegment(0, cut, ALL_GENERATIONS);
    assertSentSegments(SECOND_US, List.of(cut));
    requestSegment(5 * SECOND_US / 2, cut, ALL_GENERATIONS);

    assertSentSegments(4 * SECOND_US, List.of());
  }

  @ParameterizedTest
  @CsvSource({"4, true", "10, false"})
  void shouldSendFirstCopyOfMissedVideoBeforeRecentRepeatOfEarlierSegment(
      int delayS, boolean yielding) {
    catalogue.addRecord(network.origin.publishDirectory(false));
    TestSegment later = storeSegment(LIVE_ID);
    long startUs = 1000 * later.getManifest().deadlineMs() + 10 * SECOND_US;
    requestSegment(startUs, cut, ALL_GENERATIONS);
    assertSentSegments(startUs + SECOND_US, List.of(cut));
    requestSegment(startUs + delayS * SECOND_US, cut, ALL_GENERATIONS);
    requestSegment(startUs + delayS * SECOND_US, later, ALL_GENERATIONS);

    assertSentSegments(
        startUs + (delayS + 1) * SECOND_US, yielding ? List.of(later, cut) : List.of(cut, later));
  }

  @ParameterizedTest
  @CsvSource({"4, false", "8, true"})
  void shouldLetOverdueRecoveryOvertakeUploadThatWasRequestedEarlier(
      int delayS, boolean expectedFirst) {
    catalogue.addRecord(network.origin.publishDirectory(false));
    long startUs = 1000 * cut.getManifest().deadlineMs() + 10 * SECOND_US;
    for (int elapsedS = 0; elapsedS < delayS; elapsedS++) {
      requestSegment(startUs + elapsedS * SECOND_US, upload.get(0), ALL_GENERATIONS);
      if (elapsedS > 0) {
        requestSegment(startUs + elapsedS * SECOND_US, cut, ALL_GENERATIONS);
      }
    }

    assertSentSegments(
        startUs + delayS * SECOND_US,
        expectedFirst ? List.of(cut, upload.get(0)) : List.of(upload.get(0), cut));
  }

  private TestSegment storeSegment(int streamId) {
    TestSegment segment = network.origin.captureSegment(streamId, 12_000, false);
    catalogue.addRecord(segment.record());
    segment
        .getManifest()
        .generations()
        .forEach(
            info ->
                catalogue.addGeneration(
                    0, info, segment.record(), segment.contents().get(info.index())));
    return segment;
  }

  private void requestSegment(long nowUs, TestSegment segment, long generationMask) {
    Part part =
        Part.ofSegment(segment.getManifest().segment())
            .filterGenerations(index -> (generationMask >> index & 1) != 0);
    queue.addRequest(nowUs, 1, new UplinkMessage.StripeRequest(part, 0));
  }

  private void assertSentSegments(long nowUs, List<TestSegment> expected) {
    assertThat(
            Stream.generate(() -> queue.pollItem(nowUs))
                .takeWhile(Objects::nonNull)
                .map(item -> item.entry().info.segment())
                .distinct())
        .containsExactlyElementsOf(
            expected.stream().map(segment -> segment.getManifest().segment()).toList());
  }
}
