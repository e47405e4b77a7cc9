package org.gareplay.server.replication;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/** Reads the valid records of a log file in order, and skips the bytes between them. */
final class LogReader {
  static final int FORMAT_VERSION = 1;
  static final int STATE_RECORD = 1;
  static final int ENTRY_RECORD = 2;
  static final int COMMIT_RECORD = 3;
  static final int SEAL_RECORD = 4;
  static final int NOTE_RECORD = 5;

  static final int MAX_RECORD_BYTES = Operation.MAX_PAYLOAD_BYTES + 96;
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int PAGE_BYTES = 4096;

  /**
   * A record at {@code offset} of its file.
   *
   * @param durableBytes the size of the log that was durable when the record was written
   */
  record LogRecord(long offset, int frameBytes, long durableBytes, int type, WireReader fields) {}

  /** The fields of a state record. Those of 1b9a51d0 end before {@code restoreId}. */
  record State(
      int replicaId,
      int replicaCount,
      int term,
      int votedId,
      long dataSetId,
      boolean trusted,
      long restoreId) {
    static State readFrom(WireReader in) {
      return new State(
          in.readUint8(),
          in.readUint8(),
          RaftCodec.readTerm(in),
          in.readInt8(),
          in.readInt64(),
          in.readBoolean(),
          in.getRemaining() == 0 ? 0 : in.readInt64());
    }

    /**
     * Identifies one history of a match: each restore starts another, whose terms and indexes are
     * not comparable. Returns 0 before the match has begun.
     */
    long getRunningId() {
      return dataSetId == 0 ? 0 : dataSetId ^ restoreId;
    }

    WireWriter writeTo(WireWriter out) {
      out.writeInt8(replicaId).writeInt8(replicaCount).writeInt32(term).writeInt8(votedId);
      return out.writeInt64(dataSetId).writeBoolean(trusted).writeInt64(restoreId);
    }
  }

  private final Disk disk;
  private final String name;
  private final long size;
  private byte[] window = new byte[0];
  private long windowStart;
  private long offset;
  private long unreadableEnd;

  LogReader(Disk disk, String name) {
    this(disk, name, 0, disk.getSize(name));
  }

  /** Reads only from {@code startOffset} to {@code endOffset}. */
  LogReader(Disk disk, String name, long startOffset, long endOffset) {
    this.disk = disk;
    this.name = name;
    offset = startOffset;
    size = endOffset;
  }

  /** Returns null at the end of the file. */
  @Nullable LogRecord readNextRecord() {
    for (; offset < size; offset++) {
      if (Math.min(size, offset + 2 * MAX_RECORD_BYTES) > windowStart + window.length) {
        windowStart = offset;
        window = readRange(offset, (int) Math.min(WINDOW_BYTES, size - offset));
      }
      LogRecord record = parseRecord(window, windowStart, offset);
      if (record != null) {
        offset += record.frameBytes;
        return record;
      }
    }
    return null;
  }

  /** Skips to {@code recordOffset}. Returns null unless a valid record starts there. */
  @Nullable LogRecord readRecordAt(long recordOffset) {
    LogRecord record;
    do {
      record = readNextRecord();
    } while (record != null && record.offset < recordOffset);
    return record != null && record.offset == recordOffset ? record : null;
  }

  /** Returns the end of the last unreadable range so far, or 0. */
  long getUnreadableEnd() {
    return unreadableEnd;
  }

  /**
   * Returns zeros for unreadable pages. A file that cannot be opened is not damaged, and throws.
   */
  private byte[] readRange(long start, int length) {
    try {
      return disk.readBytes(name, start, length);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof FileSystemException) {
        throw e;
      }
      if (length <= PAGE_BYTES) {
        unreadableEnd = start + length;
        return new byte[length];
      }
      int half = length / 2;
      return ByteBuffer.allocate(length)
          .put(readRange(start, half))
          .put(readRange(start + half, length - half))
          .array();
    }
  }

  /** Returns null if the frame is invalid. {@code bytes} begin at the file offset {@code start}. */
  static @Nullable LogRecord parseRecord(byte[] bytes, long start, long offset) {
    WireReader in = Frames.openFrame(bytes, (int) (offset - start), MAX_RECORD_BYTES);
    if (in == null) {
      return null;
    }
    int frameBytes = Frames.HEADER_BYTES + in.getRemaining();
    int version = in.readUint8();
    if (version != FORMAT_VERSION) {
      throw new StorageFormatException(
          "origin log has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return new LogRecord(offset, frameBytes, in.readInt64(), in.readUint8(), in);
  }
}
