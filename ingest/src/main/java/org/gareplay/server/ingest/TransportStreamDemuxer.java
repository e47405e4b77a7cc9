package org.gareplay.server.ingest;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.gareplay.server.ingest.ProgramTables.Declaration;
import org.jspecify.annotations.Nullable;

/**
 * Reads MPEG-TS (ISO/IEC 13818-1, section 2.4). Video passes packet by packet, because ffmpeg
 * itself waits for the end of each picture. Audio passes in whole PES packets.
 */
final class TransportStreamDemuxer implements Demuxer {
  static final int PACKET_BYTES = 188;

  private static final int SYNC_BYTE = 0x47;

  /** Blu-ray adds a timestamp to each packet, and DVB a checksum. */
  private static final List<Integer> STRIDES = List.of(PACKET_BYTES, 192, 204);

  private static final int MAX_STRIDE = 204;
  private static final int SYNC_COUNT = 4;

  /** A stream that has no PMT in so many packets has none at all. */
  private static final int MAX_EARLY_PACKET_COUNT = 10_000;

  /** Bounds the memory while a program is selected: 4 s at 38 Mbit/s. */
  private static final int MAX_UNSELECTED_PACKET_COUNT = 100_000;

  /** Sequence headers are sought in so many bytes of a picture. */
  private static final int MAX_SCANNED_BYTES = 2048;

  private static final int MAX_PES_BYTES = 1 << 17;

  /**
   * A part's audio gets this reserved PID. Its own may also be that of the part's video, which a
   * splice without pictures has ended.
   */
  private static final int PART_AUDIO_PID = 0x0f;

  /** An incomplete PES packet that may be audio. */
  private static final class AudioUnit {
    private final Declaration declaration;
    private final int pesBytes;
    private final ByteArrayOutputStream packets = new ByteArrayOutputStream();
    private final ByteArrayOutputStream payload = new ByteArrayOutputStream();

    AudioUnit(Declaration declaration, int pesBytes) {
      this.declaration = declaration;
      this.pesBytes = pesBytes == 0 ? MAX_PES_BYTES : pesBytes;
    }
  }

  private final Input input;
  private final ProgramTables tables = new ProgramTables();
  private final ProgramSelector programs;
  private final TrackSelector selector;
  private final Map<Integer, AudioUnit> audioUnitsByPid = new HashMap<>();

  /** The packets that await the selected program's PMT; null while that is known. */
  private @Nullable List<byte[]> earlyPackets = new ArrayList<>();

  private final ByteArrayOutputStream pictureStart = new ByteArrayOutputStream();
  private boolean scanning;
  private @Nullable Packet videoUnit;
  private byte[] programInfo = new byte[0];
  private final SequenceTracker sequences = new SequenceTracker();
  private int stride;
  private long damagedByteCount;
  private int patCounter;

  TransportStreamDemuxer(Input input) {
    this.input = input;
    programs = new ProgramSelector(input, tables);
    selector = new TrackSelector(input);
  }

  static boolean matchesHead(byte[] head) {
    return IntStream.range(0, MAX_STRIDE)
        .anyMatch(offset -> findStride(head, offset, SYNC_COUNT) > 0);
  }

  /** Reads {@code file} up to its first picture, which sets the {@link Input#program}. */
  static void selectProgram(Input input, Path file) throws IOException {
    try (DataInputStream stream =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      TransportStreamDemuxer demuxer = new TransportStreamDemuxer(input);
      try {
        while (input.program().getNumber() == SelectedProgram.NONE) {
          demuxer.readPacket(demuxer.takePacket(stream), packet -> {});
        }
      } catch (EOFException end) {
        demuxer.endWait(packet -> {});
      }
    }
  }

  @Override
  public String getFormat() {
    return "mpegts";
  }

  @Override
  public void readPackets(DataInputStream stream, PacketSink sink) throws IOException {
    try {
      while (true) {
        readPacket(takePacket(stream), sink);
      }
    } catch (EOFException end) {
      endWait(sink);
      for (int pid : List.copyOf(audioUnitsByPid.keySet())) {
        endAudioUnit(pid, sink);
      }
    }
  }

