package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bouncycastle.util.encoders.Hex;
import org.gareplay.protocol.content.RlncContentEngine;
import org.junit.jupiter.api.Test;

class GenerationInfoTest {
  private static final SegmentId SEGMENT = new SegmentId(77, 5);

  @Test
  void shouldMatchGoldenHash() {
    GenerationInfo generation =
        GenerationInfo.describeContent(SEGMENT, 2, true, Hex.decode("616263"));

    assertThat(generation.id()).isEqualTo(0xacbc57006e4cc92dL);
    assertThat(generation.hashSuffix()).isEqualTo(0xb515df30b4f48613L);
    assertThat(generation.matchesContent(Hex.decode("616263"))).isTrue();
    assertThat(generation.matchesContent(Hex.decode("616264"))).isFalse();
  }

  @Test
  void shouldMatchGoldenSeededSymbol() {
    // Two source symbols of 720 bytes, which start with 01 00 80 and 00 01 01.
    byte[] content =
        ByteBuffer.allocate(1440).putInt(0, 0x01008000).putInt(720, 0x00010100).array();
    GenerationInfo generation = GenerationInfo.describeContent(SEGMENT, 0, true, content);

    assertThat(new RlncContentEngine().createEncoder(generation, content).encodeSymbol(1000))
        .isEqualTo(Arrays.copyOf(Hex.decode("000003e8 48 c1 32"), 724));
  }

  @Test
  void shouldUseFewestSymbolsThatFitInFrameForEveryLength() {
    int expectedCount = 1;
    for (int length = 1; length <= GenerationInfo.MAX_LENGTH; length++) {
      while (expectedCount * ((1440 - expectedCount) / 8 * 8) < length) {
        expectedCount++;
      }
      GenerationInfo generation = new GenerationInfo(SEGMENT, 0, true, length, 0, 0);
      int count = generation.getSymbolCount();
      int symbolBytes = generation.getSymbolBytes();
      if (count != expectedCount
          || count > 256
          || symbolBytes != 8 * Math.ceil(length / (8.0 * count))
          || count + symbolBytes > 1440) {
        throw new AssertionError(
            "length " + length + " has " + count + " symbols of " + symbolBytes + " bytes");
      }
    }
  }
}
