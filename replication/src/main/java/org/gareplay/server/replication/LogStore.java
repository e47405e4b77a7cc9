package org.gareplay.server.replication;

import static org.gareplay.server.replication.LogReader.COMMIT_RECORD;
import static org.gareplay.server.replication.LogReader.ENTRY_RECORD;
import static org.gareplay.server.replication.LogReader.FORMAT_VERSION;
import static org.gareplay.server.replication.LogReader.SEAL_RECORD;
import static org.gareplay.server.replication.LogReader.STATE_RECORD;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.replication.LogReader.LogRecord;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Raft log and vote in one append-only file. MicroRaft expects {@code flush} to block; here it
 * returns at once, and {@link RaftDriver} withholds whatever depends on an unsynced write.
 */
final class LogStore implements RaftStore {
  static final String FILE_NAME = "log";

  private static final int MAX_DEFERRED_ACTION_COUNT = 8192;
  private static final Logger logger = LoggerFactory.getLogger(LogStore.class);

  private record DeferredAction(long requiredBytes, Runnable action) {}

  private final ReplicaContext context;
  private final Disk disk;
  private final EntryIndex entries;
  private final CompactedLog compacted;
  private final ArrayDeque<DeferredAction> deferredActions = new ArrayDeque<>();
  private final Exclusions exclusions = new Exclusions();
  private final ArrayDeque<byte[]> loadedNotes = new ArrayDeque<>();
  private final long loadedBytes;
  private long writtenBytes;
  private long durableBytes;

  /** The end of the last record that must be durable before this replica confirms anything. */
  private long requiredBytes;

  /** An index that is committed; MicroRaft itself forgets its commit index in a restart. */
  private long commitIndex;

  private int term;
  private int votedReplicaId = -1;
  private long dataSetId;
  private long restoreId;
  private boolean trusted;
  private boolean loadedSealed;
  private LogDamage damage = LogDamage.NONE;

  LogStore(ReplicaContext context) {
    this.context = context;
    disk = context.getDisk();
    entries = new EntryIndex(disk);
    compacted = new CompactedLog(disk, entries);
    ReplicaConfig config = context.getConfig();
    trusted = config.startMode() == StartMode.NEW_CLUSTER;
    try {
      if (!loadRecords()) {
        quarantineDamagedLog();
      }
      if (!trusted && config.replicaCount() > 1) {
        loadDamage();
      }
    } catch (MalformedMessageException e) {
      throw new StorageFormatException(
          "origin log has a malformed record at byte " + writtenBytes + ": " + e.getMessage());
    }
    long markedRestoreId = DirectoryMarkers.readRestoreId(disk);
    boolean newlyRestored = markedRestoreId != 0 && markedRestoreId != restoreId;
    trusted |= config.replicaCount() == 1;
    loadedBytes = writtenBytes;
    disk.truncateFile(FILE_NAME, writtenBytes);
    // Makes the next sync cover the directory, whose last sync may have failed.
    disk.appendBytes(FILE_NAME, new byte[0]);
    if (newlyRestored) {
      restoreId = markedRestoreId;
      // The peers copy this log, and must not wait for the files that a partial backup lacks.
      // The short marker of 1b9a51d0 may lie beside a log that has been in use since its restore.
      if (disk.getSize(DirectoryMarkers.RESTORED_FILE) == Long.BYTES) {
        advanceCommitIndex(getLastIndex());
      }
    }
    writeState();
  }

  /** Loads the valid prefix, and returns false if data that was once durable is missing from it. */
  private boolean loadRecords() {
    compacted.loadBlocks(exclusions);
    commitIndex = compacted.getLastIndex();
    writtenBytes = entries.getEndOffset(compacted.getLastIndex());
    LogReader.State compactedState = compacted.getLoadedState();
    if (compactedState != null) {
      loadState(compactedState);
    }
    LogReader reader = new LogReader(disk, FILE_NAME, writtenBytes, disk.getSize(FILE_NAME));
    long provenBytes = writtenBytes;
    LogRecord record;
    while ((record = reader.readNextRecord()) != null) {
      provenBytes = Math.max(provenBytes, record.durableBytes());
      if (provenBytes > writtenBytes) {
        return false;
      }
      if (record.offset() == writtenBytes) {
        loadRecord(record);
      }
    }
    if (reader.getUnreadableEnd() > 0 || (writtenBytes == 0 && hasSegmentFiles(disk))) {
      return false;
    }
    compacted.prependNotes(loadedNotes, ReplicatedLog.MAX_LOADED_NOTE_COUNT);
    if (provenBytes < writtenBytes) {
      disk.rewriteFile(FILE_NAME, provenBytes);
    }
    return true;
  }

