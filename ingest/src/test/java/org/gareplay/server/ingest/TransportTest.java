package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends a {@link NumberedVideo} through each container and transport, and checks its first 6 s. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportTest {
  private static final String FRAGMENTS =
      "mp4 -movflags empty_moov+default_base_moof -frag_duration ";
  private static final String HLS = "hls -hls_list_size 0 -hls_flags omit_endlist -hls_time ";
  private static final String UNEVEN_FRAGMENTS =
      "mp4 -g 999 -force_key_frames 0.2,0.4,5,5.2 -movflags empty_moov+frag_keyframe";

  enum Transport {
    FILE,
    UPLOAD,
    TCP,
    SRT,
    UDP,
    RTSP,
    HTTP,
    FEED,
    RTMP,
    RTMP_AGGREGATE
  }

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "FILE|0|mp4",
        "FILE|2|mpegts",
        "UPLOAD|0|mov",
        "UPLOAD|0|avi -c:a pcm_s16le",
        "UPLOAD|2|matroska",
        "UPLOAD|0|" + FRAGMENTS + "5M",
        "TCP|0|mpegts",
        "TCP|2|mpegts",
        "TCP|0|mpegts -c:a mp2 -mpegts_m2ts_mode 1",
        "TCP|0|flv",
        "TCP|0|mpeg -c:a mp2 -b:v 1M -minrate 1M -maxrate 1M -bufsize 500k -nal-hrd cbr",
        "TCP|0|vob -c:v mpeg2video -b:v 1M -minrate 1M -maxrate 1M -bufsize 500k -c:a ac3",
        "TCP|0|matroska -live 1",
        "TCP|0|" + UNEVEN_FRAGMENTS,
        "TCP|0|mp4 -movflags empty_moov+frag_keyframe+separate_moof",
        "TCP|0|mp4 -map 0 -map 1 -map 1 -g 90 -movflags empty_moov+frag_keyframe+separate_moof",
        "TCP|0|" + UNEVEN_FRAGMENTS + "+separate_moof",
        "SRT|0|mpegts",
        "SRT|2|mpegts",
        "UDP|0|mpegts",
        "RTSP|0|flv",
        "RTSP|0|mp4 -bf 2",
        "RTSP|0|mov -c:a pcm_mulaw -ar 8000",
        "HTTP|0|flv",
        "HTTP|0|mp4 -movflags faststart",
        "HTTP|0|" + FRAGMENTS + "200k",
        "HTTP|0|" + FRAGMENTS + "5M",
        "HTTP|0|" + HLS + "3",
        "HTTP|0|" + HLS + "3 -hls_segment_type fmp4",
        "HTTP|2|" + HLS + "4 -hls_segment_type fmp4",
        "HTTP|0|dash -seg_duration 2",
        "FEED|0|webm -c:v libvpx -c:a libopus",
        "FEED|0|" + FRAGMENTS + "200k",
        "FEED|0|" + FRAGMENTS + "2M",
        "FEED|0|" + UNEVEN_FRAGMENTS,
        "FEED|2|mp4 -movflags delay_moov+frag_keyframe",
        "RTMP|0|flv",
        "RTMP|0|flv -c:a libmp3lame -ar 44100",
        "RTMP|2|flv -ar 44100",
        "RTMP_AGGREGATE|0|flv"
      })
  void keepsEveryFrameAndTheTone(Transport transport, int audioStartSeconds, String muxer)
      throws Exception {
    Path source = createSource(audioStartSeconds, muxer);
    Path result = TestVideos.saveRecording(directory, transferVideo(transport, source));
    List<Integer> indexes = NumberedVideo.readFrameIndexes(result).subList(0, 180);
    assertThat(indexes).isEqualTo(IntStream.range(0, 180).boxed().toList());
    assertThat(NumberedVideo.describeTone(result))
        .startsWith(
            ".".repeat(10 * audioStartSeconds) + "#####.....".repeat(6 - audioStartSeconds));
  }

  @Test
  void keepsTheFirstConnectionOfSlowMpegPs() throws Exception {
    keepsEveryFrameAndTheTone(Transport.TCP, 0, "mpeg -c:a mp2");
  }

  @Test
  void keepsTheFirstConnectionOfAnSrtSenderWithLatm() throws Exception {
    Path source = createSource(0, "mpegts -b:a 32k -bf 2");

    Recording recording = readPushedStream(Transport.SRT, source, " -mpegts_flags latm");

    assertThat(NumberedVideo.describeTone(TestVideos.saveRecording(directory, recording)))
        .contains("#####.....".repeat(5));
  }

  @Test
  void keepsTheLastFrameOfAnRtmpSenderWithoutAudio() throws Exception {
    Path source = createSource(0, "flv -an -t 6");

    Path result = TestVideos.saveRecording(directory, transferVideo(Transport.RTMP, source));

    assertThat(NumberedVideo.readFrameIndexes(result))
        .isEqualTo(IntStream.range(0, 180).boxed().toList());
  }

  @Test
  void acceptsRtmpVideoThatStartsAfterItsAudio() throws Exception {
    Path result =
        TestVideos.saveRecording(
            directory, transferVideo(Transport.RTMP, createSource(0, "flv -vf trim=1")));
    assertThat(NumberedVideo.readFrameIndexes(result))
        .isEqualTo(IntStream.range(30, 210).boxed().toList());
    assertThat(NumberedVideo.describeTone(result)).startsWith("#####.....".repeat(6));
  }

  @ParameterizedTest
  @CsvSource({
    "4000000,webm -live 1 -c:v libvpx -c:a libopus",
    "4000000," + FRAGMENTS + "2M",
    "0," + FRAGMENTS + "200k"
  })
  void continuesAFeedFromItsStoredPieces(long checkpointUs, String muxer) throws IOException {
    Path source = createSource(0, muxer);
    long timestampUs = StartPoint.FIRST_PICTURE;
    if (checkpointUs > 0) {
      try (UploadCamera lost =
          UploadCamera.openFile(TestVideos.FEED_FORMAT, source, new StartPoint(timestampUs, 0))) {
        assertThat(lost.readChunk()).isNotNull();
        timestampUs = lost.getSourceTimestampUs(checkpointUs);
      }
    }
    StartPoint start = new StartPoint(timestampUs, 6_400_000 - checkpointUs);

    try (UploadCamera camera = UploadCamera.openFile(TestVideos.FEED_FORMAT, source, start)) {
      Path result =
          TestVideos.saveRecording(
              directory, Recording.readSegments(camera.getFormat(), camera::readChunk, 9));
      assertThat(NumberedVideo.readFrameIndexes(result))
          .startsWith(IntStream.range(192, 270).boxed().toArray(Integer[]::new));
      assertThat(NumberedVideo.describeTone(result)).isEqualTo("#....." + "#####.....".repeat(2));
    }
  }

  private Path createSource(int audioStartSeconds, String muxer) throws IOException {
    return TestVideos.createVideo(
        directory.resolve(
            muxer.startsWith("hls")
                ? "source.m3u8"
                : muxer.startsWith("dash") ? "source.mpd" : "source"),
        NumberedVideo.formatSource(9, audioStartSeconds) + "-f " + muxer);
  }

  private Recording transferVideo(Transport transport, Path source) throws Exception {
    return switch (transport) {
      case FILE -> readLocation(source.toString());
      case UPLOAD -> TestVideos.normaliseUpload(source);
      case TCP -> {
        try (TestSender sender = new TestSender(Files.readAllBytes(source))) {
          yield readLocation(sender.getUrl());
        }
      }
      case SRT, UDP, RTSP -> readPushedStream(transport, source, "");
      case HTTP -> {
        try (TestWebServer server =
            new TestWebServer(true, name -> Files.readAllBytes(directory.resolve(name)))) {
          yield readLocation(server.getUrl(source.getFileName().toString()));
        }
      }
      case FEED -> readFeed(Files.readAllBytes(source));
      case RTMP, RTMP_AGGREGATE ->
          readRtmp(Files.readAllBytes(source), transport != Transport.RTMP);
    };
  }

  /** Omits the camera's pacing, so that a case takes less than its video's duration. */
  private static Recording readLocation(String location) throws IOException {
    try (Pipeline pipeline =
        new Pipeline(
            new CameraInput(location, null, false).resolveInput(), TestVideos.SMALL_FORMAT)) {
      return Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 3);
    }
  }

  /** ffmpeg sends {@code source} once the receiver has bound its port. */
  private static Recording readPushedStream(Transport transport, Path source, String muxerOptions)
      throws Exception {
    int port = LiveSourceTest.findFreePort();
    String url = transport.name().toLowerCase(Locale.ROOT) + "://127.0.0.1:" + port;
    Input input =
        new CameraInput(transport == Transport.SRT ? url + "?mode=listener" : url, null, false)
            .resolveInput();
    if (transport == Transport.SRT) {
      LiveSourceTest.assumeProtocol("srt");
    } else if (transport == Transport.RTSP) {
      // ffmpeg has no RTSP server that plays, so the receiver listens for a recording client.
      input = input.withOptions(List.of("-rtsp_flags", "listen", "-listen_timeout", "60"));
    }
    try (Pipeline pipeline = new Pipeline(input, TestVideos.SMALL_FORMAT)) {
      awaitBinding(transport == Transport.RTSP ? "tcp" : "udp", port);
      String muxer = transport == Transport.RTSP ? "rtsp -rtsp_transport tcp" : "mpegts";
      List<String> arguments = new ArrayList<>(List.of("-readrate", "4", "-i", "file:" + source));
      arguments.addAll(
          FfmpegProcess.formatArguments("-c copy -f %s %s", muxer + muxerOptions, url));
      FfmpegProcess sender = new FfmpegProcess("ffmpeg", arguments);
      try (sender) {
        return Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 3);
      }
    }
  }

  /** A trial connection or binding would disturb the receiver. */
  static void awaitBinding(String protocol, int port) throws IOException {
    while (!isBound(protocol, port)) {
      Pacer.sleepUntil(System.nanoTime() + 20_000_000);
    }
  }

  static boolean isBound(String protocol, int port) throws IOException {
    Path sockets = Path.of("/proc/net", protocol);
    assumeThat(sockets).exists();
    return Files.readString(sockets).contains("0100007F:%04X 00000000:0000".formatted(port));
  }

  private static Recording readFeed(byte[] bytes) throws Exception {
    try (UploadCamera camera = UploadCamera.open(TestVideos.FEED_FORMAT)) {
      new Thread(
              new FutureTask<>(
                  () -> {
                    camera.writeInput(bytes);
                    return null;
                  }))
          .start();
      return Recording.readSegments(camera.getFormat(), camera::readChunk, 3);
    }
  }

  private static Recording readRtmp(byte[] flv, boolean aggregate) throws IOException {
    int port = LiveSourceTest.findFreePort();
    try (Camera camera = LiveSourceTest.openListener("rtmp://127.0.0.1:" + port + "/live/key");
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.write(3);
      output.write(new byte[2 * 1536]);
      RtmpListenerTest.writePublishCommand(output, "key");
      writeMessage(output, 1, 0, new byte[] {0, 1, 0, 0}); // Chunks of 64 KiB.
      for (byte[] tag : listTags(flv)) {
        int timestampMs = ByteBuffer.wrap(tag).getInt(4) >>> 8;
        writeMessage(
            output,
            aggregate ? 22 : tag[0],
            timestampMs,
            aggregate ? tag : Arrays.copyOfRange(tag, 11, tag.length - 4));
      }
      socket.shutdownOutput();
      return Recording.readSegments(camera.getFormat(), camera::readChunk, 3);
    }
  }

  /** Moves each track's sequence header to its first frame, as a live encoder sends it. */
  private static List<byte[]> listTags(byte[] flv) {
    List<byte[]> tags = new ArrayList<>();
    Map<Byte, byte[]> headersByType = new HashMap<>();
    for (int offset = 13; offset < flv.length; ) {
      byte[] tag =
          Arrays.copyOfRange(
              flv, offset, offset + 15 + (ByteBuffer.wrap(flv).getInt(offset) & 0xffffff));
      offset += tag.length;
      if (tag[12] == 0) {
        headersByType.put(tag[0], tag);
      } else {
        Optional.ofNullable(headersByType.remove(tag[0])).ifPresent(tags::add);
        tags.add(tag);
      }
    }
    return tags;
  }

  private static void writeMessage(DataOutputStream output, int type, int timestampMs, byte[] body)
      throws IOException {
    output.writeInt(4 << 24 | timestampMs);
    output.writeInt(body.length << 8 | type);
    output.writeInt(1 << 24);
    output.write(body);
  }
}
