package org.gareplay.protocol.phone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.List;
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
}
