package org.gareplay.protocol.phone.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestOrigin;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a head puts the records that its edge delivers on the air. */
class RecordBroadcastTest {
  private final TestNetwork network = new TestNetwork();
  private TestPhone head;

  @BeforeEach
  void appointHead() {
    network.enrolViewers(7);
    network.origin.running = false;
    head = network.listHeads().get(0);
    network.runFor(SECOND_US / 10);
    head.clearTraffic();
  }

  private SignedRecord createManifest() {
    return network.origin.captureSegment(TestOrigin.LIVE_ID, 4000, false).record();
  }

  private void deliverMessage(DownlinkMessage message) {
    head.receiveTowerMessage(0, message.toBytes());
  }

  private List<FrameBody.RecordCopy> listFramesWith(SignedRecord record) {
    return head.listBroadcasts(FrameBody.RecordCopy.class).stream()
        .filter(
            copy ->
                copy.records().stream()
                    .anyMatch(sent -> Arrays.equals(sent.getBytes(), record.getBytes())))
        .toList();
  }

  @Test
  void shouldSendRecordsOfOneTurnInOneFrameOrNotAtAll() {
    int sentCount = 0;
    for (int index = 0; index < 60; index++) {
      SignedRecord first = createManifest();
      SignedRecord second = createManifest();
      deliverMessage(new DownlinkMessage.RecordDelivery(first, 0.25));
      deliverMessage(new DownlinkMessage.RecordDelivery(second, 0.25));
      network.runFor(SECOND_US / 40);

      assertThat(listFramesWith(first)).isEqualTo(listFramesWith(second));
      sentCount += listFramesWith(first).size();
    }

    assertThat(sentCount).isBetween(12, 18);
  }

  @Test
  void shouldSplitRecordsThatExceedAFrame() {
    List<SignedRecord> records = IntStream.range(0, 10).mapToObj(i -> createManifest()).toList();
    records.forEach(record -> deliverMessage(new DownlinkMessage.RecordDelivery(record, 2)));
    network.runFor(SECOND_US / 10);

    assertThat(records).allSatisfy(record -> assertThat(listFramesWith(record)).hasSize(2));
    assertThat(head.listBroadcasts(FrameBody.RecordCopy.class)).hasSize(4);
  }

  @Test
  void shouldSendRecordsInPlaceOfOneFrameOfAnAggregate() {
    head.radio = new RadioProfile(80, Rate.MBPS_54, 15);
    TestSegment segment = network.origin.captureSegment();
    deliverMessage(new DownlinkMessage.RecordDelivery(segment.record(), 1));
    deliverMessage(
        new DownlinkMessage.Stripe(
            segment.getManifest().generations().get(1).id(),
            network.getNowUs(),
            true,
            7,
            segment.encodeSymbols(1, 0).stream().limit(7).map(FrameBody.Data::bytes).toList()));
    network.runFor(SECOND_US / 40);

    List<TestPhone.Transmission> frames =
        head.transmissions.stream()
            .filter(sent -> !(sent.frame().body() instanceof FrameBody.Beacon))
            .toList();
    assertThat(frames).hasSize(8);
    assertThat(frames.get(0).frame().body()).isInstanceOf(FrameBody.RecordCopy.class);
    assertThat(
            frames.stream()
                .collect(Collectors.groupingBy(sent -> List.of(sent.timeUs(), sent.rate())))
                .values())
        .allMatch(simultaneous -> simultaneous.size() % 4 == 0);
  }
}
