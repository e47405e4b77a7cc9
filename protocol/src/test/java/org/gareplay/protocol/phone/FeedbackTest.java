package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestNetwork.SEGMENT_US;
import static org.gareplay.protocol.testing.TestOrigin.GOAL_CAMERA_ID;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.List;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members hear an idle head that never answers, unless a test answers in its name. */
class FeedbackTest {
  private static final FrameBody.Beacon IDLE_BEACON = new FrameBody.Beacon(true, 0, 0);

  private final TestNetwork network = new TestNetwork();
  private final TestPhone phone = network.addMember();
  private TestSegment segment;

  @BeforeEach
  void captureSegment() {
    network.runFor(SEGMENT_US);
    phone.clearTraffic();
    segment = network.origin.captureSegment(LIVE_ID, 80_000, true);
  }

  @Test
  void shouldReportExactDeficitToHeads() {
    startIdleHead();
    phone.receiveSegment(segment, 3);

    assertThat(awaitFeedback()).isEqualTo(segment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 3));
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void shouldWaitForLaterWindowsOfLowerRenditionThatIsStillCaptured(
      int rendition, boolean expectedEarly) {
    network.origin.format = new StreamFormat(2000, 2000, List.of(4000, 2000));
    network.origin.publishDirectory(false);
    network.runFor(SEGMENT_US);
    segment =
        network.origin.getRendition(
            network.origin.captureSegment(LIVE_ID, 80_000, false), rendition);
    phone.clearTraffic();
    startIdleHead();
    phone.receiveRecord(
        network.origin.signRecord(
            new GenerationAnnouncement(segment.getGeneration(1), true, false)));
    segment.encodeSymbols(1, 3).forEach(phone::receiveFromHead);

    network.runFor(SECOND_US / 3);
    assertThat(listFeedback().stream().anyMatch(feedback -> !feedback.deficits().isEmpty()))
        .isEqualTo(expectedEarly);
    network.runFor(SECOND_US / 2);
    assertThat(listFeedback()).flatMap(FrameBody.Feedback::deficits).isNotEmpty();
  }

  @Test
  void shouldStaySilentWithoutDeficit() {
    startIdleHead();
    phone.receiveSegment(segment, 0);
    network.runFor(SEGMENT_US);

    assertThat(listFeedback()).isEmpty();
    assertThat(phone.listUplink(UplinkMessage.SymbolRequest.class)).isEmpty();
  }

  @Test
  void shouldCancelReportWhenRepairArrivesDuringBackoff() {
    // An identical run shows when the report is due.
    FeedbackTest reference = new FeedbackTest();
    reference.captureSegment();
    reference.startIdleHead();
    reference.phone.receiveSegment(reference.segment, 3);
    reference.awaitFeedback();
    long dueUs = reference.phone.transmissions.get(0).timeUs();

    startIdleHead();
    phone.receiveSegment(segment, 3);
    network.runFor(dueUs - 1 - network.getNowUs());
    phone.receiveSegment(segment, 0);
    network.runFor(SEGMENT_US);

    assertThat(listFeedback()).isEmpty();
  }

  @Test
  void shouldNotBeSuppressedBySmallerDeficit() {
    startIdleHead();
    phone.receiveSegment(segment, 10);
    network.repeatTask(
        5000,
        () -> phone.receiveFromMember(segment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 1)));

    assertThat(awaitFeedback().deficits()).map(Deficit::symbolCount).containsExactly(10);
  }

  @Test
  void shouldSuppressMostReportsOfEqualDeficit() {
    phone.running = false;
    List<TestPhone> members = network.enrolMembers(100);
    captureSegment();
    members.forEach(TestPhone::clearTraffic);
    startIdleHead();
    members.forEach(member -> member.receiveSegment(segment, 5));
    awaitFeedback();
    network.runFor(50_000);

    assertThat(listFeedback()).hasSizeBetween(1, 10);
  }

  @Test
  void shouldRepeatUnansweredReportAtDecreasingRate() {
    startIdleHead();
    phone.receiveSegment(segment, 3);
    network.runFor(SECOND_US);
    int earlyCount = listFeedback().size();
    phone.clearTraffic();
    network.runFor(SECOND_US);

    assertThat(listFeedback()).hasSizeBetween(1, earlyCount - 1);
  }

  @Test
  void shouldStopReportingSoonAfterDeadline() {
    startIdleHead();
    phone.receiveSegment(segment, 3);
    network.runFor(2 * SEGMENT_US);
    phone.clearTraffic();
    network.runFor(5 * SEGMENT_US);

    assertThat(listFeedback()).isEmpty();
  }

  @Test
  void shouldNotRequestUnwatchedStream() {
    startIdleHead();
    phone.receiveSegment(segment, 0);
    phone.receiveRecord(network.origin.captureSegment(GOAL_CAMERA_ID, 80_000, false).record());
    network.runFor(SEGMENT_US);

    assertThat(listFeedback()).isEmpty();
  }

  @Test
  void shouldNameOfferingMemberUntilItFailsToAnswer() {
    phone.receiveFromMember(new FrameBody.RecordCopy(segment.record()));
    assertThat(awaitFeedback().relayId()).isEqualTo(FrameBody.Feedback.ANY_MEMBER);

    phone.clearTraffic();
    phone.receiveFromMember(
        new FrameBody.Offer(List.of(segment.getGeneration(0).id(), segment.getGeneration(1).id())));
    assertThat(awaitFeedback().relayId()).isEqualTo(TestPhone.NEIGHBOUR_ID);

    network.runFor(3 * SECOND_US / 2);
    assertThat(listFeedback())
        .map(FrameBody.Feedback::relayId)
        .endsWith(FrameBody.Feedback.ANY_MEMBER);
  }

  @Test
  void shouldAskForRenditionThatMemberOffersWhileHoldingNone() {
    network.origin.format = new StreamFormat(2000, 2000, List.of(4000, 2000));
    network.origin.publishDirectory(false);
    network.runFor(SEGMENT_US);
    segment = network.origin.captureSegment(LIVE_ID, 80_000, false);
    phone.receiveFromMember(new FrameBody.RecordCopy(segment.record()));
    phone.receiveFromMember(new FrameBody.Offer(List.of(segment.getGeneration(0).id())));
    phone.receiveFromMember(
        new FrameBody.RecordCopy(network.origin.getRendition(segment, 1).record()));
    phone.clearTraffic();
    network.runFor(SECOND_US / 2);

    assertThat(listFeedback())
        .flatMap(FrameBody.Feedback::deficits)
        .map(Deficit::generationId)
        .contains(segment.getGeneration(0).id());
  }

  private void startIdleHead() {
    network.repeatTask(
        20_000, () -> network.phones.forEach(member -> member.receiveFromHead(IDLE_BEACON)));
    network.repeatTask(SECOND_US / 2, () -> network.phones.forEach(TestPhone::receiveTimeline));
  }

  private List<FrameBody.Feedback> listFeedback() {
    return network.listBroadcasts(FrameBody.Feedback.class);
  }

  private FrameBody.Feedback awaitFeedback() {
    network.runUntil(() -> !listFeedback().isEmpty(), SECOND_US / 2);
    return listFeedback().get(0);
  }
}
