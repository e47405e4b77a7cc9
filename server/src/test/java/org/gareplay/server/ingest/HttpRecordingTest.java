package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recording at an HTTP URL gives the same video as its file. */
@Timeout(120)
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
