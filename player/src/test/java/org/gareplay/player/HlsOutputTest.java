package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.phone.Outcome;
import org.gareplay.protocol.record.Directory;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Camera pauses, in virtual time. */
class HlsOutputTest {
  private static final int SEGMENT_MS = 200;
  private static final int PLAYOUT_DELAY_MS = 2000;
  private static final Directory.Entry CAMERA =
      new Directory.Entry(1, "main", false, new StreamFormat(SEGMENT_MS, 2000, List.of(300)));

  @TempDir static Path directory;
  private static List<LayerChunk> segments;

  private long nowMs;
  private final LiveOutput live = new LiveOutput(0, () -> nowMs);
  private final HlsOutput hls = live.getHlsOutput();
  private final Playlist playlist = hls.openPlaylist();

  /** When each HLS segment was completed. */
  private final List<Long> growthTimesMs = new ArrayList<>();

  @BeforeAll
  static void encodeSegments() throws Exception {
    segments = TestMedia.encodeSegments(directory, 160, 3, SEGMENT_MS);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 11, 15, 19})
  void growsInRealTimeWithinOneAndAHalfTargetDurations(int segmentCount) {
    playSegments(0, segmentCount);
    advanceTime(60_000, /* polling= */ true);
    playSegments(20, 30);

    for (int index = 1; index < growthTimesMs.size(); index++) {
      assertThat(growthTimesMs.get(index) - growthTimesMs.get(index - 1)).isLessThanOrEqualTo(3000);
    }
    assertThat(playlist.getSnapshot().getLastPart().getEndMs()).isBetween(nowMs - 5000, nowMs);
    assertThat(HlsFormatter.formatLive(playlist.getSnapshot()))
        .containsSubsequence("2.000,paused main", ",full main")
        .doesNotContain("#EXT-X-DISCONTINUITY\n");
    assertThat(live.getPlaylist().getSnapshot().parts()).hasSize(segmentCount + 10);
  }

  @Test
  void keepsEverySegmentThatArrivesByItsDeadline() {
    playSegments(0, 18);
    advanceTime(PLAYOUT_DELAY_MS, /* polling= */ true);
    playSegments(18, 30);

    assertThat(listOutcomes()).hasSize(30).containsOnly("full");
  }

  @Test
  void omitsDependentFramesAfterAFiller() {
    playSegments(0, 15);
    advanceTime(5000, /* polling= */ true);
    playSegments(15, 20);
    assertThat(listOutcomes()).endsWith("paused");

    playSegments(20, 21);
    assertThat(listOutcomes()).endsWith("paused", "full");
  }

  @Test
  void addsNoFillerWithoutAPlayerOrAfterTheCameraIsStopped() {
    advanceTime(HlsFormatter.LISTED_DURATION_MS, /* polling= */ false);
    playSegments(0, 10);
    advanceTime(10_000, /* polling= */ false);
    assertThat(listOutcomes()).containsOnly("full");

    live.discardStream(CAMERA.name());
    advanceTime(10_000, /* polling= */ true);
    assertThat(listOutcomes()).isEmpty();
  }

  private List<String> listOutcomes() {
    return playlist.getSnapshot().parts().stream()
        .map(part -> part.delivery().formatOutcome())
        .toList();
  }

  private void playSegments(int first, int end) {
    for (int number = first; number < end; number++) {
      advanceTime(SEGMENT_MS, /* polling= */ false);
      byte[] bytes = ScriptedClient.joinChunk(segments.get(number));
      live.addOutcome(CAMERA, number, Outcome.FULL, bytes, PLAYOUT_DELAY_MS);
      recordGrowth();
    }
  }

  private void advanceTime(int durationMs, boolean polling) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs += HlsOutput.FILL_INTERVAL_MS;
      if (polling) {
        hls.openPlaylist();
      }
      hls.fillPause();
      recordGrowth();
    }
  }

  private void recordGrowth() {
    while (growthTimesMs.size() < playlist.getOpenSequence()) {
      growthTimesMs.add(nowMs);
    }
  }
}
