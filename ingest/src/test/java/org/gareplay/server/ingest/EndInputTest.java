package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.gareplay.media.CaptureChunk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sender falls silent in its second segment. The first one's sound needs later pictures. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndInputTest {
  @TempDir Path directory;
  private TestSender sender;

  @BeforeEach
  void startSender() throws IOException {
    Path file = directory.resolve("source.flv");
    sender =
        new TestSender(
            Files.readAllBytes(
                TestVideos.createVideo(file, NumberedVideo.formatSource(3, 0).strip())));
  }

  @AfterEach
  void closeSender() throws IOException {
    sender.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returnsThePicturesInTheEncodersAndMarksTheLastChunk(boolean withBackup) throws IOException {
    Camera primary = sender.openCamera();
    try (Camera camera =
        withBackup ? new FailoverCamera(primary, rate -> primary, Duration.ofHours(1)) : primary) {
      Recording.readSegments(camera.getFormat(), camera::readChunk, 1);

      assertThat(camera.stopReceiving()).isTrue();
      assertThat(camera.hasEnded()).isFalse();
      CaptureChunk chunk;
      do {
        chunk = camera.readChunk();
      } while (!camera.hasEnded());
      assertThat(chunk.isEndOfSegment()).isTrue();
      assertThat(camera.readChunk()).isNull();
    }
    assertThat(primary.getDiscardedVideo()).isEqualTo(DiscardedVideo.NONE);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void startsAnEncoderOutsideTheProcessGroupThatCtrlCInterrupts() throws IOException {
    try (Encoder encoder = Encoder.startAudio(77, /* fragmented= */ false)) {
      encoder.getInput().write(new byte[1 << 18]);
      ProcessHandle process =
          ProcessHandle.current()
              .children()
              .filter(child -> child.info().commandLine().orElse("").contains("-b:a 77k"))
              .findFirst()
              .orElseThrow();
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
      assertThat(Long.parseLong(status.split(" ", -1)[4])).as("pgrp").isEqualTo(process.pid());
    }
  }

  @Test
  void countsThePicturesThatNoChunkHasReturned() throws IOException {
    Camera camera = sender.openCamera();
    try (camera) {
      Recording.readSegments(camera.getFormat(), camera::readChunk, 1);
      camera.stopReceiving();
    }
    assertThat(camera.getDiscardedVideo().frameCount()).isBetween(1L, 30L);
  }
}
