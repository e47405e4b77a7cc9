package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.LIVE_ID;

import java.util.Comparator;
import java.util.List;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemberRelayTest {
  private final TestNetwork network = new TestNetwork();
  private final TestPhone member = network.enrolMembers(1).get(0);
  private final TestSegment segment = network.origin.captureSegment(LIVE_ID, 80_000, true);

  @Test
  void shouldSendAboutTheDeficitWhenNamed() {
    member.receiveSegment(segment, 0);

    assertThat(requestSymbols(member.id, 10))
        .hasSizeBetween(10, 25)
        .allMatch(data -> data.generationId() == segment.getGeneration(1).id());
    assertThat(member.transmissions).noneMatch(sent -> sent.frame().fromHead());
  }

  @ParameterizedTest
  @ValueSource(ints = {FrameBody.Feedback.HEADS_ONLY, 42})
  void shouldStaySilentWhenOthersAreAsked(int relayId) {
    member.receiveSegment(segment, 0);
    network.repeatTask(50_000, () -> member.receiveFromMember(segment.createFeedback(relayId, 10)));
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(member.listBroadcasts(FrameBody.Offer.class)).isEmpty();
  }

  @Test
  void shouldOnlyOfferWhenAnyMemberIsAsked() {
    member.receiveSegment(segment, 0);
    network.repeatTask(
        50_000,
        () -> member.receiveFromMember(segment.createFeedback(FrameBody.Feedback.ANY_MEMBER, 10)));
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class)).isEmpty();
    assertThat(member.listBroadcasts(FrameBody.Offer.class))
        .containsOnly(new FrameBody.Offer(List.of(segment.getGeneration(1).id())));
  }

  @ParameterizedTest
  @CsvSource({"100, 7", "0, 0"})
  void shouldBroadcastSupplierStripeOnlyOnSpareAirtime(int contentionPercent, int expectedCount) {
    member.receiveSegment(segment, 0);
    member.receiveFromHead(
        new FrameBody.Beacon(true, 0, 0, new SpareAirtime(contentionPercent, 0)));
    long generationId = segment.getGeneration(1).id();
    member.receiveTowerMessage(
        0, new DownlinkMessage.Stripe(generationId, 0, false, true, 7, List.of()).toBytes());
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class)).hasSize(expectedCount);
  }

  @Test
  void shouldDropSupplierStripeThatOtherMembersHaveCovered() {
    member.receiveSegment(segment, 0);
    for (int copy = 0; copy < 2; copy++) {
      segment.encodeSymbols(1, 0).forEach(member::receiveFromMember);
    }
    long generationId = segment.getGeneration(1).id();
    member.receiveTowerMessage(
        0, new DownlinkMessage.Stripe(generationId, 0, false, true, 7, List.of()).toBytes());
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class)).isEmpty();
  }

  @Test
  void shouldIgnoreSenderThatKeepsClaimingImpossibleDeficits() {
    member.receiveSegment(segment, 0);
    for (int count = 0; count < 5; count++) {
      member.receiveFromMember(segment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 200));
    }

    assertThat(requestSymbols(member.id, 10)).isEmpty();
    network.runFor(5 * SECOND_US);
    assertThat(requestSymbols(member.id, 10)).isNotEmpty();
  }

  @Test
  void shouldNotRelayUnverifiedGeneration() {
    member.receiveSegment(segment, 1);

    assertThat(requestSymbols(member.id, 10)).isEmpty();
  }

  @Test
  void shouldNotRelayOnLowBattery() {
    member.receiveSegment(segment, 0);
    member.batteryLevel = 0.1;

    assertThat(requestSymbols(member.id, 10)).isEmpty();
  }

  @Test
  void shouldNotRelayStoppedStream() {
    member.receiveSegment(segment, 0);
    member.receiveRecord(network.origin.publishDirectory(true));

    assertThat(requestSymbols(member.id, 10)).isEmpty();
  }

  @Test
  void shouldLimitAnswerToExaggeratedDeficit() {
    member.receiveSegment(segment, 0);
    int symbolCount = segment.getGeneration(1).getSymbolCount();

    assertThat(requestSymbols(member.id, 0xffff)).hasSizeBetween(symbolCount, 2 * symbolCount);
  }

  @Test
  void shouldCancelRepairThatAnotherMemberHasSent() {
    member.receiveSegment(segment, 0);
    member.receiveFromMember(segment.createFeedback(member.id, 10));
    segment.encodeSymbols(1, 0).forEach(member::receiveFromMember);
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(floats = {-66, RadioProfile.NO_RSSI})
  void shouldLowerRateWhileSymbolsDoNotArrive(float rssiDbm) {
    member.rssiDbm = rssiDbm;
    member.receiveSegment(segment, 0);
    int symbolCount = segment.getGeneration(1).getSymbolCount();
    for (int round = 0; round < 3; round++) {
      member.receiveFromMember(segment.createFeedback(member.id, symbolCount));
      network.runFor(SECOND_US / 5);
    }

    List<Rate> rates =
        member.transmissions.stream()
            .filter(sent -> sent.frame().body() instanceof FrameBody.Data)
            .map(TestPhone.Transmission::rate)
            .toList();
    assertThat(rates).isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(rates.get(rates.size() - 1)).isLessThan(rates.get(0));
  }

  @Test
  void shouldAnswerWithPowerOfRequest() {
    member.receiveSegment(segment, 0);
    member.clearTraffic();
    member.receiveBytes(
        new Frame(TestPhone.NEIGHBOUR_ID, 0, false, 3, 0, segment.createFeedback(member.id, 10))
            .toBytes());
    network.runFor(SECOND_US / 5);

    assertThat(member.transmissions)
        .filteredOn(sent -> sent.frame().body() instanceof FrameBody.Data)
        .isNotEmpty()
        .allMatch(sent -> sent.frame().powerDbm() == 3);
  }

  @ParameterizedTest
  @ValueSource(floats = {-60, RadioProfile.NO_RSSI})
  void shouldSupplyPhoneThatHearsNoHead(float rssiDbm) {
    TestPhone shadowed = network.addMember();
    shadowed.receiveFilter = frame -> !frame.fromHead();
    network.enrolViewers(12);
    network.phones.forEach(phone -> phone.rssiDbm = rssiDbm);
    network.runFor(SECOND_US);
    network.streamSegments(2);
    shadowed.playouts.clear();
    shadowed.clearTraffic();
    network.streamSegments(3);

    assertThat(shadowed.listOutcomes()).hasSize(3).containsOnly(Outcome.FULL);
    assertThat(shadowed.getTowerVideoBytes()).isZero();
  }

  @Test
  void shouldSendMoreFramesAfterStalledRequests() {
    member.receiveSegment(segment, 0);
    List<Deficit> deficits = List.of(new Deficit(segment.getGeneration(1).id(), 1));
    member.receiveFromMember(new FrameBody.Feedback(member.id, 3, deficits, List.of()));
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class)).hasSizeBetween(8, 12);
  }

  @Test
  void shouldSendSeveralSavedGenerationsForOneRequest() {
    member.receiveSegment(segment, 0);
    network.runFor(4 * SECOND_US);
    member.clearTraffic();
    List<Long> ids = List.of(segment.getGeneration(0).id(), segment.getGeneration(1).id());
    List<Deficit> deficits = ids.stream().map(id -> new Deficit(id, 2)).toList();
    member.receiveFromMember(new FrameBody.Feedback(member.id, 0, deficits, List.of()));
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.Data.class))
        .map(FrameBody.Data::generationId)
        .containsAll(ids);
  }

  @Test
  void shouldAdvertiseOnlyTheRequestedStream() {
    member.receiveSegment(segment, 0);
    member.receiveFromMember(segment.createFeedback(member.id, 10));
    TestSegment requested = network.origin.captureSegment(LIVE_ID, 8_000, true);
    member.receiveSegment(requested, 0);
    member.receiveSegment(network.origin.captureSegment(TestOrigin.GOAL_CAMERA_ID, 8_000, true), 0);
    network.runFor(SECOND_US);

    assertThat(member.listBroadcasts(FrameBody.RecordCopy.class))
        .flatMap(FrameBody.RecordCopy::records)
        .map(record -> record.getBody())
        .filteredOn(Manifest.class::isInstance)
        .map(body -> ((Manifest) body).segment())
        .containsOnly(requested.getManifest().segment());
    assertThat(member.listBroadcasts(FrameBody.Offer.class))
        .flatMap(FrameBody.Offer::generationIds)
        .containsOnly(requested.getGeneration(0).id(), requested.getGeneration(1).id());
  }

  private List<FrameBody.Data> requestSymbols(int relayId, int symbolCount) {
    member.receiveFromMember(segment.createFeedback(relayId, symbolCount));
    network.runFor(SECOND_US);
    return member.listBroadcasts(FrameBody.Data.class);
  }
}