  @Override
  public byte[] createHeader(Packet video, @Nullable Packet audio) {
    ByteArrayOutputStream entries = new ByteArrayOutputStream();
    entries.writeBytes(video.declaration());
    entries.writeBytes(audio == null ? new byte[0] : audio.declaration());
    int pmtPid = video.track().id() == 0x1000 ? 0x1001 : 0x1000;
    return ProgramTables.createTables(
        pmtPid, video.track().id(), programInfo, entries.toByteArray());
  }

  /** ffmpeg takes LATM only from packets, which may follow its probe. */
  @Override
  public Input adaptInput(Input input, @Nullable Track audio) {
    return audio != null && audio.codec().equals(MpegCodec.AAC_LATM.name())
        ? input.withDecoderOptions(Input.listLatmOptions(Integer.toString(PART_AUDIO_PID)))
        : input;
  }

  @Override
  public boolean expectsAudio() {
    return selector.expectsAudio();
  }

  /** Returns the length of the bytes that were skipped where packets should have been. */
  long getDamagedByteCount() {
    return damagedByteCount;
  }

  /** Returns whether a PAT has lacked a program that no other one may replace. */
  boolean hasLostProgram() {
    return programs.wasRemoved();
  }

  /** Returns the continuity counter of the latest packet of the program association table. */
  int getPatCounter() {
    return patCounter;
  }

  /** Returns the distance between {@code count} packets from {@code offset}, or 0. */
  private static int findStride(byte[] bytes, int offset, int count) {
    return STRIDES.stream()
        .filter(
            candidate ->
                IntStream.range(0, count)
                    .map(index -> offset + index * candidate)
                    .allMatch(
                        start ->
                            start + 3 < bytes.length
                                && bytes[start] == SYNC_BYTE
                                && (bytes[start + 3] & 0x30) != 0))
        .findFirst()
        .orElse(0);
  }

  private byte[] takePacket(DataInputStream stream) throws IOException {
    byte[] packet = new byte[PACKET_BYTES];
    if (stride > 0) {
      stream.skipNBytes(stride - PACKET_BYTES);
      stream.mark(PACKET_BYTES);
      stream.readFully(packet);
      if (packet[0] == SYNC_BYTE) {
        return packet;
      }
      stream.reset();
    }
    int windowBytes = 2 * MAX_STRIDE + 4;
    // A capture may start within a packet, and a splice may change the stride.
    int maxSkippedCount = stride == 0 ? MAX_STRIDE : MAX_STRIDE - PACKET_BYTES + Integer.BYTES;
    long earlierCount = damagedByteCount;
    stride = 0;
    for (long skippedCount = 0; stride == 0; skippedCount++) {
      damagedByteCount = earlierCount + (skippedCount > maxSkippedCount ? skippedCount : 0);
      stream.mark(windowBytes);
      if (stream.readUnsignedByte() == SYNC_BYTE) {
        stream.reset();
        stride = findStride(stream.readNBytes(windowBytes), 0, 3);
        stream.reset();
        stream.skipNBytes(stride == 0 ? 1 : 0);
      }
    }
    stream.readFully(packet);
    return packet;
  }

  private static int getPid(byte[] packet) {
    return (packet[1] & 0x1f) << 8 | (packet[2] & 0xff);
  }

  static boolean startsUnit(byte[] packet) {
    return (packet[1] & 0x40) != 0;
  }

  /** Returns the packet's length if it has no payload. */
  static int getPayloadOffset(byte[] packet) {
    int offset = (packet[3] & 0x20) == 0 ? 4 : 5 + (packet[4] & 0xff);
    return (packet[3] & 0x10) == 0 ? PACKET_BYTES : Math.min(PACKET_BYTES, offset);
  }

