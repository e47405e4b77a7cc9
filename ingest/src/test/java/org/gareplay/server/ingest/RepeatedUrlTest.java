package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedUrlTest {
  @TempDir Path directory;

  @Test
  void loopsEveryFrameOfMpegTs() throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("goal.ts"), NumberedVideo.formatSource(2, 0) + "-bf 2");
    try (TestFileServer server = new TestFileServer(directory);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl(file), null, true), TestVideos.SMALL_FORMAT)) {
      for (int repetition = 0; repetition < 2; repetition++) {
        assertThat(NumberedVideo.readFrameIndexes(saveSegment(camera)))
            .isEqualTo(IntStream.range(0, 60).boxed().toList());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "slate.jpg,ranges,false",
    "slate.jpg,chunked,false",
    "slate.png,length,false",
    "slate.png,ranges,true"
  })
  void repeatsAPictureInWholeSegments(String name, String response, boolean loop)
      throws IOException {
    Path picture =
        TestVideos.createVideo(directory.resolve(name), "-f lavfi -i color=white -frames:v 1");
    try (TestFileServer files = new TestFileServer(directory);
        TestWebServer server =
            new TestWebServer(response.equals("chunked"), path -> Files.readAllBytes(picture))) {
      String url = response.equals("ranges") ? files.getUrl(picture) : server.getUrl(name);
      CameraInput input = new CameraInput(url, null, loop);
      try (Camera camera =
          loop
              ? FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)
              : FfmpegCamera.prepareBackup(input, TestVideos.SMALL_FORMAT).openCamera(0)) {
        Path segment = saveSegment(camera);

        assertThat(NumberedVideo.readFrameIndexes(segment)).hasSize(50);
        assertThat(TestVideos.readPixel(segment, 0.5, 0.5)[0]).isGreaterThan(200);
      }
    }
  }

  private Path saveSegment(Camera camera) throws IOException {
    return TestVideos.saveRecording(
        directory, Recording.readSegments(camera.getFormat(), camera::readChunk, 1));
  }
}
