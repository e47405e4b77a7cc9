package org.gareplay.server.replication;

import static org.gareplay.server.storage.Varints.readVarint;
import static org.gareplay.server.storage.Varints.writeVarint;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.replication.LogReader.LogRecord;
import org.gareplay.server.replication.ReplicatedLog.SummaryCodec;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/**
 * A file with what a restart needs of the log's committed entries, so that it need not parse them.
 *
 * <p>It is only a cache. Each block has the checksum of the log's bytes that it describes. From the
 * first block that is torn, corrupt, of another version or not true of the log, the log is read
 * instead.
 */
final class CompactedLog {
  static final String FILE_NAME = "compacted-log";

  /** Covers the summaries' encoding too. */
  private static final int FORMAT_VERSION = 1;

  /** Exceeds a block in which each entry has the most deadlines. */
  private static final int MAX_BLOCK_BYTES = 4 << 20;

  /** The offsets in the log of a block that has notes. */
  private record Range(long startOffset, long endOffset) {}

  private final Disk disk;
  private final EntryIndex entries;

  /** The loaded entries that have a summary. */
  private final BitSet summarisedIndexes = new BitSet();

  private final List<Range> noteRanges = new ArrayList<>();
  private LogReader.@Nullable State loadedState;
  private int lastIndex;
  private long fileBytes;

  CompactedLog(Disk disk, EntryIndex entries) {
    this.disk = disk;
    this.entries = entries;
  }

  int getLastIndex() {
    return lastIndex;
  }

  /** Adds the valid blocks' entries to the empty index, and removes all other blocks. */
  void loadBlocks(Exclusions exclusions) {
    long size = disk.getSize(FILE_NAME);
    for (WireReader block; (block = readBlock(fileBytes, size)) != null; ) {
      int frameBytes = Frames.HEADER_BYTES + block.getRemaining();
      if (!loadBlock(block, exclusions)) {
        break;
      }
      fileBytes += frameBytes;
    }
    if (fileBytes == 0 && size > 0) {
      disk.deleteFile(FILE_NAME);
    } else if (fileBytes < size) {
      disk.truncateFile(FILE_NAME, fileBytes);
    }
  }

  /** Returns null unless a valid frame starts at {@code offset}, and ends by {@code endOffset}. */
  private @Nullable WireReader readBlock(long offset, long endOffset) {
    long maxPayloadBytes = Math.min(MAX_BLOCK_BYTES, endOffset - offset - Frames.HEADER_BYTES);
    try {
      int length =
          maxPayloadBytes <= 0
              ? 0
              : new WireReader(disk.readBytes(FILE_NAME, offset, Integer.BYTES)).readInt32();
      return length <= 0 || length > maxPayloadBytes
          ? null
          : Frames.openFrame(
              disk.readBytes(FILE_NAME, offset, Frames.HEADER_BYTES + length), 0, length);
    } catch (UncheckedIOException unreadable) {
      return null;
    }
  }

  private boolean loadBlock(WireReader block, Exclusions exclusions) {
    if (block.readUint8() != FORMAT_VERSION) {
      return false;
    }
    block.skipBytes(block.readInt32());
    long offset = entries.getEndOffset(lastIndex);
    Range range = new Range(block.readInt64(), block.readInt64());
    if (range.startOffset != offset || !hasChecksum(range, block.readInt32())) {
      return false;
    }
    if (block.readBoolean()) {
      noteRanges.add(range);
    }
    if (block.readBoolean()) {
      loadedState = LogReader.State.readFrom(block);
    }
    while (block.getRemaining() > 0) {
      long termDelta = readVarint(block);
      if (termDelta % 2 == 1) {
        exclusions.addEntry(lastIndex + 1, block.readInt8());
      }
      long sizeAndFlag = readVarint(block);
      offset += readVarint(block);
      int frameBytes = (int) Math.abs(sizeAndFlag);
      entries.addEntry(
          entries.getTerm(lastIndex) + (int) (termDelta / 2),
          offset,
          frameBytes,
          block.readInt32());
      offset += frameBytes;
      summarisedIndexes.set(++lastIndex, sizeAndFlag > 0);
    }
    return true;
  }

  private boolean hasChecksum(Range range, int expectedChecksum) {
    try {
      return range.endOffset <= disk.getSize(LogStore.FILE_NAME)
          && computeChecksum(range) == expectedChecksum;
    } catch (UncheckedIOException unreadable) {
      return false;
    }
  }

  private int computeChecksum(Range range) {
    return disk.computeChecksum(
        LogStore.FILE_NAME,
        range.startOffset,
        Math.toIntExact(range.endOffset - range.startOffset));
  }

  /** Returns the last state record within the loaded blocks. */
  LogReader.@Nullable State getLoadedState() {
    return loadedState;
  }

