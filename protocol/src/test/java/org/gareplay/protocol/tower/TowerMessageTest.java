package org.gareplay.protocol.tower;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.access.KeyGrant;
import org.gareplay.protocol.radio.Deficit;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.Rate;
import org.gareplay.protocol.radio.SpareAirtime;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.venue.Ticket;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The golden bytes are the format of docs/wire-format.md; deployed phones depend on them. */
class TowerMessageTest {
  private static final SegmentId SEGMENT = new SegmentId(77, 5);
  private static final KeyGrant.Sealed GRANT = new KeyGrant.Sealed("ab".repeat(48));
  private static final String STATUS_HEX =
      "02 05 0000000000000001 0000000000000002 00000003 0004 02 6162 0005 0000004d 50 01"
          + "06 0000000000000007 00000008 ffffffff 00000000000a 000000000000000b 000c"
          + "09 012c 01 1964 0000004e 0003 090100 0001e240 0000 ";

  static Stream<Arguments> listUplinkMessages() {
    return Stream.of(
        arguments(new UplinkMessage.Ping(9, true), "01 0000000000000009 01"),
        arguments(createStatus(null), STATUS_HEX + "00 00"),
        arguments(
            createStatus(new UplinkMessage.HeadClaim(9, 0x8001, 2, 5, true)),
            STATUS_HEX + "01 0000000000000009 8001 02 05 01 00"),
        arguments(
            new UplinkMessage.Heartbeat(
                1,
                5,
                2,
                4,
                3,
                -1,
                0xffff,
                List.of(new UplinkMessage.PeerReport(6, 7, 8, 0x321)),
                List.of(new UplinkMessage.Comparison(9, -2)),
                null),
            "03 0000000000000001 0000000000000005 0000000000000002 0004 0003 ffffffff ffff"
                + "0001 00000006 01c04321 0001 00000009 fe 00"),
        arguments(
            new UplinkMessage.RecordRequest(RecordKey.forManifest(SEGMENT)),
            "04 01 0000004d00000005"),
        arguments(
            new UplinkMessage.SymbolRequest(
                SEGMENT, List.of(new Deficit(9, 3)), List.of(new Deficit(9, 7)), false, true),
            "05 0000004d 00000005 0001 0000000000000009 0003 0001 0000000000000009 0007 00 01"),
        arguments(new UplinkMessage.ClipInterest(33, 10, 35, true), "3c 00000021 000a 0023 01"),
        arguments(
            new UplinkMessage.StripeRequest(
                new FrameBody.ReplayRequest.Part(SEGMENT, List.of(0, 255, 7)), 2),
            "06 0000004d 00000005 0003 00 ff 07 0000000000000002"),
        arguments(
            new UplinkMessage.ChecksumRequest(SEGMENT, 9, true),
            "0a 0000004d 00000005 0000000000000009 01"),
        arguments(new UplinkMessage.Leave(1), "07 01"),
        arguments(
            new UplinkMessage.LatePlayback(
                9,
                List.of(
                    new UplinkMessage.LatePlayback.Entry(
                        2,
                        3,
                        true,
                        new PlaybackReport(4, 7, List.of(5), 6, 40_000, List.of(8, 9), true)))),
            "32 0000000000000009 0001 0000000000000002 0000000000000003 01 00000004 07 00000007 01 05 00000006"
                + "9c40 0002 00000008 00000009"),
        arguments(
            new UplinkMessage.DeliveryReport(9, List.of(1, 2), List.of(3, 4, 5), false, true),
            "15 00000009 0002 0001 0002 0003 0004 0005 00 01"),
        arguments(
            new UplinkMessage.HearingReport(100, 7, List.of(new UplinkMessage.HeardBlock(3, 80))),
            "16 0064 0007 0001 0003 0050"),
        arguments(
            new UplinkMessage.TimeProofRequest(7, 3, 9), "0c 00000007 0003 0000000000000009"));
  }