  static boolean hasSegmentFiles(Disk disk) {
    return disk.listFiles().stream().anyMatch(name -> name.startsWith(BlobFiles.FILE_PREFIX));
  }

  private void loadRecord(LogRecord record) {
    WireReader fields = record.fields();
    loadedSealed = record.type() == SEAL_RECORD;
    if (record.type() == ENTRY_RECORD) {
      LogEntry entry = RaftCodec.readEntry(fields);
      // Release 0.1.0 could replace committed entries.
      commitIndex = Math.min(commitIndex, entry.getIndex() - 1);
      addEntry(entry, writtenBytes, record.frameBytes());
    } else if (record.type() == COMMIT_RECORD) {
      commitIndex = Math.max(commitIndex, fields.readInt32("commit index", 0, getLastIndex()));
    } else if (record.type() == LogReader.NOTE_RECORD) {
      loadedNotes.add(fields.readBytes(fields.getRemaining()));
      if (loadedNotes.size() > ReplicatedLog.MAX_LOADED_NOTE_COUNT) {
        loadedNotes.remove();
      }
    } else if (record.type() != SEAL_RECORD) {
      loadState(LogReader.State.readFrom(fields));
    }
    writtenBytes += record.frameBytes();
  }

  private void loadState(LogReader.State state) {
    ReplicaConfig config = context.getConfig();
    if (state.replicaId() != config.replicaId() || state.replicaCount() != config.replicaCount()) {
      throw new StorageFormatException(
          "data directory belongs to replica %d of %d, not to replica %d of %d"
              .formatted(
                  state.replicaId(),
                  state.replicaCount(),
                  config.replicaId(),
                  config.replicaCount()));
    }
    term = WireReader.checkRange("term", state.term(), term, Integer.MAX_VALUE);
    votedReplicaId = state.votedId();
    dataSetId = state.dataSetId();
    trusted = state.trusted();
    restoreId = state.restoreId();
  }

  private void quarantineDamagedLog() {
    if (context.getConfig().replicaCount() == 1) {
      throw new StorageFormatException(
          "origin log is damaged at byte "
              + writtenBytes
              + " and there is no other replica; merge it with a backup ('match backup' with a --data"
              + " for each) and restore that, or use a new data directory");
    }
    logger.warn(
        "Log is damaged at byte {}; it needs an intact copy of another replica", writtenBytes);
    // A crash must not leave a shorter log that looks trusted, so nothing of it stays in use.
    if (disk.getSize(FILE_NAME) > 0) {
      DamagedLog.quarantineLog(disk);
    }
    compacted.deleteBlocks();
    entries.truncateFrom(1);
    exclusions.truncateFrom(1);
    commitIndex = 0;
    writtenBytes = 0;
    dataSetId = 0;
    trusted = false;
  }

  private void loadDamage() {
    if (hasSegmentFiles(disk)) {
      damage = LogDamage.MISSING_LOG;
    }
    for (DamagedLog log : DamagedLog.readQuarantinedLogs(disk)) {
      LogReader.State state = log.getState();
      if (dataSetId == 0 && state != null) {
        dataSetId = state.dataSetId();
        restoreId = state.restoreId();
      }
      if (log.getDataSetId() == 0 || log.getDataSetId() == dataSetId) {
        damage = damage.mergeWith(log.getPossibleDamage());
      }
    }
  }

