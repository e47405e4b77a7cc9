package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.gareplay.server.ingest.TestVideos.H264;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Irregular timestamps lose no picture and shift no sound. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TimestampTest {
  /** Two seconds, with a tone in the second. */
  private static final String SOURCE =
      "-f lavfi -i testsrc2=s=64x36:r=30:d=2 -f lavfi -i sine=r=48000:d=1,adelay=1000 -c:a aac";

  private static final int FLV_HEADER_BYTES = 13;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"mpegts,0", "mpegts,1.5", "mpegts,7", "mpegts,3600", "flv,0", "flv,3600"})
  void joinsPartsWhoseTimestampsRestartOrJump(String container, double secondStart)
      throws IOException {
    Path upload = createUpload(SOURCE + H264 + "-f " + container);
    String offset = "-output_ts_offset " + secondStart + " -f " + container;
    byte[] second =
        Files.readAllBytes(
            TestVideos.createVideo(directory.resolve("second"), SOURCE + H264 + offset));
    int start = container.equals("flv") ? FLV_HEADER_BYTES : 0;
    Files.write(
        upload, Arrays.copyOfRange(second, start, second.length), StandardOpenOption.APPEND);
    assertResult(Transcoder.transcodeFile(upload, TestVideos.SMALL_FORMAT, 10), "..##..##");
  }

  @ParameterizedTest
  @CsvSource({"matroska", "mov"})
  void acceptsUploadWhoseTimestampsJumpBeyondDurationLimit(String container) throws IOException {
    String jump = "setpts=PTS+gte(T\\,1)*600/TB ";
    Path upload =
        createUpload(
            SOURCE
                + H264
                + "-vf "
                + jump
                + "-af a"
                + jump
                + "-fps_mode passthrough -f "
                + container);
    assertResult(TestVideos.normaliseUpload(upload), "..##");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "-vf select=gte(t\\,2)|############",
        "-vf select=not(between(t\\,1\\,5)) -fps_mode passthrough|############",
        "-af aselect=lt(t\\,1)|##..........",
        "-af aselect=gte(t\\,5.5)|...........#",
        "-af aselect=not(between(t\\,1\\,5))|##........##"
      })
  void keepsTimeInWhichOnlyOneTrackPlays(String filter, String expectedSound) throws IOException {
    Path upload =
        createUpload(
            "-f lavfi -i testsrc2=s=64x36:r=30:d=6 -f lavfi -i sine=r=48000:d=6 -c:a aac"
                + H264
                + filter
                + " -f mpegts");
    assertResult(TestVideos.normaliseUpload(upload), expectedSound);
  }

  @Test
  void keepsLastPictureOfSlowSourceForItsDuration() throws IOException {
    Path upload = createUpload("-f lavfi -i testsrc2=s=64x36:r=1:d=2 -f mp4");
    assertResult(TestVideos.normaliseUpload(upload), "....");
  }

  private Path createUpload(String options) throws IOException {
    return TestVideos.createVideo(directory.resolve("upload"), options);
  }

  private void assertResult(Recording recording, String expectedSound) throws IOException {
    assertThat(recording.getDurationMs()).isCloseTo(500 * expectedSound.length(), within(70));
    assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
        .isEqualTo(expectedSound);
  }
}
