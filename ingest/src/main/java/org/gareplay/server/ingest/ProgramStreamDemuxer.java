package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads MPEG-PS (ISO/IEC 13818-1, section 2.5). Its tracks are numbered in the order of their first
 * packets. A track's id is its stream id, or the substream id of private stream 1 as on DVDs.
 */
final class ProgramStreamDemuxer implements Demuxer {
  private static final int END_CODE = 0xb9;
  private static final int PACK = 0xba;
  private static final int SYSTEM_HEADER = 0xbb;
  private static final int STREAM_MAP = 0xbc;
  private static final int PRIVATE_STREAM = 0xbd;
  private static final int SUBSTREAM = PRIVATE_STREAM << 8;

  /** The stream ids of a system header that stand for all audio and for all video. */
  private static final List<Integer> WILDCARD_IDS = List.of(0xb8, 0xb9);

  /** A track has been replaced if one that began after its last packet has lasted so long. */
  private static final long MAX_UNSELECTED_US = 1_000_000;

  /** Ends the wait for a new track whose timestamps do not advance. */
  private static final long MAX_HELD_US = 2 * MAX_UNSELECTED_US;

  private static final int MAX_HELD_BYTES = 32 << 20;

  /** By so much, a step of the audio's timestamps exceeds the previous one at a pause. */
  private static final long MIN_PAUSE_US = 200_000;

  /** Video without a recognised entry point in so many packets is left to ffmpeg's probe. */
  private static final int MAX_UNRECOGNISED_PACKET_COUNT = 4096;

  /** What the packets of one id have shown. */
  private static final class Stream {
    private final int id;
    private final boolean video;
    private final long firstPacketNumber;
    private final SequenceTracker sequences = new SequenceTracker();
    private long lastPacketNumber;
    private long startUs = DecoderLog.NO_TIMESTAMP;
    private int packetCount;

    /** The value of {@code clockJumpCount} at the latest packet. */
    private int seenJumpCount;

    private long latestUs = DecoderLog.NO_TIMESTAMP;
    private long latestStepUs;
    private int spliceNumber;
    private @Nullable MpegCodec codec;

    Stream(int id, boolean video, long firstPacketNumber) {
      this.id = id;
      this.video = video;
      this.firstPacketNumber = firstPacketNumber;
    }

    /** Returns whether {@code timestampUs} follows a pause of the audio. */
    boolean recordTimestamp(long timestampUs) {
      if (video || timestampUs == DecoderLog.NO_TIMESTAMP) {
        return false;
      }
      long previousStepUs = latestStepUs;
      latestStepUs = latestUs == DecoderLog.NO_TIMESTAMP ? 0 : timestampUs - latestUs;
      latestUs = timestampUs;
      return previousStepUs > 0 && latestStepUs - previousStepUs > MIN_PAUSE_US;
    }
  }

  private record HeldPacket(Stream stream, Packet packet, boolean selected) {}

  private final Input input;
  private final List<Stream> streams = new ArrayList<>();
  private final Map<Integer, Integer> declaredTypesById = new HashMap<>();

  /**
   * The packets since a new track began, until it proves to be a replacement or a further track.
   * The other medium waits too, so that the order of the multiplex stays.
   */
  private final List<HeldPacket> held = new ArrayList<>();

  private long heldByteCount;
  private long heldClockUs;
  private int audioBound = Integer.MAX_VALUE;
  private long packetNumber;
  private long clockUs;
  private int clockJumpCount;
  private int spliceCount;

  ProgramStreamDemuxer(Input input) {
    this.input = input;
  }

  static boolean matchesHead(byte[] head) {
    return head.length > Integer.BYTES && ByteBuffer.wrap(head).getInt() == (0x100 | PACK);
  }

  @Override
  public String getFormat() {
    return "mpeg";
  }

  @Override
  public void readPackets(DataInputStream stream, PacketSink sink) throws IOException {
    try {
      readPacks(stream, sink);
    } finally {
      completeReplacements(sink);
    }
  }

  private void readPacks(DataInputStream stream, PacketSink sink) throws IOException {
    int startCode = -1;
    while (true) {
      startCode = startCode << 8 | stream.readUnsignedByte();
      int streamId = startCode >> 8 == 1 ? startCode & 0xff : 0;
      if (streamId == END_CODE) {
        completeReplacements(sink);
        streams.clear();
      } else if (streamId == PACK) {
        readClock(stream);
      } else if (streamId > PACK) {
        int length = stream.readUnsignedShort();
        ByteBuffer packet = ByteBuffer.allocate(PesHeader.PREFIX_BYTES + length);
        packet.putInt(startCode).putChar((char) length);
        stream.readFully(packet.array(), packet.position(), length);
        readPacket(streamId, packet.array(), sink);
        startCode = -1;
      }
    }
  }

