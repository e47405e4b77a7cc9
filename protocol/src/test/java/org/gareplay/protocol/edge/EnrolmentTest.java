package org.gareplay.protocol.edge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.gareplay.protocol.testing.TestNetwork.SECOND_US;
import static org.gareplay.protocol.testing.TestOrigin.UPLOAD_ID;

import java.util.List;
import org.gareplay.protocol.phone.PhoneConfig;
import org.gareplay.protocol.phone.PhoneListener;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.testing.TestEdge;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.testing.TestSegment;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.venue.Ticket;
import org.junit.jupiter.api.Test;

class EnrolmentTest {
  private final TestNetwork network = new TestNetwork();
  private final TestEdge edge = network.edges.get(0);

  @Test
  void shouldRejectForgedTicketAndSendNoContent() {
    PhoneConfig valid = network.createConfig(0, 1 << 20);
    TestPhone phone =
        network.addPhone(
            new PhoneConfig(
                Ticket.issueTicket(new byte[] {1}, 0, 0),
                valid.venue(),
                valid.originPublicKeyHex(),
                valid.cacheBytes(),
                1));
    phone.subscribeStream("live");
    TestSegment segment = network.streamSegments(2).get(1);
    phone.sendToEdge(
        0,
        new UplinkMessage.SymbolRequest(
                segment.getManifest().segment(),
                List.of(new Deficit(segment.getGeneration(0).id(), 1)))
            .toBytes());
    network.runFor(SECOND_US);

    assertThat(phone.failures).containsExactly(PhoneListener.Failure.TICKET_REJECTED);
    assertThat(phone.getStatus().enrolled()).isFalse();
    assertThat(phone.listDownlink(DownlinkMessage.RecordDelivery.class)).isEmpty();
    assertThat(phone.getTowerVideoBytes()).isZero();
    assertThat(edge.listClusters()).isEmpty();
  }

  @Test
  void shouldRefuseOtherProtocolVersions() {
    TestPhone phone = network.addViewer();
    phone.uplinkFilter = message -> new UplinkMessage.ForeignStatus(0);
    network.interceptor =
        (link, bytes) ->
            List.of(
                link == TestNetwork.Link.DOWNLINK
                    ? new byte[] {bytes[0], (byte) (bytes[1] - 1)}
                    : bytes);
    network.runFor(SECOND_US);

    assertThat(edge.getCounter("versions_rejected")).isPositive();
    assertThat(edge.listClusters()).isEmpty();
    assertThat(phone.failures).containsExactly(PhoneListener.Failure.UNSUPPORTED_VERSION);
  }

  @Test
  void shouldExpireOnlySilentSessions() {
    network.enrolMembers(3).get(0).running = false;
    network.runFor(60 * SECOND_US);

    assertThat(edge.listClusters()).map(EdgeStatus.Cluster::phoneCount).containsExactly(2);
  }

  @Test
  void shouldKeepOneSessionPerTicket() {
    List<TestPhone> phones = network.enrolMembers(2);
    byte[] status = phones.get(0).listUplink(UplinkMessage.Status.class).get(0).toBytes();
    edge.node.onPhoneMessage(network.getNowUs(), phones.get(1).id, status);

    assertThat(edge.listClusters()).map(EdgeStatus.Cluster::phoneCount).containsExactly(1);
  }

  @Test
  void shouldLimitMessageRateAndOriginFetchesOfOnePhone() {
    TestPhone phone = network.enrolMembers(1).get(0);
    for (int number = 0; number < 5000; number++) {
      phone.sendToEdge(
          0,
          new UplinkMessage.RecordRequest(RecordKey.forManifest(new SegmentId(UPLOAD_ID, number)))
              .toBytes());
    }
    network.runFor(100_000);

    assertThat(edge.getCounter("messages_over_rate")).isGreaterThan(4000);
    assertThat(edge.originFetches).hasSizeBetween(1, 100);
  }

  @Test
  void shouldKeepFetchPermitsForVideoThatExists() {
    TestPhone phone = network.enrolMembers(1).get(0);
    network.origin.publishClip("goal", network.origin.uploadSegments(1));
    for (int number = 100; number >= 0; number--) {
      phone.sendToEdge(
          0,
          new UplinkMessage.RecordRequest(RecordKey.forManifest(new SegmentId(UPLOAD_ID, number)))
              .toBytes());
    }
    network.runFor(100_000);

    assertThat(edge.originFetches).contains(new SegmentId(UPLOAD_ID, 0));
  }

  @Test
  void shouldCountAndNotAnswerUnknownOrMalformedMessages() {
    TestPhone phone = network.enrolMembers(1).get(0);
    long expectedBytes = edge.getCounter("downlink_bytes");
    for (byte[] message : List.of(new byte[] {99, 1, 2}, new byte[] {1, 0}, new byte[0])) {
      edge.node.onPhoneMessage(network.getNowUs(), phone.id, message);
      phone.receiveTowerMessage(0, message);
    }

    assertThat(edge.getCounter("downlink_bytes")).isEqualTo(expectedBytes);
    assertThat(edge.getCounter("messages_unknown")).isOne();
    assertThat(edge.getCounter("messages_malformed")).isEqualTo(2);
    assertThat(phone.getCounter("messages_unknown")).isOne();
    assertThat(phone.getCounter("messages_malformed")).isEqualTo(2);
    assertThat(phone.getStatus().enrolled()).isTrue();
    assertThat(edge.listClusters()).hasSize(1);
  }
}
