package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file ends without an error only if all its video and sound were saved. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CompletenessTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"mp4 -movflags faststart", "matroska", "mpegts", "flv", "vob -c:a mp2", "asf"})
  void failsAfterTheVideoOfATruncatedFile(String muxer) throws IOException {
    Path file = createFile(1, "-f " + muxer);
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length * 7 / 10 | 1));

    try (Camera camera =
        FfmpegCamera.open(new CameraInput(file.toString(), null, false), TestVideos.SMALL_FORMAT)) {
      assertThat(camera.readChunk()).isNotNull();
      assertThatThrownBy(() -> Recording.readSegments(camera.getFormat(), camera::readChunk, 9))
          .hasMessageEndingWith("is truncated");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "matroska -cluster_time_limit 100,is damaged",
    "avi -c:v mjpeg -c:a pcm_s16le,is damaged",
    "mp4,video that cannot be decoded"
  })
  void failsIfTheMiddleOfAFileIsOverwritten(String muxer, String expectedMessage)
      throws IOException {
    Path file = createFile(2, "-f " + muxer);
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, bytes.length * 4 / 10, bytes.length * 6 / 10, (byte) 0);

    assertThat(findLoss(Files.write(file, bytes))).contains(expectedMessage);
  }

  /** An interrupted download leaves such a file if its size was allocated first. */
  @ParameterizedTest
  @ValueSource(strings = {"matroska", "avi -c:v mjpeg -c:a pcm_s16le"})
  void failsIfTheEndOfAFileIsZeros(String muxer) throws IOException {
    Path file = createFile(2, "-f " + muxer);
    byte[] bytes = Files.readAllBytes(file);
    Arrays.fill(bytes, bytes.length * 6 / 10, bytes.length, (byte) 0);

    assertThat(findLoss(Files.write(file, bytes))).contains("is damaged");
  }

  @ParameterizedTest
  @CsvSource({"v,video", "a,sound"})
  void failsIfAFurtherTrackReplacesTheFirst(String type, String expectedContent)
      throws IOException {
    Path first = createFile(1, "-f mp4");
    Path file =
        TestVideos.createVideo(
            directory.resolve("tracks"),
            "-i %1$s -itsoffset 1 -i %1$s -map 0 -map 1:%2$s -c copy -f matroska"
                .formatted(first, type));

    assertThatThrownBy(() -> TestVideos.normaliseUpload(file))
        .isInstanceOf(InvalidVideoException.class)
        .hasMessageContaining(" s of " + expectedContent);
  }

  @Test
  void failsIfNoAudioTrackHasADecoder() throws IOException {
    Path file = createFile(1, "-c:a alac -f mov");
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    Files.writeString(file, text.replace("alac", "apac"), StandardCharsets.ISO_8859_1);

    assertThat(findLoss(file)).contains("sound that cannot be decoded");
    assertThat(
            findLoss(
                new CameraInput(
                    file.toString(),
                    null,
                    false,
                    false,
                    0,
                    AudioChannels.AUTOMATIC,
                    CameraInput.DEFAULT_STALL_TIMEOUT)))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "mp4,",
    "mp4 -movflags frag_keyframe+empty_moov,",
    "matroska,",
    "avi,",
    "flv,",
    "asf -c:a pcm_s16le,",
    "ogg -c:v libtheora -q:v 8 -c:a flac,",
    "mp4,mpegts",
    "matroska,mp4",
    "avi,matroska -live 1",
    "flv,vob -c:a mp2"
  })
  void publishesEachFileOfAConcatenation(String muxer, @Nullable String otherMuxer)
      throws IOException {
    byte[] second =
        Files.readAllBytes(createFile(1, "-f " + (otherMuxer == null ? muxer : otherMuxer)));
    Path file = Files.write(createFile(1, "-f " + muxer), second, StandardOpenOption.APPEND);

    Path output = TestVideos.saveRecording(directory, TestVideos.publishRecording(file.toString()));

    assertThat(NumberedVideo.readFrameIndexes(output))
        .containsSubsequence(IntStream.range(0, 60).mapToObj(index -> index % 30).toList());
    assertThat(NumberedVideo.describeTone(output)).matches("\\.?#{5}\\.{5,6}#{5}\\.+");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mp4", "avi"})
  void failsAfterAConcatenationAtAUrl(String muxer) throws IOException {
    Path file = createFile(1, "-f " + muxer);
    try (TestFileServer server = new TestFileServer(directory)) {
      assertThat(TestVideos.publishRecording(server.getUrl(file)).getDurationMs())
          .isBetween(1000, 1100);
      Files.write(file, Files.readAllBytes(file), StandardOpenOption.APPEND);

      assertThatThrownBy(() -> TestVideos.publishRecording(server.getUrl(file)))
          .hasMessageContaining("is a concatenation");
    }
  }

  /** The first track is a still picture, or a small video. */
  @ParameterizedTest
  @CsvSource({"s=320x180:d=0.03,mp4", "s=32x18:r=30:d=1,mp4", "s=320x180:d=0.03,matroska"})
  void publishesTheMainVideoTrackBehindAThumbnail(String thumbnail, String muxer)
      throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("tracks"),
            "-f lavfi -i color=%s -i %s -map 0 -map 1 -c copy -c:v:0 mjpeg -f %s"
                .formatted(thumbnail, createFile(1, "-f mp4"), muxer));

    try (TestFileServer server = new TestFileServer(directory)) {
      String location = muxer.equals("mp4") ? server.getUrl(file) : file.toString();
      for (Recording recording :
          List.of(TestVideos.normaliseUpload(file), TestVideos.publishRecording(location))) {
        assertThat(NumberedVideo.readFrameIndexes(TestVideos.saveRecording(directory, recording)))
            .containsSubsequence(IntStream.range(0, 30).boxed().toList());
      }
    }
  }

  /** Each has packets that rightly give no frame. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-r 240 -f mp4",
        "-vf fps=120,select=lt(mod(n\\,12)\\,4) -fps_mode vfr -f mp4",
        "-vf fps=240,select=lt(mod(n\\,24)\\,4) -fps_mode vfr -bf 3 -f matroska",
        "-map 0 -map 1 -map 0 -map 1 -f mp4",
        "-output_ts_offset -0.7 -f mov",
        "-intra-refresh 1 -g 15 -bsf:v noise=drop=lt(n\\,12) -f mpegts",
        "-intra-refresh 1 -g 10 -bf 3 -bsf:v noise=drop=lt(n\\,4) -f mpegts",
        "-bsf:v noise=drop=lt(n\\,12) -f mpegts"
      })
  void acceptsACompleteFile(String options) throws IOException {
    assertThat(findLoss(createFile(2, options))).isNull();
  }

  private Path createFile(int seconds, String options) throws IOException {
    return TestVideos.createVideo(
        directory.resolve("recording"), NumberedVideo.formatSource(seconds, 0) + options);
  }

  private static String findLoss(Path file) throws IOException {
    return findLoss(new CameraInput(file.toString(), null, false));
  }

  private static String findLoss(CameraInput input) throws IOException {
    try (Pipeline pipeline = new Pipeline(input.resolveInput(), TestVideos.SMALL_FORMAT)) {
      Recording.copySegments(pipeline::readChunk, Integer.MAX_VALUE, chunks -> {});
      return pipeline.findLoss();
    }
  }
}
