package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A decoder that lacks memory proves nothing about its input. */
class HostErrorTest {
  @TempDir Path directory;

  /**
   * {@code -max_alloc} lets each picture fail. ffmpeg then exits with 0, unless it has no sound.
   */
  @ParameterizedTest
  @ValueSource(strings = {"-f null -", "-an -f null -"})
  void doesNotBlameTheInputForFailedAllocations(String outputOptions) throws IOException {
    Path video =
        TestVideos.createVideo(
            directory.resolve("video.mp4"),
            "-f lavfi -i color=s=1920x1080:d=0.2 -f lavfi -i sine=d=0.2 -c:v libx264");
    List<String> arguments =
        new ArrayList<>(List.of("-nostdin", "-max_alloc", "1500000", "-i", "file:" + video));
    arguments.addAll(List.of(outputOptions.split(" ")));

    try (FfmpegProcess process =
        new FfmpegProcess("ffmpeg", arguments, true, line -> {}, () -> {})) {
      assertThatThrownBy(() -> process.checkExit(Input.ofFile("input", false, List.of(), video)))
          .isInstanceOf(ProcessFailedException.class);
    }
  }

  @Test
  void ignoresMetadataAndTheErrorsOfAnInvalidPictureSize() {
    HostErrorDetector detector = new HostErrorDetector();

    detector.parseLine("[info]     title           : Cannot allocate memory");
    detector.parseLine("[h264 @ 0x1] [error] video_get_buffer: image parameters invalid");
    detector.parseLine("[h264 @ 0x1] [error] get_buffer() failed");

    assertThat(detector.hasHostError()).isFalse();
  }
}
