package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gareplay.media.Captions;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class CaptionTest {
  /** The identifier of A/53, a count, a reserved byte, and triplets of field 1. */
  private static final Pattern MESSAGE =
      Pattern.compile("GA94\3.\u00ff((?:\u00fc..)+)", Pattern.DOTALL);

  /** User data precedes a picture's first slice. */
  private static final String FIRST_SLICE = "\0\0\1\1";

  @TempDir Path directory;

  /**
   * Each picture has the most triplets that a frame can carry, and the output's key frames carry
   * none, so some remain after the last picture. The output's second key frame has index 60.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void keepsTheCaptionsOfTheLastPictures(int pictureCount) throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("source.m2v"),
            "-f lavfi -i testsrc2=s=160x90:r=30 -c:v mpeg2video -frames:v " + pictureCount);
    String[] pieces = Files.readString(file, ISO_8859_1).split("(?=" + FIRST_SLICE + ")", -1);
    StringBuilder expectedTriplets = new StringBuilder();
    for (int index = 0; index < pictureCount; index++) {
      String triplets = ("\u00fcA" + (char) ('A' + index)).repeat(Captions.MAX_TRIPLET_COUNT);
      pieces[index] += "\0\0\1\u00b2GA94\3_\u00ff" + triplets + "\u00ff";
      expectedTriplets.append(triplets);
    }
    Files.writeString(file, String.join("", pieces), ISO_8859_1);

    Recording recording = Transcoder.transcodeFile(file, TestVideos.SMALL_FORMAT, 2);

    assertThat(
            MESSAGE
                .matcher(new String(recording.toMp4(), ISO_8859_1))
                .results()
                .map(message -> message.group(1))
                .collect(Collectors.joining()))
        .isEqualTo(expectedTriplets.toString());
  }
}
