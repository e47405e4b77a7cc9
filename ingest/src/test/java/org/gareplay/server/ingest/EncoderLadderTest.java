package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.gareplay.media.Packager;
import org.gareplay.media.StreamFormat;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EncoderLadderTest {
  private static final VideoFormat FORMAT =
      new VideoFormat(320, 180, new StreamFormat(200, 1000, List.of(1000, 600, 300)));
  private static final int SECONDS = 13;
  private static final int PICTURE_BYTES = 320 * 180 * 3 / 2;

  @TempDir Path directory;

  /**
   * The level changes every 2 s, through all levels. x264 names its settings in its first frame.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void changesItsPresetsWithoutLosingAFrame(boolean live) throws Exception {
    Path source =
        TestVideos.createVideo(
            directory.resolve("source.mp4"), NumberedVideo.formatSource(SECONDS, 0).strip());
    byte[] pictures = TestVideos.convertVideo(source, "-s 320x180 -f rawvideo");
    EncodingPlan plan =
        new EncodingPlan(FORMAT, 30, live, /* upload= */ false, /* compact= */ false);
    Recording recording;
    try (EncoderLadder ladder =
        new EncoderLadder(
            plan,
            (level, load) -> (level + 1) % EncodingPlan.LEVEL_COUNT,
            new CaptionQueue(),
            false)) {
      FutureTask<Integer> writer = new FutureTask<>(() -> writeInput(ladder, pictures));
      new Thread(writer).start();
      recording = Recording.readSegments(FORMAT.stream(), ladder::readChunk, Integer.MAX_VALUE);
      assertThat(writer.get()).isEqualTo(30 * SECONDS);
    }

    for (int rendition = 0; rendition < 3; rendition++) {
      byte[] file = recording.toMp4(rendition);
      assertThat(NumberedVideo.readFrameIndexes(Files.write(directory.resolve("output.mp4"), file)))
          .isEqualTo(IntStream.range(0, 30 * SECONDS).boxed().toList());
      assertThat(
              Pattern.compile(" subme=(\\d)")
                  .matcher(new String(file, StandardCharsets.ISO_8859_1))
                  .results()
                  .map(setting -> setting.group(1)))
          .containsSubsequence("2", "4", "6", "1", "2");
    }
  }

  /** Returns the number of pictures. */
  private static int writeInput(EncoderLadder ladder, byte[] pictures) throws IOException {
    OutputStream audio = ladder.getAudioInput();
    byte[] silence = new byte[Packager.SAMPLE_RATE / 30 * Decoder.BYTES_PER_SAMPLE];
    int count = pictures.length / PICTURE_BYTES;
    for (int index = 0; index < count + 3; index++) {
      audio.write(silence);
      audio.flush();
      if (index < count) {
        ladder.writePicture(
            Arrays.copyOfRange(pictures, index * PICTURE_BYTES, (index + 1) * PICTURE_BYTES));
      }
    }
    ladder.endInput();
    return count;
  }
}
