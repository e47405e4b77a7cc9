package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pulls live HLS whose segments of 1 s outlast the stall timeout. Luma counts the frames. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SegmentedSourceTest {
  private static final int SEGMENT_COUNT = 6;

  @TempDir Path directory;
  private final AtomicInteger requestCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesEachFrameOnceAndInOrder(boolean interrupted) throws IOException {
    TestVideos.createVideo(
        directory.resolve("%d.ts"),
        "-f lavfi -i color=s=160x90:r=30:d=6,geq=lum=20+N:cb=128:cr=128"
            + TestVideos.H264
            + "-qp 1 -f segment -segment_time 1");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> sendResource(exchange, interrupted));
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/live.m3u8";
    CameraInput input =
        new CameraInput(
            url, null, false, false, null, AudioChannels.FIRST_PAIR, Duration.ofMillis(200));
    try (Camera camera = FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)) {
      Recording recording = Recording.readSegments(camera.getFormat(), camera::readChunk, 2);
      byte[] lumas =
          TestVideos.convertVideo(
              TestVideos.saveRecording(directory, recording),
              "-an -vf extractplanes=y,scale=1:1 -f rawvideo");
      List<Integer> steps =
          IntStream.range(1, lumas.length)
              .mapToObj(index -> (lumas[index] & 0xff) - (lumas[index - 1] & 0xff))
              .toList();
      assertThat(steps).hasSizeGreaterThan(110).allMatch(step -> step >= -2 && step <= 6);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void publishesAMasterPlaylistWithASeparateAudioGroup() throws IOException {
    List<String> arguments = new ArrayList<>(List.of(NumberedVideo.formatSource(4, 0).split(" +")));
    arguments.addAll(FfmpegProcess.formatArguments("-map 1 -map 0 -master_pl_name master.m3u8"));
    arguments.addAll(
        List.of("-var_stream_map", "a:0,agroup:a v:0,agroup:a", directory + "/%v.m3u8"));
    try (FfmpegProcess muxer = new FfmpegProcess("ffmpeg", arguments)) {
      assertThat(muxer.awaitFailure()).isNull();
    }

    try (TestWebServer server =
            new TestWebServer(false, name -> Files.readAllBytes(directory.resolve(name)));
        Pipeline pipeline =
            new Pipeline(
                new CameraInput(server.getUrl("master.m3u8"), null, false).resolveInput(),
                TestVideos.SMALL_FORMAT)) {
      Recording recording =
          Recording.readSegments(TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, 2);
      assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
          .isEqualTo("#.#.#.#.");
    }
  }

  /** Each request adds a segment. An interruption ends the playlist once, after two segments. */
  private void sendResource(HttpExchange exchange, boolean interrupted) throws IOException {
    String name = exchange.getRequestURI().getPath().substring(1);
    byte[] body;
    if (name.endsWith(".ts")) {
      body = Files.readAllBytes(directory.resolve(name));
    } else {
      int count = Math.min(SEGMENT_COUNT, requestCount.incrementAndGet());
      StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:1\n");
      for (int index = 0; index < count; index++) {
        playlist.append("#EXTINF:1,\n" + index + ".ts\n");
      }
      playlist.append(interrupted && count == 2 ? "#EXT-X-ENDLIST\n" : "");
      body = playlist.toString().getBytes(StandardCharsets.UTF_8);
    }
    exchange.sendResponseHeaders(200, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
