package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.Segment;
import org.gareplay.media.StreamFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CameraTest {
  private static final VideoFormat FORMAT = TestVideos.SMALL_FORMAT;

  @TempDir Path directory;

  @Test
  void loopsFileNoFasterThanRealTime() throws IOException {
    Path file =
        TestVideos.createVideo(directory.resolve("goal: 1 'x'.mp4"), "-f lavfi -i testsrc2=d=0.7");
    Camera.Opener opener =
        FfmpegCamera.prepareInput(new CameraInput(file.toString(), null, true), FORMAT);
    long startNs = System.nanoTime();
    try (Camera camera = opener.openCamera()) {
      assertThat(readSegment(camera).getDurationMs()).isEqualTo(2000);
      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThan(Duration.ofMillis(1999));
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
    CaptureChunk last = camera.readChunk();
    camera.close();
    for (CaptureChunk chunk = camera.readChunk(); chunk != null; chunk = camera.readChunk()) {
      last = chunk;
    }
    assertThat(last.isEndOfSegment()).isTrue();
  }

  @Test
  void uploadCameraEmitsSegmentBeforeInputEnds() throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("feed.webm"),
            "-f lavfi -i color=s=64x36:d=2.6 -f lavfi -i sine=d=2.6 -c:v libvpx -live 1");
    try (UploadCamera camera = UploadCamera.open(TestVideos.FEED_FORMAT)) {
      camera.writeInput(Files.readAllBytes(file));
      assertThat(readSegment(camera).getDurationMs()).isEqualTo(2000);
      camera.endInput();
      assertThat(readSegment(camera).getStartMs()).isEqualTo(2000);
      assertThat(camera.readChunk()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"25,200,25", "30000/1001,200,30", "50,100,50", "60,200,60", "25,100,50", "24,200,30"})
  void keepsStandardFrameRateInShortSegments(String sourceRate, int segmentMs, int expectedRate)
      throws IOException {
    StreamFormat stream = new StreamFormat(segmentMs, 1000, List.of(300));
    CameraInput input = new CameraInput("testsrc2=s=64x36:r=" + sourceRate, "lavfi", false);
    try (Camera camera = FfmpegCamera.open(input, new VideoFormat(64, 36, stream, 60))) {
      Recording recording = Recording.readSegments(stream, camera::readChunk, 1000 / segmentMs + 1);
      assertThat(recording.getWholeSegments().stream().filter(CaptureChunk::keyFrame)).hasSize(2);
      assertThat(readBrightnesses(recording.toMp4()))
          .hasSize(expectedRate * (1000 + segmentMs) / 1000);
    }
  }

  @Test
  void measuresFrameRateThatSourceDoesNotDeclare() throws IOException {
    CameraInput input =
        new CameraInput("color=s=64x36:r=1000,select=not(mod(n\\,40))", "lavfi", false);
    try (Camera camera = FfmpegCamera.open(input, FORMAT)) {
      Recording recording = Recording.readSegments(FORMAT.stream(), camera::readChunk, 1);
      assertThat(readBrightnesses(recording.toMp4())).hasSize(2 * 25);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,#.", "2,.#", "0,.."})
  void selectsAudioTrack(int track, String expectedSound) throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("tracks.mp4"),
            "-f lavfi -i color=s=64x36:d=1 -f lavfi -i sine=d=0.5 -f lavfi -i sine=d=0.5,adelay=500"
                + " -map 0 -map 1 -map 2");
    CameraInput input =
        new CameraInput(
            file.toString(), null, false, false, track, AudioChannels.FIRST_PAIR, Duration.ZERO);
    try (Camera camera = FfmpegCamera.open(input, FORMAT)) {
      Recording recording = Recording.readSegments(FORMAT.stream(), camera::readChunk, 1);
      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
          .isEqualTo(expectedSound);
    }
  }

  /** Channel N of the source has sound only in the Nth half second. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1|1,2|#.......",
        "2|1,2|##......",
        "8|1,2|##......",
        "8|5,7|....#.#.",
        "8|3|..#.....",
        "6|mix|###.##.."
      })
  void publishesOnlySelectedAudioChannels(int channelCount, String channels, String expectedSound)
      throws IOException {
    String expressions =
        IntStream.range(0, channelCount)
            .mapToObj(index -> "sin(3000*t)*not(floor(2*t)-" + index + ")/2")
            .collect(Collectors.joining("|"));
    Path file =
        TestVideos.createVideo(
            directory.resolve("channels.mov"),
            "-f lavfi -i color=s=64x36:d=4 -f lavfi -i aevalsrc=%s:d=4 -c:a pcm_s16le"
                .formatted(expressions));
    CameraInput input =
        new CameraInput(
            file.toString(),
            null,
            false,
            false,
            null,
            AudioChannels.parseChannels(channels),
            Duration.ZERO);
    try (Pipeline pipeline = new Pipeline(input.resolveInput(), FORMAT)) {
      Recording recording = Recording.readSegments(FORMAT.stream(), pipeline::readChunk, 100);
      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
          .isEqualTo(expectedSound);
    }
  }

  @ParameterizedTest
  @EnumSource
  void builtInLadderHasItsBitratesAndDecodesAcrossLoopBoundary(BuiltInCamera.View view)
      throws IOException {
    StreamFormat format = new StreamFormat(200, 2000, List.of(4000, 1600, 400));
    Recording recording = BuiltInCamera.createRecording(view, format, 90);
    for (int rendition = 0; rendition < 3; rendition++) {
      byte[] file = recording.toMp4(rendition);
      assertThat(8.0 * file.length / 18_000)
          .isCloseTo(format.renditionKbps().get(rendition), withinPercentage(5));
      assertThat(readBrightnesses(file)).hasSize(18 * 30);
    }
    assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
        .contains("####");
  }

  @Test
  void freezeRepeatsLastPictureUntilNextKeyFrame() throws IOException {
    Path source =
        TestVideos.createVideo(
            directory.resolve("fade.mp4"), "-f lavfi -i color=white:s=160x90:r=30:d=2,fade=d=2");
    VideoFormat format = new VideoFormat(160, 90, new StreamFormat(500, 1000, List.of(300)));
    List<LayerChunk> chunks = Transcoder.transcodeFile(source, format, 3).getWholeSegments(0);
    Segment first = parseSegment(chunks.get(0));
    // More skip frames than the 16 values of frame_num.
    Segment freeze = first.createFreeze(400);
    Segment secondFreeze = freeze.createFreeze(400);
    Segment next = parseSegment(chunks.get(2)).moveAfter(secondFreeze);
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    file.writeBytes(first.getInitBytes());
    List.of(first, freeze, secondFreeze, next)
        .forEach(part -> file.writeBytes(part.getMediaBytes()));
    byte[] brightnesses = readBrightnesses(file.toByteArray());
    assertThat(brightnesses).hasSize(15 + 20 + 15);
    assertThat(Arrays.copyOfRange(brightnesses, 15, 35)).containsOnly(brightnesses[14]);
    assertThat(brightnesses[14]).isNotIn(brightnesses[0], brightnesses[35]);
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
  void reportsMissingFile() {
    assertThatThrownBy(
            () ->
                FfmpegCamera.open(new CameraInput(directory + "/absent.mp4", null, false), FORMAT))
        .isInstanceOf(InvalidVideoException.class)
        .hasMessageContainingAll("absent.mp4", "No such file");
  }

  @Test
  void blamesOldFfmpegAndNotTheInput() throws IOException {
    Path program =
        Files.writeString(
            directory.resolve("ffmpeg"),
            "#!/bin/sh\necho 'ffmpeg version 5.0.1 Copyright'; echo 'libavformat    59. 16.100'\n");
    assertThat(program.toFile().setExecutable(true)).isTrue();
    assertThatThrownBy(() -> new FfmpegProcess(program.toString(), List.of()))
        .isInstanceOf(FfmpegMissingException.class)
        .hasMessageStartingWith("ffmpeg version 5.0.1 is too old; install ffmpeg 5.1");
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
      assertThatThrownBy(
              () -> process.checkExit(Input.ofFile("the input", true, List.of(), directory)))
          .hasMessageContaining("exceeded the timeout");
    }
  }

  private static Segment readSegment(Camera camera) throws IOException {
    List<LayerChunk> chunks = new ArrayList<>();
    do {
      chunks.add(camera.readChunk().renditions().get(0));
    } while (!chunks.get(chunks.size() - 1).endOfSegment());
    return parseSegment(Layers.mergeChunks(chunks));
  }

  /** Returns one value per decoded frame. */
  private byte[] readBrightnesses(byte[] mp4) throws IOException {
    return TestVideos.convertVideo(
        Files.write(directory.resolve("output.mp4"), mp4),
        "-an -fps_mode passthrough -enc_time_base 1:90000 -s 1x1 -pix_fmt gray -f rawvideo");
  }

  private static Segment parseSegment(LayerChunk segment) {
    return Segment.parse(Layers.joinLayers(segment.keyBytes(), segment.dependentBytes()));
  }
}
