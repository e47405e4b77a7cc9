package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EditListCheckTest {
  private static final String FRAGMENTED = "-movflags frag_keyframe+delay_moov+default_base_moof";
  private static final String HEVC = "-c:v libx265 -x265-params log-level=0:pools=1:open-gop=";
  private static final String SLOW_MOTION = "500 0 100;2000 500 25";
  private static final String GAP = "500 0 100;500 -1 100;500 1000 100";
  private static final String CUT = "500 0 100;500 1200 100";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "-bf 0," + SLOW_MOTION + ",changes the playback speed",
    "-bf 0,500 1000 0,changes the playback speed",
    "-bf 0,500 1000 100;500 -1 100;200 1500 100,leaves a gap",
    "-bf 0,500 1000 100;40 -1 100,leaves a gap",
    HEVC + "1," + CUT + ",open GOPs",
    "-bf 3 -x264-params open-gop=1," + CUT + ",open GOPs",
    FRAGMENTED + ",0 500 100,trims a fragmented file",
    FRAGMENTED + ",600 -1 100;0 500 100,trims a fragmented file",
    FRAGMENTED + ",1500 0 100,trims a fragmented file"
  })
  void refusesEditsThatFfmpegMisapplies(String options, String edits, String expectedCause)
      throws IOException {
    Path file = createFile(options, edits);

    assertThatThrownBy(() -> TestVideos.normaliseUpload(file))
        .isInstanceOf(InvalidVideoException.class)
        .hasMessageContaining(expectedCause);
    assertThatThrownBy(() -> new CameraInput(file.toString(), null, false).resolveInput())
        .hasMessageContaining(expectedCause);
  }

  @Test
  void requestsNoFragmentOfAnUneditedRecording() throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("fragments.mp4"),
            "-f lavfi -i testsrc=s=320x180:d=1 -c:v mjpeg -q:v 1 -vf noise=alls=100 -g 1 "
                + "-movflags frag_keyframe+empty_moov");
    try (TestFileServer server = new TestFileServer(directory)) {
      Input input = new CameraInput(server.getUrl(file), null, false).resolveInput();

      assertThat(EditListCheck.findError(input)).isNull();
      assertThat(server.getRequestCount()).isEqualTo(1);
    }
  }

  /** The second file's moov box follows an mdat box that is too large to be downloaded. */
  @ParameterizedTest
  @ValueSource(strings = {"-bf 0", "-b:v 8M -minrate 8M -maxrate 8M -bufsize 1M -nal-hrd cbr"})
  void refusesARecordingAtAUrlBeforeItsFirstChunk(String options) throws IOException {
    Path file = createFile(options, SLOW_MOTION);
    try (TestFileServer server = new TestFileServer(directory);
        Camera camera =
            FfmpegCamera.open(
                new CameraInput(server.getUrl(file), null, false), TestVideos.SMALL_FORMAT)) {
      assertThatThrownBy(camera::readChunk).hasMessageContaining("changes the playback speed");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "-bf 3," + CUT + ",15,36,51",
    HEVC + "0," + CUT + ",15,36,51",
    HEVC + "1,500 1200 100,0,36,51",
    FRAGMENTED + " -ar 8000,2000 0 100,0,0,60"
  })
  void followsOtherEdits(String options, String edits, int firstEnd, int secondStart, int secondEnd)
      throws IOException {
    Recording recording =
        Transcoder.transcodeFile(createFile(options, edits), TestVideos.SMALL_FORMAT, 2);

    assertThat(
            NumberedVideo.readFrameIndexes(TestVideos.saveRecording(directory, recording)).stream()
                .distinct())
        .containsExactlyElementsOf(
            IntStream.range(0, secondEnd)
                .filter(index -> index < firstEnd || index >= secondStart)
                .boxed()
                .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "1," + GAP + ",0,true",
    "1," + GAP + ",2,true",
    "1," + GAP + ",,false",
    "2," + GAP + ",,true",
    "2," + GAP + ",2,false",
    "1,1960 0 100;40 -1 100,,true",
    "1,1000 0 100;1000 -1 100,,false"
  })
  void checksOnlyThePublishedAudioTrack(
      int editedIndex, String edits, Integer audioTrack, boolean accepted) throws IOException {
    Path file = createFile("-map 0:v -map 1:a -map 1:a", edits, index -> index == editedIndex);
    CameraInput input =
        new CameraInput(
            file.toString(),
            null,
            false,
            false,
            audioTrack,
            new CameraInput(file.toString(), null, false).audioChannels(),
            CameraInput.DEFAULT_STALL_TIMEOUT);

    if (accepted) {
      assertThat(input.resolveInput().findRecordedFile()).isEqualTo(file);
    } else {
      assertThatThrownBy(input::resolveInput).hasMessageContaining("leaves a gap");
    }
  }

  private Path createFile(String options, String edits) throws IOException {
    return createFile(options, edits, index -> true);
  }

  /** Each edit has a duration in ms, a media time in ms or -1, and a rate in percent. */
  private Path createFile(String options, String edits, IntPredicate editedTracks)
      throws IOException {
    Path file =
        TestVideos.createVideo(
            directory.resolve("edited.mp4"), NumberedVideo.formatSource(2, 0) + options);
    ByteBuffer boxes = ByteBuffer.wrap(Files.readAllBytes(file));
    return Files.write(file, replaceEdits(boxes, List.of(edits.split(";")), 0, editedTracks));
  }

  private static byte[] replaceEdits(
      ByteBuffer boxes, List<String> edits, int timescale, IntPredicate editedTracks) {
    int trackIndex = 0;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (int offset = 0; offset < boxes.limit(); offset += boxes.getInt(offset)) {
      byte[] payload = new byte[boxes.getInt(offset) - 8];
      boxes.get(offset + 8, payload);
      byte[] type = new byte[4];
      boxes.get(offset + 4, type);
      ByteBuffer fields = ByteBuffer.wrap(payload);
      int headerOffset = new String(payload, StandardCharsets.ISO_8859_1).indexOf("mdhd");
      byte[] replaced =
          switch (new String(type, StandardCharsets.ISO_8859_1)) {
            case "moov", "edts" -> replaceEdits(fields, edits, timescale, editedTracks);
            case "trak" ->
                editedTracks.test(trackIndex++)
                    ? replaceEdits(fields, edits, fields.getInt(headerOffset + 16), editedTracks)
                    : payload;
            case "elst" -> encodeEdits(edits, timescale, fields.getInt(payload.length - 8));
            default -> payload;
          };
      output.writeBytes(ByteBuffer.allocate(4).putInt(replaced.length + 8).array());
      output.writeBytes(type);
      output.writeBytes(replaced);
    }
    return output.toByteArray();
  }

  private static byte[] encodeEdits(List<String> edits, int timescale, int encoderDelayTicks) {
    ByteBuffer payload = ByteBuffer.allocate(8 + 12 * edits.size()).putLong(edits.size());
    for (String edit : edits) {
      String[] fields = edit.split(" ", -1);
      int timeMs = Integer.parseInt(fields[1]);
      payload.putInt(Integer.parseInt(fields[0]));
      payload.putInt(timeMs < 0 ? -1 : encoderDelayTicks + timeMs * timescale / 1000);
      payload.putInt(Integer.parseInt(fields[2]) * 0x10000 / 100);
    }
    return payload.array();
  }
}
