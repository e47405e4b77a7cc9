package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The second of three segments has other tracks. One connection must keep all 6 s. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LiveHlsTest {
  private static final String CODEC_CHANGE = "-c:v mpeg2video -c:a ac3";

  /** The short duration makes the client reload the playlist soon. */
  private static final String SEGMENT_TAG = "#EXTINF:0.2,\n";

  @TempDir Path directory;

  /** The lines of each segment in the media playlist. */
  private final List<String> entries = new ArrayList<>();

  private String interruptedName = "";

  /** The index of the playlist's request that gets 503, or -1. */
  private int failedRequestIndex = -1;

  /** How many further requests for the last segment get 503. */
  private final AtomicInteger remainingFailureCount = new AtomicInteger();

  @ParameterizedTest
  @CsvSource({
    "-c:a ac3,''",
    "-streamid 1:0x201 -tables_version 1,''",
    "-mpegts_start_pid 400 -c:v mpeg2video,#EXT-X-DISCONTINUITY"
  })
  void followsAChangeInMpegTs(String change, String tag) throws IOException {
    for (int index = 0; index < 3; index++) {
      Files.write(directory.resolve(index + ".ts"), createTransportStream(index, change));
      entries.add(tag + "\n" + SEGMENT_TAG + index + ".ts\n");
    }

    checkPlaylist("live.m3u8");
  }

  @Test
  void followsAChangeInEncryptedSegments() throws Exception {
    byte[] key = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
    Files.write(directory.resolve("key"), key);
    for (int index = 0; index < 3; index++) {
      // The default initialisation vector is the sequence number.
      byte[] vector = ByteBuffer.allocate(16).putLong(8, index == 1 ? 0xab : index).array();
      Cipher cipher = Cipher.getInstance("AES/CBC/PKCS5Padding");
      cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(vector));
      Files.write(
          directory.resolve(index + ".ts"),
          cipher.doFinal(createTransportStream(index, CODEC_CHANGE)));
      entries.add(
          "#EXT-X-KEY:METHOD=AES-128,URI=\"key\"%s\n%s%d.ts\n"
              .formatted(index == 1 ? ",IV=0x" + "0".repeat(30) + "AB" : "", SEGMENT_TAG, index));
    }

    checkPlaylist("live.m3u8");
  }

  @Test
  void followsAChangeInByteRanges() throws IOException {
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:1\n");
    for (int index = 0; index < 3; index++) {
      byte[] segment = createTransportStream(index, CODEC_CHANGE);
      playlist.append(SEGMENT_TAG + "#EXT-X-BYTERANGE:" + segment.length + "\nall.ts\n");
      whole.write(segment);
    }
    Files.write(directory.resolve("all.ts"), whole.toByteArray());
    Path file = Files.writeString(directory.resolve("live.m3u8"), playlist);

    try (TestFileServer server = new TestFileServer(directory);
        Pipeline pipeline =
            new Pipeline(resolveInput(server.getUrl(file)), TestVideos.SMALL_FORMAT)) {
      Recording recording =
          Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 2);

      assertThat(NumberedVideo.readFrameIndexes(TestVideos.saveRecording(directory, recording)))
          .startsWith(IntStream.range(0, 120).boxed().toArray(Integer[]::new));
    }
  }

  @Test
  void followsAChangeInTheSelectedVariant() throws IOException {
    for (int index = 0; index < 3; index++) {
      Files.write(directory.resolve(index + ".ts"), createTransportStream(index, CODEC_CHANGE));
      entries.add(SEGMENT_TAG + index + ".ts\n");
    }
    TestVideos.createVideo(
        directory.resolve("small.m3u8"),
        "-f lavfi -i color=s=64x36:d=6 -output_ts_offset 1 -hls_flags omit_endlist"
            + TestVideos.H264);
    Files.writeString(
        directory.resolve("master.m3u8"),
        """
        #EXTM3U
        #EXT-X-STREAM-INF:BANDWIDTH=1000
        small.m3u8
        #EXT-X-STREAM-INF:BANDWIDTH=2000
        live.m3u8
        """);

    checkPlaylist("master.m3u8");
  }

  @Test
  void followsANewInitialisationSection() throws IOException {
    for (int index = 0; index < 3; index++) {
      createSegment(
          directory.resolve("part" + index + ".m3u8"),
          index,
          "-c:a ac3 -f hls -hls_time 9 -hls_segment_type fmp4 -hls_fmp4_init_filename %d.mp4"
                  .formatted(index)
              + (index == 1 ? " -c:v libx265 -x265-params log-level=0:bframes=0 -c:a eac3" : ""));
      entries.add(
          "#EXT-X-DISCONTINUITY\n#EXT-X-MAP:URI=\"%1$d.mp4\"\n%2$spart%1$d0.m4s\n"
              .formatted(index, SEGMENT_TAG));
    }

    checkPlaylist("live.m3u8");
  }

  @Test
  void requestsAnInterruptedSegmentAgain() throws IOException {
    for (int index = 0; index < 3; index++) {
      Files.write(directory.resolve(index + ".ts"), createTransportStream(index, ""));
      entries.add(SEGMENT_TAG + index + ".ts\n");
    }
    interruptedName = "1.ts";

    checkPlaylist("live.m3u8");
  }

  @ParameterizedTest
  @CsvSource({"5,0", "-1,3"})
  void repeatsARequestAfterAServerError(int playlistRequestIndex, int segmentFailureCount)
      throws IOException {
    for (int index = 0; index < 3; index++) {
      Files.write(directory.resolve(index + ".ts"), createTransportStream(index, ""));
      entries.add(SEGMENT_TAG + index + ".ts\n");
    }
    failedRequestIndex = playlistRequestIndex;
    remainingFailureCount.set(segmentFailureCount);

    checkPlaylist("live.m3u8");
  }

  @Test
  void countsAnUnavailableSegmentBeforeARestartOfTheTimestamps() throws IOException {
    Files.write(directory.resolve("0.ts"), createTransportStream(0, ""));
    Path file =
        Files.writeString(
            directory.resolve("live.m3u8"),
            """
            #EXTM3U
            #EXT-X-TARGETDURATION:2
            #EXTINF:2,
            0.ts
            #EXTINF:2,
            1.ts
            #EXT-X-DISCONTINUITY
            #EXTINF:2,
            0.ts
            """);

    checkSkippedSegment(file);
  }

  @Test
  void reconnectsIfTheMediaSequenceRestarts() throws IOException {
    byte[] segment = createTransportStream(0, "");
    AtomicInteger sequenceNumber = new AtomicInteger(100);
    TestWebServer.Content content =
        path ->
            path.endsWith(".ts")
                ? segment
                : "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%s\n%s0.ts\n"
                    .formatted(sequenceNumber, SEGMENT_TAG)
                    .getBytes(StandardCharsets.UTF_8);
    try (TestWebServer server = new TestWebServer(false, content);
        Pipeline pipeline =
            new Pipeline(resolveInput(server.getUrl("live.m3u8")), TestVideos.SMALL_FORMAT)) {
      assertThat(pipeline.readChunk()).isNotNull();
      sequenceNumber.set(0);

      assertThatThrownBy(
              () ->
                  Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 9))
          .hasMessageContaining("restarted its media sequence");
    }
  }

  @Test
  void countsAnUnavailableSegmentAsSkipped() throws IOException {
    StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:1\n");
    for (int index = 0; index < 3; index++) {
      Files.write(directory.resolve(index + ".ts"), createTransportStream(index, ""));
      playlist.append(SEGMENT_TAG + index + ".ts\n");
    }
    Files.delete(directory.resolve("1.ts"));

    checkSkippedSegment(Files.writeString(directory.resolve("live.m3u8"), playlist));
  }

  private void checkSkippedSegment(Path file) throws IOException {
    try (TestFileServer server = new TestFileServer(directory);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl(file), null, false), TestVideos.SMALL_FORMAT)) {
      Recording.readSegments(camera.getFormat(), camera::readChunk, 1);
      assertThat(camera.readChunk()).isNotNull();

      assertThat(camera.getSkippedMs()).isBetween(1950L, 2050L);
    }
  }

  private byte[] createTransportStream(int index, String change) throws IOException {
    String options = "-c:a mp2 -output_ts_offset 1 -f mpegts " + (index == 1 ? change : "");
    return Files.readAllBytes(createSegment(directory.resolve("segment"), index, options.strip()));
  }

  private static Path createSegment(Path file, int index, String options) throws IOException {
    return TestVideos.createVideo(
        file,
        NumberedVideo.formatSource(6, 0)
            + "-vf trim=%1$d:%2$d -af atrim=%1$d:%2$d -fps_mode passthrough %3$s"
                .formatted(2 * index, 2 * index + 2, options));
  }

  /** The playlist gains an entry at every second request, and ends after the last one. */
  private void checkPlaylist(String name) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    TestWebServer.Content content =
        path -> {
          if (path.equals("2.ts") && remainingFailureCount.getAndDecrement() > 0) {
            return null;
          }
          if (!path.equals("live.m3u8")) {
            return Files.readAllBytes(directory.resolve(path));
          }
          int requestIndex = requestCount.getAndIncrement();
          if (requestIndex == failedRequestIndex) {
            return null;
          }
          int count = 1 + requestIndex / 2;
          return ("#EXTM3U\n#EXT-X-TARGETDURATION:1\n"
                  + String.join("", entries.subList(0, Math.min(3, count)))
                  + (count > 3 ? "#EXT-X-ENDLIST\n" : ""))
              .getBytes(StandardCharsets.UTF_8);
        };
    try (TestWebServer server = new TestWebServer(false, content)) {
      Input input = resolveInput(server.getUrl(name));
      Input selected =
          name.startsWith("master") ? VariantSelector.selectVariant(input, false) : input;
      requestCount.set(0);
      server.interruptNextResponse(interruptedName);
      try (Pipeline pipeline = new Pipeline(selected, TestVideos.SMALL_FORMAT)) {
        Path result =
            TestVideos.saveRecording(
                directory,
                Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 9));

        // A muxer's start offset may differ between the segments, so a frame may be repeated.
        assertThat(NumberedVideo.readFrameIndexes(result))
            .isSorted()
            .hasSizeLessThan(184)
            .hasSameElementsAs(IntStream.range(0, 180).boxed().toList());
        assertThat(NumberedVideo.describeTone(result)).startsWith("#####.....".repeat(6));
      }
    }
  }

  private static Input resolveInput(String url) throws IOException {
    return new CameraInput(url, null, false).resolveInput();
  }
}