  /** Adds {@code entry}, replacing the entry with the same index and all later ones. */
  private void addEntry(LogEntry entry, long frameOffset, int frameBytes) {
    WireReader.checkRange("log index", (int) entry.getIndex(), 1, getLastIndex() + 1);
    WireReader.checkRange(
        "entry term", entry.getTerm(), getPosition(entry.getIndex() - 1).term(), term);
    truncateLogEntriesFrom(entry.getIndex());
    Operation operation = Operation.fromEntry(entry);
    if (operation.excludedId != null) {
      exclusions.addEntry(entry.getIndex(), operation.excludedId);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(4).putInt(0, getPrefixChecksum(entry.getIndex() - 1)));
    checksum.update(Objects.requireNonNull(operation.payload));
    entries.addEntry(entry.getTerm(), frameOffset, frameBytes, (int) checksum.getValue());
    operation.payload = null;
    commitIndex = Math.max(commitIndex, Math.min(operation.knownCommitIndex, entry.getIndex() - 1));
  }

  private WireWriter startRecord(int type) {
    return startRecord(type, durableBytes);
  }

  static WireWriter startRecord(int type, long durableBytes) {
    return new WireWriter().writeInt8(FORMAT_VERSION).writeInt64(durableBytes).writeInt8(type);
  }

  private int appendRecord(WireWriter record) {
    byte[] frame = Frames.encodeFrame(record.toByteArray());
    disk.appendBytes(FILE_NAME, frame);
    writtenBytes += frame.length;
    return frame.length;
  }

  /** Appends {@code record} and requests a sync. Returns the size of its frame. */
  private int writeRecord(WireWriter record) {
    int frameBytes = appendRecord(record);
    long endOffset = writtenBytes;
    requiredBytes = endOffset;
    context.runAfterSync(
        () -> {
          checkFileSize();
          durableBytes = endOffset;
          while (!deferredActions.isEmpty()
              && deferredActions.element().requiredBytes <= durableBytes) {
            deferredActions.remove().action.run();
          }
        });
    return frameBytes;
  }

  /** A sync proves nothing if another process has deleted or truncated the file. */
  private void checkFileSize() {
    long size = disk.getSize(FILE_NAME);
    if (size != writtenBytes) {
      throw new StorageFormatException(
          "origin log has %d bytes, expected %d; restart the replica to repair it"
              .formatted(size, writtenBytes));
    }
  }

  private void writeState() {
    writeRecord(getState().writeTo(startRecord(STATE_RECORD)));
  }

  LogReader.State getState() {
    ReplicaConfig config = context.getConfig();
    return new LogReader.State(
        config.replicaId(),
        config.replicaCount(),
        term,
        votedReplicaId,
        dataSetId,
        trusted,
        restoreId);
  }

  boolean isDurable() {
    return durableBytes == requiredBytes;
  }

  /** Returns whether a hung sync has made {@link #runWhenDurable} drop further actions. */
  boolean isBacklogFull() {
    return deferredActions.size() >= MAX_DEFERRED_ACTION_COUNT;
  }

