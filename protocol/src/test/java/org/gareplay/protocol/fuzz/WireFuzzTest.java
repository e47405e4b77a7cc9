package org.gareplay.protocol.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.gareplay.protocol.radio.Frame;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.testing.TestFrames;
import org.gareplay.protocol.tower.DownlinkMessage;
import org.gareplay.protocol.tower.UplinkMessage;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each parser either throws {@link MalformedMessageException} or returns a message whose encoding
 * survives a round trip. JAZZER_FUZZ=1 fuzzes.
 */
class WireFuzzTest {
  private static final int MAX_INPUT_BYTES = 16_384;

  /** Returns one real message of each link and length. */
  static Stream<byte[]> captureSeeds() {
    Map<String, byte[]> seeds = new TreeMap<>();
    ShortMatch.runMatch(
        (link, message) -> {
          seeds.putIfAbsent(link + " " + message.length, message);
          return List.of(message);
        });
    return seeds.values().stream().filter(seed -> seed.length <= MAX_INPUT_BYTES);
  }

  @MethodSource("captureSeeds")
  @FuzzTest(maxDuration = "1m")
  void parseMessages(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] bytes) {
    checkParser(TestFrames.appendChecksum(bytes), Frame::parseFrame, Frame::toBytes);
    checkParser(bytes, Frame::parseFrame, Frame::toBytes);
    checkParser(bytes, UplinkMessage::parseMessage, UplinkMessage::toBytes);
    checkParser(bytes, DownlinkMessage::parseMessage, DownlinkMessage::toBytes);
    checkParser(bytes, SignedRecord::parseRecord, SignedRecord::getBytes);
  }

  private static <T> void checkParser(
      byte[] bytes, Function<byte[], T> parser, Function<T, byte[]> encoder) {
    T message;
    try {
      message = parser.apply(bytes);
    } catch (MalformedMessageException expected) {
      return;
    }
    byte[] encoded = encoder.apply(message);
    assertThat(encoder.apply(parser.apply(encoded))).isEqualTo(encoded);
  }
}
