package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One occupied block, whose first heads are chosen before anything is measured. */
class StrongHeadTest {
  private static final int BLOCK_COUNT = 4;

  private final TestNetwork network =
      new TestNetwork(
          new VenueMap(
              IntStream.range(0, BLOCK_COUNT).mapToObj(x -> new VenueMap.Block(x, 0, 0)).toList(),
              1));
  private final TestEdge edge = network.edges.get(0);
  private final List<TestPhone> phones = network.enrolViewers(14);
  private final List<TestPhone> members =
      phones.stream().filter(phone -> !phone.getStatus().head()).toList();

  @Test
  void shouldPreferStrongTransmittersToOverestimatingReceivers() {
    List<TestPhone> expected = members.subList(4, 9);
    expected.forEach(phone -> phone.txBiasDb = 6);
    members.subList(0, 2).forEach(phone -> phone.rssiDbm += 10);
    members.subList(2, 4).forEach(phone -> phone.rssiDbm -= 10);
    network.streamSegments(8);

    assertThat(network.listHeads()).isEqualTo(expected);
    assertThat(edge.removals).allMatch(TestEdge.Removal::planned);
    network.assertAllSegmentsFull(8);
  }

  @Test
  void shouldPreferPhonesThatHearMoreBlocksWithoutSignalStrength() {
    List<TestPhone> expected = members.subList(0, 3);
    phones.forEach(phone -> phone.rssiDbm = RadioProfile.NO_RSSI);
    network.repeatTask(
        SECOND_US / 4,
        () -> {
          for (int block = 1; block < BLOCK_COUNT; block++) {
            FrameBody body = new FrameBody.Beacon(true, 0, 0);
            byte[] frame =
                new Frame(TestPhone.NEIGHBOUR_ID, block, true, 15, (int) network.getNowUs(), body)
                    .toBytes();
            expected.forEach(phone -> phone.receiveBytes(frame));
          }
        });
    network.streamSegments(5);

    assertThat(network.listHeads()).containsAll(expected);
    assertThat(network.listBroadcasts(FrameBody.Probe.class)).isEmpty();
  }

  @Test
  void shouldFindStrongestOfHundredPhonesWithinTenSeconds() {
    List<TestPhone> expected = network.enrolViewers(86).subList(81, 86);
    expected.forEach(phone -> phone.txBiasDb = 2);
    network.phones.stream()
        .filter(phone -> !expected.contains(phone))
        .forEach(phone -> phone.txBiasDb = -4);
    network.repeatTask(
        SECOND_US / 5,
        () ->
            network.origin.publishSegment(
                network.origin.captureSegment(TestOrigin.LIVE_ID, 20_000, false)));

    network.runUntil(() -> network.listHeads().equals(expected), 8 * SECOND_US);
  }

  /**
   * Sixty phones hear sixty further senders, and their transmitters differ by +-{@code spreadDb}.
   */
  @ParameterizedTest
  @CsvSource({"0, 24, 40", "2, 50, 60"})
  void shouldEndSearchAmongManySendersIfTransmittersAreAlike(
      int spreadDb, int minCount, int maxCount) {
    network.enrolViewers(46);
    network.phones.forEach(phone -> phone.txBiasDb = phone.id % 2 == 0 ? spreadDb : -spreadDb);
    network.repeatTask(
        SECOND_US / 2,
        () -> {
          for (int index = 0; index < 60; index++) {
            FrameBody body = new FrameBody.Beacon(true, 0, 0);
            byte[] frame =
                new Frame(
                        TestPhone.NEIGHBOUR_ID + index, 1, true, 15, (int) network.getNowUs(), body)
                    .toBytes();
            network.phones.forEach(phone -> phone.receiveBytes(frame));
          }
        });
    network.repeatTask(
        SECOND_US / 5,
        () ->
            network.origin.publishSegment(
                network.origin.captureSegment(TestOrigin.LIVE_ID, 20_000, false)));
    network.runFor(8 * SECOND_US);

    assertThat(network.phones)
        .filteredOn(phone -> !phone.listBroadcasts(FrameBody.Probe.class).isEmpty())
        .hasSizeBetween(minCount, maxCount);
  }

  @Test
  void shouldKeepHeadsIfOnlyOneProbeOfPhoneIsStrong() {
    TestPhone phone = members.get(0);
    phone.transmitFilter =
        frame ->
            frame.body() instanceof FrameBody.Probe probe
                    && phone.listBroadcasts(FrameBody.Probe.class).isEmpty()
                ? new Frame(
                    frame.senderId(),
                    frame.block(),
                    false,
                    frame.powerDbm(),
                    frame.clockUs(),
                    new FrameBody.Probe(probe.headId(), probe.levelDb() - 10))
                : frame;
    network.streamSegments(5);

    assertThat(phone.listBroadcasts(FrameBody.Probe.class)).hasSizeGreaterThan(1);
    assertThat(edge.removals).isEmpty();
  }

  @Test
  void shouldKeepHeadsWithinHysteresisWhileMemberFloodsFalseReach() {
    TestPhone liar = network.enrolMembers(1).get(0);
    members.subList(0, 3).forEach(phone -> phone.txBiasDb = 2);
    UplinkMessage.Status status = liar.listUplink(UplinkMessage.Status.class).get(0);
    network.repeatTask(
        SECOND_US / 200,
        () -> {
          int epoch = (int) (network.getNowUs() / 50 & UplinkMessage.Reach.EPOCH_MASK);
          liar.sendToEdge(
              0, replaceReach(status, new UplinkMessage.Reach(epoch, 65_535, true)).toBytes());
        });
    network.streamSegments(5);

    assertThat(edge.removals).isEmpty();
  }

  private UplinkMessage.Status replaceReach(UplinkMessage.Status old, UplinkMessage.Reach reach) {
    return new UplinkMessage.Status(
        old.sentAtUs(),
        old.requestedAtUs(),
        old.ticket(),
        old.block(),
        old.streamId(),
        old.batteryPercent(),
        old.headDutyAllowed(),
        old.versions(),
        new UplinkMessage.RadioReport(reach, old.radio().placement(), 0),
        old.playback(),
        null);
  }

  @Test
  void shouldProbeSeldomAndKeepHeadsAmongEqualPhones() {
    network.streamSegments(5);
    assertThat(network.listBroadcasts(FrameBody.Probe.class)).hasSizeBetween(1, 10);

    network.streamSegments(5);
    phones.forEach(TestPhone::clearTraffic);
    network.streamSegments(5);
    assertThat(network.listBroadcasts(FrameBody.Probe.class)).hasSizeLessThanOrEqualTo(2);
    assertThat(edge.removals).isEmpty();
  }
}
