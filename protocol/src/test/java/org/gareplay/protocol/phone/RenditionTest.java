package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.phone.Outcome.FULL;
import static org.gareplay.protocol.phone.Outcome.KEY_ONLY;
import static org.gareplay.protocol.phone.Outcome.REDUCED;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream of three renditions, with a key frame in every third segment of 200 ms. */
class RenditionTest {
  private static final long SHORT_SEGMENT_US = 200_000;

  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addMember();

  @BeforeEach
  void publishFormat() {
    origin.format = new StreamFormat(200, 600, List.of(4000, 2000, 500));
    origin.publishDirectory(false);
    network.runFor(SEGMENT_US);
  }

  @Test
  void shouldPlayWhicheverRenditionArrivesAtOnce() {
    receiveSegments(1, 1, 1, 0, 0, 0, 2);

    assertThat(phone.listOutcomes())
        .containsExactly(REDUCED, REDUCED, REDUCED, FULL, FULL, FULL, REDUCED);
    assertThat(phone.playouts)
        .map(TestPhone.Playout::rendition)
        .containsExactly(1, 1, 1, 0, 0, 0, 2);
  }

  @Test
  void shouldWaitForBetterRenditionThatIsMostlyHeld() {
    TestSegment segment = origin.captureSegment();
    phone.receiveSegment(segment, 1);
    phone.receiveSegment(origin.getRendition(segment, 1), 0);
    network.runFor(SECOND_US);
    phone.receiveSegment(segment, 0);
    network.runFor(1000);

    assertThat(phone.listOutcomes()).containsExactly(FULL);
  }

  @Test
  void shouldFallBackToLowerRenditionAtDeadline() {
    TestSegment segment = origin.captureSegment();
    phone.receiveSegment(segment, 1);
    phone.receiveSegment(origin.getRendition(segment, 2), 0);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(REDUCED);
  }

  @Test
  void shouldNotSwitchRenditionWithoutKeyFrame() {
    receiveSegments(1, 0, 1, 0);
    network.runFor(SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(REDUCED, KEY_ONLY, KEY_ONLY, FULL);
  }

  @Test
  void shouldNotPlaySegmentWholeAfterDegradedPredecessor() {
    phone.receiveSegment(origin.captureSegment(), 1);
    network.runFor(SHORT_SEGMENT_US);
    receiveSegments(0, 0, 0);
    network.runFor(SEGMENT_US - 4 * SHORT_SEGMENT_US);

    assertThat(phone.listOutcomes()).containsExactly(KEY_ONLY, KEY_ONLY, KEY_ONLY, FULL);
  }

  @Test
  void shouldStartAtKeyFrame() {
    phone.subscribeStream(null);
    origin.captureSegment();
    network.runFor(SHORT_SEGMENT_US / 2);
    phone.subscribeStream("live");
    network.runFor(SHORT_SEGMENT_US / 2);
    receiveSegments(0, 0, 0, 0);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).containsExactly(3, 4);
    assertThat(phone.listOutcomes()).containsOnly(FULL);
  }

  @Test
  void shouldGiveOutcomesToWholeGroupAfterSkippingItsKeyFrameOnUnconfirmedClock() {
    phone.towerConnected = false;
    phone.restartNode();
    phone.subscribeStream("live");
    network.runFor(SHORT_SEGMENT_US);
    // A head's frames allow skips, but do not confirm the clock.
    Collections.nCopies(8, origin.publishDirectory(false)).forEach(phone::receiveRecord);
    phone.receiveRecord(origin.captureSegment().record());
    for (int count = 0; count < 2; count++) {
      network.runFor(SHORT_SEGMENT_US);
      phone.receiveRecord(origin.captureSegment().record());
    }
    network.runFor(SEGMENT_US);

    assertThat(phone.playouts).map(TestPhone.Playout::segment).startsWith(0, 1, 2);
  }

  @Test
  void shouldPlayCachedCutInCachedRenditionsAndRecoverTopRendition() {
    List<TestSegment> segments = receiveSegments(1, 1, 1, 2, 2, 2);
    segments.forEach(origin::publishSegment);
    phone.receiveRecord(origin.publishClip("goal", segments));
    phone.requestClip("goal");
    network.runFor(1000);
    assertThat(phone.fetchedClipRenditions).containsExactly(1, 1, 1, 2, 2, 2);

    network.enrolViewers(6);
    phone.requestSegments(0, 5);
    network.runFor(3 * SECOND_US);
    assertThat(phone.fetchedSegments).containsExactlyInAnyOrder(0, 1, 2, 3, 4, 5);
  }

