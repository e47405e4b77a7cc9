package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.VenueMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone in range of a working cluster broadcasts false frames. */
class ForgedFrameTest {
  private final TestNetwork network =
      new TestNetwork(
          new VenueMap(List.of(new VenueMap.Block(0, 0, 0), new VenueMap.Block(100, 0, 0)), 1));
  private final TestPhone member = network.addMember();

  @BeforeEach
  void enrolViewers() {
    network.enrolViewers(7);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1"})
  void shouldChangeBlockOnlyIfOwnHeadsAreInaudible(boolean ownHeadsAudible, int expectedBlock) {
    FrameBody.Beacon beacon = new FrameBody.Beacon(true, 0, 0);
    member.receiveFilter = frame -> ownHeadsAudible;
    network.repeatTask(
        10_000,
        () -> {
          member.receiveBytes(new Frame(99, 0, true, Byte.MAX_VALUE, 0, beacon).toBytes());
          member.receiveBytes(new Frame(99, 1, true, 15, 0, beacon).toBytes());
        });
    network.streamSegments(5);

    assertThat(member.getStatus().block()).isEqualTo(expectedBlock);
  }

  @Test
  void shouldNotAskTowerForEachUnknownGeneration() {
    network.repeatTask(
        50_000,
        () -> {
          FrameBody.Data data = new FrameBody.Data(network.getNowUs(), new byte[12], 0, 12);
          member.receiveFromHead(data);
          member.receiveFromHead(data);
        });
    member.clearTraffic();
    network.streamSegments(5);

    assertThat(member.listUplink(UplinkMessage.RecordRequest.class)).isEmpty();
    network.assertAllSegmentsFull(5);
  }

  @Test
  void shouldNotCountMalformedSymbolsAsRepair() {
    TestSegment segment = network.streamSegments(1).get(0);
    network.phones.forEach(TestPhone::clearTraffic);
    for (TestPhone head : network.listHeads()) {
      head.receiveFromMember(segment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 5));
      for (int count = 0; count < 50; count++) {
        head.receiveFromHead(new FrameBody.Data(segment.getGeneration(1).id(), new byte[4], 0, 4));
      }
    }
    network.runFor(SECOND_US / 4);

    assertThat(network.listBroadcasts(FrameBody.Data.class)).hasSizeGreaterThanOrEqualTo(5);
  }

  @Test
  @ExpectedToFail("Frames are not authenticated, so each address counts as another phone")
  void shouldRepairPhoneWithoutTowerLinkBesideRequestsUnderChangingAddresses() {
    network.streamSegments(2);
    member.towerConnected = false;
    network.streamSegments(2);
    Random random = new Random(1);
    // It receives a third of the proactive frames, and all repair.
    member.receiveFilter =
        frame ->
            !(frame.body() instanceof FrameBody.Data data)
                || data.probe() == null
                || random.nextInt(3) == 0;
    FrameBody request = new FrameBody.Feedback(FrameBody.Feedback.HEADS_ONLY, List.of(), List.of());
    network.repeatTask(
        2000,
        () ->
            member.receiveBytes(
                new Frame(random.nextInt(1 << 30), 0, false, 15, 0, request).toBytes()));
    member.playouts.clear();

    network.streamSegments(10);

    assertThat(member.listOutcomes()).hasSize(10).containsOnly(Outcome.FULL);
  }