  /**
   * Runs {@code action} once all records so far are durable, or never if {@link #isBacklogFull}.
   * That must be no worse than a lost message.
   */
  void runWhenDurable(Runnable action) {
    if (isDurable()) {
      action.run();
    } else if (!isBacklogFull()) {
      deferredActions.add(new DeferredAction(requiredBytes, action));
    }
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  long getDurableBytes() {
    return durableBytes;
  }

  long getDurableIndex() {
    int index = getLastIndex();
    while (index > 0 && entries.getOffset(index) >= durableBytes) {
      index--;
    }
    return index;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  /** Rarely needs a sync: a commit index that a power loss reverts is still a valid one. */
  void advanceCommitIndex(long index) {
    if (index > commitIndex) {
      if (commitIndex < exclusions.getLastIndex()) {
        // Only a committed exclusion lets two replicas resume after a power loss.
        context.runAfterSync(() -> {});
      }
      commitIndex = index;
      appendRecord(startRecord(COMMIT_RECORD).writeInt32((int) index));
    }
  }

  void writeNote(byte[] note) {
    writeRecord(startRecord(LogReader.NOTE_RECORD).writeBytes(note));
  }

  List<byte[]> listLoadedNotes() {
    return List.copyOf(loadedNotes);
  }

  /** Records that the log holds every committed entry. Any later record voids that. */
  void writeSeal() {
    writeRecord(startRecord(SEAL_RECORD));
  }

  /** Returns whether the file ended with a seal when it was loaded. */
  boolean wasSealed() {
    return loadedSealed;
  }

  /** See {@link Exclusions#findProvenId}. */
  int findProvenExcludedId() {
    return exclusions.findProvenId(commitIndex);
  }

  /** See {@link Exclusions#findBlockedId}. */
  int findBlockedId() {
    return exclusions.findBlockedId(commitIndex);
  }

  /** Returns the replica that the log excludes, or null while a change of that is uncommitted. */
  @Nullable Integer findSettledExcludedId() {
    return exclusions.getLastIndex() <= commitIndex
        ? Integer.valueOf(exclusions.getLastExcludedId())
        : null;
  }

  void overruleExclusions() {
    exclusions.overruleEntries();
  }

  int getPrefixChecksum(long index) {
    return entries.getPrefixChecksum((int) index);
  }

  CompactedLog getCompactedLog() {
    return compacted;
  }

  int getLastIndex() {
    return entries.getLastIndex();
  }

  LogPosition getPosition(long index) {
    return new LogPosition(entries.getTerm((int) index), index);
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  /** Returns the content of an entry, with its payload. */
  Operation readOperation(long index) {
    return Operation.fromEntry(entries.readEntry((int) index));
  }

  byte[] readPayload(long index) {
    return Objects.requireNonNull(readOperation(index).payload);
  }

  /** See {@link EntryIndex#visitEntries}. */
  void visitEntries(long first, long last, Consumer<LogEntry> visitor) {
    entries.visitEntries((int) first, (int) last, visitor);
  }

  /** Returns the entries {@code first} to {@code last}, inclusive, without their payloads. */
  List<LogEntry> readEntries(long first, long last) {
    List<LogEntry> range = new ArrayList<>();
    visitEntries(
        first,
        last,
        entry -> {
          Operation.fromEntry(entry).payload = null;
          range.add(entry);
        });
    return range;
  }

  /** See {@link EntryIndex#createBlobIdReader}. */
  Supplier<Map<Integer, BlobId>> createBlobIdReader(int first, int last) {
    return entries.createBlobIdReader(first, last);
  }

  boolean containsEntry(LogEntry entry) {
    return entry.getIndex() <= getLastIndex()
        && getPosition(entry.getIndex()).term() == entry.getTerm();
  }

  int getTerm() {
    return term;
  }

  int getVotedReplicaId() {
    return votedReplicaId;
  }

  void setVote(int newTerm, int replicaId) {
    term = newTerm;
    votedReplicaId = replicaId;
    writeState();
  }

  long getDataSetId() {
    return dataSetId;
  }

  void setDataSetId(long newDataSetId) {
    if (dataSetId != newDataSetId) {
      dataSetId = newDataSetId;
      writeState();
    }
  }

  /** Returns whether the leader has this log's history. A log without a match adopts that. */
  boolean acceptRestoreId(long leaderRestoreId) {
    if (dataSetId == 0 && restoreId != leaderRestoreId) {
      restoreId = leaderRestoreId;
      writeState();
    }
    return restoreId == leaderRestoreId;
  }

  /** Returns false from the evidence that this replica lost data until it has caught up. */
  boolean isTrusted() {
    return trusted;
  }

  /** Returns what this replica is known to have lost, until it has caught up. */
  LogDamage getDamage() {
    return trusted ? LogDamage.NONE : damage;
  }

  void setTrusted(boolean newTrusted) {
    trusted = newTrusted;
    writeState();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    setVote(state.getTerm(), ReplicaEndpoint.getReplicaId(state.getVotedFor()));
  }

  @Override
  public void persistLogEntries(List<LogEntry> newEntries) {
    for (LogEntry entry : newEntries) {
      byte[] payload = Objects.requireNonNull(Operation.fromEntry(entry).payload);
      long frameOffset = writtenBytes;
      addEntry(
          entry,
          frameOffset,
          writeRecord(RaftCodec.writeEntry(startRecord(ENTRY_RECORD), entry, payload)));
    }
  }

  /** Needs no record: the replacing entry follows at once, and implies the truncation. */
  @Override
  public void truncateLogEntriesFrom(long index) {
    WireReader.checkRange("replaced index", (int) index, (int) commitIndex + 1, Integer.MAX_VALUE);
    entries.truncateFrom((int) index);
    exclusions.truncateFrom(index);
  }

  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  /** MicroRaft's snapshots are empty, and only remove entries from its memory. */
  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}
}
