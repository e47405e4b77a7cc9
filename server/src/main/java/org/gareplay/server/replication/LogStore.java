package org.gareplay.server.replication;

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
import java.util.Objects;
import java.util.zip.CRC32C;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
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

  private static final Logger logger = LoggerFactory.getLogger(LogStore.class);
  private static final int FORMAT_VERSION = 1;
  private static final int STATE_RECORD = 1;
  private static final int ENTRY_RECORD = 2;
  private static final int COMMIT_RECORD = 3;
  private static final int SEAL_RECORD = 4;
  private static final int MAX_RECORD_BYTES = Operation.MAX_PAYLOAD_BYTES + 96;
  private static final int READ_WINDOW_BYTES = 1 << 20;

  private record DeferredAction(long requiredBytes, Runnable action) {}

  private final ReplicaContext context;
  private final Disk disk;
  private final List<LogEntry> entries = new ArrayList<>();
  private final ArrayDeque<DeferredAction> deferredActions = new ArrayDeque<>();
  private final Exclusions exclusions = new Exclusions();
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
  private boolean trusted;
  private boolean loadedSealed;

  LogStore(ReplicaContext context) {
    this.context = context;
    disk = context.getDisk();
    ReplicaConfig config = context.getConfig();
    trusted = config.startMode() == StartMode.NEW_CLUSTER;
    try {
      if (!loadRecords()) {
        quarantineDamagedLog();
      }
    } catch (MalformedMessageException e) {
      throw new StorageFormatException(
          "origin log has a malformed record at byte " + writtenBytes + ": " + e.getMessage());
    }
    trusted |= config.replicaCount() == 1;
    loadedBytes = writtenBytes;
    disk.truncateFile(FILE_NAME, writtenBytes);
    // After a process crash the file may be only in the page cache, so sync before relying on it.
    disk.appendBytes(FILE_NAME, new byte[0]);
    writeState();
  }

  /** Loads the valid prefix, and returns false if data that was once durable is missing from it. */
  private boolean loadRecords() {
    long size = disk.getSize(FILE_NAME);
    byte[] window = new byte[0];
    long windowStart = 0;
    long offset = 0;
    while (offset < size) {
      if (Math.min(size, offset + 2 * MAX_RECORD_BYTES) > windowStart + window.length) {
        windowStart = offset;
        window =
            disk.readBytes(FILE_NAME, offset, (int) Math.min(READ_WINDOW_BYTES, size - offset));
      }
      WireReader record = Frames.openFrame(window, (int) (offset - windowStart), MAX_RECORD_BYTES);
      if (record == null) {
        offset++;
        continue;
      }
      int frameBytes = Frames.HEADER_BYTES + record.getRemaining();
      long previouslyDurableBytes = readRecordHeader(record);
      if (offset == writtenBytes) {
        loadRecord(record, frameBytes);
      } else if (previouslyDurableBytes > writtenBytes) {
        return false;
      }
      offset += frameBytes;
    }
    return writtenBytes > 0
        || disk.listFiles().stream().noneMatch(name -> name.startsWith(BlobStore.FILE_PREFIX));
  }

  /** Returns the size of the log that was durable when the record was written. */
  private static long readRecordHeader(WireReader record) {
    int version = record.readUint8();
    if (version != FORMAT_VERSION) {
      throw new StorageFormatException(
          "origin log has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return record.readInt64();
  }

  private void loadRecord(WireReader record, int frameBytes) {
    int type = record.readUint8();
    loadedSealed = type == SEAL_RECORD;
    if (type == ENTRY_RECORD) {
      LogEntry entry = RaftCodec.readEntry(record);
      // Release 0.1.0 could replace committed entries.
      commitIndex = Math.min(commitIndex, entry.getIndex() - 1);
      addEntry(entry, writtenBytes, frameBytes);
    } else if (type == COMMIT_RECORD) {
      commitIndex = Math.max(commitIndex, record.readInt32("commit index", 0, entries.size()));
    } else if (type != SEAL_RECORD) {
      int replicaId = record.readUint8();
      int replicaCount = record.readUint8();
      ReplicaConfig config = context.getConfig();
      if (replicaId != config.replicaId() || replicaCount != config.replicaCount()) {
        throw new StorageFormatException(
            "data directory belongs to replica %d of %d, not to replica %d of %d"
                .formatted(replicaId, replicaCount, config.replicaId(), config.replicaCount()));
      }
      term = WireReader.checkRange("term", RaftCodec.readTerm(record), term, Integer.MAX_VALUE);
      votedReplicaId = record.readInt8();
      dataSetId = record.readInt64();
      trusted = record.readBoolean();
    }
    writtenBytes += frameBytes;
  }

  private void quarantineDamagedLog() {
    if (context.getConfig().replicaCount() == 1) {
      throw new StorageFormatException(
          "origin log is damaged at byte "
              + writtenBytes
              + " and there is no other replica; restore the file \"log\" or use a new data directory");
    }
    logger.warn(
        "Log is damaged at byte {}; recovering the rest from the other replicas", writtenBytes);
    // A crash must not leave a shorter log that looks trusted, so nothing of it stays in use.
    long size = disk.getSize(FILE_NAME);
    for (long offset = 0; offset < size; offset += READ_WINDOW_BYTES) {
      disk.appendBytes(
          FILE_NAME + ".damaged",
          disk.readBytes(FILE_NAME, offset, (int) Math.min(READ_WINDOW_BYTES, size - offset)));
    }
    entries.clear();
    exclusions.truncateFrom(1);
    commitIndex = 0;
    writtenBytes = 0;
    trusted = false;
  }

  /** Adds {@code entry}, replacing the entry with the same index and all later ones. */
  private void addEntry(LogEntry entry, long frameOffset, int frameBytes) {
    WireReader.checkRange("log index", (int) entry.getIndex(), 1, entries.size() + 1);
    WireReader.checkRange(
        "entry term", entry.getTerm(), getPosition(entry.getIndex() - 1).term(), term);
    truncateLogEntriesFrom(entry.getIndex());
    entries.add(entry);
    Operation operation = Operation.fromEntry(entry);
    if (operation.excludedId != null) {
      exclusions.addEntry(entry.getIndex(), operation.excludedId);
    }
    operation.frameOffset = frameOffset;
    operation.frameBytes = frameBytes;
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(4).putInt(0, getPrefixChecksum(entry.getIndex() - 1)));
    checksum.update(Objects.requireNonNull(operation.payload));
    operation.prefixChecksum = (int) checksum.getValue();
    operation.payload = null;
    commitIndex = Math.max(commitIndex, Math.min(operation.knownCommitIndex, entry.getIndex() - 1));
  }

  private WireWriter startRecord(int type) {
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
          durableBytes = endOffset;
          while (!deferredActions.isEmpty()
              && deferredActions.element().requiredBytes <= durableBytes) {
            deferredActions.remove().action.run();
          }
        });
    return frameBytes;
  }

  private void writeState() {
    ReplicaConfig config = context.getConfig();
    writeRecord(
        startRecord(STATE_RECORD)
            .writeInt8(config.replicaId())
            .writeInt8(config.replicaCount())
            .writeInt32(term)
            .writeInt8(votedReplicaId)
            .writeInt64(dataSetId)
            .writeBoolean(trusted));
  }

  boolean isDurable() {
    return durableBytes == requiredBytes;
  }

  /** Runs {@code action} once all records so far are durable. */
  void runWhenDurable(Runnable action) {
    if (isDurable()) {
      action.run();
    } else {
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
    int index = entries.size();
    while (index > 0 && Operation.fromEntry(getEntry(index)).frameOffset >= durableBytes) {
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
    return index == 0 ? 0 : Operation.fromEntry(getEntry(index)).prefixChecksum;
  }

  List<LogEntry> getEntries() {
    return entries;
  }

  LogEntry getEntry(long index) {
    return entries.get((int) index - 1);
  }

  LogPosition getPosition(long index) {
    return index == 0 ? LogPosition.START : new LogPosition(getEntry(index).getTerm(), index);
  }

  LogPosition getLastPosition() {
    return getPosition(entries.size());
  }

  byte[] readPayload(LogEntry entry) {
    Operation operation = Operation.fromEntry(entry);
    WireReader record =
        Frames.openFrame(
            disk.readBytes(FILE_NAME, operation.frameOffset, operation.frameBytes),
            0,
            MAX_RECORD_BYTES);
    if (record == null) {
      throw new StorageFormatException(
          "origin log is damaged at byte "
              + operation.frameOffset
              + "; restart the replica to repair it");
    }
    readRecordHeader(record);
    record.skipBytes(1);
    return Objects.requireNonNull(Operation.fromEntry(RaftCodec.readEntry(record)).payload);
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

  /** Returns false from the evidence that this replica lost data until it has caught up. */
  boolean isTrusted() {
    return trusted;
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
    entries.subList((int) index - 1, entries.size()).clear();
    exclusions.truncateFrom(index);
  }

  @Override
  public void flush() {}

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    throw new UnsupportedOperationException("the log is never compacted");
  }

  @Override
  public void truncateLogEntriesUntil(long index) {
    throw new UnsupportedOperationException("the log is never compacted");
  }

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {
    throw new UnsupportedOperationException("the log is never compacted");
  }
}
