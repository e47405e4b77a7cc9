package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Segment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CameraTest {
  private static final VideoFormat FORMAT = new VideoFormat(160, 90, 0.3);

  @TempDir Path directory;

  @Test
  void loopsFileNoFasterThanRealTime() throws IOException {
    Path file =
        TestVideos.createVideo(directory.resolve("goal: 1 'x'.mp4"), "-f lavfi -i testsrc2=d=0.7");
    try (Camera camera = FfmpegCamera.open(new CameraInput(file.toString(), null, true), FORMAT)) {
      long startNs = System.nanoTime();
      assertThat(readSegment(camera).getDurationMs()).isEqualTo(2000);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofMillis(1990));
    }
  }

  @Test
  void closesLastSegmentAtEndOfInput() throws IOException {
    try (Camera camera =
        FfmpegCamera.open(new CameraInput("testsrc2=r=30:d=0.5", "lavfi", false), FORMAT)) {
      assertThat(readSegment(camera).getDurationMs()).isEqualTo(500);
      assertThat(camera.readChunk()).isNull();
    }
  }

  @Test
  void closeEndsStreamWithoutError() throws IOException {
    Camera camera = FfmpegCamera.open(new CameraInput("testsrc2,realtime", "lavfi", false), FORMAT);
    LayerChunk last = camera.readChunk();
    camera.close();
    for (LayerChunk chunk = camera.readChunk(); chunk != null; chunk = camera.readChunk()) {
      last = chunk;
    }
    assertThat(last.endOfSegment()).isTrue();
  }

  @Test
  void uploadCameraEmitsSegmentBeforeInputEnds() throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("feed.webm"),
            "-f lavfi -i color=s=64x36:d=2.6 -f lavfi -i sine=d=2.6 -c:v libvpx -live 1");
    try (UploadCamera camera = UploadCamera.open()) {
      camera.writeInput(Files.readAllBytes(file));
      assertThat(readSegment(camera).getDurationMs()).isEqualTo(2000);
      camera.endInput();
      assertThat(readSegment(camera).getStartMs()).isEqualTo(2000);
      assertThat(camera.readChunk()).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource
  void builtInVideoDecodesAcrossLoopBoundary(BuiltInCamera.View view) throws IOException {
    Path file =
        Files.write(
            directory.resolve("match.mp4"), BuiltInCamera.createRecording(view, 1, 9).toMp4());
    byte[] pixels = TestVideos.convertVideo(file, "-an -s 1x1 -pix_fmt gray -f rawvideo");
    assertThat(pixels).hasSize(9 * VideoFormat.FRAMES_PER_SEGMENT);
  }

  @Test
  void rejectsTextFile() throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "not a video\n".repeat(500));
    assertThatThrownBy(
            () -> FfmpegCamera.open(new CameraInput(file.toString(), null, false), FORMAT))
        .isInstanceOf(InvalidVideoException.class)
        .hasMessageContaining("notes.txt");
  }

  @Test
  void reportsMissingFile() throws IOException {
    try (Camera camera =
        FfmpegCamera.open(new CameraInput(directory + "/absent.mp4", null, false), FORMAT)) {
      assertThatThrownBy(camera::readChunk)
          .isInstanceOf(InvalidVideoException.class)
          .hasMessageContainingAll("absent.mp4", "No such file");
    }
  }

  @Test
  void reportsMissingProgram() {
    assertThatThrownBy(() -> new FfmpegProcess(directory + "/ffmpeg", List.of()))
        .isInstanceOf(FfmpegMissingException.class)
        .hasMessageContaining("install ffmpeg");
  }

  @Test
  void killsProcessAtTimeout() throws IOException {
    try (FfmpegProcess process =
        new FfmpegProcess("ffprobe", List.of("pipe:0")).setTimeout(Duration.ofMillis(100))) {
      assertThatThrownBy(() -> process.checkExit("the input"))
          .hasMessageContaining("exceeded the timeout");
    }
  }

  private static Segment readSegment(Camera camera) throws IOException {
    List<LayerChunk> chunks = new ArrayList<>();
    do {
      chunks.add(camera.readChunk());
    } while (!chunks.get(chunks.size() - 1).endOfSegment());
    LayerChunk segment = Layers.mergeChunks(chunks);
    return Segment.parse(Layers.joinLayers(segment.keyBytes(), segment.dependentBytes()));
  }
}
