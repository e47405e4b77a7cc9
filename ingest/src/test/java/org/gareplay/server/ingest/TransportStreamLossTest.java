package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recording in MPEG-TS gives all its video and sound, or an error. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TransportStreamLossTest {
  private static final int PACKET_BYTES = TransportStreamDemuxer.PACKET_BYTES;
  private static final int VIDEO_PID = 256;
  private static final int AUDIO_PID = 257;
  private static final String TONE = "-f lavfi -i sine=d=1:r=48000 -c:a aac ";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"mpegts,0,2", "mpegts,45,55", "mpegts,60,100", "mpegts -mpegts_m2ts_mode 1,45,55"})
  void failsIfBytesAreZeros(String muxer, int startPercent, int endPercent) throws IOException {
    byte[] bytes = createVideo("-g 10 -c:a ac3 -f " + muxer);
    Arrays.fill(
        bytes, bytes.length * startPercent / 100, bytes.length * endPercent / 100, (byte) 0);

    assertRefused(bytes, "is damaged");
  }

  @Test
  void failsAfterADownloadWhoseEndIsZeros() throws IOException {
    byte[] bytes = createVideo("-f mpegts");
    Arrays.fill(bytes, bytes.length / PACKET_BYTES / 2 * PACKET_BYTES, bytes.length, (byte) 0);
    Path file = Files.write(directory.resolve("match.ts"), bytes);

    try (TestFileServer server = new TestFileServer(directory)) {
      assertThatThrownBy(() -> TestVideos.publishRecording(server.getUrl(file)))
          .hasMessageContaining("is damaged");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {VIDEO_PID, AUDIO_PID})
  void failsIfOnePesPacketIsAbsent(int pid) throws IOException {
    byte[] bytes = createVideo("-pes_payload_size 0 -f mpegts");
    ByteArrayOutputStream remaining = new ByteArrayOutputStream();
    for (int offset = 0, unitCount = 0; offset < bytes.length; offset += PACKET_BYTES) {
      boolean selected = getPid(bytes, offset) == pid;
      unitCount += selected && (bytes[offset + 1] & 0x40) != 0 ? 1 : 0;
      remaining.write(bytes, offset, selected && unitCount == 20 ? 0 : PACKET_BYTES);
    }

    assertRefused(remaining.toByteArray(), "is damaged");
  }

  /** Each letter is a second of video with sound, or of sound alone on the PID of that video. */
  @ParameterizedTest
  @CsvSource({"VS,0", "VSV,0", "VS,1", "VSV,1"})
  void savesOrReportsSoundThatTakesOverThePidOfTheVideo(String pieces, int stepSeconds)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int index = 0; index < pieces.length(); index++) {
      String options = "-output_ts_offset %d -f mpegts".formatted(1 + index * stepSeconds);
      bytes.writeBytes(
          pieces.charAt(index) == 'S'
              ? createBytes(TONE + options)
              : createBytes("-f lavfi -i color=s=160x90:d=1 " + TONE + TestVideos.H264 + options));
    }
    Recording recording;
    try {
      recording = normaliseUpload(bytes.toByteArray());
    } catch (InvalidVideoException e) {
      // ffprobe 9 cannot read such a file.
      assertThat(e).hasMessageMatching(".* of sound .*|cannot read .*");
      return;
    }

    assertThat(TestVideos.describeSound(TestVideos.saveRecording(directory, recording)))
        .startsWith("##".repeat(pieces.length()));
  }

  @Test
  void failsIfSoundTakesOverThePidOfTheVideoWithoutAPmt() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(createVideo("-an -f mpegts"));
    byte[] sound = createBytes(TONE + "-output_ts_offset 1 -f mpegts");
    IntStream.iterate(0, offset -> offset < sound.length, offset -> offset + PACKET_BYTES)
        .filter(offset -> getPid(sound, offset) == VIDEO_PID)
        .forEach(offset -> bytes.write(sound, offset, PACKET_BYTES));

    assertRefused(bytes.toByteArray(), "PID 256");
  }

  @Test
  void acceptsACaptureThatStartsWithinAPacketAndRestartsItsCounters() throws IOException {
    byte[] piece = createVideo("-f mpegts");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(piece, 100, piece.length - 100);
    bytes.writeBytes(piece);

    Path output = TestVideos.saveRecording(directory, normaliseUpload(bytes.toByteArray()));

    assertThat(NumberedVideo.readFrameIndexes(output))
        .containsSubsequence(IntStream.range(0, 60).mapToObj(index -> index % 30).toList());
  }

  private static int getPid(byte[] bytes, int offset) {
    return (bytes[offset + 1] & 0x1f) << 8 | (bytes[offset + 2] & 0xff);
  }

  private byte[] createVideo(String options) throws IOException {
    return createBytes(NumberedVideo.formatSource(1, 0) + options);
  }

  private byte[] createBytes(String options) throws IOException {
    return Files.readAllBytes(TestVideos.createVideo(directory.resolve("piece"), options));
  }

  private Recording normaliseUpload(byte[] bytes) throws IOException {
    return TestVideos.normaliseUpload(Files.write(directory.resolve("upload"), bytes));
  }

  private void assertRefused(byte[] bytes, String expectedMessage) {
    assertThatThrownBy(() -> normaliseUpload(bytes))
        .isInstanceOf(InvalidVideoException.class)
        .hasMessageContaining(expectedMessage);
  }
}
