package org.gareplay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class UploadHeapTest {
  @TempDir Path directory;

  /** Noise fills every rendition's bitrate, so the clip has about as many bytes as the heap. */
  @Test
  @Timeout(660) // Above the timeout of the upload itself, whose encoder runs at a low priority.
  void shouldStoreTheLongestUploadWithASmallHeap() throws Exception {
    TestDeployment deployment = new TestDeployment(directory);
    String encoder =
        "ffmpeg -v error -f lavfi -i color=gray:s=192x108:r=30:d=64,noise=alls=100:allf=t -preset ultrafast upload.mp4";
    assertThat(
            new ProcessBuilder(encoder.split(" ")).directory(directory.toFile()).start().waitFor())
        .isZero();
    Process origin =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx128m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "origin",
                "--id=0",
                "--data=data",
                "--venue=venue.json",
                "--keys=keys")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("origin.log").toFile())
            .start();
    try {
      while (origin.isAlive() && deployment.runCommand("clip", "list").exitCode() != 0) {
        Thread.sleep(100);
      }
      assertThat(
              deployment
                  .runCommand("clip", "upload", directory.resolve("upload.mp4").toString())
                  .error())
          .as(Files.readString(directory.resolve("origin.log")))
          .isEmpty();
    } finally {
      origin.destroyForcibly().waitFor();
    }
  }
}