  /** Puts the loaded blocks' last notes before {@code notes}, until it has {@code maxCount}. */
  void prependNotes(ArrayDeque<byte[]> notes, int maxCount) {
    for (int rangeIndex = noteRanges.size() - 1;
        rangeIndex >= 0 && notes.size() < maxCount;
        rangeIndex--) {
      Range range = noteRanges.get(rangeIndex);
      LogReader reader =
          new LogReader(disk, LogStore.FILE_NAME, range.startOffset, range.endOffset);
      ArrayDeque<byte[]> earlier = new ArrayDeque<>();
      for (LogRecord record; (record = reader.readNextRecord()) != null; ) {
        if (record.type() == LogReader.NOTE_RECORD) {
          earlier.add(record.fields().readBytes(record.fields().getRemaining()));
        }
      }
      while (!earlier.isEmpty() && notes.size() < maxCount) {
        notes.addFirst(earlier.removeLast());
      }
    }
  }

  /**
   * Applies the loaded entries in order. {@code indexListener} first receives each index, and
   * {@code entryApplier} applies the entries that have no summary.
   */
  void replayEntries(
      Supplier<SummaryCodec> codecs, IntConsumer indexListener, IntConsumer entryApplier) {
    int index = 0;
    for (long offset = 0; offset < fileBytes; ) {
      WireReader block = readBlock(offset, fileBytes);
      if (block == null) {
        throw new StorageFormatException(
            FILE_NAME + " has changed at byte " + offset + "; restart the replica");
      }
      offset += Frames.HEADER_BYTES + block.getRemaining();
      block.skipBytes(1 + Integer.BYTES);
      SummaryCodec codec = codecs.get();
      for (int blockEnd = block.readInt32(); index < blockEnd; ) {
        indexListener.accept(++index);
        if (summarisedIndexes.get(index)) {
          codec.applySummary(index, block);
        } else {
          entryApplier.accept(index);
        }
      }
    }
  }

  /** Returns whether the replay took entry {@code index} from its summary. */
  boolean wasSummarised(int index) {
    return summarisedIndexes.get(index);
  }

  /** Compacts the next {@code entryCount} entries, which must be committed and durable. */
  void appendBlock(int entryCount, SummaryCodec codec) {
    int blockEnd = lastIndex + entryCount;
    Range range = new Range(entries.getEndOffset(lastIndex), entries.getEndOffset(blockEnd));
    // Damage that follows the checksum fails it at the next start; the reader finds earlier damage.
    int checksum = computeChecksum(range);
    WireWriter summaries = new WireWriter().writeInt32(blockEnd);
    WireWriter locations = new WireWriter();
    LogReader.State state = null;
    boolean hasNotes = false;
    LogReader reader = new LogReader(disk, LogStore.FILE_NAME, range.startOffset, range.endOffset);
    int index = lastIndex + 1;
    for (long offset = range.startOffset; offset < range.endOffset; ) {
      LogRecord record = reader.readNextRecord();
      if (record == null || record.offset() != offset) {
        throw EntryIndex.createDamageError(offset);
      }
      if (offset == entries.getOffset(index)) {
        Operation operation = Operation.fromEntry(RaftCodec.readEntry(record.fields()));
        boolean summarised =
            codec.writeSummary(Objects.requireNonNull(operation.payload), summaries);
        writeLocation(locations, index++, operation.excludedId, summarised);
      } else if (record.type() == LogReader.STATE_RECORD) {
        state = LogReader.State.readFrom(record.fields());
      }
      hasNotes |= record.type() == LogReader.NOTE_RECORD;
      offset += record.frameBytes();
    }
    WireWriter block =
        new WireWriter().writeInt8(FORMAT_VERSION).writeBlob(summaries.toByteArray());
    block.writeInt64(range.startOffset).writeInt64(range.endOffset).writeInt32(checksum);
    block.writeBoolean(hasNotes).writeBoolean(state != null);
    if (state != null) {
      state.writeTo(block);
    }
    byte[] frame = Frames.encodeFrame(block.writeBytes(locations.toByteArray()).toByteArray());
    disk.appendBytes(FILE_NAME, frame);
    fileBytes += frame.length;
    lastIndex = blockEnd;
  }

  /**
   * The term's increase is doubled, plus 1 before an exclusion. A size without a summary is
   * negative.
   */
  private void writeLocation(
      WireWriter out, int index, @Nullable Integer excludedId, boolean summarised) {
    writeVarint(
        out,
        2L * (entries.getTerm(index) - entries.getTerm(index - 1)) + (excludedId == null ? 0 : 1));
    if (excludedId != null) {
      out.writeInt8(excludedId);
    }
    writeVarint(out, summarised ? entries.getFrameBytes(index) : -entries.getFrameBytes(index));
    writeVarint(out, entries.getOffset(index) - entries.getEndOffset(index - 1));
    out.writeInt32(entries.getPrefixChecksum(index));
  }

  /** Forgets the blocks of a log that is no longer used. */
  void deleteBlocks() {
    disk.deleteFile(FILE_NAME);
    summarisedIndexes.clear();
    noteRanges.clear();
    lastIndex = 0;
    fileBytes = 0;
  }
}
