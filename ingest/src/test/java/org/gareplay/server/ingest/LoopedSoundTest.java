package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each of three repetitions of 2 s must have the frames and the sound of the first. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LoopedSoundTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "short.mp4|-af atrim=0:0.7|false|#####...............",
        "short.mp4|-af atrim=0:0.7|true|#####...............",
        "short.mkv|-af atrim=0:0.7 -c:a flac|false|#####...............",
        "late.mkv|-af atrim=1:1.6 -c:a flac|false|..........#####.....",
        "whole.mp4|-bf 2|false|#####.....#####....."
      })
  void repeatsSoundOfAnyDuration(String name, String options, boolean http, String expectedTone)
      throws IOException {
    Path file =
        TestVideos.createVideo(directory.resolve(name), NumberedVideo.formatSource(2, 0) + options);

    try (TestFileServer server = new TestFileServer(directory)) {
      checkRepetitions(http ? server.getUrl(file) : file.toString(), 0, expectedTone);
    }
  }

  /** The edit list hides the first second of the only group of pictures. */
  @ParameterizedTest
  @CsvSource({"copy,#####.....#####.....", "none,...................."})
  void repeatsWhatAnEditListShows(String audioCodec, String expectedTone) throws IOException {
    Path whole =
        TestVideos.createVideo(
            directory.resolve("whole.mp4"), NumberedVideo.formatSource(3, 0) + "-g 600");
    Path trimmed =
        TestVideos.createVideo(
            directory.resolve("trimmed.mp4"),
            "-ss 1 -i " + whole + " -c copy" + (audioCodec.equals("none") ? " -an" : ""));

    checkRepetitions(trimmed.toString(), 30, expectedTone);
  }

  private void checkRepetitions(String location, int firstFrameIndex, String expectedTone)
      throws IOException {
    Input input = new CameraInput(location, null, true).resolveInput().withRepetition(true);
    try (Pipeline pipeline = new Pipeline(input, TestVideos.SMALL_FORMAT)) {
      Path result =
          TestVideos.saveRecording(
              directory,
              Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 3));

      assertThat(NumberedVideo.describeTone(result)).isEqualTo(expectedTone.repeat(3));
      assertThat(NumberedVideo.readFrameIndexes(result))
          .containsExactlyElementsOf(
              IntStream.range(0, 180).map(index -> firstFrameIndex + index % 60).boxed().toList());
    }
  }
}