  /** ffmpeg creates a track at its first packet, and takes its codec from the stream map. */
  @Override
  public byte[] createHeader(Packet video, @Nullable Packet audio) {
    List<Packet> packets = audio == null ? List.of(video) : List.of(video, audio);
    ByteBuffer map = ByteBuffer.allocate(16 + 4 * packets.size());
    map.putInt(0x100 | STREAM_MAP).putChar((char) (map.limit() - PesHeader.PREFIX_BYTES));
    map.putInt(0xe0ff0000).putChar((char) (4 * packets.size()));
    packets.forEach(packet -> map.put(packet.declaration()).putChar((char) 0));
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    header.writeBytes(map.array());
    packets.forEach(packet -> header.writeBytes(createEmptyPacket(packet)));
    return header.toByteArray();
  }

  /**
   * Omits the {@link AspectRatioOptions}. Most frames have no timestamp, and ffmpeg infers wrong
   * ones unless its probe has decoded the video.
   */
  @Override
  public Input adaptInput(Input partInput, @Nullable Track audio) {
    return partInput.withoutDecoderOption("-codec_whitelist");
  }

  @Override
  public boolean expectsAudio() {
    return !input.isMuted() && audioBound >= Math.max(1, input.audioTrack());
  }

  /** ffmpeg skips a substream's packet that is shorter than the headers of linear PCM. */
  private static byte[] createEmptyPacket(Packet first) {
    int id = first.track().id();
    byte[] payload = new byte[id < SUBSTREAM ? 0 : 7];
    PesHeader header = PesHeader.parseHeader(first.bytes(), 0);
    if (id >= SUBSTREAM && header != null) {
      int copiedCount = id >> 4 == (SUBSTREAM | 0xa0) >> 4 ? payload.length : 1;
      int offset = header.payloadOffset();
      payload =
          Arrays.copyOf(
              Arrays.copyOfRange(first.bytes(), offset, offset + copiedCount), payload.length);
      payload[0] = (byte) id;
    }
    return ByteBuffer.allocate(PesHeader.PREFIX_BYTES + 3 + payload.length)
        .put(first.bytes(), 0, Integer.BYTES)
        .putChar((char) (3 + payload.length))
        .put(new byte[] {(byte) 0x80, 0, 0})
        .put(payload)
        .array();
  }

  /** Peeks at a pack's system clock reference, whose fields are 2 bits further left in MPEG-2. */
  private void readClock(DataInputStream stream) throws IOException {
    stream.mark(Long.BYTES);
    long fields = stream.readLong();
    stream.reset();
    fields >>>= fields >>> 62 == 1 ? 27 : 25;
    long ticks = (fields >> 32 & 7) << 30 | (fields >> 16 & 0x7fff) << 15 | (fields & 0x7fff);
    long stepUs = ticks * 100 / 9 - clockUs;
    clockUs += stepUs;
    clockJumpCount += stepUs < 0 || stepUs > Synchroniser.MAX_GAP_US ? 1 : 0;
  }

  private void readPacket(int streamId, byte[] bytes, PacketSink sink) throws IOException {
    if (streamId == SYSTEM_HEADER) {
      readSystemHeader(bytes);
    } else if (streamId == STREAM_MAP) {
      readStreamMap(ByteBuffer.wrap(bytes));
    }
    PesHeader header = PesHeader.parseHeader(bytes, 0);
    if (header == null || header.payloadOffset() >= bytes.length) {
      return;
    }
    // AC-3 without a substream's header starts with its sync word.
    int firstByte = bytes[header.payloadOffset()] & 0xff;
    int substreamId = firstByte == 0x0b ? 0x80 : firstByte;
    if (streamId == PRIVATE_STREAM && substreamId >= 0x80 && substreamId < 0xd0) {
      readMedia(SUBSTREAM | substreamId, header, bytes, sink);
    } else if (streamId >= 0xc0 && streamId < 0xf0) {
      readMedia(streamId, header, bytes, sink);
    }
  }

  private void readMedia(int id, PesHeader header, byte[] bytes, PacketSink sink)
      throws IOException {
    Stream stream = countPacket(id, header);
    int declaredType = declaredTypesById.getOrDefault(id, 0);
    MpegCodec found = null;
    if (stream.video) {
      found = MpegCodec.findEntryPoint(bytes, header.payloadOffset(), bytes.length);
    } else if (id < SUBSTREAM
        && (declaredType == 0 || MpegCodec.findDeclared(declaredType) != null)) {
      found = MpegCodec.findAudio(bytes, header.payloadOffset(), /* aligned= */ false);
    }
    // A splice starts a new part, because frames span packets and few have timestamps.
    boolean paused = stream.recordTimestamp(header.decodingUs());
    if ((paused || stream.seenJumpCount != clockJumpCount)
        && startsWithFrame(stream, found, bytes, header)) {
      stream.spliceNumber = ++spliceCount;
    }
    stream.seenJumpCount = clockJumpCount;
    stream.codec = found == null ? stream.codec : found;
    if (found == MpegCodec.MPEG2_VIDEO) {
      stream.sequences.addPayload(bytes, header.payloadOffset());
    }
    int type = stream.codec == null ? declaredType : stream.codec.getStreamType();
    boolean awaited =
        type == 0 && stream.video && stream.packetCount < MAX_UNRECOGNISED_PACKET_COUNT;
    if (!awaited) {
      holdPacket(
          stream,
          new Packet(
              new Track(
                  stream.video,
                  id,
                  type + " " + stream.spliceNumber + stream.sequences.getTrackSuffix()),
              new byte[] {(byte) type, (byte) (id < SUBSTREAM ? id : PRIVATE_STREAM)},
              bytes,
              true,
              header.decodingUs(),
              header.presentationUs(),
              found != null,
              /* endsPicture= */ false));
    }
    if (!mayReplaceSelection()) {
      releasePackets(sink);
    } else if (heldByteCount > MAX_HELD_BYTES
        || (!held.isEmpty() && Math.abs(clockUs - heldClockUs) > MAX_HELD_US)) {
      completeReplacements(sink);
    }
  }