  @Test
  void shouldRepairPhoneUnderWhoseAddressImpossibleDeficitsAreClaimed() {
    TestSegment oldSegment = network.streamSegments(2).get(0);
    member.towerConnected = false;
    network.streamSegments(2);
    Random random = new Random(1);
    member.receiveFilter =
        frame ->
            frame.fromHead()
                && (!(frame.body() instanceof FrameBody.Data data)
                    || data.probe() == null
                    || random.nextInt(3) == 0);
    FrameBody request = oldSegment.createFeedback(FrameBody.Feedback.HEADS_ONLY, 0xffff);
    network.repeatTask(
        20_000, () -> network.listHeads().forEach(head -> head.receiveFromPhone(member, request)));
    member.playouts.clear();

    network.streamSegments(5);

    assertThat(member.listOutcomes()).hasSize(5).containsOnly(Outcome.FULL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldPlayWhileFramesAreForgedUnderTheAddressOfALostHead(boolean crashed) {
    loseHeadBehindForgedFrames(crashed);

    network.streamSegments(3);

    network.assertAllSegmentsFull(5);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void shouldReplaceLostHeadWithinOneSecondDespiteFramesUnderItsAddress(
      boolean crashed, boolean replayed) {
    TestPhone head = loseHeadBehindForgedFrames(crashed);
    if (replayed) {
      byte[] lastFrame = head.transmissions.get(head.transmissions.size() - 1).frame().toBytes();
      network.repeatTask(5000, () -> deliverToOthers(head, lastFrame));
    }
    List<TestPhone> earlierHeads = network.listHeads();
    network.phones.forEach(TestPhone::clearTraffic);

    network.startLiveSegment();
    network.runFor(4 * SECOND_US / 5);

    assertThat(network.listHeads())
        .filteredOn(phone -> !earlierHeads.contains(phone))
        .anyMatch(phone -> !phone.listBroadcasts(FrameBody.Data.class).isEmpty());
  }

  @Test
  void shouldReplaceMuteLoneHeadDespiteFramesUnderItsAddress() {
    network.edges.get(0).setCapacity(TestNetwork.RADIO, 100, 4);
    network.streamSegments(5);
    assertThat(network.listHeads()).hasSize(1);
    TestPhone head = loseHeadBehindForgedFrames(false);

    network.runFor(SECOND_US);

    assertThat(network.edges.get(0).listHeadIds()).hasSize(1).doesNotContain(head.id);
  }

  @Test
  void shouldPlayWhileFramesAreForgedUnderTheAddressOfAWorkingHead() {
    TestPhone head = loseHeadBehindForgedFrames(false);
    head.transmitFilter = frame -> frame;

    network.streamSegments(5);

    network.assertAllSegmentsFull(7);
    assertThat(network.listHeads()).hasSize(5);
  }

  @Test
  void shouldReplaceMuteHeadDespiteFramesUnderItsAddress() {
    TestPhone head = loseHeadBehindForgedFrames(false);

    network.streamSegments(3);

    assertThat(network.edges.get(0).listHeadIds()).doesNotContain(head.id);
  }

  @Test
  @ExpectedToFail("Frames are not authenticated, so the wrong symbols count against the head")
  void shouldKeepHeadUnderWhoseAddressWrongSymbolsAreSent() {
    TestPhone head = network.listHeads().get(0);
    head.transmitFilter =
        frame -> {
          if (frame.body() instanceof FrameBody.Data data) {
            byte[] symbol =
                Arrays.copyOfRange(data.bytes(), data.offset(), data.offset() + data.length());
            symbol[symbol.length - 1]++;
            broadcastAs(head, new FrameBody.Data(data.generationId(), symbol, 0, symbol.length));
          }
          return frame;
        };

    network.streamSegments(6);

    assertThat(network.edges.get(0).removals).isEmpty();
  }

  /** Crashes or mutes a head, and forges its video and reports every 20 ms from then on. */
  private TestPhone loseHeadBehindForgedFrames(boolean crashed) {
    network.streamSegments(2);
    TestPhone head = network.listHeads().get(0);
    head.running = !crashed;
    head.transmitFilter = frame -> null;
    int position = head.getAssignment().headIds().indexOf(head.id);
    network.repeatTask(
        20_000,
        () -> {
          broadcastAs(head, new FrameBody.Data(1, new byte[12], 0, 12));
          broadcastAs(
              head,
              new FrameBody.ServiceReport(
                  position, false, List.of(new FrameBody.ServiceReport.Age(head.id, 0))));
        });
    return head;
  }

  private void broadcastAs(TestPhone head, FrameBody body) {
    byte[] frame = new Frame(head.id, 0, true, 15, (int) network.getNowUs(), body).toBytes();
    deliverToOthers(head, frame);
  }

  private void deliverToOthers(TestPhone head, byte[] frame) {
    network.phones.stream()
        .filter(phone -> !phone.equals(head))
        .forEach(phone -> phone.receiveBytes(frame));
  }
}
