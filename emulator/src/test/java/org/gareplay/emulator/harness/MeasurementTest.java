package org.gareplay.emulator.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.gareplay.emulator.history.HistoryEvent;
import org.gareplay.emulator.report.Report;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeasurementTest extends HarnessFixture {
  @Test
  void clockError_comparesOnlySendersWithinRange() throws IOException {
    startRun(
        "",
        """
        layout=[{'shape': 'disc', 'radius_m': 5, 'phones': 10},
                {'shape': 'disc', 'radius_m': 5, 'phones': 10, 'x_m': 200}]""");
    driver.clockOffsetsUs.putAll(Map.of(1, 1500L, 2, 90_000L, 10, 50_000L));
    for (int phone : new int[] {0, 1, 10}) {
      transmitAsHead(8.5, phone, 100);
    }
    assertThat(finishRun().getNumber("clock_error_p99_ms")).isCloseTo(1.5, within(0.01));
  }

  @Test
  void battery_drainsIdleAndDownloadCurrent() throws IOException {
    startRun("");
    harness.getTower().sendDownlink(0, 0, 0, new byte[2_000_000], true);
    Report report = finishRun();
    assertThat(report.getNumber("worst_battery_per_hour"))
        .isCloseTo((38 + 145 * 0.1) / 4400, within(1e-5));
    assertThat(report.json().at("/phone_counters/events").asLong()).isEqualTo(40);
  }

  @Test
  void emptyBattery_crashesPhone() throws IOException {
    startRun("", "phones.battery=0.00001");
    finishRun();
    assertThat(driver.lifecycleCalls).hasSize(20).allMatch(call -> call.startsWith("crash PHONE"));
    assertThat(readEvents(HistoryEvent.Offline.class))
        .extracting(HistoryEvent::timeUs)
        .containsOnly(5_000_000L);
  }

  @Test
  void progressiveCamera_emitsTenChunksAndStopsFourSecondsEarly() throws IOException {
    startRun("", "streams.0.size_factor=1");
    advanceTo(0.4);
    assertThat(driver.chunks)
        .extracting(chunk -> Layers.joinLayers(chunk.keyBytes(), chunk.dependentBytes()).length)
        .containsExactly(23_500, 8500);
    finishRun();
    assertThat(driver.chunks).hasSize(80);
    assertThat(driver.feedEndCount).isEqualTo(1);
    assertThat(readEvents(HistoryEvent.Captured.class))
        .hasSize(8)
        .allMatch(
            event ->
                event.renditions().get(0).byteCount() == 100_000
                    && event.timeUs() == (event.segment() + 1) * 2_000_000L);
  }

  @Test
  void shortSegments_shareOneKeyFramePerGroupInEveryRendition() throws IOException {
    startRun(
        "",
        "streams.0.size_factor=1",
        "streams.0.segment_ms=200",
        "streams.0.gop_ms=1000",
        "streams.0.renditions_mbps=[0.1]");
    finishRun();
    List<HistoryEvent.Captured> captures = readEvents(HistoryEvent.Captured.class);
    assertThat(captures)
        .hasSize(80)
        .allMatch(
            event ->
                event.keyFrame() == (event.segment() % 5 == 0)
                    && event.timeUs() == (event.segment() + 1) * 200_000L);
    assertThat(captures.get(5).renditions())
        .extracting(HistoryEvent.Rendition::byteCount)
        .containsExactly(7500 + 8500, 1875 + 2125);
    assertThat(captures.get(6).renditions())
        .extracting(HistoryEvent.Rendition::byteCount)
        .containsExactly(8500, 2400);
    assertThat(driver.chunks.subList(5, 7))
        .extracting(chunk -> chunk.keyBytes().length - Layers.ENTRY_HEADER_BYTES)
        .containsExactly(7500, 2400);
  }

  @ParameterizedTest
  @CsvSource({"8, 3400", "0.4, 2400", "0.02, 2400"})
  void keyLayerWithoutKeyFrame_isTwoPercentButAtLeastTheAudio(double mbps, int expectedBytes)
      throws IOException {
    startRun("", "streams.0.size_factor=1", "streams.0.segment_ms=200", "streams.0.mbps=" + mbps);
    advanceTo(0.4);
    assertThat(driver.chunks.get(1).keyBytes()).hasSize(Layers.ENTRY_HEADER_BYTES + expectedBytes);
  }

  @Test
  void wholeCamera_emitsOneChunkAtCaptureEnd() throws IOException {
    startRun("", "streams.0.ingest=whole", "streams.0.offset_s=0.5");
    advanceTo(2.499);
    assertThat(driver.chunks).isEmpty();
    advanceTo(2.5);
    assertThat(driver.chunks).singleElement().matches(LayerChunk::endOfSegment);
  }
}
