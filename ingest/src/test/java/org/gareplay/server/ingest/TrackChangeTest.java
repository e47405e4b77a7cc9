package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each sender connects once, and each of the 180 frames and 6 tones of its video must arrive. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TrackChangeTest {
  private static final String TONE = "#####.....";

  enum Transport {
    FILE,
    UPLOAD,
    LISTENER,
    PIPE,
    RTP,
    HTTP
  }

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "LISTENER|mpegts|-c:a mp2",
        "LISTENER|mpegts -c:a ac3 -bf 2|-c:a aac",
        "LISTENER|mpegts -c:a mp2|-streamid 1:0x201 -tables_version 1",
        "LISTENER|mpegts -c:a mp2|-c:v mpeg2video",
        "LISTENER|mpegts -c:a mp2|-mpegts_flags latm -c:a aac",
        "LISTENER|flv|-c:v flv -c:a pcm_s16le -ar 44100",
        "LISTENER|mpeg -c:a mp2|-c:v mpeg2video",
        "RTP|mpegts -c:a mp2|-mpegts_start_pid 400 -c:v mpeg2video -c:a ac3",
        "PIPE|mpegts -mpegts_m2ts_mode 1 -c:a ac3|-c:a pcm_bluray",
        "HTTP|mpegts -c:a mp2|-mpegts_start_pid 400 -mpegts_pmt_start_pid 500",
        "FILE|mpegts -c:a mp2|-mpegts_start_pid 400 -c:v libx265 -x265-params log-level=0",
        "FILE|vob -c:v mpeg2video -bf 2 -c:a mp2|-c:a ac3",
        "FILE|vob -c:v mpeg2video -c:a pcm_s16be|-c:v libx264 -c:a mp2",
        "UPLOAD|mpegts|-c:a mp2",
        "UPLOAD|mpegts -c:a mp2|-mpegts_start_pid 400"
      })
  void followsATrackThatChangesAndReturns(Transport transport, String muxer, String change)
      throws Exception {
    checkOutput(transferStream(transport, createParts(muxer, change)), TONE.repeat(6));
  }

  /** The padding of each part's AAC delays the later sound, within the aligner's 80 ms. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "LISTENER|-streamid 1:0x201 -tables_version 1",
        "LISTENER|-c:v mpeg2video",
        "UPLOAD|-mpegts_start_pid 400"
      })
  void keepsEachToneOfThreePartsWithAac(Transport transport, String change) throws Exception {
    Path result = checkFrames(transferStream(transport, createParts("mpegts", change)));

    String tone = NumberedVideo.describeTone(result);
    for (int second = 0; second < 6; second++) {
      assertThat(tone.substring(10 * second, 10 * second + 9)).matches("\\.?#{5,6}\\.+");
    }
  }

  /** The audio starts within the only group of pictures. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "LISTENER|mpegts -bf 2 -c:a mp2 -mpegts_m2ts_mode 1",
        "LISTENER|mpegts -mpegts_flags latm",
        "LISTENER|flv -bf 2 -c:a libmp3lame -ar 44100",
        "LISTENER|vob -c:v mpeg2video -bf 2 -b:v 500k -minrate 500k -maxrate 500k -bufsize 200k -c:a ac3"
      })
  void addsALateAudioTrack(Transport transport, String muxer) throws Exception {
    byte[] stream = createStream("-af atrim=3 -g 600 -sc_threshold 1000000000 -f " + muxer);

    checkOutput(transferStream(transport, stream), ".".repeat(30) + TONE.repeat(3));
  }

  @ParameterizedTest
  @CsvSource({"mpegts -bf 2,mp2", "flv,pcm_s16le -ar 44100"})
  void followsAChangeOfAudioWhereTheTimestampsRestart(String muxer, String codec) throws Exception {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(createStream("-t 3 -f " + muxer));
    stream.write(createStream("-ss 3 -c:a %s -f %s".formatted(codec, muxer)));

    checkOutput(transferStream(Transport.LISTENER, stream.toByteArray()), TONE.repeat(6));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-c:a aac", "-c:a mp2 -c:v mpeg2video"})
  void keepsTheStartOfAnAudioTrackThatTheFirstTablesLack(String change) throws Exception {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(createStream("-t 2 -an -output_ts_offset 1 -f mpegts"));
    stream.write(createStream("-ss 2 -output_ts_offset 3 -b:a 32k -f mpegts " + change));

    checkOutput(
        transferStream(Transport.LISTENER, stream.toByteArray()), ".".repeat(20) + TONE.repeat(4));
  }

  /** The stream ids from {@code 0xc0} are audio, and those from {@code 0xe0} video. */
  @ParameterizedTest
  @CsvSource({"e0,3", "c0,3", "c0e0,3", "c0e0,5.5"})
  void followsAnUnannouncedStreamIdOfMpegPs(String changedIds, double changeSeconds)
      throws Exception {
    String options =
        "-c:v mpeg2video -g 15 -c:a mp2 -output_ts_offset 1 -fps_mode passthrough -f vob";
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    stream.write(
        createStream("-vf trim=0:%1$s -af atrim=0:%1$s %2$s".formatted(changeSeconds, options)));
    byte[] rest =
        createStream("-vf trim=%1$s -af atrim=%1$s %2$s".formatted(changeSeconds, options));
    for (byte id : HexFormat.of().parseHex(changedIds)) {
      replaceStreamId(rest, id, (byte) (id + 1));
    }
    replaceStreamId(rest, (byte) 0xbb, (byte) 0xbe); // Turns each system header into padding.
    stream.write(rest);

    checkOutput(transferStream(Transport.LISTENER, stream.toByteArray()), TONE.repeat(6));
  }

  private static void replaceStreamId(byte[] programStream, byte oldId, byte newId) {
    ByteBuffer packets = ByteBuffer.wrap(programStream);
    for (int offset = 0; offset + 6 <= programStream.length; ) {
      byte id = programStream[offset + 3];
      programStream[offset + 3] = id == oldId ? newId : id;
      offset += id == (byte) 0xba ? 14 : 6 + packets.getChar(offset + 4);
    }
  }

  /**
   * With a cookie, ffmpeg itself fetches the segments, so only a new connection can follow the
   * change.
   */
  @ParameterizedTest
  @ValueSource(strings = {"-c:a mp2", "-streamid 1:0x201", "-c:v mpeg2video"})
  void reportsAChangeInLiveHls(String change) throws Exception {
    Files.write(directory.resolve("0.ts"), createStream("-t 2 -f mpegts"));
    Files.write(
        directory.resolve("1.ts"),
        createStream("-vf negate -output_ts_offset 2 -tables_version 1 -f mpegts " + change));
    writeLivePlaylist("0.ts", "1.ts");
    try (TestWebServer server =
        new TestWebServer(false, name -> Files.readAllBytes(directory.resolve(name)))) {
      server.enableCookie();
      String url = server.getUrl("live.m3u8");

      assertThatThrownBy(() -> readLocation(url, 9))
          .hasMessageMatching(".*(added an audio track|codec may have changed)");
    }
  }

  @Test
  void countsTheSoundThatAChangeInLiveHlsCosts() throws Exception {
    Files.write(directory.resolve("0.ts"), createStream("-t 2 -f mpegts"));
    Files.write(
        directory.resolve("1.ts"),
        createStream("-vf negate -output_ts_offset 2 -tables_version 1 -c:a mp2 -f mpegts"));
    writeLivePlaylist("0.ts", "1.ts");
    try (TestWebServer server =
        new TestWebServer(false, name -> Files.readAllBytes(directory.resolve(name)))) {
      server.enableCookie();
      CameraInput input = new CameraInput(server.getUrl("live.m3u8"), null, false);
      try (Camera camera = FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)) {
        Recording.readSegments(camera.getFormat(), camera::readChunk, 2);

        assertThat(camera.getSkippedMs()).isBetween(500L, 6000L);
      }
    }
  }

  @Test
  void addsLateLatmOfLiveHls() throws Exception {
    Files.write(
        directory.resolve("0.ts"), createStream("-af atrim=1 -mpegts_flags latm -f mpegts"));
    try (TestFileServer server = new TestFileServer(directory)) {
      Recording recording = readLocation(server.getUrl(writeLivePlaylist("0.ts")), 2);

      assertThat(NumberedVideo.describeTone(TestVideos.saveRecording(directory, recording)))
          .startsWith(".".repeat(10) + TONE.repeat(3));
    }
  }

  private Path writeLivePlaylist(String... segmentNames) throws IOException {
    return Files.writeString(
        directory.resolve("live.m3u8"),
        "#EXTM3U\n#EXT-X-TARGETDURATION:6\n#EXTINF:6,\n"
            + String.join("\n#EXTINF:6,\n", segmentNames)
            + "\n");
  }

  /** The second of three parts has the {@code change}. */
  private byte[] createParts(String muxer, String change) throws IOException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    for (int start = 0; start < 6; start += 2) {
      stream.write(
          createStream(
              "-vf trim=%1$d:%2$d -af atrim=%1$d:%2$d -fps_mode passthrough -output_ts_offset 1 -f %3$s %4$s"
                  .formatted(start, start + 2, muxer, start == 2 ? change : "")));
    }
    return stream.toByteArray();
  }

  private void checkOutput(Recording recording, String expectedTone) throws IOException {
    assertThat(NumberedVideo.describeTone(checkFrames(recording))).startsWith(expectedTone);
  }

  /** Returns the saved recording. */
  private Path checkFrames(Recording recording) throws IOException {
    Path result = TestVideos.saveRecording(directory, recording);

    // A muxer's start offset may differ between the parts, so a frame may be repeated.
    assertThat(NumberedVideo.readFrameIndexes(result).stream().distinct())
        .containsExactlyElementsOf(IntStream.range(0, 180).boxed().toList());
    assertThat(NumberedVideo.readFrameIndexes(result)).isSorted().hasSizeLessThan(184);
    return result;
  }

  private Recording transferStream(Transport transport, byte[] stream) throws Exception {
    Path file = directory.resolve("source");
    return switch (transport) {
      case FILE -> readLocation(Files.write(file, stream).toString(), 9);
      case UPLOAD -> TestVideos.normaliseUpload(Files.write(file, stream));
      case HTTP -> {
        try (TestWebServer server = new TestWebServer(true, name -> stream)) {
          yield readLocation(server.getUrl("camera"), 9);
        }
      }
      case LISTENER -> {
        int port = LiveSourceTest.findFreePort();
        FutureTask<Recording> recording = startReader("tcp://127.0.0.1:" + port + "?listen=1");
        try (Socket sender = TestSender.connectWhenListening(port)) {
          sender.getOutputStream().write(stream);
        }
        yield recording.get();
      }
      case RTP -> {
        int port = LiveSourceTest.findFreePort();
        Input input = new CameraInput("rtp://127.0.0.1:" + port, null, false).resolveInput();
        try (Pipeline pipeline = new Pipeline(input, TestVideos.SMALL_FORMAT)) {
          TransportTest.awaitBinding("udp", port);
          sendRtp(stream, port);
          yield Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 3);
        }
      }
      case PIPE -> {
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
        FutureTask<Recording> recording = startReader(file.toString());
        try (OutputStream sender = Files.newOutputStream(file)) {
          sender.write(stream);
        }
        yield recording.get();
      }
    };
  }

  /** Sends a further 2 s, because RTP has no end. Every tenth packet overtakes its predecessor. */
  private void sendRtp(byte[] stream, int port) throws IOException {
    ByteArrayOutputStream extended = new ByteArrayOutputStream();
    extended.write(stream);
    extended.write(createStream("-t 2 -c:a mp2 -output_ts_offset 7 -f mpegts"));
    byte[] bytes = extended.toByteArray();
    int payloadBytes = 7 * TransportStreamDemuxer.PACKET_BYTES;
    try (DatagramChannel sender = DatagramChannel.open()) {
      for (int position = 0; position < bytes.length / payloadBytes - 1; position++) {
        int index = position % 10 >= 8 ? position ^ 1 : position;
        ByteBuffer packet = ByteBuffer.allocate(12 + payloadBytes);
        packet.putChar((char) 0x8021).putChar((char) (65_500 + index)).putInt(0).putInt(1);
        packet.put(bytes, index * payloadBytes, payloadBytes);
        sender.send(packet.flip(), new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
        Pacer.sleepUntil(System.nanoTime() + 2_000_000);
      }
    }
  }

  private static FutureTask<Recording> startReader(String location) {
    FutureTask<Recording> recording = new FutureTask<>(() -> readLocation(location, 9));
    new Thread(recording).start();
    return recording;
  }

  /** A pipeline, unlike a camera, makes no second connection. */
  private static Recording readLocation(String location, int segmentCount) throws IOException {
    Input input = new CameraInput(location, null, false).resolveInput();
    try (Pipeline pipeline = new Pipeline(input, TestVideos.SMALL_FORMAT)) {
      return Recording.readSegments(
          TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, segmentCount);
    }
  }

  private byte[] createStream(String options) throws IOException {
    return Files.readAllBytes(
        TestVideos.createVideo(
            directory.resolve("stream"), NumberedVideo.formatSource(6, 0) + options.strip()));
  }
}
