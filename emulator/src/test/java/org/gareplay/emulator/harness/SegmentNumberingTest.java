package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.Sha256;
import org.junit.jupiter.api.Test;

/** A publisher that corrects its clock makes the origin leave a number unused. */
class SegmentNumberingTest extends HarnessFixture {
  @Test
  void unusedNumberInRealTime_isNoViolation() throws IOException {
    driver.exactTime = false;

    assertThat(publishCaptures(0, 1, -1, 2, 3)).isEmpty();
    assertThat(readEvents(HistoryEvent.Captured.class))
        .extracting(HistoryEvent.Captured::segment)
        .startsWith(0, 1, 3, 4, 5, 6);
  }

  @Test
  void unusedNumberInVirtualTime_breaksIntegrity() throws IOException {
    assertThat(publishCaptures(0, 1, -1, 2, 3)).hasSize(2);
  }

  @Test
  void overAMinuteOfUnusedNumbersInRealTime_breaksIntegrity() throws IOException {
    driver.exactTime = false;
    int[] captureIndexes = new int[33];
    Arrays.fill(captureIndexes, 1, 32, -1);
    captureIndexes[32] = 1;

    assertThat(publishCaptures(captureIndexes)).hasSize(1);
  }

  @Test
  void reorderedOrRepeatedCapturesInRealTime_breakIntegrity() throws IOException {
    driver.exactTime = false;

    assertThat(publishCaptures(0, 2, 1, 1)).hasSize(3);
  }

  /**
   * Publishes the capture {@code captureIndexes[n]} as segment n, or none for -1. Returns the
   * violations of integrity.
   */
  private List<String> publishCaptures(int... captureIndexes) throws IOException {
    startRun("", "streams.0.ingest=whole");
    advanceTo(11);
    harness.flushHistory(11_000_000);
    publishRecord(11, new Directory(1, 1, 2000, List.of(new Directory.Entry(1, "live", false))));
    for (int number = 0; number < captureIndexes.length; number++) {
      if (captureIndexes[number] >= 0) {
        LayerChunk chunk = driver.chunks.get(captureIndexes[number]);
        publishRecord(
            11,
            new Manifest(
                new SegmentId(1, number),
                2000,
                0,
                1,
                false,
                Sha256.hashBytes(Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes())),
                Sha256.hashBytes(chunk.keyBytes()),
                List.of(new GenerationInfo(new SegmentId(1, number), 0, true, 1000, 1, 0))));
      }
    }
    return finishRun().formatViolations().stream()
        .filter(line -> line.contains("integrity"))
        .toList();
  }
}
