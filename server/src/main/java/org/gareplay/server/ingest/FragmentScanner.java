package org.gareplay.server.ingest;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Follows the box headers of an MP4 stream, to count the tracks of its latest fragment. */
final class FragmentScanner {
  private static final int HEADER_BYTES = 8;

  private final ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES + Long.BYTES);
  private long remainingBodyBytes;
  private int trackCount;
  private volatile boolean multipleTracks;

  /**
   * Returns whether the latest fragment has a track besides its video. Any thread may call this.
   */
  boolean hasMultipleTracks() {
    return multipleTracks;
  }

  void scanBytes(byte[] bytes) {
    int index = 0;
    while (index < bytes.length) {
      if (remainingBodyBytes > 0) {
        int count = (int) Math.min(remainingBodyBytes, bytes.length - index);
        remainingBodyBytes -= count;
        index += count;
      } else {
        header.put(bytes[index++]);
        boolean largeSize = header.getInt(0) == 1;
        if (header.position() == (largeSize ? header.capacity() : HEADER_BYTES)) {
          startBox(
              largeSize ? header.getLong(HEADER_BYTES) : Integer.toUnsignedLong(header.getInt(0)));
        }
      }
    }
  }

  private void startBox(long sizeBytes) {
    remainingBodyBytes =
        sizeBytes < header.position() ? Long.MAX_VALUE : sizeBytes - header.position();
    switch (new String(header.array(), Integer.BYTES, Integer.BYTES, StandardCharsets.ISO_8859_1)) {
      case "moof" -> {
        remainingBodyBytes = 0;
        trackCount = 0;
      }
      case "traf" -> trackCount++;
      case "mdat" -> multipleTracks = trackCount > 1;
      default -> {}
    }
    header.clear();
  }
}
