package org.gareplay.server.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.gareplay.media.Captions;
import org.junit.jupiter.api.Test;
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
    Path file = directory.resolve("source.m2v");
    String expectedTriplets = createCaptionedVideo(file, pictureCount, Captions.MAX_TRIPLET_COUNT);

    assertThat(transcodeTriplets(file)).isEqualTo(expectedTriplets);
  }

  /** The sound starts after the wait for it, within a group of pictures that is decoded twice. */
  @Test
  void keepsEachCaptionOnceAtALateAudioTrack() throws IOException {
    Path video = directory.resolve("source.m2v");
    String expectedTriplets = createCaptionedVideo(video, 210, 1);
    Path file =
        TestVideos.createVideo(
            directory.resolve("source.ts"),
            "-fflags genpts -i %s -itsoffset 6.3 -f lavfi -i sine=d=0.5 -c:v copy -max_interleave_delta 1"
                .formatted(video));

    assertThat(transcodeTriplets(file)).isEqualTo(expectedTriplets);
  }

  /** Returns all triplets, of which each picture has {@code tripletCount}. */
  private static String createCaptionedVideo(Path file, int pictureCount, int tripletCount)
      throws IOException {
    TestVideos.createVideo(
        file, "-f lavfi -i testsrc2=s=160x90:r=30 -c:v mpeg2video -g 30 -frames:v " + pictureCount);
    String[] pieces = Files.readString(file, ISO_8859_1).split("(?=" + FIRST_SLICE + ")", -1);
    StringBuilder allTriplets = new StringBuilder();
    for (int index = 0; index < pictureCount; index++) {
      String triplets =
          ("\u00fc" + (char) ('A' + index / 60) + (char) ('A' + index % 60)).repeat(tripletCount);
      pieces[index] +=
          "\0\0\1\u00b2GA94\3" + (char) (0x40 | tripletCount) + "\u00ff" + triplets + "\u00ff";
      allTriplets.append(triplets);
    }
    Files.writeString(file, String.join("", pieces), ISO_8859_1);
    return allTriplets.toString();
  }

  private static String transcodeTriplets(Path file) throws IOException {
    Recording recording = Transcoder.transcodeFile(file, TestVideos.SMALL_FORMAT, 4);
    return MESSAGE
        .matcher(new String(recording.toMp4(), ISO_8859_1))
        .results()
        .map(message -> message.group(1))
        .collect(Collectors.joining());
  }
}
