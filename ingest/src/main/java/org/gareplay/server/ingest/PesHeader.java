package org.gareplay.server.ingest;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a packet of an elementary stream (ISO/IEC 13818-1, section 2.4.3.6, or 11172-1).
 *
 * @param packetBytes the length of the whole packet, or 0 if it ends only with the next one
 * @param payloadOffset the index of the payload, which may be beyond the parsed bytes
 */
record PesHeader(
    int streamId, int packetBytes, int payloadOffset, long decodingUs, long presentationUs) {
  static final int PREFIX_BYTES = 6;
  private static final int TIMESTAMP_BYTES = 5;

  /** Each reader unwraps the 33 bits of a timestamp by itself. */
  private static final long WRAP_US = (1L << 33) * 100 / 9;

  /** Returns the difference of the smallest magnitude, modulo the range of a timestamp. */
  static long subtractUs(long timestampUs, long otherUs) {
    return Math.floorMod(timestampUs - otherUs + WRAP_US / 2, WRAP_US) - WRAP_US / 2;
  }

  /** Returns null unless a header starts at {@code offset}. */
  static @Nullable PesHeader parseHeader(byte[] bytes, int offset) {
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    if (offset + PREFIX_BYTES + 3 > bytes.length || fields.getInt(offset) >> 8 != 1) {
      return null;
    }
    int index = offset + PREFIX_BYTES;
    int timestampFlags;
    int payloadOffset;
    if ((bytes[index] & 0xc0) == 0x80) {
      timestampFlags = bytes[index + 1] >> 6 & 3;
      payloadOffset = index + 3 + (bytes[index + 2] & 0xff);
      index += 3;
    } else {
      while (index < bytes.length - 3 && bytes[index] == -1) {
        index++;
      }
      index += (bytes[index] & 0xc0) == 0x40 ? 2 : 0;
      timestampFlags = bytes[index] >> 4 & 3;
      payloadOffset = index + (timestampFlags < 2 ? 1 : TIMESTAMP_BYTES * (timestampFlags - 1));
    }
    long presentationUs = timestampFlags < 2 ? DecoderLog.NO_TIMESTAMP : readUs(fields, index);
    int length = fields.getChar(offset + 4);
    return new PesHeader(
        bytes[offset + 3] & 0xff,
        length == 0 ? 0 : PREFIX_BYTES + length,
        payloadOffset,
        timestampFlags == 3 ? readUs(fields, index + TIMESTAMP_BYTES) : presentationUs,
        presentationUs);
  }

  boolean isVideo() {
    return isVideo(streamId);
  }

  static boolean isVideo(int streamId) {
    return streamId >> 4 == 0xe;
  }

  private static long readUs(ByteBuffer fields, int offset) {
    if (offset + TIMESTAMP_BYTES > fields.limit()) {
      return DecoderLog.NO_TIMESTAMP;
    }
    long ticks =
        (fields.get(offset) >> 1 & 7L) << 30
            | (long) (fields.getChar(offset + 1) >> 1) << 15
            | fields.getChar(offset + 3) >> 1;
    return ticks * 100 / 9;
  }
}
