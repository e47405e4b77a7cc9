package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.media.StreamFormat;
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
  private static final long MATCH_ID = 1;
  private static final SegmentId SEGMENT = new SegmentId(77, 5);
  private static final GenerationInfo GENERATION =
      new GenerationInfo(SEGMENT, 0, true, 0x100, 1, 2);
  private static final String GENERATION_HEX = "00000201 0000000000000001 0000000000000002";
  private static final String HASH_HEX = "ab".repeat(32);
  private static final Sha256 HASH = Sha256.fromDigest(Hex.decode(HASH_HEX));

  static Stream<Arguments> listBodies() {
    Sha256 zero = new Sha256(0, 0, 0, 0);
    StreamFormat format = new StreamFormat(200, 1000, List.of(70_000, 400));
    String formatHex = "00c8 03e8 02 011170 000190";
    SegmentId reduced = SEGMENT.withRendition(7);
    return Stream.of(
        arguments(
            new GenerationAnnouncement(GENERATION, false, true),
            "21",
            "0000004d 00000005 00" + GENERATION_HEX + "00 01"),
        arguments(
            new Manifest(SEGMENT, 2000, 3, 4, true, HASH, zero, List.of(GENERATION)),
            "22",
            "0000004d 00000005 01"
                + GENERATION_HEX
                + "00000004 03 07d0 000000000003 000000000004"
                + HASH_HEX
                + "00".repeat(32)
                + "0000 000000000000"),
        arguments(
            new Manifest(
                reduced,
                1,
                false,
                200,
                -3,
                4,
                false,
                HASH,
                zero,
                new Manifest.Encryption(6, -7),
                List.of(new GenerationInfo(reduced, 0, true, 0x100, 1, 2))),
            "22",
            "0000004d e0000005 01"
                + GENERATION_HEX
                + "00000001 00 00c8 fffffffffffd 000000000004"
                + (HASH_HEX + "00".repeat(32))
                + "0006 fffffffffff9"),
        arguments(
            new Directory(
                1, MATCH_ID, 2000, List.of(new Directory.Entry(77, "é", true, format, "T", true))),
            "23",
            "0000000000000001 000007d0 0001 0000004d 02c3a9 01" + formatHex + "0001 0154"),
        arguments(
            new Directory(
                1,
                MATCH_ID,
                2000,
                List.of(new Directory.Entry(77, "a", false, format).withFloor(1600)),
                List.of(9),
                0),
            "23",
            "0000000000000001 000007d0 0001 0000004d 0161 00"
                + formatHex
                + "0000 00 01 0001 00000009 00000000 02 0640"),
        arguments(
            new ClipEntry(
                MATCH_ID,
                2,
                "a",
                "B",
                true,
                2000,
                format,
                77,
                List.of(new ClipEntry.Run(5, 3), new ClipEntry.Run(9, 7)),
                200,
                1900,
                ClipEntry.Rank.FAN,
                1),
            "24",
            "00000002 0161 0142 01 000007d0"
                + formatHex
                + "0000004d 0002 00000005 0003 00000009 0007 000000c8 0000076c 02 00000001"),
        arguments(new KeyRotation(HASH_HEX), "25", HASH_HEX),
        arguments(
            new Timeline(9, 2000, List.of(new Timeline.Stream(77, 5, true, 3, 200)), 6),
            "26",
            "000007d0 0001 0000004d 00000005 01 000000000003 00c8 0006"),
        arguments(
            new Timeline(9, 2000, List.of(createStream(4, List.of(new Timeline.Gap(1, 3)))), 6),
            "26",
            "000007d0 0001 0000004d 00000005 06 000000000003 00c8 00000004 00000001 00000003 0006"));
  }

  private static Timeline.Stream createStream(int backlogNumber, List<Timeline.Gap> gaps) {
    return new Timeline.Stream(77, 5, false, 3, 200, backlogNumber, gaps);
  }

  @Test
  void shouldFitTheLargestTimelineInOneRecord() {
    Timeline.Stream stream =
        createStream(4, Collections.nCopies(Timeline.MAX_GAP_COUNT, new Timeline.Gap(1, 3)));
    Timeline timeline =
        new Timeline(9, 2000, Collections.nCopies(Directory.MAX_STREAM_COUNT, stream), 6);

    assertThat(SignedRecord.parseRecord(signBody(timeline).getBytes()).getBody())
        .isEqualTo(timeline);
  }

  @ParameterizedTest
  @MethodSource("listBodies")
  void shouldMatchGoldenBytesAndIgnoreAppendedFields(
      RecordBody body, String typeHex, String bodyHex) {
    boolean namesMatch = List.of("23", "24", "25").contains(typeHex);
    String hex = typeHex + (namesMatch ? "02 0000000000000001" : "02") + "000000000009" + bodyHex;
    byte[] bytes = signBody(body).getBytes();
    SignedRecord parsed = SignedRecord.parseRecord(bytes);

    assertThat(Arrays.copyOf(bytes, bytes.length - 64)).isEqualTo(Hex.decode(hex));
    assertThat(parsed.getBody()).isEqualTo(body);
    assertThat(parsed.getKeyIndex()).isEqualTo(2);
    assertThat(parsed.getMatchId()).isEqualTo(namesMatch ? MATCH_ID : 0);
    byte[] publicKey = SignedRecord.derivePublicKey(PRIVATE_KEY);
    assertThat(parsed.isSignedBy(MATCH_ID, publicKey)).isTrue();
    assertThat(parsed.isSignedBy(MATCH_ID + 1, publicKey)).isFalse();
    assertThat(parsed.getSignedAtMs()).isEqualTo(9);
    assertThat(SignedRecord.parseRecord(Hex.decode(hex + "abcd" + "00".repeat(64))).getBody())
        .isEqualTo(body);
  }

  @Test
  void shouldMatchSignatureFromOpenSsl() {
    assertThat(signBody(new KeyRotation(HASH_HEX)).getBytes())
        .endsWith(
            Hex.decode(
                "8e48106387ff08f6c4a4372927f4b22e1687ffc52bdd15ee5efaf9cace2cef4c"
                    + "787fc7a5ccd6a81b93529149a3e0ce061aad00f953ef82ae9bb6ce2aeaaa4b0e"));
  }

  @Test
  void shouldCoverEnvelopeAndBodyWithSignature() {
    byte[] publicKey = SignedRecord.derivePublicKey(PRIVATE_KEY);
    SignedRecord record = signBody(new KeyRotation(HASH_HEX));
    assertThat(record.isSignedBy(MATCH_ID, publicKey)).isTrue();

    for (int index = 1; index < record.getBytes().length; index++) {
      byte[] bytes = record.getBytes().clone();
      bytes[index] ^= 1;
      assertThat(SignedRecord.parseRecord(bytes).isSignedBy(MATCH_ID, publicKey))
          .as("byte %d", index)
          .isFalse();
    }
  }

  @Test
  void shouldDistinguishUnknownTypeFromMalformedRecord() {
    byte[] bytes = new byte[100];
    bytes[0] = 0x2f;

    assertThatThrownBy(() -> SignedRecord.parseRecord(bytes))
        .isInstanceOf(UnknownTypeException.class);
    assertThatThrownBy(() -> SignedRecord.parseRecord(new byte[63]))
        .isExactlyInstanceOf(MalformedMessageException.class);
  }

  @Test
  void shouldNameTheVersionOfAnOldRecord() {
    byte[] bytes = new byte[100];
    bytes[0] = 5;

    assertThatThrownBy(() -> SignedRecord.parseRecord(bytes))
        .hasMessage("record version is 1, expected 2 to 2");
  }

  @Test
  void shouldFitLargestRecordsInOneFrame() {
    String name = "n".repeat(Directory.MAX_NAME_BYTES);
    StreamFormat format =
        new StreamFormat(100, 100, Collections.nCopies(StreamFormat.MAX_RENDITION_COUNT, 1));
    List<RecordBody> bodies =
        List.of(
            new Manifest(
                SEGMENT,
                4,
                true,
                1,
                1,
                1,
                false,
                HASH,
                HASH,
                new Manifest.Encryption(1, 1),
                Collections.nCopies(Manifest.MAX_GENERATION_COUNT, GENERATION)),
            new Directory(
                1,
                1,
                1,
                Collections.nCopies(
                    Directory.MAX_STREAM_COUNT, new Directory.Entry(1, name, false, format))),
            new ClipEntry(
                1,
                1,
                name,
                "t".repeat(ClipEntry.MAX_TITLE_BYTES),
                false,
                1,
                format,
                1,
                Collections.nCopies(ClipEntry.MAX_RUN_COUNT, new ClipEntry.Run(1, 1))));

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
    return SignedRecord.signRecord(body, MATCH_ID, 9, 2, PRIVATE_KEY);
  }
}
