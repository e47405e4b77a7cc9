package org.gareplay.media;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.code_intelligence.jazzer.mutation.annotation.WithLength;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Parsers may reject input only with {@link MalformedMediaException}. JAZZER_FUZZ=1 fuzzes. */
class MediaFuzzTest {
  private static final int MAX_INPUT_BYTES = 16_384;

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
  void splitStream(byte @NotNull @WithLength(max = MAX_INPUT_BYTES) [] bytes) throws IOException {
    try {
      for (LayerChunk segment : TestStream.splitSegments(new ByteArrayInputStream(bytes), 1)) {
        byte[] joined = TestStream.joinChunk(segment);
        var frames = FragmentParser.parseSamples(InitSegment.parse(joined), joined).video();
        assertThat(segment.dependentBytes())
            .hasSize(frames.stream().skip(1).mapToInt(frame -> frame.range().length()).sum());
      }
    } catch (MalformedMediaException expected) {
      // Rejection is a valid result.
    }
  }
}