  private void holdPacket(Stream stream, Packet packet) {
    heldClockUs = held.isEmpty() ? clockUs : heldClockUs;
    held.add(new HeldPacket(stream, packet, isSelected(stream)));
    heldByteCount += packet.bytes().length;
  }

  private void releasePackets(PacketSink sink) throws IOException {
    List<HeldPacket> released = List.copyOf(held);
    held.clear();
    heldByteCount = 0;
    for (HeldPacket entry : released) {
      if (entry.selected() || isSelected(entry.stream())) {
        sink.addPacket(entry.packet());
      }
    }
  }

  /** Ends the wait: no selected track has continued since its successor began. */
  private void completeReplacements(PacketSink sink) throws IOException {
    List.copyOf(streams).forEach(this::removePredecessors);
    releasePackets(sink);
  }

  private boolean mayReplaceSelection() {
    for (Stream earlier : streams) {
      if (streams.stream().anyMatch(later -> isSuccessor(later, earlier)) && isSelected(earlier)) {
        return true;
      }
    }
    return false;
  }

  private void removePredecessors(Stream stream) {
    streams.removeIf(other -> isSuccessor(stream, other));
  }

  /** An audio track that the operator has selected by its number keeps that number. */
  private boolean isSuccessor(Stream later, Stream earlier) {
    return later.video == earlier.video
        && earlier.lastPacketNumber < later.firstPacketNumber
        && (later.video || !input.selectsAudioTrack());
  }

  /** Returns whether a decoder can start with the first byte of the packet's payload. */
  private static boolean startsWithFrame(
      Stream stream, @Nullable MpegCodec found, byte[] bytes, PesHeader header) {
    int offset = header.payloadOffset();
    if (stream.video) {
      return found != null && ByteBuffer.wrap(bytes).getInt(offset) >>> 9 == 0;
    }
    int frameOffset = offset + (stream.id < SUBSTREAM ? 0 : 4);
    return MpegCodec.findAudio(bytes, frameOffset, /* aligned= */ true) != null;
  }

  private Stream countPacket(int id, PesHeader header) {
    boolean video = header.isVideo();
    packetNumber++;
    Stream stream =
        streams.stream()
            .filter(known -> known.id == id)
            .findFirst()
            .orElseGet(() -> new Stream(id, video, packetNumber));
    if (stream.packetCount == 0) {
      streams.add(stream);
    }
    stream.packetCount = Math.min(MAX_UNRECOGNISED_PACKET_COUNT, stream.packetCount + 1);
    stream.lastPacketNumber = packetNumber;
    long timestampUs = header.decodingUs();
    stream.startUs = stream.startUs == DecoderLog.NO_TIMESTAMP ? timestampUs : stream.startUs;
    if (timestampUs != DecoderLog.NO_TIMESTAMP
        && timestampUs - stream.startUs > MAX_UNSELECTED_US) {
      removePredecessors(stream);
    }
    return stream;
  }

  private boolean isSelected(Stream stream) {
    int index =
        streams.stream().filter(known -> known.video == stream.video).toList().indexOf(stream);
    return stream.video
        ? index == 0
        : !input.isMuted() && index + 1 == Math.max(1, input.audioTrack());
  }

  /** A spliced program lists its own streams, which replace the others. */
  private void readSystemHeader(byte[] bytes) {
    Set<Integer> ids = new HashSet<>();
    for (int offset = 12; offset + 3 <= bytes.length; offset += 3) {
      ids.add(bytes[offset] & 0xff);
    }
    if (ids.isEmpty()) {
      return;
    }
    // A Video CD has one header for each medium.
    boolean listsVideo = (bytes[10] & 0x1f) > 0;
    int listedAudioBound = bytes[9] >> 2 & 0x3f;
    audioBound = listedAudioBound;
    if (WILDCARD_IDS.stream().noneMatch(ids::contains)) {
      streams.removeIf(
          stream ->
              (stream.video ? listsVideo : listedAudioBound > 0)
                  && !ids.contains(stream.id < SUBSTREAM ? stream.id : PRIVATE_STREAM));
    }
  }

  private void readStreamMap(ByteBuffer map) {
    int offset = map.limit() < 10 ? map.limit() : 12 + map.getChar(8);
    for (; offset + 8 <= map.limit(); offset += 4 + map.getChar(offset + 2)) {
      declaredTypesById.put(map.get(offset + 1) & 0xff, map.get(offset) & 0xff);
    }
  }
}
