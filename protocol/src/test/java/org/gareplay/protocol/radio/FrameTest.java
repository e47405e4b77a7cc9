package org.gareplay.protocol.radio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.content.GenerationBuffer;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.RecordKey;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestFrames;
import org.gareplay.protocol.testing.TestNetwork;
import org.gareplay.protocol.testing.TestPhone;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The golden bytes are the format of docs/wire-format.md; deployed phones depend on them. */
class FrameTest {
  private static final String HEADER_FIELDS = "00000102 0003 fb 0a0b0c0d";
  private static final byte[] GOLDEN_FRAME =
      Hex.decode("05 87" + HEADER_FIELDS + "0001 0000000000000009 3bad0a15");

  static Stream<Arguments> listBodies() {
    return Stream.of(
        arguments(
            new FrameBody.Feedback(
                FrameBody.Feedback.ANY_MEMBER,
                2,
                List.of(new Deficit(9, 256)),
                List.of(RecordKey.forManifest(new SegmentId(-2, 5)))),
            "03",
            "fffffffe 02 0001 0000000000000009 0100 0001 01 fffffffe00000005"),
        arguments(
            new FrameBody.Feedback(FrameBody.Feedback.HEADS_ONLY, List.of(), List.of()),
            "03",
            "ffffffff 00 0000 0000"),
        arguments(
            new FrameBody.Beacon(true, -1, 7, new SpareAirtime(30, 800)),
            "04",
            "01 ffffffffffffffff 00000007 1e 0320"),
        arguments(
            new FrameBody.ReplayRequest(
                new FrameBody.ReplayRequest.Part(new SegmentId(77, 5), List.of(0, 255, 7))),
            "05",
            "0001 0000004d 00000005 0003 00 ff 07"),
        arguments(
            new FrameBody.ServiceReport(-1, true, List.of(new FrameBody.ServiceReport.Age(7, 700))),
            "10",
            "ff 01 0001 00000007 02bc"),
        arguments(new FrameBody.Probe(9, -2.5), "11", "00000009 ff06"),
        arguments(new FrameBody.Offer(List.of(9L)), "07", "0001 0000000000000009"),
        arguments(new FrameBody.TimeRequest(7, 3, 9), "08", "00000007 0003 0000000000000009"),
        arguments(
            new FrameBody.TimeProof(9, 5, 6, null),
            "09",
            "0000000000000009 0000000000000005 0000000000000006 00"));
  }

  @ParameterizedTest
  @MethodSource("listBodies")
  void shouldMatchGoldenBytesAndIgnoreAppendedFields(
      FrameBody body, String typeHex, String bodyHex) {
    String hex = "05" + typeHex + HEADER_FIELDS + bodyHex;
    Frame frame = createFrame(false, body);

    assertThat(frame.toBytes()).isEqualTo(encodeHex(hex));
    assertThat(Frame.parseFrame(encodeHex(hex))).isEqualTo(frame);
    assertThat(Frame.parseFrame(encodeHex(hex + "abcd"))).isEqualTo(frame);
    assertThat(Frame.isData(frame.toBytes())).isFalse();
    assertMalformed(encodeHex(hex.substring(0, hex.length() - 2)));
  }

  @Test
  void shouldEncodeHeadFlagAndChecksum() {
    Frame expected = createFrame(true, new FrameBody.Offer(List.of(9L)));

    assertThat(expected.toBytes()).isEqualTo(GOLDEN_FRAME);
    assertThat(Frame.parseFrame(GOLDEN_FRAME)).isEqualTo(expected);
  }

  @Test
  void shouldCarryTagInChecksum() {
    Frame frame = new Frame(0x102, 3, true, -5, 0x0a0b0c0d, 0x81, new FrameBody.Offer(List.of(9L)));
    byte[] bytes = Hex.decode("05 87" + HEADER_FIELDS + "0001 0000000000000009 ba2c8b94");

    assertThat(frame.toBytes()).isEqualTo(bytes);
    assertThat(Frame.parseFrame(bytes)).isEqualTo(frame);
  }

  @Test
  void shouldCarrySymbolUpToChecksum() {
    byte[] bytes = encodeHex("05 81" + HEADER_FIELDS + "0000000000000009 0203");
    FrameBody.Data parsed = (FrameBody.Data) Frame.parseFrame(bytes).body();

    assertThat(createFrame(true, new FrameBody.Data(9, new byte[] {1, 2, 3, 4}, 1, 2)).toBytes())
        .isEqualTo(bytes);
    assertThat(createFrame(true, parsed).toBytes()).isEqualTo(bytes);
    assertThat(Frame.isData(bytes)).isTrue();
  }

  @Test
  void shouldCarryRecordsUnchanged() {
    SignedRecord first = SignedRecord.signRecord(Directory.EMPTY, 1, 0, new byte[32]);
    SignedRecord second = SignedRecord.signRecord(Directory.EMPTY, 2, 0, new byte[32]);
    byte[] bytes =
        encodeHex(
            "05 02"
                + HEADER_FIELDS
                + ("0060" + Hex.toHexString(first.getBytes()))
                + ("0060" + Hex.toHexString(second.getBytes())));

    assertThat(createFrame(false, new FrameBody.RecordCopy(List.of(first, second))).toBytes())
        .isEqualTo(bytes);
    assertThat(((FrameBody.RecordCopy) Frame.parseFrame(bytes).body()).records())
        .map(SignedRecord::getBytes)
        .containsExactly(first.getBytes(), second.getBytes());
  }

  @Test
  void shouldRejectAnyFlippedBit() {
    for (int bit = 0; bit < 8 * GOLDEN_FRAME.length; bit++) {
      byte[] bytes = GOLDEN_FRAME.clone();
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      assertMalformed(bytes);
    }
  }

  @Test
  void shouldRejectSenderThatWouldPassAsTower() {
    assertMalformed(
        new Frame(GenerationBuffer.TRUSTED_SENDER, 0, true, 0, 0, new FrameBody.Offer(List.of()))
            .toBytes());
  }

  @Test
  void shouldRejectOversizedFrame() {
    byte[] symbol = new byte[1448];

    assertThat(
            Frame.parseFrame(createFrame(true, new FrameBody.Data(9, symbol, 0, 1447)).toBytes())
                .toBytes())
        .hasSize(1472);
    assertMalformed(createFrame(true, new FrameBody.Data(9, symbol, 0, 1448)).toBytes());
  }

  @Test
  void phoneShouldCountAndIgnoreUnknownVersionAndType() {
    TestPhone phone = new TestNetwork().addMember();
    phone.receiveBytes(encodeHex("04 06" + HEADER_FIELDS + "0007 8001"));
    phone.receiveBytes(encodeHex("05 7f" + HEADER_FIELDS));
    phone.receiveBytes(new byte[0]);

    assertThat(phone.getStatus().counters())
        .isEqualTo(Map.of("frames_unknown", 2L, "frames_malformed", 1L));
    assertThat(phone.transmissions).isEmpty();
  }

  private static Frame createFrame(boolean fromHead, FrameBody body) {
    return new Frame(0x102, 3, fromHead, -5, 0x0a0b0c0d, body);
  }

  private static byte[] encodeHex(String hex) {
    return TestFrames.appendChecksum(Hex.decode(hex));
  }

  private static void assertMalformed(byte[] bytes) {
    assertThatThrownBy(() -> Frame.parseFrame(bytes))
        .isExactlyInstanceOf(MalformedMessageException.class);
  }
}
