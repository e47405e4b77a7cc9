package org.gareplay.server.replication;

import io.microraft.model.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.server.replication.LogReader.LogRecord;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.StorageFormatException;

/** Locates the entries in the log's file, in 12 bytes each, and reads them. Indexes start at 1. */
final class EntryIndex {
  /** Pages grow the index without copying it. */
  private static final int PAGE_SIZE = 1 << 13;

  private final Disk disk;

  /** Each frame's offset, and its size in the low 16 bits. */
  private final List<long[]> locationPages = new ArrayList<>();

  private final List<int[]> checksumPages = new ArrayList<>();
  private final NavigableMap<Integer, Integer> termsByFirstIndex = new TreeMap<>();
  private int lastIndex;
  private int lastTerm;

  EntryIndex(Disk disk) {
    this.disk = disk;
  }

  void addEntry(int term, long frameOffset, int frameBytes, int prefixChecksum) {
    int page = lastIndex / PAGE_SIZE;
    if (page == locationPages.size()) {
      locationPages.add(new long[PAGE_SIZE]);
      checksumPages.add(new int[PAGE_SIZE]);
    }
    locationPages.get(page)[lastIndex % PAGE_SIZE] = frameOffset << Character.SIZE | frameBytes;
    checksumPages.get(page)[lastIndex % PAGE_SIZE] = prefixChecksum;
    lastIndex++;
    if (term != lastTerm) {
      termsByFirstIndex.put(lastIndex, term);
      lastTerm = term;
    }
  }

  void truncateFrom(int index) {
    if (index <= lastIndex) {
      lastTerm = getTerm(index - 1);
      lastIndex = index - 1;
      termsByFirstIndex.tailMap(index, true).clear();
    }
  }

  int getLastIndex() {
    return lastIndex;
  }

  /** Returns 0 for index 0. */
  int getTerm(int index) {
    if (index == lastIndex) {
      return lastTerm;
    }
    var run = termsByFirstIndex.floorEntry(Objects.checkIndex(index, lastIndex));
    return run == null ? 0 : run.getValue();
  }

  /** Returns the CRC-32C of the payloads up to and including entry {@code index}. */
  int getPrefixChecksum(int index) {
    return index == 0
        ? 0
        : checksumPages
            .get(Objects.checkIndex(index - 1, lastIndex) / PAGE_SIZE)[(index - 1) % PAGE_SIZE];
  }

  private long getLocation(int index) {
    return locationPages
        .get(Objects.checkIndex(index - 1, lastIndex) / PAGE_SIZE)[(index - 1) % PAGE_SIZE];
  }

  long getOffset(int index) {
    return getLocation(index) >>> Character.SIZE;
  }

  int getFrameBytes(int index) {
    return (char) getLocation(index);
  }

  /** Returns 0 for index 0. */
  long getEndOffset(int index) {
    return index == 0 ? 0 : getOffset(index) + getFrameBytes(index);
  }

  /** Returns the entry with its payload. */
  LogEntry readEntry(int index) {
    long offset = getOffset(index);
    LogRecord record =
        LogReader.parseRecord(
            disk.readBytes(LogStore.FILE_NAME, offset, getFrameBytes(index)), offset, offset);
    if (record == null) {
      throw createDamageError(offset);
    }
    return RaftCodec.readEntry(record.fields());
  }

  static StorageFormatException createDamageError(long offset) {
    return new StorageFormatException(
        "origin log is damaged at byte " + offset + "; restart the replica to repair it");
  }

  /**
   * Returns a task that reads the blobs of the entries {@code first} to {@code last}, inclusive, by
   * index. It may run on any thread.
   */
  Supplier<Map<Integer, BlobId>> createBlobIdReader(int first, int last) {
    if (first > last) {
      return Map::of;
    }
    long[] offsets = IntStream.rangeClosed(first, last).mapToLong(this::getOffset).toArray();
    LogReader reader = new LogReader(disk, LogStore.FILE_NAME, offsets[0], getEndOffset(last));
    return () -> {
      Map<Integer, BlobId> idsByIndex = new TreeMap<>();
      for (int index = first; index <= last; index++) {
        LogRecord record = reader.readRecordAt(offsets[index - first]);
        if (record == null) {
          throw createDamageError(offsets[index - first]);
        }
        BlobId id = Operation.fromEntry(RaftCodec.readEntry(record.fields())).blob;
        if (id != null) {
          idsByIndex.put(index, id);
        }
      }
      return idsByIndex;
    };
  }

  /** Like {@link #readEntry} for {@code first} to {@code last}, inclusive, but with large reads. */
  void visitEntries(int first, int last, Consumer<LogEntry> visitor) {
    if (first > last) {
      return;
    }
    LogReader reader =
        new LogReader(disk, LogStore.FILE_NAME, getOffset(first), getEndOffset(last));
    for (int index = first; index <= last; index++) {
      LogRecord record = reader.readRecordAt(getOffset(index));
      // The single read reports the damage.
      visitor.accept(record != null ? RaftCodec.readEntry(record.fields()) : readEntry(index));
    }
  }
}
