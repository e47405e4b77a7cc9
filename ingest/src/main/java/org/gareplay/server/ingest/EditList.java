package org.gareplay.server.ingest;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Trims an MP4 file of ffmpeg in place through its edit lists (ISO/IEC 14496-12, 8.6.6). The
 * samples keep their durations, because editors take unequal ones for a variable frame rate.
 */
final class EditList {
  private static final int BOX_HEADER_BYTES = 8;

  /** Offsets within the payloads of version 0. */
  private static final int TIMESCALE_OFFSET = 12;

  private static final int MOVIE_DURATION_OFFSET = 16;
  private static final int TRACK_DURATION_OFFSET = 20;
  private static final int ENTRY_COUNT_OFFSET = 4;
  private static final int FIRST_ENTRY_OFFSET = 8;
  private static final int EDIT_BYTES = 12;

  /** Points are whole milliseconds, so a frame that overlaps a range by less is outside it. */
  static final double ROUNDING_SECONDS = 0.0009;

  private EditList() {}

  /**
   * Makes every track last {@code durationMs}. All tracks start with the first track's frame that
   * spans their edits' start, because ffmpeg and browsers skip a frame that starts before its edit.
   */
  static void trimTracks(Path file, long durationMs) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      int typeBytes = readBytes(channel, 0, Integer.BYTES).getInt();
      int movieBytes = readBytes(channel, typeBytes, Integer.BYTES).getInt();
      ByteBuffer header = readBytes(channel, typeBytes, movieBytes);
      trimMovie(getBox(header, "moov"), durationMs);
      while (header.hasRemaining()) {
        channel.write(header, (long) typeBytes + header.position());
      }
    }
  }

  private static void trimMovie(ByteBuffer movie, long durationMs) throws IOException {
    ByteBuffer movieHeader = getBox(movie, "mvhd");
    int duration = Math.toIntExact(durationMs * movieHeader.getInt(TIMESCALE_OFFSET) / 1000);
    movieHeader.putInt(MOVIE_DURATION_OFFSET, duration);
    List<ByteBuffer> tracks = listBoxes(movie, "trak");
    double shiftSeconds = measureTimeSinceFrameSeconds(tracks.get(0));
    for (ByteBuffer track : tracks) {
      getBox(track, "tkhd").putInt(TRACK_DURATION_OFFSET, duration);
      ByteBuffer edits = getBox(track, "edts", "elst");
      int offset = getLastEditOffset(edits);
      // An empty edit precedes a track that starts late.
      int delay = offset == FIRST_ENTRY_OFFSET ? 0 : edits.getInt(FIRST_ENTRY_OFFSET);
      int shift = (int) Math.round(shiftSeconds * getTimescale(track));
      edits.putInt(offset, Math.max(0, duration - delay));
      edits.putInt(offset + 4, Math.max(0, edits.getInt(offset + 4) - shift));
    }
  }

  /** Returns how long after the start of a frame the track's edit starts. */
  private static double measureTimeSinceFrameSeconds(ByteBuffer track) throws IOException {
    ByteBuffer edits = getBox(track, "edts", "elst");
    double roundingTicks = ROUNDING_SECONDS * getTimescale(track);
    long ticks = edits.getInt(getLastEditOffset(edits) + 4);
    ByteBuffer durations = getBox(track, "mdia", "minf", "stbl", "stts");
    for (durations.position(FIRST_ENTRY_OFFSET); durations.hasRemaining(); ) {
      int sampleCount = durations.getInt();
      int sampleTicks = durations.getInt();
      for (int index = 0; index < sampleCount; index++) {
        if (ticks + roundingTicks < sampleTicks) {
          return (double) ticks / getTimescale(track);
        }
        ticks -= sampleTicks;
      }
    }
    return 0;
  }

  private static int getLastEditOffset(ByteBuffer edits) {
    return FIRST_ENTRY_OFFSET + EDIT_BYTES * (edits.getInt(ENTRY_COUNT_OFFSET) - 1);
  }

  private static int getTimescale(ByteBuffer track) throws IOException {
    return getBox(track, "mdia", "mdhd").getInt(TIMESCALE_OFFSET);
  }

  /** Returns a view of the payload at {@code path}. */
  private static ByteBuffer getBox(ByteBuffer parent, String... path) throws IOException {
    ByteBuffer box = parent;
    for (String type : path) {
      List<ByteBuffer> children = listBoxes(box, type);
      // Other boxes start with a child's size, whose first byte is also 0.
      if (children.isEmpty() || children.get(0).get(0) != 0) {
        throw new IOException("ffmpeg wrote no " + type + " box of version 0");
      }
      box = children.get(0);
    }
    return box;
  }

  private static List<ByteBuffer> listBoxes(ByteBuffer parent, String type) {
    ByteBuffer expectedType = ByteBuffer.wrap(type.getBytes(StandardCharsets.US_ASCII));
    List<ByteBuffer> boxes = new ArrayList<>();
    for (int offset = 0; offset < parent.limit(); offset += parent.getInt(offset)) {
      if (parent.slice(offset + 4, 4).equals(expectedType)) {
        boxes.add(
            parent.slice(offset + BOX_HEADER_BYTES, parent.getInt(offset) - BOX_HEADER_BYTES));
      }
    }
    return boxes;
  }

  private static ByteBuffer readBytes(FileChannel channel, long offset, int byteCount)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new IOException("ffmpeg's MP4 file ends within its index");
      }
    }
    return bytes.flip();
  }
}
