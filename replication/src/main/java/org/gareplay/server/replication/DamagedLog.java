package org.gareplay.server.replication;

import io.microraft.model.log.LogEntry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.gareplay.server.storage.Disk;
import org.jspecify.annotations.Nullable;

/** A log file with invalid ranges. It is kept for good, because it may hold the only copy. */
final class DamagedLog {
  static final String FILE_PREFIX = LogStore.FILE_NAME + ".damaged";

  /** The term of each run of entries, by its first index. */
  private final NavigableMap<Long, Integer> termsByIndex = new TreeMap<>();

  private final boolean endUnreadable;
  private LogReader.@Nullable State state;
  private LogPosition committed = LogPosition.START;
  private LogPosition end = LogPosition.START;
  private boolean sealed;

  DamagedLog(Disk disk, String name) {
    LogReader reader = new LogReader(disk, name);
    long lastEntryOffset = 0;
    LogReader.LogRecord record;
    while ((record = reader.readNextRecord()) != null) {
      sealed = record.type() == LogReader.SEAL_RECORD;
      switch (record.type()) {
        case LogReader.STATE_RECORD -> state = LogReader.State.readFrom(record.fields());
        case LogReader.ENTRY_RECORD -> {
          addEntry(RaftCodec.readEntry(record.fields()));
          lastEntryOffset = record.offset();
        }
        case LogReader.COMMIT_RECORD -> addCommit(RaftCodec.readIndex(record.fields()));
        default -> {}
      }
    }
    endUnreadable = reader.getUnreadableEnd() > lastEntryOffset;
  }

  static List<DamagedLog> readQuarantinedLogs(Disk disk) {
    return listLogFiles(disk).stream().skip(1).map(name -> new DamagedLog(disk, name)).toList();
  }

  /** Returns the name of the log, and then those of the quarantined ones, newest first. */
  static List<String> listLogFiles(Disk disk) {
    List<String> names = new ArrayList<>(List.of(LogStore.FILE_NAME));
    disk.listFiles().stream()
        .filter(name -> name.startsWith(FILE_PREFIX))
        .sorted(Comparator.comparingInt(String::length).thenComparing(name -> name).reversed())
        .forEach(names::add);
    return names;
  }

  /** Renames the log, which needs neither free space nor a readable file. */
  static void quarantineLog(Disk disk) {
    String name = FILE_PREFIX;
    for (int number = 2; disk.getSize(name) > 0; number++) {
      name = FILE_PREFIX + "-" + number;
    }
    disk.renameFile(LogStore.FILE_NAME, name);
  }

  private void addEntry(LogEntry entry) {
    end = new LogPosition(entry.getTerm(), entry.getIndex());
    termsByIndex.tailMap(end.index(), true).clear();
    if (findTerm(end.index()) != end.term()) {
      termsByIndex.put(end.index(), end.term());
    }
    addCommit(Math.min(Operation.fromEntry(entry).knownCommitIndex, end.index() - 1));
  }

  private void addCommit(long index) {
    if (index > committed.index()) {
      committed = new LogPosition(findTerm(index), index);
    }
  }

  /** Returns the term of the last valid entry up to {@code index}. */
  private int findTerm(long index) {
    Map.Entry<Long, Integer> run = termsByIndex.floorEntry(index);
    return run == null ? 0 : run.getValue();
  }

  /** Returns the last valid state record, if any. */
  LogReader.@Nullable State getState() {
    return state;
  }

  /** Returns 0 if no valid record names the data set. */
  long getDataSetId() {
    return state == null ? 0 : state.dataSetId();
  }

  /** Returns the highest index that may have been committed while this log was in use. */
  long getMaxCommitIndex() {
    return sealed ? end.index() : Long.MAX_VALUE;
  }

  LogDamage getDamage() {
    return new LogDamage(committed, end);
  }

  /** Returns whether unreadable pages may hide entries after the last valid one. */
  boolean isEndUnreadable() {
    return endUnreadable;
  }

  /** Like {@link #getDamage}, but no log of the same term reaches an unreadable end. */
  LogDamage getPossibleDamage() {
    return endUnreadable
        ? new LogDamage(committed, new LogPosition(end.term(), RaftCodec.MAX_INDEX))
        : getDamage();
  }
}
