package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.gareplay.server.ingest.TestVideos.H264;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.transport.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A camera that waits for something that never comes fails these tests by their timeout. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LiveSourceTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lt(t\\,1)|##..........",
        "gte(t\\,4)|........####",
        "not(between(t\\,1\\,4))|##......####"
      })
  void publishesWhileAudioIsAbsent(String condition, String expectedSound) throws IOException {
    byte[] stream = createStream(8, "-af aselect=" + condition + " -pes_payload_size 0 -f mpegts");
    try (TestSender sender = new TestSender(stream);
        Camera camera = sender.openCamera()) {
      assertThat(describeSound(readSegments(camera, 3))).isEqualTo(expectedSound);
    }
  }

  @Test
  void closesSegmentOfSilentSourceAndResumesWithKeyFrame() throws IOException {
    try (TestSender sender = new TestSender(createStream(1, "-f mpegts"));
        Camera camera = sender.openCamera(Duration.ofMillis(500))) {
      assertThat(readSegments(camera, 1).getDurationMs()).isBetween(1, 1100);
      sender.endConnection();
      assertThat(readSegments(camera, 1).getWholeSegments())
          .singleElement()
          .matches(CaptureChunk::keyFrame);
    }
  }

  @Test
  void reconnectsToSourceThatEndsCleanly() throws IOException {
    try (TestSender sender = new TestSender(createStream(1, "-f flv"));
        Camera camera = sender.openCamera()) {
      sender.endConnection();
      sender.endConnection();
      assertThat(describeSound(readSegments(camera, 2))).isEqualTo("####");
    }
  }

  @Test
  void closeEndsWaitForAbsentSource() throws Exception {
    Camera camera = openListener("tcp://127.0.0.1:" + findFreePort());
    FutureTask<CaptureChunk> read = new FutureTask<>(camera::readChunk);
    new Thread(read).start();
    camera.close();
    assertThat(read.get()).isNull();
  }

  @Test
  void failsAtOnceOnUnknownProtocolWithoutRevealingSecrets() throws IOException {
    CameraInput input = new CameraInput("unknown://user:secret@127.0.0.1/secret", null, false);
    try (Camera camera = FfmpegCamera.open(input, TestVideos.SMALL_FORMAT)) {
      assertThatThrownBy(camera::readChunk)
          .hasMessageContainingAll("unknown://127.0.0.1", "Protocol not found")
          .hasMessageNotContaining("secret");
    }
  }

  @Test
  void fileAtHttpUrlEnds() throws IOException {
    byte[] file = createStream(1, "-movflags faststart -f mp4");
    HttpServer server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, file.length);
          exchange.getResponseBody().write(file);
          exchange.close();
        });
    server.start();
    String url = "http://127.0.0.1:" + server.getAddress().getPort() + "/goal.mp4";
    try (Camera camera =
        FfmpegCamera.open(new CameraInput(url, null, false), TestVideos.SMALL_FORMAT)) {
      assertThat(readSegments(camera, 2).getDurationMs()).isEqualTo(1000);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rtmp://127.0.0.1:%d/live/key,flv",
    "srt://127.0.0.1:%d?passphrase=0123456789,mpegts"
  })
  void acceptsNextSenderAfterOneDies(String urlTemplate, String container) throws Exception {
    String url = urlTemplate.formatted(findFreePort());
    assumeProtocol(URI.create(url).getScheme());
    try (Camera camera = openListener(url)) {
      for (String colour : List.of("white", "black")) {
        boolean expectedWhite = colour.equals("white");
        CompletableFuture<Boolean> seen = findSegment(camera, white -> white == expectedWhite);
        while (!seen.isDone()) {
          pushUntil(seen, colour, container, url);
        }
        assertThat(seen.get()).isEqualTo(expectedWhite);
      }
    }
  }

  @Test
  void refusesRtmpSenderWithWrongStreamKey() throws Exception {
    String url = "rtmp://127.0.0.1:" + findFreePort() + "/live/";
    try (Camera camera = openListener(url + "key")) {
      CompletableFuture<Boolean> received = findSegment(camera, white -> true);
      assertThat(pushUntil(received, "white", "flv", url + "other")).isNotEqualTo("null");
      while (!received.isDone()) {
        pushUntil(received, "black", "flv", url + "key");
      }
      assertThat(received.get()).as("the first segment is white").isFalse();
    }
  }

  @Test
  void failsOnPassphraseThatThePeerRejects() throws IOException {
    assumeProtocol("srt");
    String url = "srt://127.0.0.1:" + findFreePort() + "?passphrase=";
    Camera peer = openListener(url + "0123456789");
    try (peer;
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(url + "9876543210", null, false), TestVideos.SMALL_FORMAT)) {
      assertThatThrownBy(camera::readChunk)
          .hasMessageContaining("rejected the passphrase")
          .hasMessageNotContaining("9876543210");
    }
  }

  @Test
  void acceptsASenderWithThePercentDecodedPassphrase() throws Exception {
    assumeProtocol("srt");
    int port = findFreePort();
    String url = "srt://127.0.0.1:" + port;
    try (Camera camera = openListener(url + "?passphrase=a%2Fb%2Bc%26100%sure&latency=120000")) {
      CompletableFuture<Boolean> seen = findSegment(camera, white -> true);
      TransportTest.awaitBinding("udp", port);

      pushUntil(seen, "white", "mpegts -passphrase a/b+c&100%sure", url);

      assertThat(seen).isCompletedWithValue(true);
    }
  }

  @Test
  void freesTheListenersPortAfterItsProcessIsKilled() throws Exception {
    int port = findFreePort();
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ListenerProcess.class.getName(),
                "tcp://127.0.0.1:" + port)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.inputReader(UTF_8).lines().anyMatch("opened"::equals)).isTrue();
    TransportTest.awaitBinding("tcp", port);
    List<ProcessHandle> children = process.children().toList();
    try {
      process.destroyForcibly();

      while (TransportTest.isBound("tcp", port)) {
        Pacer.sleepUntil(System.nanoTime() + 20_000_000);
      }
    } finally {
      children.forEach(ProcessHandle::destroyForcibly);
    }
  }

  /** Listens at the URL in its argument until it is killed. */
  static final class ListenerProcess {
    private ListenerProcess() {}

    public static void main(String[] arguments) throws IOException {
      Camera camera = openListener(arguments[0]);
      System.out.println("opened");
      camera.readChunk();
    }
  }

  static void assumeProtocol(String scheme) throws IOException {
    try (FfmpegProcess process = new FfmpegProcess("ffmpeg", List.of("-protocols"))) {
      assumeThat(new String(process.getStandardOutput().readAllBytes(), UTF_8))
          .contains(" " + scheme + "\n");
    }
  }

  /** Sends live video until {@code done}, then dies. Returns the error of an earlier exit. */
  private static String pushUntil(
      CompletableFuture<Boolean> done, String colour, String container, String url)
      throws IOException {
    List<String> arguments =
        FfmpegProcess.formatArguments(
            "-re -f lavfi -i color=%s:s=64x36:r=30%s-f %s %s", colour, H264, container, url);
    try (FfmpegProcess sender = new FfmpegProcess("ffmpeg", arguments)) {
      var unused = done.whenComplete((result, failure) -> sender.close());
      return String.valueOf(sender.awaitFailure());
    }
  }

  /** Reads segments on another thread until one is accepted; returns whether that one is white. */
  private CompletableFuture<Boolean> findSegment(Camera camera, Predicate<Boolean> accepted) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            boolean white;
            do {
              white = isWhite(readSegments(camera, 1));
            } while (!accepted.test(white));
            return white;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> new Thread(task).start());
  }

  private boolean isWhite(Recording recording) throws IOException {
    return TestVideos.readPixel(TestVideos.saveRecording(directory, recording), 0.5, 0.5)[0] > 128;
  }

  static Camera openListener(String url) throws IOException {
    return FfmpegCamera.open(
        new CameraInput(
            url,
            null,
            false,
            true,
            null,
            AudioChannels.FIRST_PAIR,
            CameraInput.DEFAULT_STALL_TIMEOUT),
        TestVideos.SMALL_FORMAT);
  }

  /** Returns a port that is free for both TCP and UDP. */
  static int findFreePort() throws IOException {
    try (DatagramSocket udp = new DatagramSocket(TestPorts.reservePort(), LOOPBACK)) {
      return udp.getLocalPort();
    }
  }

  private byte[] createStream(int seconds, String options) throws IOException {
    String source =
        "-f lavfi -i testsrc2=s=160x90:r=30:d=%d -f lavfi -i sine=r=48000:d=%<d -c:a aac"
            .formatted(seconds);
    return Files.readAllBytes(
        TestVideos.createVideo(directory.resolve("stream"), source + H264 + options));
  }

  private static Recording readSegments(Camera camera, int count) throws IOException {
    return Recording.readSegments(camera.getFormat(), camera::readChunk, count);
  }

  private String describeSound(Recording recording) throws IOException {
    return TestVideos.describeSound(TestVideos.saveRecording(directory, recording));
  }
}
