package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Parsers may reject input only with {@link MalformedMediaException}. JAZZER_FUZZ=1 fuzzes. */
class MediaFuzzTest {
  private static final int MAX_INPUT_BYTES = 16_384;

  private final Segment predecessor;

  MediaFuzzTest() throws IOException {
    predecessor = Segment.parse(TestStream.joinChunk(TestStream.readSegments().get(0)));
  }

  static Stream<byte[]> createSegmentSeeds() throws IOException {
    return createVariants(TestStream.joinChunk(TestStream.readSegments().get(1)));
  }

  static Stream<byte[]> createKeyLayerSeeds() throws IOException {
    return createVariants(TestStream.readSegments().get(1).keyBytes());
  }

  private static Stream<byte[]> createVariants(byte[] bytes) {
    return Stream.of(bytes.length, bytes.length / 3, bytes.length + 8)
        .map(length -> Arrays.copyOf(bytes, length));
  }

  @MethodSource("createSegmentSeeds")
  @FuzzTest(maxDuration = "1m")
  void parseSegment(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] bytes) {
    Segment segment;
    try {
      segment = Segment.parse(bytes);
    } catch (MalformedMediaException expected) {
      return;
    }
    assertThat(ByteArrays.concatenateBytes(segment.getInitBytes(), segment.getMediaBytes()))
        .isEqualTo(bytes);
    assertThat(Segment.parse(segment.createThumbnail()).getStartMs()).isZero();
  }

  @MethodSource("createKeyLayerSeeds")
  @FuzzTest(maxDuration = "1m")
  void parseKeyLayer(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] bytes) {
    try {
      Segment segment = Segment.fromKeyLayer(bytes);
      assertThat(segment.createFiller(2000).isContinuationOf(segment)).isTrue();
    } catch (MalformedMediaException expected) {
      // Rejection is a valid result.
    }
  }

  @MethodSource("createSegmentSeeds")
  @FuzzTest(maxDuration = "1m")
  void parseSuccessor(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] bytes) {
    try {
      Segment moved = Segment.parse(bytes, predecessor).moveAfter(null);
      assertThat(moved.getStartMs()).isZero();
      assertThat(moved.createFreeze(200).isContinuationOf(moved)).isTrue();
    } catch (MalformedMediaException expected) {
      // Rejection is a valid result.
    }
  }
}
