package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.ingest.Camera;
import org.gareplay.server.ingest.Recording;
import org.gareplay.server.transport.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CameraOptionsTest {
  @TempDir Path directory;

  /** The backup has one track, whose sound is in channel 1. */
  @ParameterizedTest
  @CsvSource({
    "--audio-track=1, true",
    "--audio-track=0, false",
    "--audio-track=2, false",
    "--audio-channels=2, false"
  })
  void shouldApplyTheSelectionOfSoundToABackup(String option, boolean audible) throws Exception {
    runFfmpeg(
        "-f lavfi -i color=s=160x90 -f lavfi -i aevalsrc=sin(2000*t)|0 -t 2 -c:a pcm_s16le backup.mkv");
    try (Camera camera = openListener(option, "--backup=" + directory.resolve("backup.mkv"))) {
      List<List<CaptureChunk>> segments =
          List.of(List.of(camera.readChunk()), List.of(camera.readChunk()));
      Files.write(
          directory.resolve("output.mp4"), new Recording(camera.getFormat(), segments).toMp4());
    }
    byte[] samples = runFfmpeg("-i output.mp4 -vn -f s8 -");

    assertThat(samples).isNotEmpty();
    assertThat(IntStream.range(0, samples.length).anyMatch(index -> samples[index] > 8))
        .isEqualTo(audible);
  }

  @Test
  void shouldAcceptMulticastIfOnlyABackupIsAGroup() throws IOException {
    // The group is never joined, because nothing is read.
    try (Camera camera = openListener("--multicast", "--backup=udp://239.1.1.2:5000")) {
      assertThat(camera.isOnBackup()).isFalse();
    }
    assertThatThrownBy(() -> openListener("--multicast", "--backup=udp://127.0.0.1:5000"))
        .hasMessageContaining("--multicast needs");
  }

  private static Camera openListener(String option, String backup) throws IOException {
    String url = "rtmp://127.0.0.1:" + TestPorts.reservePort() + "/live/key";
    return CommandLine.populateCommand(
            new CameraOptions(),
            "--width=160",
            "--height=90",
            "--mbps=0.3",
            "--listen",
            url,
            option,
            backup)
        .openCamera();
  }

  private byte[] runFfmpeg(String arguments) throws Exception {
    Process process =
        new ProcessBuilder(("ffmpeg -nostdin -v error " + arguments).split(" "))
            .directory(directory.toFile())
            .start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).isZero();
    return output;
  }
}
