package org.gareplay.server.origin;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/** The match that a replica would load from a data directory. Reading it changes no file. */
public final class StoredMatch {
  private final ReadOnlyDisk disk;
  private final StoredLog stored;
  private final MatchState state;

  /** Applies the whole log, which must have been signed with {@code signingKey}. */
  public StoredMatch(Path directory, byte[] signingKey) {
    disk = new ReadOnlyDisk(directory);
    stored = StoredLog.openLog(disk);
    state = new MatchState(stored.log(), new Signer(signingKey));
    for (int index = 1; index <= stored.entryCount(); index++) {
      byte[] payload = stored.log().readPayload(index);
      try {
        if (payload.length > 0) {
          state.applyEntry(index, MatchEntry.parseEntry(payload, state.getSigner()));
        }
      } catch (MalformedMessageException e) {
        throw new StorageFormatException("log entry " + index + " is malformed: " + e.getMessage());
      }
    }
  }

  public ReplicaConfig getConfig() {
    return stored.config();
  }

  /** Returns whether the log by itself proves that it has every acknowledged change. */
  public boolean isComplete() {
    return stored.complete();
  }

  /** Returns whether {@code other} proves that the match continued after this log's clean end. */
  public boolean isSupersededBy(StoredMatch other) {
    return isComplete() && stored.entryCount() < other.stored.commitIndex();
  }

  /** Returns whether this log ends after {@code other}'s, as Raft compares candidates. */
  public boolean isNewerThan(StoredMatch other) {
    int order = Integer.compare(stored.lastTerm(), other.stored.lastTerm());
    return order > 0 || (order == 0 && stored.entryCount() > other.stored.entryCount());
  }

  /** Returns an id that differs between matches, and between restores of one match. */
  public long getRunningId() {
    return stored.runningId();
  }

  /** Returns the wall-clock time of the last entry, or null if its version has none. */
  public @Nullable Instant findLastEntryTime() {
    return state.getLastWallOffsetMs() == MatchEntry.UNKNOWN_WALL_OFFSET_MS
        ? null
        : Instant.ofEpochMilli(state.getLastEntryTimeMs() + state.getLastWallOffsetMs());
  }

  public int getEntryCount() {
    return stored.entryCount();
  }

  public MatchState getState() {
    return state;
  }

  /** Returns whether a client has proved that the log lacks acknowledged changes. */
  public boolean isOutdated() {
    return stored.outdated();
  }

  /** Returns the blobs that the match needs, which excludes those of rejected uploads. */
  public List<BlobId> listBlobs() {
    return stored.blobsByIndex().values().stream()
        .filter(blob -> !disk.isDeleted(blob.getFileName()))
        .distinct()
        .toList();
  }
}
