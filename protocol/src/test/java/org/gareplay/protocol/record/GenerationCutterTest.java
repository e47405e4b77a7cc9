package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.media.LayerChunk;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GenerationCutterTest {
  @Property(tries = 40, seed = "1")
  void shouldKeepEveryByteOfTheLargestSegmentWithinTheManifestLimits(
      @ForAll @IntRange(min = 1, max = 300_000) int targetBytes,
      @ForAll @IntRange(min = 1, max = 200) int chunkCount,
      @ForAll @IntRange(min = 1, max = 100) int keyPercent) {
    int chunkBytes = GenerationCutter.MAX_SEGMENT_BYTES / chunkCount;
    int keyBytes = chunkBytes / 100 * keyPercent;
    GenerationCutter cutter = new GenerationCutter(targetBytes, 0);
    List<GenerationCutter.Generation> generations = new ArrayList<>();
    for (int index = 1; index <= chunkCount; index++) {
      generations.addAll(
          cutter.addChunk(
              new LayerChunk(
                  new byte[keyBytes], new byte[chunkBytes - keyBytes], 10, index == chunkCount)));
    }

    assertThat(generations)
        .hasSizeLessThanOrEqualTo(Manifest.MAX_GENERATION_COUNT)
        .allSatisfy(
            generation ->
                assertThat(generation.content().length).isBetween(1, GenerationInfo.MAX_LENGTH));
    assertThat(generations.get(0).keyLayer()).isTrue();
    assertThat(generations.stream().mapToInt(generation -> generation.content().length).sum())
        .isEqualTo(chunkBytes * chunkCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 1272", "1, 1376"})
  void shouldLeaveMorePayloadInFramesOfLowerRenditions(int rendition, int expectedSymbolBytes) {
    GenerationCutter cutter = new GenerationCutter(GenerationCutter.LIVE_TARGET_BYTES, rendition);
    List<GenerationCutter.Generation> generations = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      generations.addAll(
          cutter.addChunk(new LayerChunk(new byte[0], new byte[70_000], 200, false)));
    }

    assertThat(generations)
        .map(
            generation ->
                GenerationInfo.describeContent(new SegmentId(1, 0), 0, false, generation.content())
                    .getSymbolBytes())
        .containsOnly(expectedSymbolBytes);
  }
}
