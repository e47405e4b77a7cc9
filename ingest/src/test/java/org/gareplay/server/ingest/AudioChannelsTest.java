package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Channel N of each source has sound only in the Nth half second. The third is the centre. */
@Timeout(60)
class AudioChannelsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "5.1|mp4 -c:a aac|auto|###",
        "5.1(side)|mpegts -c:a ac3|auto|###",
        "5.1|mov -c:a pcm_s16le|auto|###",
        "5.0|matroska -c:a flac|auto|###",
        "7.1|mp4 -c:a aac|auto|###",
        "5.1|matroska -c:a pcm_s16le|auto|##.",
        "5.1|mpegts -c:a s302m -strict -2|auto|##.",
        "7.1|mov -c:a pcm_s16le|auto|##.",
        "5.1|mp4 -c:a aac|1,2|##.",
        "5.1|mp4 -c:a aac|3|..#"
      })
  void downmixesOnlyAFilesDeclaredSurroundByDefault(
      String layout, String muxer, String channels, String expectedSound) throws IOException {
    assertThat(describeSound(createFile(layout, muxer).toString(), channels))
        .startsWith(expectedSound);
  }

  @ParameterizedTest
  @CsvSource({"matroska -c:a ac3,###", "mpegts -c:a s302m -strict -2,##."})
  void downmixesOnlyTheDeclaredSurroundOfAUrl(String muxer, String expectedSound)
      throws IOException {
    byte[] file = Files.readAllBytes(createFile("5.1", muxer));
    try (TestWebServer server = new TestWebServer(true, name -> file)) {
      assertThat(describeSound(server.getUrl("match"), "auto")).isEqualTo(expectedSound);
    }
  }

  private Path createFile(String layout, String muxer) throws IOException {
    String expressions =
        IntStream.range(0, 4)
            .mapToObj(index -> "sin(3000*t)*not(floor(2*t)-" + index + ")/2")
            .collect(Collectors.joining("|"));
    return TestVideos.createVideo(
        directory.resolve("channels"),
        "-f lavfi -i color=s=64x36:d=1.5 -f lavfi -i aevalsrc=%s:c=%s:s=48000:d=1.5 -f %s"
            .formatted(expressions, layout, muxer));
  }

  private String describeSound(String location, String channels) throws IOException {
    CameraInput input =
        new CameraInput(
            location,
            null,
            false,
            false,
            null,
            AudioChannels.parseChannels(channels),
            Duration.ofSeconds(3));
    try (Camera camera = FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)) {
      Recording recording = Recording.readSegments(camera.getFormat(), camera::readChunk, 1);
      return TestVideos.describeSound(TestVideos.saveRecording(directory, recording));
    }
  }
}
