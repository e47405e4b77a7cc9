package org.gareplay.media;

import java.util.Arrays;

/** The boxes up to and including {@code moov}, which describe one video and one audio track. */
final class InitSegment {
  private static final int VIDEO_HANDLER = 0x76696465; // "vide"
  private static final int AUDIO_HANDLER = 0x736f756e; // "soun"
  private static final int MIN_TIMESCALE = 1000;
  private static final int MAX_TIMESCALE = 1_000_000;

  final byte[] bytes;
  final Track video;
  final Track audio;

  private InitSegment(byte[] source, Box movie) {
    bytes = Arrays.copyOf(source, movie.end);
    video = parseTrack(movie, VIDEO_HANDLER, "video");
    audio = parseTrack(movie, AUDIO_HANDLER, "audio");
    if (video.id() == audio.id()) {
      throw new MalformedMediaException("video and audio share track id " + video.id());
    }
  }

  /** Parses the init segment at the start of {@code source}. */
  static InitSegment parse(byte[] source) {
    for (Box box : Box.parseBoxes(source)) {
      if (box.type.equals("moov")) {
        return new InitSegment(source, box);
      }
      if (box.type.equals("moof")) {
        break;
      }
    }
    throw new MalformedMediaException("no moov box precedes the first fragment");
  }

  private static Track parseTrack(Box movie, int handler, String name) {
    for (Box track : movie.getChildren("trak")) {
      Box media = track.getChild("mdia");
      if (media.getChild("hdlr").skipBytes(8).readInt32() != handler) {
        continue;
      }
      int id = skipTimestamps(track.getChild("tkhd")).readInt32();
      int timescale = skipTimestamps(media.getChild("mdhd")).readInt32();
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
    }
    throw new MalformedMediaException("moov box has no fragmented " + name + " track");
  }

  private static Box skipTimestamps(Box header) {
    return header.skipBytes(header.readVersion() == 1 ? 16 : 8);
  }
}