  /**
   * Nearly every picture's last packet has stuffing. An adaptation field without flags has no other
   * purpose.
   */
  private static boolean hasStuffing(byte[] packet) {
    int offset = getPayloadOffset(packet);
    return offset == 5 || (offset > 5 && (packet[5] == 0 || packet[offset - 1] == -1));
  }

  private void readPacket(byte[] packet, PacketSink sink) throws IOException {
    int pid = getPid(packet);
    int offset = getPayloadOffset(packet);
    if (offset == PACKET_BYTES) {
      return;
    }
    if (tables.isTablePid(pid)) {
      patCounter = pid == 0 ? packet[3] & 0xf : patCounter;
      tables.addPayload(pid, startsUnit(packet), packet, offset);
      updateTracks(sink);
    } else if (earlyPackets != null) {
      holdPacket(earlyPackets, packet, sink);
    } else if (!programs.excludesPid(pid)) {
      readMedia(pid, packet, offset, sink);
    }
  }

  private void holdPacket(List<byte[]> held, byte[] packet, PacketSink sink) throws IOException {
    held.add(packet);
    PesHeader header =
        startsUnit(packet) ? PesHeader.parseHeader(packet, getPayloadOffset(packet)) : null;
    if (header != null && programs.addPendingUnit(getPid(packet), header)) {
      updateTracks(sink);
    }
    if (held.size() % MAX_EARLY_PACKET_COUNT == 0
        && (held.size() == MAX_UNSELECTED_PACKET_COUNT || !programs.hasSeveralPrograms())) {
      endWait(sink);
    }
  }

  private void updateTracks(PacketSink sink) throws IOException {
    if (tables.listTracks().isEmpty() && !programs.hasSeveralPrograms()) {
      return;
    }
    selector.addKnownTracks(tables.listTracks());
    List<Declaration> tracks =
        tables.listProgramNumbers().isEmpty() ? null : programs.selectTracks();
    if (tracks != null) {
      selector.setTracks(tracks);
      releaseEarlyPackets(sink);
    } else if (earlyPackets == null) {
      earlyPackets = new ArrayList<>();
    }
  }

  /** Decides on the held packets, because no more can follow. */
  private void endWait(PacketSink sink) throws IOException {
    if (earlyPackets == null) {
      return;
    }
    programs.expireTimeout();
    updateTracks(sink);
    if (earlyPackets != null && !input.program().isPinned() && tables.listTracks().isEmpty()) {
      selector.setUndeclaredPids(
          earlyPackets.stream().map(TransportStreamDemuxer::getPid).distinct().toList());
      releaseEarlyPackets(sink);
    } else if (earlyPackets != null) {
      earlyPackets = new ArrayList<>();
    }
  }

  private void releaseEarlyPackets(PacketSink sink) throws IOException {
    List<byte[]> packets = earlyPackets;
    if (packets == null) {
      return;
    }
    earlyPackets = null;
    for (byte[] packet : packets) {
      readPacket(packet, sink);
    }
  }

  private void readMedia(int pid, byte[] packet, int offset, PacketSink sink) throws IOException {
    if (startsUnit(packet)) {
      endAudioUnit(pid, sink);
      PesHeader header = PesHeader.parseHeader(packet, offset);
      Declaration declaration = selector.findDeclaration(pid);
      if (header != null && declaration != null) {
        if (selector.selectsVideo(declaration, header.isVideo())) {
          startVideoUnit(declaration, header, packet, sink);
          return;
        }
        videoUnit = videoUnit != null && videoUnit.track().id() == pid ? null : videoUnit;
        if (selector.mayBeAudio(declaration)) {
          audioUnitsByPid.put(pid, new AudioUnit(declaration, header.packetBytes()));
        }
      }
    }
    Packet unit = videoUnit;
    AudioUnit audio = audioUnitsByPid.get(pid);
    if (audio != null) {
      audio.packets.writeBytes(packet);
      audio.payload.write(packet, offset, PACKET_BYTES - offset);
      if (audio.payload.size() >= audio.pesBytes) {
        endAudioUnit(pid, sink);
      }
    } else if (unit != null && unit.track().id() == pid) {
      long none = DecoderLog.NO_TIMESTAMP;
      MpegCodec found = scanPicture(packet, offset);
      Declaration declaration = found == null ? null : selector.findDeclaration(pid);
      if (declaration != null) {
        selector.recordCodec(declaration, found);
      }
      sink.addPacket(
          new Packet(
              unit.track(),
              unit.declaration(),
              packet,
              false,
              none,
              none,
              found != null,
              hasStuffing(packet)));
    }
  }

