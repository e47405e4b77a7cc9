package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.gareplay.server.ingest.TransportStreamDemuxer.PACKET_BYTES;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProgramSelectorTest {
  /** The PIDs count from 0x100 in this order, and those of the PMTs from 0x1000. */
  private static final String TWO_PROGRAMS =
      "-map 0 -map 1 -map 0 -map 1 -program st=0:st=1 -program st=2:st=3";

  @TempDir Path directory;

  private final Input input = Input.ofStream("camera", true, List.of(), "udp://camera");

  @Test
  void selectsTheFirstProgramAlsoIfItsPmtIsLate() throws IOException {
    byte[] stream = Files.readAllBytes(createStream(TWO_PROGRAMS));
    // The first packets are the SDT, the PAT and the first program's PMT.
    Arrays.fill(stream, 2 * PACKET_BYTES + 1, 2 * PACKET_BYTES + 3, (byte) -1);

    assertThat(listPids(input, stream)).containsExactlyInAnyOrder(0x100, 0x101);
  }

  @ParameterizedTest
  @ValueSource(ints = {0x100, 0x1000})
  void skipsAnIdleProgramAndKeepsTheOtherAfterAReconnection(int absentPid) throws IOException {
    byte[] stream = Files.readAllBytes(createStream(TWO_PROGRAMS));
    assertThat(listPids(input, removePid(stream, absentPid)))
        .containsExactlyInAnyOrder(0x102, 0x103);

    assertThat(listPids(input, stream)).containsExactlyInAnyOrder(0x102, 0x103);
  }

  @Test
  void waitsForItsProgramWhileOnlyAnotherOneIsSent() throws IOException {
    byte[] stream = Files.readAllBytes(createStream(TWO_PROGRAMS));
    listPids(input, stream);

    assertThat(listPids(input, removePid(stream, 0x100))).doesNotContain(0x102, 0x103);
    assertThat(listPids(input, Files.readAllBytes(createStream("-mpegts_service_id 2")))).isEmpty();
  }

  @Test
  void followsTheOnlyProgramToAnotherNumber() throws IOException {
    listPids(input, Files.readAllBytes(createStream("-mpegts_service_id 1")));

    assertThat(listPids(input, Files.readAllBytes(createStream("-mpegts_service_id 2"))))
        .hasSize(2);
  }

  @Test
  void countsTheSelectedAudioTrackWithinTheProgram() throws IOException {
    Path file = createStream("-map 1 -map 0 -map 1 -map 1 -program st=0 -program st=1:st=2:st=3");

    assertThat(listPids(input.withAudioTrack(2, AudioChannels.AUTOMATIC), Files.readAllBytes(file)))
        .containsExactlyInAnyOrder(0x101, 0x103);
  }

  /** The other programs have a constant tone, and a clock that is 100 s ahead. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-map 1:a -map 0 -program st=0 -program st=1:st=2",
        "-map 1:a -map 0 -map 1:v -program st=1:st=2 -program st=0:st=3"
      })
  void acceptsAFileWithThePictureAndSoundOfOneProgram(String layout) throws IOException {
    Path other =
        TestVideos.createVideo(
            directory.resolve("other.ts"),
            "-f lavfi -i color=s=64x64:d=2 -f lavfi -i sine=d=2 -c:a aac" + TestVideos.H264);
    Path file =
        TestVideos.createVideo(
            directory.resolve("multiplex.ts"),
            "-copyts -i %s -itsoffset 100 -i %s -c copy %s"
                .formatted(createStream(""), other, layout));

    Path output = TestVideos.saveRecording(directory, TestVideos.normaliseUpload(file));

    assertThat(NumberedVideo.readFrameIndexes(output))
        .containsSubsequence(IntStream.range(0, 60).boxed().toList());
    assertThat(NumberedVideo.describeTone(output)).matches("#{5}\\.{5}#{5}\\.+");
  }

  @Test
  void refusesAFileThatContinuesWithoutItsProgram() throws IOException {
    byte[] second = Files.readAllBytes(createStream("-mpegts_service_id 5 -mpegts_start_pid 512"));
    Path file = Files.write(createStream(TWO_PROGRAMS), second, StandardOpenOption.APPEND);

    assertThatThrownBy(() -> TestVideos.normaliseUpload(file))
        .hasMessageContaining("without its published program");
  }

  private Path createStream(String options) throws IOException {
    return TestVideos.createVideo(
        directory.resolve("stream.ts"), NumberedVideo.formatSource(2, 0) + options);
  }

  private static byte[] removePid(byte[] stream, int pid) {
    ByteArrayOutputStream filtered = new ByteArrayOutputStream();
    for (int offset = 0; offset < stream.length; offset += PACKET_BYTES) {
      if ((ByteBuffer.wrap(stream).getChar(offset + 1) & 0x1fff) != pid) {
        filtered.write(stream, offset, PACKET_BYTES);
      }
    }
    return filtered.toByteArray();
  }

  /** Reads {@code stream} as one connection to {@code source}. */
  private static Set<Integer> listPids(Input source, byte[] stream) throws IOException {
    Set<Integer> pids = new HashSet<>();
    new TransportStreamDemuxer(source)
        .readPackets(
            new DataInputStream(new ByteArrayInputStream(stream)),
            packet -> pids.add(packet.track().id()));
    return pids;
  }
}
