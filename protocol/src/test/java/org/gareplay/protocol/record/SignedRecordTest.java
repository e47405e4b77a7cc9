package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.radio.FrameBody;
import org.gareplay.protocol.radio.RadioProfile;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.UnknownTypeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The golden bytes are the format of docs/wire-format.md; deployed phones depend on them. */
class SignedRecordTest {
  private static final byte[] PRIVATE_KEY = new byte[32];
  private static final SegmentId SEGMENT = new SegmentId(77, 5);
  private static final GenerationInfo GENERATION =
      new GenerationInfo(SEGMENT, 0, true, 0x100, 1, 2);
  private static final String GENERATION_HEX = "00000201 0000000000000001 0000000000000002";
  private static final String HASH_HEX = "ab".repeat(32);
  private static final Sha256 HASH = Sha256.fromDigest(Hex.decode(HASH_HEX));

  static Stream<Arguments> listBodies() {
    return Stream.of(
        arguments(
            new GenerationAnnouncement(GENERATION), "01", "0000004d 00000005 00" + GENERATION_HEX),
        arguments(
            new Manifest(
                SEGMENT, 2000, 3, 4, true, HASH, new Sha256(0, 0, 0, 0), List.of(GENERATION)),
            "02",
            "0000004d 00000005 01"
                + GENERATION_HEX
                + "07d0 0000000000000003 0000000000000004 01"
                + HASH_HEX
                + "00".repeat(32)),
        arguments(
            new Directory(1, 2, 2000, List.of(new Directory.Entry(77, "é", true))),
            "03",
            "0000000000000001 0000000000000002 000007d0 0001 0000004d 02c3a9 01"),
        arguments(
            new ClipEntry(1, 2, "a", "B", true, 2000, SEGMENT, List.of(HASH)),
            "04",
            "0000000000000001 00000002 0161 0142 01 000007d0 0000004d 00000005 0001" + HASH_HEX),
        arguments(new KeyRotation(HASH_HEX), "05", HASH_HEX));
  }

  @ParameterizedTest
  @MethodSource("listBodies")
  void shouldMatchGoldenBytesAndIgnoreAppendedFields(
      RecordBody body, String typeHex, String bodyHex) {
    String hex = typeHex + "02 0000000000000009" + bodyHex;
    byte[] bytes = signBody(body).getBytes();
    SignedRecord parsed = SignedRecord.parseRecord(bytes);

    assertThat(Arrays.copyOf(bytes, bytes.length - 64)).isEqualTo(Hex.decode(hex));
    assertThat(parsed.getBody()).isEqualTo(body);
    assertThat(parsed.getKeyIndex()).isEqualTo(2);
    assertThat(parsed.getSignedAtMs()).isEqualTo(9);
    assertThat(SignedRecord.parseRecord(Hex.decode(hex + "abcd" + "00".repeat(64))).getBody())
        .isEqualTo(body);
  }

  @Test
  void shouldMatchSignatureFromOpenSsl() {
    assertThat(signBody(new KeyRotation(HASH_HEX)).getBytes())
        .endsWith(
            Hex.decode(
                "8798ef993f96d4d4ef30be682b9b11c877bdac8771fe7068658a6a1fe34954d4"
                    + "339f7675c76b84c276844418e799f1cdfa462c90c0c6bd37b154bca1e9e4d305"));
  }

  @Test
  void shouldCoverEnvelopeAndBodyWithSignature() {
    byte[] publicKey = SignedRecord.derivePublicKey(PRIVATE_KEY);
    SignedRecord record = signBody(new KeyRotation(HASH_HEX));
    assertThat(record.isSignedBy(publicKey)).isTrue();

    for (int index = 1; index < record.getBytes().length; index++) {
      byte[] bytes = record.getBytes().clone();
      bytes[index] ^= 1;
      assertThat(SignedRecord.parseRecord(bytes).isSignedBy(publicKey))
          .as("byte %d", index)
          .isFalse();
    }
  }

  @Test
  void shouldDistinguishUnknownTypeFromMalformedRecord() {
    byte[] bytes = new byte[100];
    bytes[0] = 99;

    assertThatThrownBy(() -> SignedRecord.parseRecord(bytes))
        .isInstanceOf(UnknownTypeException.class);
    assertThatThrownBy(() -> SignedRecord.parseRecord(new byte[63]))
        .isExactlyInstanceOf(MalformedMessageException.class);
  }

  @Test
  void shouldFitLargestRecordsInOneFrame() {
    String name = "n".repeat(Directory.MAX_NAME_BYTES);
    List<RecordBody> bodies =
        List.of(
            new Manifest(
                SEGMENT,
                1,
                1,
                1,
                false,
                HASH,
                HASH,
                Collections.nCopies(Manifest.MAX_GENERATION_COUNT, GENERATION)),
            new Directory(
                1,
                1,
                1,
                Collections.nCopies(
                    Directory.MAX_STREAM_COUNT, new Directory.Entry(1, name, false))),
            new ClipEntry(
                1,
                1,
                name,
                "t".repeat(ClipEntry.MAX_TITLE_BYTES),
                false,
                1,
                SEGMENT,
                Collections.nCopies(ClipEntry.MAX_SEGMENT_COUNT, HASH)));

    for (RecordBody body : bodies) {
      assertThat(new Frame(0, 0, true, 0, 0, new FrameBody.RecordCopy(signBody(body))).toBytes())
          .hasSizeLessThanOrEqualTo(RadioProfile.MAX_FRAME_BYTES);
    }
  }

  @Test
  void shouldKeyClipNameByHashPrefix() {
    assertThat(RecordKey.forClipName("goal").value()).isEqualTo(0x0304523efff53f24L);
  }

  private static SignedRecord signBody(RecordBody body) {
    return SignedRecord.signRecord(body, 9, 2, PRIVATE_KEY);
  }
}
