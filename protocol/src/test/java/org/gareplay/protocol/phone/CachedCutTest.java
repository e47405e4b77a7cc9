package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cut of 20 segments, which the phone has overheard in rendition 1, on a busy channel. */
class CachedCutTest {
  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addMember();
  private final List<TestSegment> segments = new ArrayList<>();

  @BeforeEach
  void publishFormat() {
    origin.format = new StreamFormat(200, 1000, List.of(4000, 2000, 500));
    origin.publishDirectory(false);
    phone.subscribeStream(null);
    network.runFor(2 * SECOND_US);
  }

  @Test
  void shouldFetchOnlyTheMissedKeyFrameSegmentInTheHeldRendition() {
    requestCut(Set.of(0));
    network.runFor(SECOND_US / 5);

    assertThat(phone.fetchedClipRenditions).hasSize(20).containsOnly(1);
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class))
        .map(UplinkMessage.SymbolRequest::segment)
        .containsOnly(getId(0).withRendition(1));
    assertThat(phone.listBroadcasts(FrameBody.ReplayRequest.class)).isEmpty();
  }

  @Test
  void shouldStartAtOnceIfTheTowerCanFillALaterGapInTime() {
    requestCut(Set.of(15));
    network.runFor(1000);
    assertThat(phone.fetchedClipIndexes).hasSize(15);

    network.runFor(SECOND_US / 2);
    assertThat(phone.fetchedClipRenditions).hasSize(20).containsOnly(1);
  }

  @Test
  void shouldNotStartBeforeAGapThatWouldStallIsFilled() {
    requestCut(Set.of(2));
    network.runFor(1000);
    assertThat(phone.fetchedClipIndexes).isEmpty();

    network.runFor(SECOND_US / 2);
    assertThat(phone.fetchedClipIndexes).hasSize(20);
  }

  @Test
  void shouldFetchAMostlyMissedGroupInTheRenditionThatFits() {
    requestCut(Set.of(6, 7, 8, 9));
    network.runFor(SECOND_US);

    assertThat(phone.fetchedClipRenditions.subList(4, 11)).containsExactly(1, 2, 2, 2, 2, 2, 1);
  }

  private SegmentId getId(int index) {
    return segments.get(index).getManifest().segment();
  }

  private void requestCut(Set<Integer> missedIndexes) {
    for (int index = 0; index < 20; index++) {
      TestSegment segment = origin.publishSegment(origin.captureSegment());
      segments.add(segment);
      if (!missedIndexes.contains(index)) {
        phone.receiveSegment(origin.getRendition(segment, 1), 0);
      }
      network.runFor(SECOND_US / 5);
    }
    network.runFor(10 * SECOND_US);
    phone.receiveRecord(origin.publishClip("goal", segments));
    network.repeatTask(
        SECOND_US / 10,
        () -> phone.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(10, 600))));
    network.runFor(SECOND_US / 5);
    phone.clearTraffic();
    phone.requestClip("goal");
  }
}
