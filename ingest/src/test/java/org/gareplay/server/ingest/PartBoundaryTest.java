package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The frames beside a splice of two MPEG streams of 30 frames each. */
@Timeout(60)
class PartBoundaryTest {
  private static final List<Integer> ALL_FRAMES =
      IntStream.range(0, 60).mapToObj(index -> index % 30).toList();

  @TempDir Path directory;

  @Test
  void keepsFramesWhoseTimestampsOverlapThoseOfAnotherTrack() throws IOException {
    assertThat(
            publishSplice(
                "-output_ts_offset 1 -f mpegts",
                "-output_ts_offset 1.93 -mpegts_start_pid 300 -f mpegts"))
        .containsSubsequence(ALL_FRAMES);
  }

  @Test
  void continuesIfTheTimestampsRestartWithAnotherAudioTrackAndSize() throws IOException {
    assertThat(publishSplice("-c:a ac3 -output_ts_offset 4 -f vob", "-c:a mp2 -s 256x144 -f vob"))
        .endsWith(IntStream.range(0, 30).boxed().toArray(Integer[]::new));
  }

  /** ffmpeg discards the picture that its deinterlacer holds when it rebuilds its filters. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void keepsTheLastFrameBeforeAChangeOfSize() throws IOException {
    assertThat(
            publishSplice(
                "-output_ts_offset 1 -f mpegts", "-s 256x144 -output_ts_offset 2 -f mpegts"))
        .containsSubsequence(ALL_FRAMES);
  }

  private List<Integer> publishSplice(String firstOptions, String secondOptions)
      throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("first"), NumberedVideo.formatSource(1, 0) + firstOptions);
    Path second =
        TestVideos.createVideo(
            directory.resolve("second"), NumberedVideo.formatSource(1, 0) + secondOptions);
    Files.write(file, Files.readAllBytes(second), StandardOpenOption.APPEND);
    return NumberedVideo.readFrameIndexes(
        TestVideos.saveRecording(directory, TestVideos.publishRecording(file.toString())));
  }
}
