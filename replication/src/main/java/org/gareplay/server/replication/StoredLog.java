package org.gareplay.server.replication;

import io.microraft.model.log.LogEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.storage.Frames;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.storage.SyncQueue;
import org.jspecify.annotations.Nullable;

/**
 * The log of a stopped replica, opened without peers. It includes the entries that the replica did
 * not know to be committed, because some of them may have been acknowledged.
 *
 * @param runningId differs between matches, and between restores of one match
 * @param complete whether the log provably holds every entry that was committed while it was in use
 * @param outdated whether a client has proved that the log lacks committed entries
 * @param blobs those of the entries, in log order
 */
public record StoredLog(
    ReplicaConfig config,
    ReplicatedLog log,
    int entryCount,
    long commitIndex,
    int lastTerm,
    long runningId,
    boolean complete,
    boolean outdated,
    List<BlobId> blobs) {
  public static final String FILE_NAME = LogStore.FILE_NAME;

  /** The first record is a state record, which is smaller than this. */
  private static final int MAX_FIRST_FRAME_BYTES = 256;

  /** The version, the durable size and the type that precede a record's fields. */
  private static final int RECORD_HEADER_BYTES = 10;

  /** Fails if the log is damaged, or its replica knew that it lacked data. */
  public static StoredLog openLog(ReadOnlyDisk disk) {
    ReplicaContext context = createContext(readConfig(disk), disk);
    ReplicaConfig config = context.getConfig();
    ReplicatedLog log = new ReplicatedLog(context);
    LogStore store = log.getStore();
    if (!store.isTrusted()) {
      throw new StorageFormatException("the log is damaged, or its replica had not caught up");
    }
    List<BlobId> blobs = new ArrayList<>();
    int entryCount = store.getLastIndex();
    store.visitEntries(
        1,
        entryCount,
        entry -> {
          BlobId blob = Operation.fromEntry(entry).blob;
          if (blob != null) {
            blobs.add(blob);
          }
        });
    // An exclusion proves nothing: after --disk-is-current, the other two commit without this log.
    boolean complete = config.replicaCount() == 1 || store.wasSealed();
    return new StoredLog(
        config,
        log,
        entryCount,
        store.getCommitIndex(),
        store.getLastPosition().term(),
        store.getState().getRunningId(),
        complete,
        DirectoryMarkers.isOutdated(disk),
        blobs);
  }

  /** Returns the running id of the directory's match, or 0 if its logs show none. */
  public static long readReplicatedMatchId(ReadOnlyDisk disk) {
    LogReader.State state = findState(disk);
    return state == null ? 0 : state.getRunningId();
  }

  /** Returns an id that all restores of the directory's match share, or 0 if its logs show none. */
  public static long readDataSetId(ReadOnlyDisk disk) {
    LogReader.State state = findState(disk);
    return state == null ? 0 : state.dataSetId();
  }

  private static LogReader.@Nullable State findState(ReadOnlyDisk disk) {
    try {
      for (String name : DamagedLog.listLogFiles(disk)) {
        LogReader.State state = new DamagedLog(disk, name).getState();
        if (state != null && state.dataSetId() != 0) {
          return state;
        }
      }
      return null;
    } catch (MalformedMessageException | StorageFormatException unreadable) {
      return null;
    }
  }

  /**
   * Visits the payload of each readable entry that no later leader has replaced, also of damaged
   * logs and uncommitted entries, oldest first.
   */
  public static void visitPayloads(ReadOnlyDisk disk, Consumer<byte[]> visitor) {
    List<String> names = new ArrayList<>(DamagedLog.listLogFiles(disk));
    Collections.reverse(names);
    for (String name : names) {
      // A record replaces the entries from its index on, unless the log has committed them.
      NavigableMap<Long, byte[]> uncommittedByIndex = new TreeMap<>();
      LogReader reader = new LogReader(disk, name);
      LogReader.LogRecord record;
      while ((record = reader.readNextRecord()) != null) {
        if (record.type() == LogReader.ENTRY_RECORD) {
          LogEntry entry = RaftCodec.readEntry(record.fields());
          uncommittedByIndex.tailMap(entry.getIndex(), true).clear();
          Operation operation = Operation.fromEntry(entry);
          uncommittedByIndex.put(entry.getIndex(), Objects.requireNonNull(operation.payload));
          Map<Long, byte[]> committed =
              uncommittedByIndex.headMap(operation.knownCommitIndex, true);
          committed.values().forEach(visitor);
          committed.clear();
        }
      }
      uncommittedByIndex.values().forEach(visitor);
    }
  }

  /**
   * Returns whether the log has lost a record that had been durable, and no peer has replaced it.
   */
  public static boolean isDamaged(ReadOnlyDisk disk) {
    LogReader reader = new LogReader(disk, FILE_NAME);
    long validBytes = 0;
    boolean trusted = false;
    LogReader.LogRecord record;
    while ((record = reader.readNextRecord()) != null) {
      if (record.durableBytes() > validBytes) {
        return true;
      }
      if (record.type() == LogReader.STATE_RECORD) {
        trusted = LogReader.State.readFrom(record.fields()).trusted();
      }
      validBytes += record.offset() == validBytes ? record.frameBytes() : 0;
    }
    return reader.getUnreadableEnd() > 0
        || (!trusted
            && (LogStore.hasSegmentFiles(disk) || DamagedLog.listLogFiles(disk).size() > 1));
  }

  /** Returns the id of the latest restore, which the log may not record yet, or 0. */
  public static long readRestoreId(ReadOnlyDisk disk) {
    long markedId = DirectoryMarkers.readRestoreId(disk);
    LogReader.State state = markedId == 0 ? new DamagedLog(disk, FILE_NAME).getState() : null;
    return state == null ? markedId : state.restoreId();
  }

  /** Returns a function from a blob to the name of its intact file, or null. It needs no log. */
  public static Function<BlobId, @Nullable String> createFileFinder(ReadOnlyDisk disk) {
    return new BlobFiles(createContext(new ReplicaConfig(0, 1, StartMode.NORMAL), disk))
        ::findValidName;
  }

  private static ReplicaContext createContext(ReplicaConfig config, ReadOnlyDisk disk) {
    return new ReplicaContext(
        config,
        disk,
        new SyncQueue(disk, () -> {}),
        (replicaId, message) -> {},
        new SplittableRandom(0));
  }

  /** Reads only the first record. */
  public static ReplicaConfig readConfig(ReadOnlyDisk disk) {
    int length = (int) Math.min(MAX_FIRST_FRAME_BYTES, disk.getSize(FILE_NAME));
    WireReader record = Frames.openFrame(disk.readBytes(FILE_NAME, 0, length), 0, length);
    if (record == null || record.getRemaining() < RECORD_HEADER_BYTES + 2) {
      throw new StorageFormatException("the log is damaged at byte 0");
    }
    record.skipBytes(RECORD_HEADER_BYTES);
    return new ReplicaConfig(record.readUint8(), record.readUint8(), StartMode.NORMAL);
  }
}
