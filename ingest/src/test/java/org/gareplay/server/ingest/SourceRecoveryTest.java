package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A camera that stalls fails these tests by their timeout. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SourceRecoveryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "flv -flvflags no_duration_filesize,true",
    "flv -t 100,true",
    "mp4 -movflags empty_moov -frag_duration 200k,true",
    "mp4 -movflags empty_moov -frag_duration 1M,true",
    "mp4 -movflags faststart,false"
  })
  void endsOnlyAtTheEndOfARecording(String muxer, boolean live) throws IOException {
    byte[] stream =
        muxer.endsWith("faststart")
            ? createStream(2, "-f " + muxer)
            : TestVideos.convertVideo(
                Files.write(directory.resolve("source"), createStream(2, "-f mp4")),
                "-c copy -f " + muxer);
    try (TestWebServer server = new TestWebServer(true, name -> stream);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("camera"), null, false), TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 3).getDurationMs() > 3000).as("reconnected").isEqualTo(live);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"h264", "mpegts"})
  void loopsAFileWithoutAnIndex(String format) throws IOException {
    Path file =
        Files.write(
            directory.resolve("slate." + format), createStream(2, "-g 250 -bf 2 -f " + format));
    try (Camera camera =
        FfmpegCamera.open(new CameraInput(file.toString(), null, true), TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 3).getDurationMs()).isGreaterThanOrEqualTo(4000);
    }
  }

  @Test
  void publishesVideoWhoseAudioHasNoDecoder() throws IOException {
    try (TestSender sender = new TestSender(createUndecodableAudio(""));
        Camera camera = sender.openCamera()) {
      sender.endConnection();
      assertThat(readSegments(camera, 1).getDurationMs()).isEqualTo(2000);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0,-vf trim=0:1 -f mp4",
    "8,-f mpegts",
    "8,-c:a mp2 -f mpegts",
    "8,-c:a ac3 -f mpegts"
  })
  void keepsAllSoundOfAnUpload(int audioStartSeconds, String options) throws IOException {
    Path upload =
        TestVideos.createVideo(
            directory.resolve("upload"),
            NumberedVideo.formatSource(10, audioStartSeconds) + options);
    assertThat(
            NumberedVideo.describeTone(
                TestVideos.saveRecording(directory, TestVideos.normaliseUpload(upload))))
        .isEqualTo(
            ".".repeat(10 * audioStartSeconds) + "#####.....".repeat(10 - audioStartSeconds));
  }

  @ParameterizedTest
  @CsvSource({"2,1", "1,3"})
  void publishesVideoThatLacksTheSelectedAudio(int track, String channels) throws IOException {
    byte[] stream = createStream(3, "-f mpegts");
    try (TestWebServer server = new TestWebServer(true, name -> stream);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(
                    server.getUrl("camera"),
                    null,
                    false,
                    false,
                    track,
                    AudioChannels.parseChannels(channels),
                    Duration.ofHours(1)),
                TestVideos.SMALL_FORMAT)) {
      Recording recording;
      do {
        recording = readSegments(camera, 1);
      } while (recording.getDurationMs() < 2000);
      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
          .isEqualTo("....");
    }
  }

  @ParameterizedTest
  @CsvSource({"13,DURATION", "14,13/TB"})
  void keepsTheStillPictureOfASilentUpload(int resumeSeconds, String stillDuration)
      throws IOException {
    createStream(14, "-vf select='lt(t,1)+gte(t," + resumeSeconds + ")' -fps_mode vfr -an -f mp4");
    Path upload =
        TestVideos.createVideo(
            directory.resolve("upload.mp4"),
            "-i %s -c copy -bsf:v setts=duration=if(eq(N\\,29)\\,%s\\,DURATION)"
                .formatted(directory.resolve("stream"), stillDuration));
    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isBetween(13_900, 14_100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-f mpegts", "-vf fps=25 -c:v mjpeg -pix_fmt yuvj420p -f mjpeg"})
  void endsWithARecordingThatHasASizeButNoDuration(String options) throws IOException {
    byte[] file = createStream(2, options);
    try (TestWebServer server = new TestWebServer(false, name -> file);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("goal.ts"), null, false), TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 3).getDurationMs()).isEqualTo(2000);
    }
  }

  @Test
  void publishesDespiteAPrivateDataTrack() throws IOException {
    try (TestSender sender =
            new TestSender(
                Files.readAllBytes(
                    TestVideos.createVideo(
                        directory.resolve("data.ts"),
                        "-f lavfi -i anullsrc=r=5000:cl=mono:n=200:d=4 "
                            + NumberedVideo.formatSource(4, 0)
                            + "-map 1 -map 2 -map 0 -c:a:1 pcm_u8 -pes_payload_size 0")));
        Camera camera = sender.openCamera()) {
      assertThat(
              TestVideos.describeSound(
                  TestVideos.saveRecording(directory, readSegments(camera, 1))))
          .isEqualTo("#.#.");
    }
  }

  @Test
  void publishesTheLargestVariantOfAPlaylist() throws IOException {
    createStream(2, "-vf scale=64:36,lut=y=16 -f mpegts");
    Files.move(directory.resolve("stream"), directory.resolve("small.ts"));
    createStream(2, "-vf lut=y=235 -f mpegts");
    Files.move(directory.resolve("stream"), directory.resolve("large.ts"));
    StringBuilder master = new StringBuilder("#EXTM3U\n");
    for (String variant : List.of("small", "large")) {
      master.append("#EXT-X-STREAM-INF:BANDWIDTH=100000\n").append(variant).append(".m3u8\n");
      Files.writeString(
          directory.resolve(variant + ".m3u8"),
          "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n" + variant + ".ts\n#EXT-X-ENDLIST\n");
    }
    Files.writeString(directory.resolve("master.m3u8"), master);
    checkWhiteVariant("master.m3u8", "#.#.");
  }

  /** Only the variant with the full HD picture is white, and only its own sound is audible. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mpegts|v:0,agroup:x v:1,agroup:y v:2,agroup:x a:0,agroup:x a:1,agroup:y",
        "fmp4|a:0,agroup:x a:1,agroup:y v:2,agroup:x v:0,agroup:x v:1,agroup:y"
      })
  void publishesTheVariantUpToFullHdWithItsAudioGroup(String segmentType, String variants)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            FfmpegProcess.formatArguments(
                "-f lavfi -i color=s=64x36:r=5:d=2 -f lavfi -i color=white:s=1920x1080:r=5:d=2"
                    + " -f lavfi -i color=s=2560x1440:r=5:d=2 -f lavfi -i anullsrc=d=2"
                    + " -f lavfi -i sine=d=2 -map 0 -map 1 -map 2 -map 3 -map 4%s-f hls"
                    + " -hls_segment_type %s -master_pl_name master.m3u8 -var_stream_map",
                TestVideos.H264, segmentType));
    arguments.addAll(List.of(variants, directory.resolve("variant%v.m3u8").toString()));
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", arguments)) {
      assertThat(process.awaitFailure()).isNull();
    }

    checkWhiteVariant("master.m3u8", "####");
  }

  @Test
  void publishesTheLargestRepresentationOfDash() throws IOException {
    TestVideos.createVideo(
        directory.resolve("manifest.mpd"),
        "-f lavfi -i color=s=64x36:d=2 -f lavfi -i color=white:s=160x90:d=2 -f lavfi -i sine=d=2"
            + " -map 0 -map 1 -map 2"
            + TestVideos.H264);

    checkWhiteVariant("manifest.mpd", "####");
  }

  private void checkWhiteVariant(String playlistName, String expectedSound) throws IOException {
    try (TestWebServer server =
            new TestWebServer(false, name -> Files.readAllBytes(directory.resolve(name)));
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl(playlistName + "?token=1"), null, false),
                TestVideos.SMALL_FORMAT)) {
      Path result = TestVideos.saveRecording(directory, readSegments(camera, 1));

      assertThat(TestVideos.readPixel(result, 0.5, 0.5)[0]).isGreaterThan(200);
      assertThat(TestVideos.describeSound(result)).isEqualTo(expectedSound);
    }
  }

  @Test
  void repeatsAPictureWhoseNameLooksLikeASequence() throws IOException {
    Path picture =
        Files.move(
            TestVideos.createVideo(
                directory.resolve("slate.png"), "-f lavfi -i color=white -frames:v 1"),
            directory.resolve("100%done.png"));

    try (Camera camera =
        FfmpegCamera.open(
            new CameraInput(picture.toString(), null, true), TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 1).getDurationMs()).isEqualTo(2000);
    }
  }

  @ParameterizedTest
  @CsvSource({"libx264,false", "mpeg2video,false", "libx264,true"})
  void followsAChangeOfAspectRatio(String codec, boolean file) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    String muxer = " -f mpegts -c:v " + codec;
    stream.write(createStream(1, muxer));
    stream.write(createStream(5, "-vf lut=y=255,setdar=4/3 -output_ts_offset 1" + muxer));
    Path path = Files.write(directory.resolve("stream"), stream.toByteArray());
    try (TestSender sender = new TestSender(stream.toByteArray());
        Camera camera =
            file
                ? FfmpegCamera.open(
                    new CameraInput(path.toString(), null, false), TestVideos.SMALL_FORMAT)
                : sender.openCamera()) {
      readSegments(camera, 1);
      Path narrow = TestVideos.saveRecording(directory, readSegments(camera, 1));

      assertThat(TestVideos.readPixel(narrow, 0.05, 0.5)[0]).isLessThan(20);
      assertThat(TestVideos.readPixel(narrow, 0.2, 0.5)[0]).isGreaterThan(200);
    }
  }

  @Test
  void acceptsAFileWhoseAudioPausesAfterNewTables() throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(createStream(6, "-f mpegts"));
    stream.write(createStream(5, "-af atrim=3 -output_ts_offset 6 -tables_version 1 -f mpegts"));
    Path file = Files.write(directory.resolve("stream"), stream.toByteArray());

    assertThat(TestVideos.normaliseUpload(file).getDurationMs()).isBetween(10_900, 11_200);
  }

  @Test
  void acceptsAFileWithAnUnusedVideoTrack() throws IOException {
    byte[] stream = createStream(6, "-map 0 -map 1 -map 0 -f mpegts");
    ByteArrayOutputStream filtered = new ByteArrayOutputStream();
    for (int offset = 0; offset < stream.length; offset += 188) {
      int pid = (stream[offset + 1] & 0x1f) << 8 | (stream[offset + 2] & 0xff);
      filtered.write(stream, offset, pid == 0x102 ? 0 : 188);
    }
    Path file = Files.write(directory.resolve("stream"), filtered.toByteArray());

    assertThat(TestVideos.normaliseUpload(file).getDurationMs()).isBetween(5900, 6200);
  }

  @Test
  void keepsTheLastPictureBesideAChapterTrack() throws IOException {
    Path chapters =
        Files.writeString(
            directory.resolve("chapters"),
            ";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1\nSTART=0\nEND=9\ntitle=a\n");
    Path upload =
        TestVideos.createVideo(
            directory.resolve("upload.mp4"),
            "-f lavfi -i testsrc=s=160x90:r=1/3:d=9 -i %s -map_chapters 1 ".formatted(chapters)
                + TestVideos.H264);

    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isGreaterThan(8900);
  }

  @Test
  void keepsASenderWithAnIdleDataTrack() throws Exception {
    byte[] stream = createStream(3, "-af atrim=2.9 -c:a mp2 -mpegts_m2ts_mode 1 -f mpegts");
    int port = LiveSourceTest.findFreePort();
    try (Pipeline pipeline =
        new Pipeline(
            new CameraInput("tcp://127.0.0.1:" + port + "?listen=1", null, false).resolveInput(),
            TestVideos.SMALL_FORMAT)) {
      TransportTest.awaitBinding("tcp", port);
      try (Socket sender = new Socket(InetAddress.getLoopbackAddress(), port)) {
        sender.getOutputStream().write(stream);

        assertThat(pipeline.readChunk()).isNotNull();
      }
    }
  }

  @Test
  void ignoresTheDurationOfATimecodeTrack() throws IOException {
    createStream(8, "-timecode 10:00:00:00 -f mov");
    Path upload =
        TestVideos.createVideo(
            directory.resolve("upload.mov"),
            "-i %s -map 0 -c copy -t 2".formatted(directory.resolve("stream")));

    assertThat(TestVideos.normaliseUpload(upload).getDurationMs()).isBetween(1900, 2200);
  }

  /** Segment n exists from n s after the start, which was 9 s before the first request. */
  @Test
  void staysBehindTheEndOfLiveDashWithoutATimeline() throws IOException {
    Path manifest =
        TestVideos.createVideo(
            directory.resolve("live.mpd"),
            NumberedVideo.formatSource(60, 0) + "-an -seg_duration 1 -use_timeline 0");
    Instant start = Instant.now().minusSeconds(9).truncatedTo(ChronoUnit.SECONDS);
    byte[] liveManifest =
        Files.readString(manifest)
            .replaceFirst(
                "type=\"static\"\\s+mediaPresentationDuration=\"[^\"]+\"",
                "type='dynamic' timeShiftBufferDepth='PT8S' suggestedPresentationDelay='PT4S' availabilityStartTime='%s'"
                    .formatted(start))
            .getBytes(StandardCharsets.UTF_8);
    try (TestWebServer server =
            new TestWebServer(
                false,
                name ->
                    name.endsWith(".mpd")
                        ? liveManifest
                        : name.startsWith("chunk")
                                && start
                                    .plusSeconds(Integer.parseInt(name.replaceAll(".*-|\\..*", "")))
                                    .isAfter(Instant.now())
                            ? null
                            : Files.readAllBytes(directory.resolve(name)));
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("live.mpd"), null, false), TestVideos.SMALL_FORMAT)) {
      List<Integer> frames =
          NumberedVideo.readFrameIndexes(
              TestVideos.saveRecording(directory, readSegments(camera, 4)));

      assertThat(frames).isSorted().hasSizeGreaterThan(180);
      // A connection that has overtaken the source is silent for 20 s.
      assertThat(frames.get(frames.size() - 1) - frames.get(0) - frames.size()).isLessThan(300);
    }
  }

  @Test
  void reconnectsAfterItsEncoderDies() throws IOException {
    VideoFormat format = new VideoFormat(162, 92, TestVideos.SMALL_FORMAT.stream());
    try (TestSender sender = new TestSender(createStream(3, "-f flv"));
        Camera camera = FfmpegCamera.open(new CameraInput(sender.getUrl(), null, false), format)) {
      readSegments(camera, 1);
      ProcessHandle encoder =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains("-s 162x92"))
              .findFirst()
              .orElseThrow();
      assertThat(encoder.destroyForcibly()).isTrue();
      sender.endConnection();
      assertThat(readSegments(camera, 2).segments()).hasSize(2);
    }
  }

  /** At ffmpeg's assumed 25 frames per second, no picture of this camera would be repeated. */
  @Test
  void measuresTheFrameRateOfMjpeg() throws Exception {
    String sender =
        "-re "
            + NumberedVideo.formatSource(50, 0)
            + "-an -vf fps=10 -c:v mjpeg -pix_fmt yuvj420p -threads 1 -f mpjpeg -listen 1 %s";
    String url = "tcp://127.0.0.1:" + LiveSourceTest.findFreePort();
    FfmpegProcess process = new FfmpegProcess("ffmpeg", FfmpegProcess.formatArguments(sender, url));
    try (process;
        Camera camera =
            FfmpegCamera.open(new CameraInput(url, null, false), TestVideos.SMALL_FORMAT)) {
      List<Integer> indexes =
          NumberedVideo.readFrameIndexes(
              TestVideos.saveRecording(directory, readSegments(camera, 2)));
      assertThat(Set.copyOf(indexes).size()).isLessThan(indexes.size() * 3 / 4);
    }
  }

  @Test
  void publishesTheSelectedAudioOnceTheSourceHasIt() throws IOException {
    byte[] oneTrack = createStream(3, "-f mpegts");
    byte[] twoTracks = createStream(30, "-map 0 -map 1 -map 1 -f mpegts");
    AtomicInteger requestCount = new AtomicInteger();
    try (TestWebServer server =
            new TestWebServer(
                true, name -> requestCount.getAndIncrement() == 0 ? oneTrack : twoTracks);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(
                    server.getUrl("camera"),
                    null,
                    false,
                    false,
                    2,
                    AudioChannels.FIRST_PAIR,
                    Duration.ofHours(1)),
                TestVideos.SMALL_FORMAT)) {
      assertThat(
              TestVideos.describeSound(
                  TestVideos.saveRecording(directory, readSegments(camera, 8))))
          .contains("#");
    }
  }

  @ParameterizedTest
  @CsvSource({"mpeg,1", ",1"})
  void findsTheAudioOfSlowMpegPs(@Nullable String format, int expectedRequestCount)
      throws IOException {
    byte[] stream = createStream(30, "-c:a mp2 -f mpeg");
    AtomicInteger requestCount = new AtomicInteger();
    try (TestWebServer server =
            new TestWebServer(
                true,
                name -> {
                  requestCount.incrementAndGet();
                  return stream;
                });
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("camera"), format, false), TestVideos.SMALL_FORMAT)) {
      Path result = TestVideos.saveRecording(directory, readSegments(camera, 3));

      assertThat(NumberedVideo.describeTone(result)).contains("#####.....".repeat(3));
      assertThat(requestCount).hasValue(expectedRequestCount);
    }
  }

  /** MPEG-TS declares these tracks without their codec, and their first packets are late. */
  @ParameterizedTest
  @CsvSource({"1,-mpegts_flags latm", "4,-mpegts_flags latm", "1,-c:a mp2 -mpegts_m2ts_mode 1"})
  void findsAudioWhoseCodecTheTablesOmit(int startSeconds, String options) throws IOException {
    byte[] stream = createStream(8, "-af atrim=%d %s -f mpegts".formatted(startSeconds, options));
    try (TestWebServer server = new TestWebServer(true, name -> stream);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("camera"), null, false), TestVideos.SMALL_FORMAT)) {
      Path result = TestVideos.saveRecording(directory, readSegments(camera, 4));

      assertThat(NumberedVideo.describeTone(result)).contains("#####.....".repeat(3));
    }
  }

  @Test
  void findsPrivateAudioThatStartsAfterTheLongerProbe() throws IOException {
    findsAudioWhoseCodecTheTablesOmit(4, "-c:a mp2 -mpegts_m2ts_mode 1");
  }

  @Test
  void findsTheAudioOfAnotherSenderAfterLatm() throws IOException {
    byte[] latm = createStream(2, "-af atrim=1 -mpegts_flags latm -f mpegts");
    byte[] adts = createStream(6, "-f mpegts");
    AtomicInteger requestCount = new AtomicInteger();
    try (TestWebServer server =
            new TestWebServer(true, name -> requestCount.incrementAndGet() == 1 ? latm : adts);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("camera"), null, false), TestVideos.SMALL_FORMAT)) {
      Path result = TestVideos.saveRecording(directory, readSegments(camera, 6));

      assertThat(NumberedVideo.describeTone(result)).contains("#####.....".repeat(3));
    }
  }

  /** The sender is silent after the first fragment that lacks its sound. */
  @Test
  @ExpectedToFail("Absent sound cannot be told from sound that the network delays")
  void publishesAFragmentWhoseSeparateSoundIsAbsent() throws IOException {
    byte[] stream =
        createStream(
            5,
            "-af atrim=0:3.9 -movflags empty_moov+frag_keyframe+separate_moof+skip_trailer -f mp4");
    try (TestSender sender = new TestSender(stream);
        Pipeline pipeline =
            new Pipeline(
                new CameraInput(sender.getUrl(), null, false).resolveInput(),
                TestVideos.SMALL_FORMAT)) {
      for (int durationMs = 0; durationMs < 4400; ) {
        durationMs += Objects.requireNonNull(pipeline.readChunk()).getDurationMs();
      }

      assertThat(pipeline.getDecoder().hasEnded()).isFalse();
    }
  }

  /** The pause is the cause under test: it exceeds the stall timeout and the first fragment. */
  @Test
  void waitsForTheNextLongFragmentOverTcp() throws Exception {
    byte[] stream =
        createStream(4, "-g 999 -force_key_frames 0.4 -movflags empty_moov+frag_keyframe -f mp4");
    int offset = new String(stream, StandardCharsets.ISO_8859_1).lastIndexOf("moof") - 4;
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Pipeline pipeline =
            new Pipeline(
                new CameraInput(
                        "tcp://127.0.0.1:" + server.getLocalPort(),
                        null,
                        false,
                        false,
                        null,
                        AudioChannels.FIRST_PAIR,
                        Duration.ofMillis(200))
                    .resolveInput(),
                TestVideos.SMALL_FORMAT)) {
      try (Socket sender = server.accept()) {
        sender.getOutputStream().write(stream, 0, offset);
        assertThat(pipeline.peekChunk()).isNotNull();
        Pacer.sleepUntil(System.nanoTime() + 1_500_000_000L);
        sender.getOutputStream().write(stream, offset, stream.length - offset);
      }

      assertThat(
              Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 2)
                  .getDurationMs())
          .isEqualTo(4000);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,1", "1,3"})
  void keepsBothASenderWithoutTheSelectedAudioAndTheNextOne(int track, String channels)
      throws Exception {
    int port = LiveSourceTest.findFreePort();
    List<byte[]> streams =
        List.of(
            createStream(2, "-f mpegts"),
            createStream(2, "-map 0 -map 1 -map 1 -filter:a pan=4.0|c0=c0|c2=c0 -f mpegts"));
    try (Camera camera =
        FfmpegCamera.open(
            new CameraInput(
                "tcp://127.0.0.1:" + port,
                null,
                false,
                true,
                track,
                AudioChannels.parseChannels(channels),
                Duration.ofHours(1)),
            TestVideos.SMALL_FORMAT)) {
      FutureTask<Recording> recording = new FutureTask<>(() -> readSegments(camera, 2));
      new Thread(recording).start();
      for (byte[] stream : streams) {
        try (Socket sender = TestSender.connectWhenListening(port)) {
          sender.getOutputStream().write(stream);
          sender.shutdownOutput();
          assertThat(sender.getInputStream().read()).isNegative();
        }
      }

      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording.get())))
          .isEqualTo("....#.#.");
    }
  }

  @Test
  void keepsBothASenderWithUndecodableAudioAndTheNextOne() throws Exception {
    int port = LiveSourceTest.findFreePort();
    byte[] undecodable = createUndecodableAudio("");
    byte[] decodable = createStream(4, "-f mpegts");
    try (Camera camera = LiveSourceTest.openListener("tcp://127.0.0.1:" + port)) {
      FutureTask<Recording> recording = new FutureTask<>(() -> readSegments(camera, 4));
      new Thread(recording).start();
      for (byte[] stream : List.of(undecodable, decodable)) {
        try (Socket sender = TestSender.connectWhenListening(port)) {
          sender.getOutputStream().write(stream);
          sender.shutdownOutput();
          assertThat(sender.getInputStream().read()).isNegative();
        }
      }

      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording.get())))
          .isEqualTo("......#.#.#.#.");
    }
  }

  @Test
  void publishesNoOtherTrackInsteadOfUndecodableAudio() throws IOException {
    try (TestSender sender =
            new TestSender(createUndecodableAudio("-map 0 -map 1 -map 1 -c:a:1 mp2"));
        Camera camera = sender.openCamera()) {
      sender.endConnection();

      assertThat(
              TestVideos.describeSound(
                  TestVideos.saveRecording(directory, readSegments(camera, 1))))
          .isEqualTo("....");
    }
  }

  @Test
  void endsWithARecordingWhoseAudioTrackIsSelected() throws IOException {
    byte[] file = createStream(2, "-f mpegts");
    try (TestWebServer server = new TestWebServer(false, name -> file);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(
                    server.getUrl("goal.ts"),
                    null,
                    false,
                    false,
                    1,
                    AudioChannels.FIRST_PAIR,
                    CameraInput.DEFAULT_STALL_TIMEOUT),
                TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 2).getDurationMs()).isEqualTo(2000);
    }
  }

  @ParameterizedTest
  @CsvSource({"mp4 -movflags faststart,true", "mpegts,true", "matroska,false"})
  void resumesAnInterruptedDownloadOrFails(String muxer, boolean resumable) throws IOException {
    byte[] file = createStream(2, "-f " + muxer);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String range = exchange.getRequestHeaders().getFirst("Range");
          int offset = resumable ? Integer.parseInt(range.replaceAll("\\D", "")) : 0;
          if (resumable) {
            exchange
                .getResponseHeaders()
                .add(
                    "Content-Range",
                    "bytes %s-%s/%s".formatted(offset, file.length - 1, file.length));
          }
          try (exchange) {
            exchange.sendResponseHeaders(resumable ? 206 : 200, file.length - offset);
            int end = offset < file.length * 3 / 4 ? file.length * 3 / 4 : file.length;
            exchange.getResponseBody().write(file, offset, end - offset);
            exchange.getResponseBody().flush();
          }
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/goal";
    try (Camera camera =
        FfmpegCamera.open(new CameraInput(url, null, false), TestVideos.SMALL_FORMAT)) {
      if (resumable) {
        assertThat(readSegments(camera, 3).getDurationMs()).isEqualTo(2000);
      } else {
        assertThatThrownBy(() -> readSegments(camera, 3)).hasMessageContaining("ended prematurely");
      }
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mpegts", "mp4 -movflags empty_moov -frag_duration 200k"})
  void reconnectsToALiveSourceWithAPlaceholderLength(String muxer) throws IOException {
    byte[] stream = createStream(2, "-f " + muxer);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, Integer.MAX_VALUE);
            exchange.getResponseBody().write(stream);
            exchange.getResponseBody().flush();
          }
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/camera";
    try (Camera camera =
        FfmpegCamera.open(new CameraInput(url, null, false), TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 3).getDurationMs()).isGreaterThan(3000);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void opensAPictureWhoseUrlHasAQuery() throws IOException {
    Path picture =
        TestVideos.createVideo(directory.resolve("slate.jpg"), "-f lavfi -i color -frames:v 1");
    try (TestWebServer server = new TestWebServer(false, name -> Files.readAllBytes(picture));
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("get?file=slate.jpg"), null, false),
                TestVideos.SMALL_FORMAT)) {
      assertThat(camera.readChunk()).isNotNull();
    }
  }

  @Test
  void endsWithARecordingThatStartsBetweenKeyFrames() throws IOException {
    byte[] stream = createStream(3, "-f mpegts");
    byte[] file = Arrays.copyOfRange(stream, 20 * 188, stream.length);
    try (TestWebServer server = new TestWebServer(false, name -> file);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("goal.ts"), null, false), TestVideos.SMALL_FORMAT)) {
      Path result = TestVideos.saveRecording(directory, readSegments(camera, 3));

      // The first picture lasts through the sound that precedes it.
      assertThat(NumberedVideo.readFrameIndexes(result))
          .hasSizeLessThan(90)
          .endsWith(IntStream.range(30, 90).boxed().toArray(Integer[]::new));
    }
  }

  private byte[] createUndecodableAudio(String options) throws IOException {
    return new String(createStream(3, options + " -f matroska"), StandardCharsets.ISO_8859_1)
        .replace("A_AAC", "A_XYZ")
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  private byte[] createStream(int seconds, String options) throws IOException {
    return Files.readAllBytes(
        TestVideos.createVideo(
            directory.resolve("stream"), NumberedVideo.formatSource(seconds, 0) + options));
  }

  private static Recording readSegments(Camera camera, int count) throws IOException {
    return Recording.readSegments(camera.getFormat(), camera::readChunk, count);
  }
}