  private void startVideoUnit(
      Declaration declaration, PesHeader header, byte[] packet, PacketSink sink)
      throws IOException {
    programs.recordVideo();
    pictureStart.reset();
    scanning = true;
    MpegCodec found = scanPicture(packet, Math.min(PACKET_BYTES, header.payloadOffset()));
    MpegCodec codec = selector.recordCodec(declaration, found);
    boolean randomAccess = (packet[3] & 0x20) != 0 && packet[4] != 0 && (packet[5] & 0x40) != 0;
    programInfo = declaration.programInfo();
    if (codec == MpegCodec.MPEG2_VIDEO) {
      sequences.addPayload(packet, header.payloadOffset());
    }
    videoUnit =
        new Packet(
            new Track(
                /* video= */ true,
                declaration.pid(),
                getCodecName(declaration, codec) + sequences.getTrackSuffix()),
            createEntry(declaration, codec),
            packet,
            true,
            header.decodingUs(),
            header.presentationUs(),
            found != null || (codec == null && randomAccess),
            hasStuffing(packet));
    sink.addPacket(videoUnit);
  }

  /** Returns the codec once, if the picture starts with its sequence headers. */
  private @Nullable MpegCodec scanPicture(byte[] packet, int offset) {
    if (!scanning) {
      return null;
    }
    pictureStart.write(packet, offset, PACKET_BYTES - offset);
    MpegCodec found = MpegCodec.findEntryPoint(pictureStart.toByteArray(), 0, pictureStart.size());
    scanning = found == null && pictureStart.size() < MAX_SCANNED_BYTES;
    return found;
  }

  private void endAudioUnit(int pid, PacketSink sink) throws IOException {
    AudioUnit unit = audioUnitsByPid.remove(pid);
    byte[] payload = unit == null ? new byte[0] : unit.payload.toByteArray();
    PesHeader header = PesHeader.parseHeader(payload, 0);
    if (unit == null || header == null) {
      return;
    }
    Declaration declaration = unit.declaration;
    MpegCodec found = MpegCodec.findAudio(payload, header.payloadOffset(), /* aligned= */ true);
    MpegCodec codec = selector.recordCodec(declaration, found);
    if (selector.selectsAudio(declaration)) {
      sink.addPacket(
          Packet.ofAudio(
              new Track(/* video= */ false, pid, getCodecName(declaration, codec)),
              setAudioPid(createEntry(declaration, codec).clone(), Integer.MAX_VALUE),
              setAudioPid(unit.packets.toByteArray(), PACKET_BYTES)));
    }
  }

  /** Changes packets, or a PMT's entry, which has its PID at the same offset. */
  private static byte[] setAudioPid(byte[] bytes, int elementBytes) {
    for (int offset = 0; offset < bytes.length; offset += elementBytes) {
      bytes[offset + 1] &= (byte) 0xe0;
      bytes[offset + 2] = PART_AUDIO_PID;
    }
    return bytes;
  }

  private static String getCodecName(Declaration declaration, @Nullable MpegCodec codec) {
    return codec == null ? declaration.codec() : codec.name();
  }

  private static byte[] createEntry(Declaration declaration, @Nullable MpegCodec codec) {
    return codec == null || codec == MpegCodec.findDeclared(declaration.getStreamType())
        ? declaration.entry()
        : ProgramTables.createEntry(codec.getStreamType(), declaration.pid());
  }
}
