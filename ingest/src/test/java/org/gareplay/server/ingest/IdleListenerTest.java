package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IdleListenerTest {
  @TempDir Path directory;

  /** The pause is the cause under test: it exceeds the timeout of the first picture. */
  @Test
  void keepsASenderThatConnectsAfterALongWait() throws Exception {
    Path source =
        TestVideos.createVideo(
            directory.resolve("source.flv"), NumberedVideo.formatSource(3, 0).strip());
    String rtmpUrl = "rtmp://127.0.0.1:" + LiveSourceTest.findFreePort() + "/live/key";
    String tcpUrl = "tcp://127.0.0.1:" + LiveSourceTest.findFreePort();
    try (Camera rtmp = LiveSourceTest.openListener(rtmpUrl);
        Camera tcp = LiveSourceTest.openListener(tcpUrl)) {
      List<FutureTask<Recording>> recordings = List.of(startReader(rtmp), startReader(tcp));
      Pacer.sleepUntil(System.nanoTime() + Decoder.FIRST_PICTURE_TIMEOUT.plusSeconds(1).toNanos());

      sendFile(source, rtmpUrl);
      sendFile(source, tcpUrl);

      for (FutureTask<Recording> recording : recordings) {
        assertThat(
                NumberedVideo.readFrameIndexes(
                    TestVideos.saveRecording(directory, recording.get())))
            .isEqualTo(IntStream.range(0, 60).boxed().toList());
      }
    }
  }

  private static FutureTask<Recording> startReader(Camera camera) {
    FutureTask<Recording> recording =
        new FutureTask<>(() -> Recording.readSegments(camera.getFormat(), camera::readChunk, 1));
    new Thread(recording).start();
    return recording;
  }

  private static void sendFile(Path file, String url) throws IOException {
    List<String> arguments =
        List.of("-readrate", "4", "-i", "file:" + file, "-c", "copy", "-f", "flv", url);
    try (FfmpegProcess sender = new FfmpegProcess("ffmpeg", arguments)) {
      assertThat(sender.awaitFailure()).isNull();
    }
  }
}
