package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.Test;

/** Virtual time does not charge for CPU time, so this counts the segments of each call instead. */
class DeliveryQuotaTest {
  private static final int SEGMENT_COUNT = 30;
  private static final int SEGMENT_BYTE_COUNT = 70_000;

  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private final TestPhone phone = network.addMember();

  @Test
  void shouldDeliverAHeldClipAndHeldSegmentsInShortCallsWithoutRequestingThem() {
    List<TestSegment> segments = receiveClip();
    int firstNumber = segments.get(0).getManifest().segment().number();
    phone.clearTraffic();

    phone.requestClip("goal");
    phone.requestSegments(firstNumber, firstNumber + SEGMENT_COUNT - 1);

    for (int step = 0; step < 100; step++) {
      int previousCount = countDeliveredSegments();
      network.runFor(500);
      assertThat(countDeliveredSegments() - previousCount).isLessThanOrEqualTo(4);
    }
    assertThat(phone.fetchedClipIndexes)
        .isEqualTo(IntStream.range(0, SEGMENT_COUNT).boxed().toList());
    assertThat(phone.fetchedSegments).hasSize(SEGMENT_COUNT).isSorted().doesNotHaveDuplicates();
    network.runFor(SECOND_US / 2);
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class)).isEmpty();
    assertThat(phone.listBroadcasts(FrameBody.ReplayRequest.class)).isEmpty();
  }

  private int countDeliveredSegments() {
    return phone.fetchedClipIndexes.size() + phone.fetchedSegments.size();
  }

  private List<TestSegment> receiveClip() {
    origin.format = new StreamFormat(200, 1000, List.of(4000));
    origin.publishDirectory(false);
    phone.subscribeStream(null);
    network.runFor(2 * SECOND_US);
    List<TestSegment> segments = new ArrayList<>();
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      TestSegment segment =
          origin.publishSegment(
              origin.captureSegment(TestOrigin.LIVE_ID, SEGMENT_BYTE_COUNT, false));
      segments.add(segment);
      phone.receiveSegment(segment, 0);
      network.runFor(SECOND_US / 5);
    }
    phone.receiveRecord(origin.publishClip("goal", segments));
    network.runFor(SECOND_US);
    return segments;
  }
}
