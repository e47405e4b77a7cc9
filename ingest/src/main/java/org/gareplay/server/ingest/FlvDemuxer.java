package org.gareplay.server.ingest;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads FLV (Adobe's specification 10.1, annex E) with the extensions of Enhanced RTMP. */
final class FlvDemuxer implements Demuxer {
  private static final int SCRIPT = 18;
  private static final int AAC_FORMAT = 10;
  static final int EXTENDED_AUDIO_FORMAT = 9;
  private static final int KEY_FRAME = 1;
  private static final int COMMAND_FRAME = 5;

  /** H.264, MPEG-4 part 2 and HEVC, whose tags have a packet type and a composition time. */
  private static final List<Integer> TYPED_CODEC_IDS = List.of(7, 9, 12);

  private static final int SEQUENCE_START = 0;
  static final int CODED_FRAMES = 1;
  private static final int CODED_FRAMES_WITHOUT_OFFSET = 3;
  private static final int METADATA = 4;

  /** That of ffmpeg 6.1. */
  private static final int MIN_ENHANCED_LIBRARY_VERSION = 60_016;

  private static final Map<String, String> ENHANCED_CODEC_NAMES =
      Map.of("hvc1", "HEVC", "av01", "AV1", "vp09", "VP9");

  /** A track's tags that precede its frames. */
  private static final class Configuration {
    private final Track track;
    private byte[] sequenceHeader = new byte[0];
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();

    Configuration(Track track) {
      this.track = track;
    }
  }

  private final Input input;
  private final int libraryVersion;
  private final Map<Integer, Configuration> configurationsByType = new HashMap<>();
  private byte[] metadata = new byte[0];
  private boolean audioDeclared;

  FlvDemuxer(Input input, int libraryVersion) {
    this.input = input;
    this.libraryVersion = libraryVersion;
  }

  static boolean matchesHead(byte[] head) {
    return head.length > 3 && head[0] == 'F' && head[1] == 'L' && head[2] == 'V';
  }

  @Override
  public String getFormat() {
    return "flv";
  }

  @Override
  public void readPackets(DataInputStream stream, PacketSink sink) throws IOException {
    byte[] header = new byte[FlvWriter.TAG_HEADER_BYTES];
    ByteBuffer fields = ByteBuffer.wrap(header);
    while (true) {
      stream.mark(header.length);
      stream.readFully(header);
      int type = header[0];
      if (matchesHead(header)) {
        audioDeclared = (header[4] & 4) != 0;
        stream.skipNBytes(2);
      } else if ((type != FlvWriter.AUDIO && type != FlvWriter.VIDEO && type != SCRIPT)
          || (fields.getInt(7) & 0xffffff) != 0) {
        stream.reset();
        stream.skipNBytes(1);
      } else {
        byte[] body = new byte[fields.getInt(0) & 0xffffff];
        stream.readFully(body);
        byte[] selected = type == FlvWriter.AUDIO ? selectAudio(body) : body;
        if (selected != null) {
          readTag(type, FlvWriter.readTimestampMs(fields, 0), selected, sink);
        }
        stream.skipNBytes(Integer.BYTES);
      }
    }
  }

  @Override
  public byte[] createHeader(Packet video, @Nullable Packet audio) {
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    header.writeBytes(FlvWriter.createHeader(audio != null));
    header.writeBytes(metadata);
    header.writeBytes(video.declaration());
    header.writeBytes(audio == null ? new byte[0] : audio.declaration());
    return header.toByteArray();
  }

  @Override
  public boolean expectsAudio() {
    // The header declares only the first track.
    return input.audioTrack() > 1
        ? configurationsByType.containsKey(FlvWriter.AUDIO)
        : audioDeclared && !input.isMuted();
  }

  /** Returns the body of a tag that has only the selected track, or null. */
  private byte @Nullable [] selectAudio(byte[] body) {
    return input.isMuted()
        ? null
        : MultitrackAudio.extractTrack(body, Math.max(0, input.audioTrack() - 1));
  }

  private void readTag(int type, int timestampMs, byte[] body, PacketSink sink) throws IOException {
    if (type == SCRIPT) {
      metadata = metadata.length == 0 ? FlvWriter.createTag(type, 0, body) : metadata;
      return;
    }
    boolean video = type == FlvWriter.VIDEO;
    int flags = body.length == 0 ? 0 : body[0] & 0xff;
    boolean enhanced = video ? flags >= 0x80 : flags >> 4 == EXTENDED_AUDIO_FORMAT;
    boolean typed = video ? TYPED_CODEC_IDS.contains(flags & 0xf) : flags >> 4 == AAC_FORMAT;
    // Some encoders announce AAC with an empty sequence header, which declares nothing.
    int minBytes = enhanced || (typed && video) ? 6 : typed ? 3 : 2;
    if (body.length < minBytes) {
      return;
    }
    int packetType = enhanced ? flags & 0xf : typed ? body[1] : CODED_FRAMES;
    boolean frame = packetType == CODED_FRAMES || packetType == CODED_FRAMES_WITHOUT_OFFSET;
    boolean command = video && (flags >> 4 & 7) == COMMAND_FRAME;
    if (packetType != METADATA && (command || !(frame || packetType == SEQUENCE_START))) {
      return;
    }
    String codec = enhanced ? new String(body, 1, 4, StandardCharsets.ISO_8859_1) : "";
    checkCodec(codec);
    Configuration configuration =
        selectConfiguration(
            type,
            new Track(
                video, enhanced ? 0 : video ? flags & 0xf : typed ? AAC_FORMAT : flags, codec));
    byte[] tag = FlvWriter.createTag(type, timestampMs, body);
    if (!frame) {
      // A part declares no track without frames, so these tags wait for the next one.
      if (packetType == SEQUENCE_START || configuration.unsent.size() > tag.length + (1 << 16)) {
        configuration.unsent.reset();
      }
      configuration.sequenceHeader =
          packetType == SEQUENCE_START ? tag : configuration.sequenceHeader;
      configuration.unsent.writeBytes(tag);
      return;
    }
    configuration.unsent.writeBytes(tag);
    byte[] bytes = configuration.unsent.toByteArray();
    configuration.unsent.reset();
    long decodingUs = 1000L * timestampMs;
    boolean keyFrame = video && (flags >> 4 & 7) == KEY_FRAME;
    sink.addPacket(
        new Packet(
            configuration.track,
            configuration.sequenceHeader,
            bytes,
            true,
            decodingUs,
            decodingUs,
            keyFrame,
            /* endsPicture= */ false));
  }

  private Configuration selectConfiguration(int type, Track track) {
    Configuration configuration = configurationsByType.get(type);
    if (configuration == null || !configuration.track.equals(track)) {
      configuration = new Configuration(track);
      configurationsByType.put(type, configuration);
    }
    return configuration;
  }

  private void checkCodec(String fourCc) throws InvalidVideoException {
    String name = ENHANCED_CODEC_NAMES.get(fourCc);
    if (name != null && libraryVersion < MIN_ENHANCED_LIBRARY_VERSION) {
      throw new InvalidVideoException(
          "%s sends %s in Enhanced RTMP, which needs ffmpeg 6.1 or newer; send H.264, or use SRT"
              .formatted(input.name(), name));
    }
  }
}
