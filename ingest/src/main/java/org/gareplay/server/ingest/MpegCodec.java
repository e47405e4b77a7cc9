package org.gareplay.server.ingest;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The codecs that are recognised by their frames, which outrank a container's declaration. */
enum MpegCodec {
  MPEG2_VIDEO(0x02),
  MPEG4_VIDEO(0x10),
  H264(0x1b),
  HEVC(0x24),
  MPEG_AUDIO(0x03),
  AAC_ADTS(0x0f),
  AAC_LATM(0x11),
  AC3(0x81),
  DTS(0x8a);

  /**
   * The bitrates in kbit/s of MPEG-1 layers I, II and III, and of MPEG-2 layers I, and II or III.
   */
  private static final int[][] BITRATES = {
    {0, 32, 64, 96, 128, 160, 192, 224, 256, 288, 320, 352, 384, 416, 448, 0},
    {0, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 0},
    {0, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 0},
    {0, 32, 48, 56, 64, 80, 96, 112, 128, 144, 160, 176, 192, 224, 256, 0},
    {0, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160, 0}
  };

  private static final int[] SAMPLE_RATES = {44_100, 48_000, 32_000};
  private static final int HEADER_BYTES = 6;

  private final int streamType;

  MpegCodec(int streamType) {
    this.streamType = streamType;
  }

  /** Returns the value for the tables of MPEG-TS and MPEG-PS. */
  int getStreamType() {
    return streamType;
  }

  static @Nullable MpegCodec findDeclared(int streamType) {
    // The decoders of MPEG-2 also decode MPEG-1.
    int type = streamType == 0x01 ? 0x02 : streamType == 0x04 ? 0x03 : streamType;
    for (MpegCodec codec : values()) {
      if (codec.streamType == type) {
        return codec;
      }
    }
    return null;
  }

  /**
   * Returns the video codec whose sequence headers precede a picture from {@code start}. It takes a
   * sequence of start codes, because each single value occurs in several codecs.
   */
  static @Nullable MpegCodec findEntryPoint(byte[] bytes, int start, int end) {
    int earlier = -1;
    int previous = -1;
    for (int index = start + 3; index < end; index++) {
      if (bytes[index - 1] == 1 && bytes[index - 2] == 0 && bytes[index - 3] == 0) {
        int code = bytes[index] & 0xff;
        MpegCodec codec = matchStartCodes(earlier, previous, code);
        if (codec != null) {
          return codec;
        }
        earlier = code == previous ? earlier : previous;
        previous = code;
      }
    }
    return null;
  }

  /**
   * Returns the audio codec of a frame that ends where {@code bytes} or a like frame does. Unless
   * the bytes are {@code aligned} with a frame, that frame may start anywhere.
   */
  static @Nullable MpegCodec findAudio(byte[] bytes, int start, boolean aligned) {
    for (int offset = start; offset + HEADER_BYTES <= bytes.length; offset++) {
      MpegCodec codec = matchSyncWord(bytes, offset);
      if (aligned && (codec == AC3 || codec == DTS)) {
        return codec;
      }
      // The 11 bits of LATM's header would match too often at any offset.
      int frameBytes =
          codec == null || (codec == AAC_LATM && !aligned) ? 0 : codec.getFrameBytes(bytes, offset);
      int next = offset + frameBytes;
      if (frameBytes > HEADER_BYTES
          && (next + HEADER_BYTES > bytes.length
              ? offset == start && next == bytes.length
              : hasLikeHeader(bytes, offset, next, codec))) {
        return codec;
      }
      if (aligned) {
        break;
      }
    }
    return null;
  }

  private static boolean hasLikeHeader(
      byte[] bytes, int offset, int next, @Nullable MpegCodec codec) {
    // The masks leave out the fields that may differ between frames.
    int mask = codec == AAC_LATM ? 0xffe00000 : codec == AAC_ADTS ? 0xfffffdf0 : 0xffff0c0f;
    return ((readInt(bytes, offset) ^ readInt(bytes, next)) & mask) == 0;
  }

  private static @Nullable MpegCodec matchStartCodes(int earlier, int previous, int code) {
    if (previous == 0xb3 && (code == 0xb5 || code == 0xb8 || code == 0xb2 || code == 0)) {
      return MPEG2_VIDEO;
    }
    if (earlier == 0xb5 && previous == 0 && code == 0x20) {
      return MPEG4_VIDEO;
    }
    if (earlier == 0x40 && previous == 0x42 && code == 0x44) {
      return HEVC;
    }
    int type = code & 0x9f;
    return (earlier & 0x9f) == 7 && (previous & 0x9f) == 8 && (type == 5 || type == 6)
        ? H264
        : null;
  }

  private static @Nullable MpegCodec matchSyncWord(byte[] bytes, int offset) {
    int word = readInt(bytes, offset);
    if (word >>> 21 == 0x7ff) {
      return (word >> 17 & 3) == 0 ? AAC_ADTS : MPEG_AUDIO;
    }
    if (word >>> 21 == 0x2b7) {
      return AAC_LATM;
    }
    return word >>> 16 == 0x0b77 ? AC3 : word == 0x7ffe8001 ? DTS : null;
  }

  /** Returns 0 if the header is invalid or gives no length. */
  private int getFrameBytes(byte[] bytes, int offset) {
    int word = readInt(bytes, offset);
    return switch (this) {
      case AAC_ADTS -> readInt(bytes, offset + 2) >> 5 & 0x1fff;
      case AAC_LATM -> 3 + (word >> 8 & 0x1fff);
      case MPEG_AUDIO -> getMpegAudioBytes(word);
      default -> 0;
    };
  }

  /** See ISO/IEC 11172-3, section 2.4.3.1. */
  private static int getMpegAudioBytes(int header) {
    int version = header >> 19 & 3;
    int layer = 4 - (header >> 17 & 3);
    int rateIndex = header >> 10 & 3;
    if (version == 1 || rateIndex == 3) {
      return 0;
    }
    boolean mpeg1 = version == 3;
    int bitrate = 1000 * BITRATES[mpeg1 ? layer - 1 : layer == 1 ? 3 : 4][header >> 12 & 0xf];
    int sampleRate = SAMPLE_RATES[rateIndex] / (mpeg1 ? 1 : version == 2 ? 2 : 4);
    int padding = header >> 9 & 1;
    return layer == 1
        ? 4 * (12 * bitrate / sampleRate + padding)
        : (layer == 3 && !mpeg1 ? 72 : 144) * bitrate / sampleRate + padding;
  }

  private static int readInt(byte[] bytes, int offset) {
    return ByteBuffer.wrap(bytes).getInt(offset);
  }
}
