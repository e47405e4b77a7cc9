package org.gareplay.player;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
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
    return encodeFile(directory.resolve(name), width, gopCount, segmentMs);
  }

  /**
   * Encodes 4 s of MPEG-2 whose frames, from the fourth on, each have one pair of CEA-608 bytes
   * from {@code pairs}, in hexadecimal and without parity.
   */
  static List<LayerChunk> encodeCaptions(Path directory, String pairs)
      throws IOException, InterruptedException {
    Path file = directory.resolve("captions.m2v");
    runFfmpeg(
        directory,
        "-y -f lavfi -i testsrc2=s=320x180:r=30:d=4 -c:v mpeg2video " + file.getFileName());
    // User data precedes a picture's first slice.
    String firstSlice = "\0\0\1\1";
    String[] pieces = Files.readString(file, ISO_8859_1).split("(?=" + firstSlice + ")", -1);
    byte[] bytes = HexFormat.of().parseHex(pairs.replace(" ", ""));
    for (int index = 0; index < bytes.length; index++) {
      pieces[3 + index / 2] += index % 2 == 0 ? "\0\0\1\u00b2GA94\3A\u00ff\u00fc" : "";
      pieces[3 + index / 2] +=
          (char) (bytes[index] | (Integer.bitCount(bytes[index]) % 2 == 0 ? 0x80 : 0));
      pieces[3 + index / 2] += index % 2 == 0 ? "" : "\u00ff";
    }
    return encodeFile(Files.writeString(file, String.join("", pieces), ISO_8859_1), 320, 2, 200);
  }

  private static List<LayerChunk> encodeFile(Path file, int width, int gopCount, int segmentMs)
      throws IOException {
    StreamFormat stream = new StreamFormat(segmentMs, 2000, List.of(300));
    return Transcoder.transcodeFile(
            file,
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
