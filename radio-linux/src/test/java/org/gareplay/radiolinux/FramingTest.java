package org.gareplay.radiolinux;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.gareplay.protocol.radio.Rate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the headers of real drivers that mac80211_hwsim does not produce. */
class FramingTest {
  @ParameterizedTest
  @CsvSource({
    // No fields.
    "0000 0800 00000000 abcd, NaN",
    // Two presence masks, padding, TSFT, flags with a checksum, rate, channel, signal.
    "0000 1f00 2f000080 00000000 ffffffff 0102030405060708 10 0c 3c144001 c4 abcd 11223344, -60",
    // Flags, padding, channel, signal.
    "0000 0f00 2a000000 00 ff 3c144001 b0 abcd, -80"
  })
  void findsSignalAndFrameAfterAlignedFields(String packet, float expectedRssiDbm) {
    Radiotap.Reception reception = Radiotap.parsePacket(parseHex(packet));

    assertThat((Float) reception.rssiDbm()).isEqualTo((Float) expectedRssiDbm);
    assertThat(reception.frame()).isEqualTo(parseHex("abcd"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0000 0900 02000000 50 abcd 11223344", // Wrong checksum.
        "0000 0900 02000000 10 abcd", // Shorter than its checksum.
        "0000 0800 20000000 abcd", // The signal is outside the header.
        "0000 0800 00000080 00000000", // So is the second presence mask.
        "0100 0800 00000000 abcd" // Unknown version.
      })
  void dropsDamagedPacket(String packet) {
    assertThat(Radiotap.parsePacket(parseHex(packet))).isNull();
  }

  @Property
  void frameNeverOverlapsTheHeader(
      @ForAll @IntRange(max = 48) int headerBytes, @ForAll @Size(max = 40) byte[] rest) {
    ByteBuffer packet =
        ByteBuffer.allocate(4 + rest.length).put(2, (byte) headerBytes).put(4, rest);
    Radiotap.Reception reception = Radiotap.parsePacket(packet);

    if (reception != null) {
      assertThat(reception.frame().limit()).isLessThanOrEqualTo(packet.limit() - headerBytes);
    }
  }

  @Test
  void acceptsOnlyFramesOfOtherGaReplayRadios() {
    MacFraming sender = new MacFraming(new Random(1));
    MacFraming receiver = new MacFraming(new Random(2));
    byte[] frame = sender.createPacket(new byte[0], List.of(new byte[] {7}));

    assertThat(receiver.extractPayloads(ByteBuffer.wrap(frame))).containsExactly(new byte[] {7});
    assertThat(sender.extractPayloads(ByteBuffer.wrap(frame))).isEmpty();
    assertThat(receiver.extractPayloads(ByteBuffer.wrap(frame, 0, 10))).isEmpty();
    for (int offset = 16; offset < 22; offset++) {
      byte[] foreignFrame = frame.clone();
      foreignFrame[offset] ^= 4; // Another BSSID.
      assertThat(receiver.extractPayloads(ByteBuffer.wrap(foreignFrame))).isEmpty();
    }
  }

  @Property
  void longFrameKeepsItsPayloads(@ForAll @Size(min = 1, max = 4) List<byte[]> payloads) {
    byte[] frame = new MacFraming(new Random(1)).createPacket(new byte[0], payloads);

    assertThat(new MacFraming(new Random(2)).extractPayloads(ByteBuffer.wrap(frame)))
        .containsExactlyElementsOf(payloads);
  }

  /** The lengths end inside the first length, the first payload and the second length. */
  @ParameterizedTest
  @ValueSource(ints = {25, 100, 127})
  void dropsTruncatedLongFrame(int length) {
    List<byte[]> payloads = Collections.nCopies(3, new byte[100]);
    byte[] frame = new MacFraming(new Random(1)).createPacket(new byte[0], payloads);

    assertThat(new MacFraming(new Random(2)).extractPayloads(ByteBuffer.wrap(frame, 0, length)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "40, 0000 0d00 00800800 0800 07 01 03",
    "80, 0000 1600 00802000 0800 4400 00 04 31000000 00 00 0000"
  })
  void requestsTheRateOfTheWidthsStandard(int widthMhz, String expectedHeader) {
    assertThat(ByteBuffer.wrap(Radiotap.createHeader(widthMhz, Rate.MBPS_24)))
        .isEqualTo(parseHex(expectedHeader));
  }

  private static ByteBuffer parseHex(String text) {
    return ByteBuffer.wrap(HexFormat.of().parseHex(text.replace(" ", "")));
  }
}
