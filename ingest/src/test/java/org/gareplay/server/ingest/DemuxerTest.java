package org.gareplay.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DemuxerTest {
  private static final Input INPUT = Input.ofStream("camera", true, List.of(), "tcp://camera");

  @TempDir Path directory;

  @Test
  void namesTheCodecOfEnhancedRtmpUnlessFfmpegReadsIt() throws IOException {
    ByteArrayOutputStream flv = new ByteArrayOutputStream();
    flv.write(FlvWriter.createHeader(false));
    byte[] sequenceStart =
        FlvWriter.createTag(FlvWriter.VIDEO, 0, HexFormat.of().parseHex("906876633101"));
    flv.write(sequenceStart);
    flv.write(FlvWriter.createTag(FlvWriter.VIDEO, 0, HexFormat.of().parseHex("936876633102")));

    assertThatThrownBy(() -> listPackets(new FlvDemuxer(INPUT, 59_027), flv.toByteArray()))
        .hasMessageContainingAll("HEVC", "ffmpeg 6.1");
    assertThat(listPackets(new FlvDemuxer(INPUT, 60_016), flv.toByteArray()))
        .singleElement()
        .matches(Demuxer.Packet::entryPoint)
        .extracting(Demuxer.Packet::declaration)
        .isEqualTo(sequenceStart);
  }

  /** The layouts are OneTrack, ManyTracks and ManyTracksManyCodecs. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "95016d70346101bbbb",
        "95116d70346100000001aa01000002bbbb02000001cc",
        "95214f70757300000001aa6d70346101000002bbbb"
      })
  void selectsAnAudioTrackOfEnhancedRtmp(String body) throws IOException {
    ByteArrayOutputStream flv = new ByteArrayOutputStream();
    flv.write(FlvWriter.createHeader(true));
    flv.write(FlvWriter.createTag(FlvWriter.AUDIO, 0, HexFormat.of().parseHex("af01aaaa")));
    flv.write(FlvWriter.createTag(FlvWriter.AUDIO, 0, HexFormat.of().parseHex(body)));
    Demuxer demuxer = new FlvDemuxer(INPUT.withAudioTrack(2, AudioChannels.AUTOMATIC), 59_027);

    assertThat(listPackets(demuxer, flv.toByteArray()))
        .singleElement()
        .extracting(Demuxer.Packet::bytes)
        .isEqualTo(FlvWriter.createTag(FlvWriter.AUDIO, 0, HexFormat.of().parseHex("af01bbbb")));
    assertThat(demuxer.expectsAudio()).isTrue();
  }

  /** Each trial overwrites 30 bytes, mostly among the headers at the start. */
  @ParameterizedTest
  @ValueSource(strings = {"mpegts", "vob -c:a ac3", "mpeg -c:a mp2", "flv"})
  void readsOnAfterDamage(String muxer) throws IOException {
    byte[] intact = createStream("-f " + muxer);
    Supplier<Demuxer> factory =
        () ->
            switch (muxer) {
              case "mpegts" -> new TransportStreamDemuxer(INPUT);
              case "flv" -> new FlvDemuxer(INPUT, 59_027);
              default -> new ProgramStreamDemuxer(INPUT);
            };
    Random random = new Random(1);
    int packetCount = 0;
    for (int trial = 0; trial < 1000; trial++) {
      byte[] damaged = intact.clone();
      for (int count = 0; count < 30; count++) {
        damaged[random.nextInt(random.nextBoolean() ? 800 : damaged.length)] =
            (byte) random.nextInt();
      }
      Demuxer demuxer = factory.get();
      List<Demuxer.Packet> packets = listPackets(demuxer, damaged);
      packets.forEach(packet -> demuxer.createHeader(packet, packet));
      packetCount += packets.size();
    }

    assertThat(packetCount / 1000).isGreaterThan(listPackets(factory.get(), intact).size() / 2);
  }

  @Test
  void findsTheTracksOfMpegTsWithoutTables() throws IOException {
    byte[] stream = createStream("-f mpegts");
    ByteArrayOutputStream filtered = new ByteArrayOutputStream();
    for (int offset = 0; offset < stream.length; offset += 188) {
      filtered.write(stream, offset, (stream[offset + 1] & 0x1f) == 1 ? 188 : 0);
    }

    assertThat(
            listPackets(new TransportStreamDemuxer(INPUT), filtered.toByteArray()).stream()
                .map(packet -> packet.track().codec())
                .distinct())
        .containsExactly("H264", "AAC_ADTS");
  }

  @Test
  void cachesOnlyTheLatestGroupOfPictures() throws IOException {
    PictureGroupCache cache = new PictureGroupCache();

    listPackets(new TransportStreamDemuxer(INPUT), createStream("-an -f mpegts"))
        .forEach(cache::addPacket);

    assertThat(cache.listPackets()).filteredOn(Demuxer.Packet::startsUnit).hasSize(30);
  }

  private byte[] createStream(String options) throws IOException {
    return Files.readAllBytes(
        TestVideos.createVideo(
            directory.resolve("stream"), NumberedVideo.formatSource(3, 0) + options));
  }

  private static List<Demuxer.Packet> listPackets(Demuxer demuxer, byte[] bytes)
      throws IOException {
    List<Demuxer.Packet> packets = new ArrayList<>();
    try {
      demuxer.readPackets(new DataInputStream(new ByteArrayInputStream(bytes)), packets::add);
    } catch (EOFException end) {
      return packets;
    }
    return packets;
  }
}
