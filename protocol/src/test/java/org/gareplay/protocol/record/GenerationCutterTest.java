package org.gareplay.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.gareplay.media.LayerChunk;

class GenerationCutterTest {
  @Property(tries = 40, seed = "1")
  void shouldKeepEveryByteOfTheLargestSegmentWithinTheManifestLimits(
      @ForAll @IntRange(min = 1, max = 300_000) int targetBytes,
      @ForAll @IntRange(min = 1, max = 200) int chunkCount,
      @ForAll @IntRange(min = 1, max = 100) int keyPercent) {
    int chunkBytes = GenerationCutter.MAX_SEGMENT_BYTES / chunkCount;
    int keyBytes = chunkBytes / 100 * keyPercent;
    GenerationCutter cutter = new GenerationCutter(targetBytes);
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
}
