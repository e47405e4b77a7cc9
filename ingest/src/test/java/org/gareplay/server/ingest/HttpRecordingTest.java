package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recording at an HTTP URL gives the same video as its file. */
@Timeout(60)
class HttpRecordingTest {
  private static final String TONE = "#####.....";

  @TempDir Path directory;

  /** Sound precedes the first picture, fills a gap of 15 s, and follows the last picture. */
  @ParameterizedTest
  @ValueSource(
      strings = {"mp4 -movflags faststart", "mp4 -movflags frag_keyframe", "matroska", "mpegts"})
  void keepsStillPeriodsWithTheirSound(String muxer) throws IOException {
    byte[] file = Files.readAllBytes(createRecording(32, "between(t,2,3)+between(t,18,20)", muxer));
    try (TestWebServer server = new TestWebServer(false, name -> file)) {
      assertThat(describeTone(server.getUrl("slides"))).contains(TONE.repeat(31));
    }
  }

  /** A live camera whose first key frame is late looks like this, and may serve only one client. */
  @Test
  void makesNoSecondRequestForAStillPeriod() throws IOException {
    byte[] file = Files.readAllBytes(createRecording(8, "between(t,2,3)+gte(t,6)", "mpegts"));
    AtomicInteger requestCount = new AtomicInteger();
    try (TestWebServer server =
        new TestWebServer(
            true,
            name -> {
              requestCount.incrementAndGet();
              return file;
            })) {
      assertThat(describeTone(server.getUrl("camera"))).contains(TONE);
      assertThat(requestCount).hasValue(1);
    }
  }

  /** A live camera's backlog arrives as fast as a recording. */
  @Test
  void skipsASilentJumpOfASourceWithoutADuration() throws IOException {
    String jump = "setpts='PTS+gte(T,2)*20/TB'";
    byte[] stream =
        Files.readAllBytes(
            TestVideos.createVideo(
                directory.resolve("stream"),
                NumberedVideo.formatSource(4, 0)
                    + " -vf %s -af a%<s -fps_mode vfr -live 1 -f matroska".formatted(jump)));
    try (TestWebServer server = new TestWebServer(true, name -> stream)) {
      assertThat(describeTone(server.getUrl("camera"))).hasSizeBetween(39, 42);
    }
  }

  @Test
  void keepsAStillPeriodWhoseSoundExceedsTheQueue() throws IOException {
    Path file = createRecording(104, "lt(t,1)+gte(t,103)", "matroska");

    assertThat(describeTone(file.toString())).contains(TONE.repeat(103));
  }

  @Test
  void endsWithAWholeRecordingWhoseServerGivesNoLength() throws Exception {
    byte[] file = Files.readAllBytes(createRecording(2, "1", "mp4 -movflags faststart"));
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<Boolean> response = new FutureTask<>(() -> sendAndClose(server, file));
      new Thread(response).start();
      CameraInput input = new CameraInput("http://127.0.0.1:" + server.getLocalPort(), null, false);
      try (Camera camera = FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)) {
        assertThat(Recording.readSegments(camera.getFormat(), camera::readChunk, 3).getDurationMs())
            .isEqualTo(2000);
      }
      assertThat(response.get()).isTrue();
    }
  }

  /** The pause is the cause under test: it exceeds the stall timeout. */
  @Test
  void publishesAPausedDownloadOnce() throws Exception {
    byte[] file = Files.readAllBytes(createRecording(4, "1", "matroska"));
    CountDownLatch firstChunkRead = new CountDownLatch(1);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, file.length);
            exchange.getResponseBody().write(file, 0, file.length / 2);
            exchange.getResponseBody().flush();
            firstChunkRead.await();
            Thread.sleep(1500);
            exchange.getResponseBody().write(file, file.length / 2, file.length - file.length / 2);
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
    server.start();
    CameraInput input =
        new CameraInput(
            "http://127.0.0.1:" + server.getAddress().getPort(),
            null,
            false,
            false,
            null,
            AudioChannels.FIRST_PAIR,
            Duration.ofMillis(500));
    try (Camera camera = FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)) {
      Recording recording =
          Recording.readSegments(
              camera.getFormat(),
              () -> {
                CaptureChunk chunk = camera.readChunk();
                firstChunkRead.countDown();
                return chunk;
              },
              10);

      assertThat(NumberedVideo.readFrameIndexes(TestVideos.saveRecording(directory, recording)))
          .isEqualTo(IntStream.range(0, 120).boxed().toList());
    } finally {
      firstChunkRead.countDown();
      server.stop(0);
    }
  }

  @Test
  void failsInsteadOfRepeatingItselfAfterItsEncoderIsKilled() throws IOException {
    byte[] file = Files.readAllBytes(createRecording(40, "1", "matroska"));
    try (TestWebServer server = new TestWebServer(false, name -> file);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("goal"), null, false), TestVideos.SMALL_FORMAT)) {
      assertThat(camera.readChunk()).isNotNull();
      ProcessHandle.current()
          .descendants()
          .filter(child -> child.info().commandLine().orElse("").contains("libx264"))
          .forEach(ProcessHandle::destroyForcibly);

      assertThatThrownBy(() -> Recording.readSegments(camera.getFormat(), camera::readChunk, 10))
          .hasMessageContaining("cannot continue");
    }
  }

  @Test
  void failsIfTheIndexIsBeyondReach() throws IOException {
    byte[] file = Files.readAllBytes(createRecording(20, "1", "mp4"));
    try (TestWebServer server = new TestWebServer(false, name -> file);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl("goal"), null, false), TestVideos.SMALL_FORMAT)) {
      assertThatThrownBy(camera::readChunk).hasMessageContaining("ranges");
    }
  }

  @Test
  void repeatsAnHlsRecordingAsABackup() throws IOException {
    Path playlist = createRecording(1, "1", "hls -hls_playlist_type vod");
    Files.move(playlist, directory.resolve("slate.m3u8"));
    try (TestWebServer server =
            new TestWebServer(false, name -> Files.readAllBytes(directory.resolve(name)));
        Camera camera =
            FfmpegCamera.prepareBackup(
                    new CameraInput(server.getUrl("slate.m3u8"), null, false),
                    TestVideos.SMALL_FORMAT)
                .openCamera(0)) {
      assertThat(Recording.readSegments(camera.getFormat(), camera::readChunk, 3).getDurationMs())
          .isEqualTo(3000);
    }
  }

  private static boolean sendAndClose(ServerSocket server, byte[] body) throws IOException {
    try (Socket client = server.accept()) {
      boolean requested =
          new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII))
              .lines()
              .anyMatch(String::isEmpty);
      client.getOutputStream().write("HTTP/1.0 200 OK\r\n\r\n".getBytes(US_ASCII));
      client.getOutputStream().write(body);
      return requested;
    }
  }

  private Path createRecording(int seconds, String selection, String muxer) throws IOException {
    return TestVideos.createVideo(
        directory.resolve("recording"),
        NumberedVideo.formatSource(seconds, 0)
            + " -vf select='%s' -fps_mode vfr -f %s".formatted(selection, muxer));
  }

  private String describeTone(String location) throws IOException {
    Input input = new CameraInput(location, null, false).resolveInput();
    try (Pipeline pipeline = new Pipeline(input, TestVideos.SMALL_FORMAT)) {
      Recording recording =
          Recording.readSegments(
              TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, Integer.MAX_VALUE);
      return NumberedVideo.describeTone(TestVideos.saveRecording(directory, recording));
    }
  }
}
