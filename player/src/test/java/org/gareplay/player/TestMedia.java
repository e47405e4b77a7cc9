package org.gareplay.player;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.gareplay.media.LayerChunk;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.ingest.Transcoder;
import org.gareplay.server.ingest.VideoFormat;

final class TestMedia {
  private TestMedia() {}

  /**
   * Encodes a moving test pattern with a tone, with a key frame every 2 s. Two widths are
   * renditions of each other.
   */
  static List<LayerChunk> encodeSegments(Path directory, int width, int gopCount, int segmentMs)
      throws IOException, InterruptedException {
    return encodeSource(directory, "testsrc2=s=320x180:r=30", width, gopCount, segmentMs);
  }

  /** Encodes the video of ffmpeg's filter graph {@code source}. */
  static List<LayerChunk> encodeSource(
      Path directory, String source, int width, int gopCount, int segmentMs)
      throws IOException, InterruptedException {
    String name = "source-" + width + ".mp4";
    runFfmpeg(
        directory,
        "-y -f lavfi -i " + source + " -f lavfi -i sine -t " + 2 * gopCount + " " + name);
    StreamFormat stream = new StreamFormat(segmentMs, 2000, List.of(300));
    return Transcoder.transcodeFile(
            directory.resolve(name),
            new VideoFormat(width, width * 9 / 16, stream),
            gopCount * stream.getSegmentsPerGop())
        .getWholeSegments(0);
  }

  /** Returns the lines of standard output, and asserts that ffmpeg reported no error. */
  static List<String> runFfmpeg(Path directory, String arguments)
      throws IOException, InterruptedException {
    Path output = directory.resolve("stdout");
    Path errors = directory.resolve("stderr");
    Process process =
        new ProcessBuilder(("ffmpeg -nostdin -v error " + arguments).split(" "))
            .directory(directory.toFile())
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      assertThat(process.waitFor(60, TimeUnit.SECONDS)).as("ffmpeg exited").isTrue();
      assertThat(Files.readString(errors)).isEmpty();
      return Files.readAllLines(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