  @Test
  void shouldRecoverWithoutTowerLinkWhatNoNeighbourHasManifestOf() {
    List.of(origin.captureSegment(), origin.captureSegment()).forEach(origin::publishSegment);
    network.runFor(10 * SECOND_US);
    origin.publishSegment(origin.captureSegment());
    phone.towerConnected = false;
    phone.restartNode();
    network.runFor(3 * SECOND_US);
    network.enrolViewers(6);

    phone.requestSegments(0, 1);
    network.runFor(10 * SECOND_US);

    assertThat(phone.fetchedSegments).containsExactlyInAnyOrder(0, 1);
  }

  @Test
  void shouldFetchRenditionThatNeighbourRequests() {
    network.enrolViewers(6);
    List<TestSegment> segments = origin.uploadSegments(3);
    origin.publishClip("goal", segments);
    phone.receiveFromMember(
        new FrameBody.ReplayRequest(
            FrameBody.ReplayRequest.Part.ofSegment(
                segments.get(0).getManifest().segment().withRendition(2))));
    phone.requestClip("goal");
    network.runFor(3 * SECOND_US);

    assertThat(phone.fetchedClipRenditions).containsExactly(2, 2, 2);
  }

  @ParameterizedTest
  @CsvSource({"5000, 0", "2500, 1", "100, 2"})
  void shouldRequestBestRenditionWithinAdvertisedBitrate(int replayKbps, int expectedRendition) {
    phone.receiveRecord(origin.publishClip("goal", origin.uploadSegments(3)));
    phone.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(100, replayKbps)));
    phone.requestClip("goal");
    network.runFor(SECOND_US);

    assertThat(phone.listBroadcasts(FrameBody.ReplayRequest.class))
        .flatMap(FrameBody.ReplayRequest::parts)
        .map(part -> part.segment().rendition())
        .containsOnly(expectedRendition);
  }

  @Test
  void shouldSelectRenditionThatHeadsAreSending() {
    List<TestSegment> segments = origin.uploadSegments(1);
    phone.receiveRecord(origin.publishClip("goal", segments));
    TestSegment pushed = origin.getRendition(segments.get(0), 1);
    phone.receiveRecord(pushed.record());
    phone.receiveFromHead(pushed.encodeSymbols(1, 0).get(0));
    phone.requestClip("goal");
    network.runFor(SECOND_US);

    assertThat(phone.listBroadcasts(FrameBody.ReplayRequest.class))
        .flatMap(FrameBody.ReplayRequest::parts)
        .map(part -> part.segment().rendition())
        .containsOnly(1);
  }

  /** The first group of pictures is cached at 2,000 kbit/s. */
  @ParameterizedTest
  @CsvSource({"5000, 1", "1600, 1", "1400, 2"})
  void shouldKeepRenditionOfClipUnlessAdvertisedBitrateFallsFar(
      int replayKbps, int expectedRendition) {
    List<TestSegment> segments = origin.uploadSegments(6);
    phone.receiveRecord(origin.publishClip("goal", segments));
    segments
        .subList(0, 3)
        .forEach(segment -> phone.receiveSegment(origin.getRendition(segment, 1), 0));
    phone.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(100, replayKbps)));
    phone.requestClip("goal");
    network.runFor(SECOND_US);

    assertThat(phone.listBroadcasts(FrameBody.ReplayRequest.class))
        .flatMap(FrameBody.ReplayRequest::parts)
        .map(part -> part.segment().rendition())
        .containsOnly(expectedRendition);
  }

  @Test
  void shouldFallBackToLowestRenditionOfClipThatArrivesLate() {
    network.edges.get(0).setCapacity(TestNetwork.RADIO, 1, 25);
    phone.receiveRecord(origin.publishClip("goal", origin.uploadSegments(60)));
    phone.requestClip("goal");
    network.runFor(60 * SECOND_US);

    assertThat(phone.fetchedClipRenditions).hasSize(60).endsWith(2, 2, 2);
  }

  @Test
  void shouldStopFetchingCancelledClipAndRestartAtFirstSegment() {
    origin.publishClip("goal", origin.uploadSegments(3));
    phone.requestClip("goal");
    network.runFor(SECOND_US);
    phone.cancelClip("goal");
    network.runFor(SECOND_US);
    phone.clearTraffic();
    network.enrolViewers(6);
    network.runFor(5 * SECOND_US);
    assertThat(phone.listBroadcasts(FrameBody.ReplayRequest.class)).isEmpty();
    assertThat(phone.fetchedClipIndexes).isEmpty();

    phone.requestClip("goal");
    network.runFor(3 * SECOND_US);
    assertThat(phone.fetchedClipIndexes).containsExactly(0, 1, 2);
  }

  /** Captures one segment per element, of which the phone receives that rendition. */
  private List<TestSegment> receiveSegments(int... renditions) {
    List<TestSegment> segments = new ArrayList<>();
    for (int rendition : renditions) {
      TestSegment segment = origin.captureSegment();
      segments.add(segment);
      phone.receiveSegment(origin.getRendition(segment, rendition), 0);
      network.runFor(SHORT_SEGMENT_US);
    }
    return segments;
  }
}