  static Stream<Arguments> listDownlinkMessages() {
    SignedRecord record = SignedRecord.signRecord(Directory.EMPTY, 1, 0, new byte[32]);
    return Stream.of(
        arguments(
            new DownlinkMessage.TimeReply(1, 2, FeedState.STALE),
            "01 0000000000000001 0000000000000002 02"),
        arguments(new DownlinkMessage.TicketRejected(5, true), "02 05 01"),
        arguments(new DownlinkMessage.KeyDelivery(GRANT), "28" + GRANT.ciphertextHex()),
        arguments(new DownlinkMessage.Dismissal(), "03"),
        arguments(
            new DownlinkMessage.PushNotice(33, List.of(new PushBatch(10, 20, 2, 7, 9))),
            "3c 00000021 0001 000a 0014 02 0000000000000007 00000009"),
        arguments(
            new DownlinkMessage.Stripe(1, 2, true, true, false, 3, List.of(new byte[] {9})),
            "07 0000000000000001 0000000000000002 02 00 0003 0001 0001 09"),
        arguments(new DownlinkMessage.ProbeRequest(9), "1f 00000009"),
        arguments(
            new DownlinkMessage.ServiceEvidence(
                List.of(new DownlinkMessage.ServiceEvidence.Entry(3, 4, 7000, true, 9))),
            "1e 0001 00000003 04 000000000007 01 00000009"),
        arguments(
            new DownlinkMessage.HeadAssignment(
                new ClusterSchedule(
                    5,
                    0x1000,
                    List.of(1, 3),
                    Rate.MBPS_24,
                    -3,
                    0x8001,
                    48,
                    new SpareAirtime(30, 800)),
                List.of(9, DownlinkMessage.HeadAssignment.VACANT),
                List.of(7),
                1,
                true),
            "04 0005 00001000 0002 0001 0003 18 fd 8001 30 1e 0320"
                + "0002 00000009 ffffffff 0001 00000007 01 01"),
        arguments(
            new DownlinkMessage.RecordDelivery(record, 3.25),
            "05 00000060" + Hex.toHexString(record.getBytes()) + "0340"),
        arguments(
            new DownlinkMessage.Stripe(1, 2, true, 3, List.of(new byte[] {4, 5})),
            "07 0000000000000001 0000000000000002 01 00 0003 0001 0002 0405"),
        arguments(
            new DownlinkMessage.Stripe(1, 2, true, true, 3, List.of(new byte[] {4, 5})),
            "07 0000000000000001 0000000000000002 01 01 0003 0001 0002 0405"),
        arguments(new DownlinkMessage.StatusRequest(9), "08 0000000000000009"),
        arguments(
            new DownlinkMessage.Checksums(1, 2, new byte[] {3, 4}),
            "0b 0000000000000001 0000000000000002 00000002 0304"),
        arguments(
            new DownlinkMessage.TimeProofDelivery(new FrameBody.TimeProof(9, 5, 6, GRANT)),
            "0d 0000000000000009 0000000000000005 0000000000000006 01" + GRANT.ciphertextHex()),
        arguments(new DownlinkMessage.LookupResult(1, 2), "47 00000001 00000002"),
        arguments(new DownlinkMessage.PlaybackConfirmation(1), "48 0000000000000001"),
        arguments(new DownlinkMessage.Redirect(1), "09 01"));
  }

  @ParameterizedTest
  @MethodSource("listUplinkMessages")
  void shouldMatchGoldenUplinkBytes(UplinkMessage message, String hex) {
    assertThat(message.toBytes()).isEqualTo(Hex.decode(hex));
    checkParser(UplinkMessage::parseMessage, hex, message);
  }

  @ParameterizedTest
  @MethodSource("listDownlinkMessages")
  void shouldMatchGoldenDownlinkBytes(DownlinkMessage message, String hex) {
    assertThat(message.toBytes()).isEqualTo(Hex.decode(hex));
    assertThat(DownlinkMessage.isVideo(message.toBytes()))
        .isEqualTo(message instanceof DownlinkMessage.Stripe);
    checkParser(DownlinkMessage::parseMessage, hex, message);
  }

