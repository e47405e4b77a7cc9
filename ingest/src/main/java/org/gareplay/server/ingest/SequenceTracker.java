package org.gareplay.server.ingest;

import java.nio.ByteBuffer;

/**
 * Counts the changes of MPEG-2 video's size and aspect ratio (ISO/IEC 13818-2, section 6.2.2). At
 * each, ffmpeg's decoder discards the picture that it holds, which the end of a {@link Part} would
 * flush.
 */
final class SequenceTracker {
  private static final int SEQUENCE_START_CODE = 0x1b3;
  private static final int GROUP_START_CODE = 0x1b8;
  private static final int CLOSED_GROUP_FLAG = 0x40;

  /** A start code and the fields that matter. */
  private static final int HEADER_BYTES = 8;

  /** The width and the height in 12 bits each, and the aspect ratio in 4; 0 before any header. */
  private int format;

  private int changeCount;

  /** A change counts only at {@code payloadOffset}, because a part starts with a whole packet. */
  void addPayload(byte[] bytes, int payloadOffset) {
    ByteBuffer fields = ByteBuffer.wrap(bytes);
    int offset = findStartCode(fields, payloadOffset, SEQUENCE_START_CODE);
    if (offset < 0) {
      return;
    }
    int nextFormat = fields.getInt(offset + Integer.BYTES) >>> 4;
    boolean resized = nextFormat >> 4 != format >> 4;
    if (format != 0
        && offset == payloadOffset
        && (resized || (nextFormat != format && startsClosedGroup(fields, offset)))) {
      changeCount++;
    }
    format = nextFormat;
  }

  /** Returns what tells the video since the latest change from the earlier video of its track. */
  String getTrackSuffix() {
    return changeCount == 0 ? "" : " sequence " + changeCount;
  }

  /** A new decoder would lack the reference of an open group's first pictures. */
  private static boolean startsClosedGroup(ByteBuffer fields, int start) {
    int offset = findStartCode(fields, start, GROUP_START_CODE);
    return offset >= 0 && (fields.getInt(offset + Integer.BYTES) & CLOSED_GROUP_FLAG) != 0;
  }

  /** Returns -1 if no whole header with {@code code} follows {@code start}. */
  private static int findStartCode(ByteBuffer fields, int start, int code) {
    for (int offset = start; offset + HEADER_BYTES <= fields.limit(); offset++) {
      if (fields.getInt(offset) == code) {
        return offset;
      }
    }
    return -1;
  }
}
