package org.gareplay.protocol.phone.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A lone head holds every generation whole, and gets quotas for them from the test. */
class SendOrderTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone head = network.enrolViewers(1).get(0);

  /** A new head adds recoded frames of its own. */
  @BeforeEach
  void settleHead() {
    network.streamSegments(2);
    head.clearTraffic();
  }

  @Test
  void shouldFinishEarlierSavedSegmentFirstAndInterleaveItsGenerations() {
    List<TestSegment> segments = network.origin.uploadSegments(2);
    long key = addQuota(segments.get(0), 0, 50);
    long dependent = addQuota(segments.get(0), 1, 50);
    long later = addQuota(segments.get(1), 0, 100);
    List<Long> sent = sendFrames();

    assertThat(sent).hasSize(200);
    assertThat(sent.subList(0, 30)).containsOnly(key, dependent);
    assertThat(sent.subList(30, 100)).containsOnly(key, dependent);
    assertThat(sent.subList(100, 200)).containsOnly(later);
  }

  @Test
  void shouldInterleaveShortRecoveredSegments() {
    List<TestSegment> segments = network.streamSegments(2);
    network.runFor(3 * SECOND_US);
    head.clearTraffic();
    for (TestSegment segment : segments) {
      long id = segment.getGeneration(1).id();
      head.receiveTowerMessage(
          0, new DownlinkMessage.Stripe(id, network.getNowUs(), false, 50, List.of()).toBytes());
    }

    assertThat(sendFrames().subList(0, 20))
        .containsOnly(segments.get(0).getGeneration(1).id(), segments.get(1).getGeneration(1).id());
  }

  @Test
  void shouldSendKeyLayersThenDependentLayersThenReplaysThenOptionalFrames() {
    TestSegment first = network.origin.captureSegment();
    TestSegment second = network.origin.captureSegment();
    long optional = addStripe(network.origin.captureSegment(), 1, true, 10);
    long replay = addQuota(network.origin.uploadSegments(1).get(0), 1, 10);
    long firstDependent = addQuota(first, 1, 10);
    long secondDependent = addQuota(second, 1, 10);
    long key = addQuota(second, 0, 10);

    assertThat(sendFrames())
        .isEqualTo(
            Stream.of(key, firstDependent, secondDependent, replay, optional)
                .flatMap(id -> Collections.nCopies(10, id).stream())
                .toList());
  }

  @Test
  void shouldGiveRepairHalfOfReplayFrames() {
    List<TestSegment> segments = network.origin.uploadSegments(10);
    segments.subList(0, 9).forEach(this::requestRepair);
    long replay = addQuota(segments.get(9), 1, 100);

    assertThat(Collections.frequency(sendFrames().subList(0, 40), replay)).isEqualTo(20);
  }

  @Test
  void shouldNotLetFeedbackForSavedVideoSlowLiveVideo() {
    requestRepair(network.origin.uploadSegments(1).get(0));
    long live = addQuota(network.origin.captureSegment(), 1, 100);
    List<Long> sent = sendFrames();

    assertThat(sent).hasSizeGreaterThan(100);
    assertThat(sent.subList(0, 100)).containsOnly(live);
  }

  @Test
  void shouldFinishRepairOfEarlierDeadlineFirst() {
    TestSegment earlier = network.origin.captureSegment();
    network.runFor(SECOND_US / 2);
    TestSegment later = network.origin.captureSegment();
    requestRepair(later);
    requestRepair(earlier);
    List<Long> sent = sendFrames();

    assertThat(sent.lastIndexOf(earlier.getGeneration(1).id()))
        .isPositive()
        .isLessThan(sent.indexOf(later.getGeneration(1).id()));
  }

  @Test
  void shouldFinishLiveRepairBeforeSavedRepair() {
    TestSegment saved = network.origin.uploadSegments(1).get(0);
    TestSegment live = network.origin.captureSegment();
    requestRepair(saved);
    requestRepair(live);

    List<Long> sent = sendFrames();

    assertThat(sent.lastIndexOf(live.getGeneration(1).id()))
        .isPositive()
        .isLessThan(sent.indexOf(saved.getGeneration(1).id()));
  }

  /** The push is long enough to be still queued after {@code waitMs}. */
  @ParameterizedTest
  @CsvSource({"400, true", "800, false"})
  void shouldLetPushYieldToLiveVideoOnlyBriefly(int waitMs, boolean expectedYield) {
    TestSegment pushed = network.origin.uploadSegments(1).get(0);
    long pushedId = pushed.getGeneration(1).id();
    head.receiveSegment(pushed, 0);
    head.receiveTowerMessage(
        0,
        new DownlinkMessage.Stripe(pushedId, network.getNowUs(), true, true, false, 2500, List.of())
            .toBytes());
    network.runFor(1000L * waitMs);
    head.clearTraffic();
    long liveId = addQuota(network.origin.captureSegment(), 1, 10);
    List<Long> sent = sendFrames();

    assertThat(sent).contains(pushedId);
    assertThat(sent.subList(0, 30).contains(liveId)).isEqualTo(expectedYield);
  }

  private long addQuota(TestSegment segment, int generationIndex, int quota) {
    return addStripe(segment, generationIndex, false, quota);
  }

  /** Returns the identifier of the generation. */
  private long addStripe(TestSegment segment, int generationIndex, boolean optional, int quota) {
    head.receiveSegment(segment, 0);
    long id = segment.getGeneration(generationIndex).id();
    boolean live = segment.getManifest().deadlineMs() != 0;
    head.receiveTowerMessage(
        0,
        new DownlinkMessage.Stripe(id, network.getNowUs(), live, optional, quota, List.of())
            .toBytes());
    return id;
  }

  private void requestRepair(TestSegment segment) {
    head.receiveSegment(segment, 0);
    int senderId = TestPhone.NEIGHBOUR_ID + segment.getManifest().segment().number();
    head.receiveBytes(
        new Frame(
                senderId,
                0,
                false,
                15,
                (int) network.getNowUs(),
                segment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 100))
            .toBytes());
  }

  /** Returns the generation of each frame that the head sends within one second. */
  private List<Long> sendFrames() {
    network.runFor(SECOND_US);
    return head.listBroadcasts(FrameBody.Data.class).stream()
        .map(FrameBody.Data::generationId)
        .toList();
  }
}
