package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** ffmpeg discards the pictures that a filter or its MPEG-2 decoder holds at such a change. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-f mpegts",
        "-c:v mpeg2video -flags +ilme+ildct -f mpegts",
        "-c:v mpeg2video -bf 2 -f mpegts",
        "-c:v mpeg2video -c:a mp2 -f vob"
      })
  void keepsTheLastFrameBeforeAChangeOfSize(String options) throws IOException {
    assertThat(
            publishSplice(
                "-output_ts_offset 1 " + options, "-s 256x144 -output_ts_offset 2 " + options))
        .containsSubsequence(ALL_FRAMES);
  }

  @Test
  void keepsTheLastFrameOfMpeg2BeforeAChangeOfAspectRatio() throws IOException {
    assertThat(
            publishSplice(
                "-c:v mpeg2video -output_ts_offset 1 -f mpegts",
                "-c:v mpeg2video -aspect 4:3 -output_ts_offset 2 -f mpegts"))
        .containsSubsequence(28, 29, 0);
  }

  @Test
  void failsIfTheDecoderDiscardsTheLastFrameBeforeAChangeOfSize() {
    String options = "-c:v mpeg4 -bf 2 -f mpegts";

    assertThatThrownBy(
            () ->
                publishSplice(
                    "-output_ts_offset 1 " + options, "-s 256x144 -output_ts_offset 2 " + options))
        .hasMessageContaining("changes its picture size");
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
