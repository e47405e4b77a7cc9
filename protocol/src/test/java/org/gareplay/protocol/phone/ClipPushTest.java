package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.content.WindowSymbol;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RateStep;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clips that several phones of a cluster lack. */
class ClipPushTest {
  private static final int SEGMENT_COUNT = 30;

  private final TestNetwork network = new TestNetwork();
  private final TestOrigin origin = network.origin;
  private List<TestPhone> members;

  @BeforeEach
  void enrolPhones() {
    origin.format = new StreamFormat(200, 1000, List.of(2000, 1000, 400));
    origin.publishDirectory(false);
    network.enrolViewers(6);
    members = network.enrolMembers(12);
  }

  @Test
  void shouldSendWindowCodedFramesThatDoNotGrowWithTheViewers() {
    origin.publishClip("few", origin.uploadSegments(SEGMENT_COUNT));
    origin.publishClip("many", origin.uploadSegments(SEGMENT_COUNT));
    network.runFor(SECOND_US);

    long fewCount = playClip("few", members.subList(0, 3));
    long manyCount = playClip("many", members);

    assertThat(manyCount).isLessThan(fewCount * 6 / 5);
    assertThat(network.listBroadcasts(FrameBody.Data.class))
        .anyMatch(
            data ->
                WindowSymbol.parseSymbol(data.bytes(), data.offset(), data.length(), 0) != null);
  }

  @Test
  void shouldPlayFromTheCacheOfAPhoneThatOnlyOverheardThePush() {
    origin.publishClip("goal", origin.uploadSegments(SEGMENT_COUNT));
    playClip("goal", members.subList(0, 3));
    TestPhone late = members.get(5);
    late.clearTraffic();

    late.requestClip("goal");
    network.runFor(1000);

    assertThat(late.fetchedClipIndexes).hasSize(SEGMENT_COUNT);
    assertThat(late.listUplink(UplinkMessage.ClipInterest.class)).isEmpty();
  }

  @Test
  void shouldAskTheTowerForNothingThatThePushIsAboutToBring() {
    origin.publishClip("goal", origin.uploadSegments(SEGMENT_COUNT));
    members.subList(0, 4).forEach(phone -> phone.requestClip("goal"));
    network.runFor(SECOND_US / 2);
    network.repeatTask(
        SECOND_US / 20,
        () ->
            members.forEach(
                phone ->
                    phone.receiveFromHead(
                        new FrameBody.Beacon(false, 0, 0, new SpareAirtime(0, 400)))));

    playClip("goal", members.subList(4, 12));

    assertThat(members)
        .allSatisfy(
            phone -> assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class)).isEmpty());
  }

  @Test
  void shouldFetchAClipWhileAFrameOfAPushIsReplayed() {
    List<TestSegment> segments = origin.uploadSegments(SEGMENT_COUNT);
    origin.publishClip("goal", segments);
    TestPhone viewer = members.get(0);
    FrameBody.Data data = segments.get(0).encodeSymbols(1, 0).get(0);
    FrameBody.Data replayed =
        new FrameBody.Data(
            data.generationId(), data.bytes(), data.offset(), data.length(), RateStep.PLANNED);
    viewer.receiveRecord(segments.get(0).record());
    viewer.receiveFromHead(new FrameBody.Beacon(true, 0, 0, new SpareAirtime(100, 0xffff)));
    network.repeatTask(SECOND_US / 10, () -> viewer.receiveFromHead(replayed));

    playClip("goal", List.of(viewer));
  }

  @Test
  void shouldNotPushAClipThatTwoPhonesLack() {
    origin.publishClip("goal", origin.uploadSegments(SEGMENT_COUNT));

    playClip("goal", members.subList(0, 2));

    assertThat(countPushedSegments()).isZero();
  }

  @Test
  void shouldStopOnceItsViewersHaveCancelled() {
    origin.publishClip("long", origin.uploadSegments(320));
    members.forEach(phone -> phone.requestClip("long"));
    network.runFor(SECOND_US);
    members.forEach(phone -> phone.cancelClip("long"));
    network.runFor(2 * SECOND_US);
    long pushedCount = countPushedSegments();
    network.runFor(5 * SECOND_US);

    assertThat(countPushedSegments()).isEqualTo(pushedCount).isBetween(1L, 100L);
  }

  @Test
  void shouldStopOnceTheClipIsWithdrawn() {
    List<TestSegment> segments = origin.uploadSegments(320);
    origin.publishClip("long", segments);
    members.forEach(phone -> phone.requestClip("long"));
    network.runFor(SECOND_US);
    origin.publishWithdrawal("long", segments);
    long pushedCount = countPushedSegments();
    network.runFor(5 * SECOND_US);

    assertThat(countPushedSegments()).isEqualTo(pushedCount).isPositive();
  }

  @Test
  void shouldRepeatAClipForPhonesThatArriveAfterItsPush() {
    origin.publishClip("goal", origin.uploadSegments(SEGMENT_COUNT));
    playClip("goal", members);
    assertThat(countPushedSegments()).isEqualTo(SEGMENT_COUNT);

    playClip("goal", network.enrolMembers(4));

    assertThat(countPushedSegments()).isEqualTo(2 * SEGMENT_COUNT);
  }

  @Test
  void shouldPushTheOtherAnglesOfAMomentBeforeAnyoneSelectsThem() {
    origin.publishMoment(
        "goal", List.of(network.streamSegments(2), origin.uploadSegments(SEGMENT_COUNT)), false);
    network.runFor(SECOND_US);
    members.forEach(phone -> phone.requestClip("goal"));
    network.runFor(12 * SECOND_US);
    assertThat(countPushedSegments()).isEqualTo(SEGMENT_COUNT);

    members.get(0).requestClip("goal~1");
    network.runFor(1000);

    assertThat(members.get(0).fetchedClipIndexes).hasSize(2 + SEGMENT_COUNT);
  }

  @Test
  void shouldCompleteThroughTheLossOfTheEdge() {
    origin.publishClip("long", origin.uploadSegments(150));
    members.forEach(phone -> phone.requestClip("long"));
    network.runFor(SECOND_US);
    assertThat(countPushedSegments()).isBetween(1L, 149L);

    network.edges.get(0).running = false;
    network.runFor(30 * SECOND_US);

    assertThat(members).allSatisfy(phone -> assertThat(phone.fetchedClipIndexes).hasSize(150));
    assertThat(network.edges.get(1).getCounter("clip_segments_pushed")).isPositive();
  }

  /** Returns the video frames that were broadcast until 8 s after the request. */
  private long playClip(String name, List<TestPhone> viewers) {
    network.phones.forEach(TestPhone::clearTraffic);
    viewers.forEach(phone -> phone.fetchedClipIndexes.clear());
    viewers.forEach(phone -> phone.requestClip(name));
    network.runFor(8 * SECOND_US);
    assertThat(viewers)
        .allSatisfy(phone -> assertThat(phone.fetchedClipIndexes).hasSize(SEGMENT_COUNT));
    return network.listBroadcasts(FrameBody.Data.class).size();
  }

  private long countPushedSegments() {
    return network.edges.get(0).getCounter("clip_segments_pushed");
  }
}
