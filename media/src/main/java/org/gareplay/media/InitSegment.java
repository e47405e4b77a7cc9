package org.gareplay.media;

import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The boxes up to and including {@code moov}, which describe one video and one audio track. */
final class InitSegment {
  private static final int VIDEO_HANDLER = 0x76696465; // "vide"
  private static final int AUDIO_HANDLER = 0x736f756e; // "soun"
  private static final int VISUAL_ENTRY_BYTES = 78;
  private static final int MIN_TIMESCALE = 1000;
  private static final int MAX_TIMESCALE = 1_000_000;

  final byte[] bytes;
  final Track video;
  final Track audio;

  /** The payload of the {@code avcC} box. */
  final byte[] decoderConfig;

  final SequenceParameters sequence;

  private InitSegment(byte[] source, Box movie) {
    bytes = Arrays.copyOf(source, movie.end);
    Box videoTrack = findTrack(movie, VIDEO_HANDLER, "video");
    video = parseTrack(movie, videoTrack, "video");
    audio = parseTrack(movie, findTrack(movie, AUDIO_HANDLER, "audio"), "audio");
    Box descriptions =
        videoTrack.getChild("mdia").getChild("minf").getChild("stbl").getChild("stsd");
    Box entry = descriptions.skipBytes(8).getChild("avc1");
    decoderConfig = entry.skipBytes(VISUAL_ENTRY_BYTES).getChild("avcC").readRemainingBytes();
    sequence = new SequenceParameters(decoderConfig);
    if (video.id() == audio.id()) {
      throw new MalformedMediaException("video and audio share track id " + video.id());
    }
  }

  /** Parses the init segment at the start of {@code source}. */
  static InitSegment parse(byte[] source) {
    return parse(source, null);
  }

  /** Returns {@code inherited} if {@code source} has no init segment. */
  static InitSegment parse(byte[] source, @Nullable InitSegment inherited) {
    Box movie = findMovieBox(source);
    if (movie != null) {
      return new InitSegment(source, movie);
    }
    if (inherited == null) {
      throw new MalformedMediaException("no moov box precedes the first fragment");
    }
    return inherited;
  }

  /** Returns null if {@code source} has no init segment. */
  static @Nullable Box findMovieBox(byte[] source) {
    for (Box box : Box.parseBoxes(source)) {
      if (box.type.equals("moov")) {
        return box;
      }
      if (box.type.equals("moof")) {
        break;
      }
    }
    return null;
  }

  long convertToAudioTicks(long videoTicks) {
    return Math.round((double) videoTicks * audio.timescale() / video.timescale());
  }

  /** Returns the sequence and picture parameter sets as NAL units that can precede a frame. */
  byte[] getParameterSetUnits() {
    ByteArrayOutputStream units = new ByteArrayOutputStream();
    ByteBuffer config = ByteBuffer.wrap(decoderConfig, 5, decoderConfig.length - 5);
    try {
      for (int countMask : new int[] {0x1f, 0xff}) {
        for (int count = config.get() & countMask; count > 0; count--) {
          int length = config.getChar();
          byte[] unit = ByteBuffer.allocate(NalUnits.LENGTH_BYTES + length).putInt(length).array();
          config.get(unit, NalUnits.LENGTH_BYTES, length);
          units.write(unit, 0, unit.length);
        }
      }
    } catch (BufferUnderflowException e) {
      throw new MalformedMediaException("the avcC box ends within its parameter sets");
    }
    return units.toByteArray();
  }

  private static Box findTrack(Box movie, int handler, String name) {
    for (Box track : movie.getChildren("trak")) {
      if (track.getChild("mdia").getChild("hdlr").skipBytes(8).readInt32() == handler) {
        return track;
      }
    }
    throw new MalformedMediaException("moov box has no " + name + " track");
  }

  private static Track parseTrack(Box movie, Box track, String name) {
    int id = skipTimestamps(track.getChild("tkhd")).readInt32();
    int timescale = skipTimestamps(track.getChild("mdia").getChild("mdhd")).readInt32();
    if (timescale < MIN_TIMESCALE || timescale > MAX_TIMESCALE) {
      throw new MalformedMediaException("unsupported " + name + " timescale " + timescale);
    }
    for (Box defaults : movie.getChild("mvex").getChildren("trex")) {
      if (defaults.skipBytes(4).readInt32() == id) {
        defaults.skipBytes(4);
        return new Track(
            id, timescale, defaults.readInt32(), defaults.readInt32(), defaults.readInt32());
      }
    }
    throw new MalformedMediaException("the " + name + " track is not fragmented");
  }

  private static Box skipTimestamps(Box header) {
    return header.skipBytes(header.readVersion() == 1 ? 16 : 8);
  }
}
