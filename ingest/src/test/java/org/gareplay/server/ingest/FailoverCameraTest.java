package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Discontinuity;
import org.gareplay.media.StreamFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    backup.endsMs.put(goal.get(0), 2000);
    primary.endsMs.put(main.get(1).get(0), 2200);
    backup.chunks.addItem(goal.get(0));
    try (Camera camera = new FailoverCamera(primary, rate -> backup, TIMEOUT)) {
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
      assertThat(camera.getDiscardedVideo()).isEqualTo(new DiscardedVideo(54, 1_800_000));
    }
  }

  @Test
  void keepsADelayedPrimaryWhileTheBackupHasNoVideo() throws Exception {
    List<CaptureChunk> main = createChunks(1);
    ScriptedCamera primary = new ScriptedCamera();
    ScriptedCamera backup = new ScriptedCamera();
    primary.chunks.addItem(main.get(0));
    FailoverCamera.BackupOpener opener =
        rate -> {
          main.subList(1, 10).forEach(primary.chunks::addItem);
          return backup;
        };
    try (Camera camera = new FailoverCamera(primary, opener, TIMEOUT)) {
      for (CaptureChunk chunk : main) {
        assertThat(camera.readChunk()).isSameAs(chunk);
      }
      assertThat(backup.closed).isTrue();
      assertThat(camera.getDiscardedVideo()).isEqualTo(DiscardedVideo.NONE);
    }
  }

  @Test
  void closesAnOpenedBackupAtAKeyFrameOfThePrimary() throws IOException {
    CaptureChunk first = createChunks(1).get(0);
    ScriptedCamera primary = new ScriptedCamera();
    ScriptedCamera backup = new ScriptedCamera();
    FailoverCamera.BackupOpener opener =
        rate -> {
          primary.chunks.addItem(first);
          return backup;
        };
    try (Camera camera = new FailoverCamera(primary, opener, TIMEOUT)) {
      assertThat(camera.readChunk()).isSameAs(first);
      assertThat(backup.closed).isTrue();
    }
  }

  @Test
  void returnsTheRemainingChunksOfAStoppedBackup() throws IOException {
    List<CaptureChunk> spare = createChunks(1);
    ScriptedCamera backup = new ScriptedCamera();
    backup.chunks.addItem(spare.get(0));
    try (Camera camera = new FailoverCamera(new ScriptedCamera(), rate -> backup, TIMEOUT)) {
      assertThat(camera.readChunk()).isSameAs(spare.get(0));
      spare.subList(1, 10).forEach(backup.chunks::addItem);

      assertThat(camera.stopReceiving()).isTrue();
      for (CaptureChunk chunk : spare.subList(1, 10)) {
        assertThat(camera.hasEnded()).isFalse();
        assertThat(camera.readChunk()).isSameAs(chunk);
      }
      assertThat(camera.hasEnded()).isTrue();
    }
  }

  /** The primary's backlog has a key frame at 2 s. It then stays 400 ms behind the backup. */
  @Test
  void returnsAtTheFirstKeyFrameThatFollowsTheBackupsVideo() throws Exception {
    List<CaptureChunk> main = createChunks(3);
    List<CaptureChunk> spare = createChunks(1);
    ScriptedCamera primary = new ScriptedCamera();
    ScriptedCamera backup = new ScriptedCamera();
    IntStream.range(0, 30).forEach(index -> primary.endsMs.put(main.get(index), 200 * index + 200));
    IntStream.range(0, 10)
        .forEach(index -> backup.endsMs.put(spare.get(index), 200 * index + 3600));
    backup.chunks.addItem(spare.get(0));
    try (Camera camera = new FailoverCamera(primary, rate -> backup, TIMEOUT)) {
      assertThat(camera.readChunk()).isSameAs(spare.get(0));
      primary.readCount.acquire();
      backup.readCount.acquire(2);
      for (int index = 10; index < 16; index++) {
        primary.deliverChunk(main.get(index));
      }
      for (int index = 16; index < 21; index++) {
        backup.deliverChunk(spare.get(index - 15));
        primary.deliverChunk(main.get(index));
      }
      primary.chunks.endItems();

      List<Long> endsMs = new ArrayList<>();
      for (CaptureChunk chunk = camera.readChunk(); chunk != null; chunk = camera.readChunk()) {
        if (chunk.getDurationMs() > 0) {
          endsMs.add(camera.getTiming().endNs() / 1_000_000);
          assertThat(camera.getTiming().discontinuity() != null).isEqualTo(endsMs.size() == 3);
        }
      }
      assertThat(endsMs).containsExactly(3800L, 4000L, 4200L);
      assertThat(camera.getDiscardedVideo().frameCount()).isEqualTo(60);
    }
  }

  @Test
  @ExpectedToFail("a slate that precedes the primary's first video cannot know its frame rate")
  void playsASlateAtTheRateOfAPrimaryThatHasNotConnectedYet() throws IOException {
    FailoverCamera.BackupOpener opener = prepareSlate();
    ScriptedCamera primary = new ScriptedCamera();
    primary.framesPerSecond = 0;
    try (Camera camera = new FailoverCamera(primary, opener, TIMEOUT)) {
      camera.readChunk();
      int slateRate = camera.getFramesPerSecond();
      primary.framesPerSecond = 30;
      primary.chunks.addItem(createChunks(1).get(0));
      while (camera.isOnBackup() || camera.getTiming().slate()) {
        camera.readChunk();
      }
      assertThat(camera.getFramesPerSecond()).isEqualTo(slateRate);
    }
  }

  private static List<CaptureChunk> createChunks(int segmentCount) {
    return BuiltInCamera.createRecording(BuiltInCamera.View.MAIN, FORMAT, segmentCount)
        .segments()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  @Test
  void repeatsPictureWhilePrimaryIsSilent() throws IOException {
    FailoverCamera.BackupOpener opener = prepareSlate();
    try (Camera camera = new FailoverCamera(new ScriptedCamera(), opener, TIMEOUT)) {
      Recording recording = Recording.readSegments(FORMAT, camera::readChunk, 1);
      assertThat(recording.getDurationMs()).isEqualTo(2000);
      assertThat(camera.getTiming().discontinuity()).isEqualTo(new Discontinuity(0, 200));
      assertThat(camera.getFramesPerSecond()).as("the primary's rate").isEqualTo(30);
      assertThat(TestVideos.readPixel(TestVideos.saveRecording(directory, recording), 0.5, 0.5)[0])
          .isGreaterThan(240);
    }
  }

  private FailoverCamera.BackupOpener prepareSlate() throws IOException {
    Path slate =
        TestVideos.createVideo(
            directory.resolve("slate.png"), "-f lavfi -i color=white:s=160x90 -frames:v 1");
    return FfmpegCamera.prepareBackup(
        new CameraInput(slate.toString(), null, true), TestVideos.SMALL_FORMAT);
  }

  private static void assertClosesSegment(CaptureChunk chunk) {
    assertThat(chunk.getDurationMs()).isZero();
    assertThat(chunk.isEndOfSegment()).isTrue();
  }

  private static final class ScriptedCamera implements Camera {
    final Channel<CaptureChunk> chunks = new Channel<>(100);
    final Semaphore readCount = new Semaphore(0);
    final IdentityHashMap<CaptureChunk, Integer> endsMs = new IdentityHashMap<>();
    volatile int framesPerSecond = 30;
    volatile boolean closed;
    private CaptureChunk latest;

    /** Returns once the reader has queued {@code chunk}. */
    void deliverChunk(CaptureChunk chunk) throws InterruptedException {
      chunks.addItem(chunk);
      readCount.acquire();
    }

    @Override
    public int getFramesPerSecond() {
      return framesPerSecond;
    }

    @Override
    public ChunkTiming getTiming() {
      return ChunkTiming.createContinuous(1_000_000L * endsMs.getOrDefault(latest, 0));
    }

    @Override
    public StreamFormat getFormat() {
      return FORMAT;
    }

    @Override
    public CaptureChunk readChunk() throws IOException {
      readCount.release();
      latest = chunks.takeItem();
      return latest;
    }

    @Override
    public boolean stopReceiving() {
      chunks.endItems();
      return true;
    }

    @Override
    public void close() {
      closed = true;
      chunks.close();
    }
  }
}