  static Stream<UplinkMessage> listMessagesOutOfRange() {
    return Stream.of(
        createStatus(new UplinkMessage.HeadClaim(Long.MAX_VALUE, 1, 2, 5, true)),
        new UplinkMessage.Heartbeat(1, Long.MIN_VALUE, 2, 0, 0, -1, 0, List.of(), List.of(), null),
        new UplinkMessage.Heartbeat(1, 2, Long.MIN_VALUE, 0, 0, -1, 0, List.of(), List.of(), null),
        new UplinkMessage.RelayReport(1, 0, -1, 0, 100, 0));
  }

  @ParameterizedTest
  @MethodSource("listMessagesOutOfRange")
  void shouldRejectUplinkFieldOutOfRange(UplinkMessage message) {
    assertThatThrownBy(() -> UplinkMessage.parseMessage(message.toBytes()))
        .isExactlyInstanceOf(MalformedMessageException.class);
  }

  @Test
  void shouldNotCountStripeWithoutSymbolsAsVideo() {
    assertThat(
            DownlinkMessage.isVideo(
                new DownlinkMessage.Stripe(1, 2, false, 30, List.of()).toBytes()))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 5000, 0", "2, 0, 0", "2, 100001, 0", "2, 5000, 2"})
  void shouldRejectAssignmentWithInvalidSchedule(int slotCount, int slotUs, int slot) {
    byte[] bytes =
        new DownlinkMessage.HeadAssignment(
                new ClusterSchedule(
                    slotCount,
                    slotUs,
                    List.of(slot),
                    Rate.MBPS_24,
                    0,
                    0,
                    48,
                    SpareAirtime.UNLIMITED),
                List.of(),
                List.of())
            .toBytes();

    assertThatThrownBy(() -> DownlinkMessage.parseMessage(bytes))
        .isExactlyInstanceOf(MalformedMessageException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "GENERATION, 0",
    "MANIFEST, 1",
    "LATEST_MANIFEST, 2",
    "DIRECTORY, 3",
    "CLIP, 4",
    "CLIP_NAME, 5",
    "ROTATION, 6"
  })
  void shouldKeepCodesOfRecordKinds(RecordKey.Kind kind, byte expectedCode) {
    assertThat(new UplinkMessage.RecordRequest(new RecordKey(kind, 0)).toBytes()[1])
        .isEqualTo(expectedCode);
  }

  @Test
  void shouldRejectEdgeTimeThatAHeartbeatCannotRepeat() {
    byte[] bytes = new DownlinkMessage.TimeReply(1, 1L << 60).toBytes();

    assertThatThrownBy(() -> DownlinkMessage.parseMessage(bytes))
        .isExactlyInstanceOf(MalformedMessageException.class);
  }

  /** The parser must ignore appended fields and reject every proper prefix. */
  private static void checkParser(Function<byte[], Object> parser, String hex, Object expected) {
    byte[] bytes = Hex.decode(hex);
    assertThat(parser.apply(bytes))
        .hasSameClassAs(expected)
        .usingRecursiveComparison()
        .isEqualTo(expected);
    assertThat(parser.apply(Hex.decode(hex + "abcd")))
        .usingRecursiveComparison()
        .isEqualTo(expected);
    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> parser.apply(prefix))
          .isExactlyInstanceOf(MalformedMessageException.class);
    }
  }

  private static UplinkMessage.Status createStatus(UplinkMessage.HeadClaim claim) {
    return new UplinkMessage.Status(
        1,
        2,
        new Ticket(3, 4, "ab"),
        5,
        77,
        80,
        true,
        new UplinkMessage.RecordVersions(6, 7, 8, -1, 10, 11, 12),
        new UplinkMessage.RadioReport(
            new UplinkMessage.Reach(9, 300, true), Placement.EXPECTED, 6500),
        new PlaybackReport(78, List.of(9, 1, 0), 123_456),
        claim);
  }
}
