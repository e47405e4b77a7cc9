package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Recordings of 3 s, with a key frame every 15 frames, from which whole packets are removed. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AbsentPacketTest {
  private static final int PACKET_BYTES = TransportStreamDemuxer.PACKET_BYTES;
  private static final int PACK_BYTES = 2048;
  private static final int VIDEO_PID = 256;
  private static final int AUDIO_PID = 257;
  private static final String HEVC = "-c:v libx265 -x265-params log-level=0:open-gop=0:bframes=0";

  /** The noise makes each picture longer than 16 packets. */
  private static final String SOURCE =
      "-f lavfi -i testsrc2=s=160x90:r=30:d=3,noise=alls=30:allf=t -f lavfi -i sine=d=3:r=48000"
          + TestVideos.H264
          + "-g 15 -sc_threshold 1000000000 -x264-params scenecut=0 -threads 1 -b:v 1500k ";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "-c:v mpeg2video -c:a mp2,e0",
    "-c:a mp2,e2",
    "-c:v mpeg2video -c:a mp2,c0",
    "-c:v mpeg2video -c:a ac3,bd",
    "-c:v mpeg2video -c:a pcm_s16be,bd"
  })
  void failsIfMpegPsLacksAPack(String codecs, String streamId) throws IOException {
    byte[] bytes = createBytes(codecs + " -f vob");
    List<Integer> packs =
        IntStream.range(0, bytes.length / PACK_BYTES)
            .filter(
                index ->
                    ByteBuffer.wrap(bytes).getInt(index * PACK_BYTES + 14)
                        == (0x100 | Integer.parseInt(streamId, 16)))
            .boxed()
            .toList();
    int removedIndex = packs.get(packs.size() / 2);

    assertThat(findLoss(bytes)).isNull();
    assertThat(findLoss(removeBlocks(bytes, PACK_BYTES, index -> index == removedIndex)))
        .contains("is damaged");
  }

  @ParameterizedTest
  @CsvSource({"-c:v libx264,0", "-c:v libx264,3", HEVC + ",0", HEVC + ",3"})
  void failsIfPacketsAreAbsentBeforeAKeyFrame(String codec, int keptPacketCount)
      throws IOException {
    byte[] bytes = createBytes(codec + " -f mpegts");
    List<Integer> picture = listUnits(bytes, VIDEO_PID).get(44);

    assertThat(findLoss(bytes)).isNull();
    assertThat(findLoss(removePackets(bytes, picture.subList(keptPacketCount, picture.size()))))
        .contains("is damaged");
  }

  /** Packet {@code firstIndex} of a picture or of a PES packet of sound is the first absent one. */
  @ParameterizedTest
  @CsvSource({
    "-c:v libx264,256,40,1",
    "-c:v libx264,256,0,8",
    "-c:v libx264,256,87,1",
    "-c:v mpeg2video,256,45,1",
    "-c:v libx264,256,40,0",
    "-g 1,256,40,0",
    "-c:a mp2 -b:a 192k,257,10,0",
    "-c:a mp2 -b:a 192k -pes_payload_size 6000,257,5,2"
  })
  void failsIfSixteenPacketsAreAbsent(String options, int pid, int unitIndex, int firstIndex)
      throws IOException {
    byte[] bytes = createBytes(options + " -f mpegts");
    List<List<Integer>> units = listUnits(bytes, pid);
    List<Integer> packets =
        units.subList(unitIndex, units.size()).stream().flatMap(List::stream).toList();

    assertThat(findLoss(removePackets(bytes, packets.subList(firstIndex, firstIndex + 16))))
        .contains("is damaged");
  }

  @Test
  @ExpectedToFail("An arithmetic decoder takes the remaining bytes for a valid picture")
  void failsIfSixteenPacketsAreAbsentWithinAnHevcPicture() throws IOException {
    failsIfSixteenPacketsAreAbsent(HEVC + ":pools=none:frame-threads=1", VIDEO_PID, 40, 1);
  }

  @ParameterizedTest
  @CsvSource({VIDEO_PID + ",40", VIDEO_PID + ",44", AUDIO_PID + ",60"})
  void failsIfAnHlsSegmentLacksOneFrame(int pid, int unitIndex) throws IOException {
    byte[] bytes = createBytes("-pes_payload_size 0 -f mpegts");
    Path playlist =
        Files.writeString(
            directory.resolve("match.m3u8"),
            "#EXTM3U\n#EXT-X-TARGETDURATION:3\n#EXTINF:3,\n0.ts\n#EXT-X-ENDLIST\n");

    Files.write(directory.resolve("0.ts"), bytes);
    assertThat(findLoss(playlist)).isNull();
    Files.write(
        directory.resolve("0.ts"), removePackets(bytes, listUnits(bytes, pid).get(unitIndex)));
    assertThat(findLoss(playlist)).contains("lacks");
  }

  @ParameterizedTest
  @ValueSource(strings = {"-c:v libx264 -preset veryfast", "-c:v mpeg2video -bf 2"})
  void acceptsACaptureThatStartsAndEndsWithinPictures(String codec) throws IOException {
    byte[] bytes = createBytes(codec + " -f mpegts");
    List<List<Integer>> pictures = listUnits(bytes, VIDEO_PID);

    assertThat(
            findLoss(
                Arrays.copyOfRange(
                    bytes,
                    pictures.get(5).get(2) * PACKET_BYTES,
                    pictures.get(85).get(2) * PACKET_BYTES)))
        .isNull();
  }

  @Test
  void savesOrReportsThePictureBeforeAChangeOfAspectRatioInMatroska() throws IOException {
    Path stream = directory.resolve("stream.m2v");
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String ratio : List.of("16:9", "4:3")) {
      String options = "-an -c:v mpeg2video -aspect " + ratio + " -f mpeg2video";
      bytes.writeBytes(
          Files.readAllBytes(
              TestVideos.createVideo(stream, NumberedVideo.formatSource(1, 0) + options)));
    }
    Path file =
        TestVideos.createVideo(
            directory.resolve("match.mkv"),
            "-fflags +genpts -i " + Files.write(stream, bytes.toByteArray()) + " -c copy");
    Recording recording;
    try {
      recording = TestVideos.normaliseUpload(file);
    } catch (InvalidVideoException e) {
      assertThat(e).hasMessageContaining("aspect ratio");
      return;
    }

    assertThat(NumberedVideo.readFrameIndexes(TestVideos.saveRecording(directory, recording)))
        .containsSubsequence(28, 29, 0);
  }

  /** Returns the indexes of the packets of each PES packet. */
  private static List<List<Integer>> listUnits(byte[] bytes, int pid) {
    List<List<Integer>> units = new ArrayList<>();
    for (int index = 0; index < bytes.length / PACKET_BYTES; index++) {
      int fields = ByteBuffer.wrap(bytes).getChar(index * PACKET_BYTES + 1);
      if ((fields & 0x1fff) == pid) {
        if ((fields & 0x4000) != 0) {
          units.add(new ArrayList<>());
        }
        units.get(units.size() - 1).add(index);
      }
    }
    return units;
  }

  private static byte[] removePackets(byte[] bytes, List<Integer> indexes) {
    return removeBlocks(bytes, PACKET_BYTES, indexes::contains);
  }

  private static byte[] removeBlocks(byte[] bytes, int blockBytes, IntPredicate removed) {
    ByteArrayOutputStream remaining = new ByteArrayOutputStream();
    IntStream.range(0, bytes.length / blockBytes)
        .filter(removed.negate())
        .forEach(index -> remaining.write(bytes, index * blockBytes, blockBytes));
    return remaining.toByteArray();
  }

  private byte[] createBytes(String options) throws IOException {
    return Files.readAllBytes(
        TestVideos.createVideo(directory.resolve("source"), SOURCE + "-c:a aac " + options));
  }

  private @Nullable String findLoss(byte[] bytes) throws IOException {
    return findLoss(Files.write(directory.resolve("recording"), bytes));
  }

  private static @Nullable String findLoss(Path file) throws IOException {
    Input input = new CameraInput(file.toString(), null, false).resolveInput();
    try (Pipeline pipeline = new Pipeline(input, TestVideos.SMALL_FORMAT)) {
      Recording.readSegments(
          TestVideos.SMALL_FORMAT.stream(), pipeline::readChunk, Integer.MAX_VALUE);
      return pipeline.findLoss();
    }
  }
}
