package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.StreamFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FailoverCameraTest {
  private static final StreamFormat FORMAT = TestVideos.SMALL_FORMAT.stream();
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  @TempDir Path directory;

  @Test
  void switchesBetweenWholeSegmentsThatStartWithKeyFrames() throws Exception {
    List<List<CaptureChunk>> main =
        BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, FORMAT, 2).segments();
    List<CaptureChunk> goal =
        BuiltInCamera.createRecording(BuiltInCamera.View.GOAL, FORMAT, 1).segments().get(0);
    ScriptedCamera primary = new ScriptedCamera();
    ScriptedCamera backup = new ScriptedCamera();
    primary.chunks.addItem(main.get(0).get(0));
    backup.chunks.addItem(goal.get(0));
    try (Camera camera = new FailoverCamera(primary, () -> backup, TIMEOUT)) {
      // The second read starts after the first chunk has been queued, so no timeout precedes it.
      primary.readCount.acquire(2);
      assertThat(camera.readChunk()).isSameAs(main.get(0).get(0));
      assertClosesSegment(camera.readChunk());
      assertThat(camera.readChunk()).isSameAs(goal.get(0));

      main.get(0).subList(1, 10).forEach(primary.chunks::addItem);
      primary.chunks.addItem(main.get(1).get(0));
      primary.chunks.endItems();
      assertClosesSegment(camera.readChunk());
      assertThat(backup.closed).isTrue();
      assertThat(camera.readChunk()).isSameAs(main.get(1).get(0));
      assertClosesSegment(camera.readChunk());
      assertThat(camera.readChunk()).isNull();
    }
  }

  @Test
  void repeatsPictureWhilePrimaryIsSilent() throws IOException {
    Path slate =
        TestVideos.createVideo(
            directory.resolve("slate.png"), "-f lavfi -i color=white:s=160x90 -frames:v 1");
    Camera.Opener opener =
        FfmpegCamera.prepareInput(
            new CameraInput(slate.toString(), null, true), TestVideos.SMALL_FORMAT);
    try (Camera camera = new FailoverCamera(new ScriptedCamera(), opener, TIMEOUT)) {
      Recording recording = Recording.readSegments(FORMAT, camera::readChunk, 1);
      assertThat(recording.getDurationMs()).isEqualTo(2000);
      assertThat(TestVideos.readPixel(TestVideos.saveRecording(directory, recording), 0.5, 0.5)[0])
          .isGreaterThan(240);
    }
  }

  private static void assertClosesSegment(CaptureChunk chunk) {
    assertThat(chunk.getDurationMs()).isZero();
    assertThat(chunk.isEndOfSegment()).isTrue();
  }

  private static final class ScriptedCamera implements Camera {
    final Channel<CaptureChunk> chunks = new Channel<>(100);
    final Semaphore readCount = new Semaphore(0);
    volatile boolean closed;

    @Override
    public StreamFormat getFormat() {
      return FORMAT;
    }

    @Override
    public CaptureChunk readChunk() throws IOException {
      readCount.release();
      return chunks.takeItem();
    }

    @Override
    public void close() {
      closed = true;
      chunks.close();
    }
  }
}
