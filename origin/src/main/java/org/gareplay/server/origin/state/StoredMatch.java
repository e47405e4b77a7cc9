package org.gareplay.server.origin.state;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.Signer;
import org.gareplay.server.replication.BlobId;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.StoredLog;
import org.gareplay.server.storage.ReadOnlyDisk;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Describes the match that a replica would load from a data directory. Reading it changes no file.
 * It retains neither the log nor the state, because one command opens several.
 */
public final class StoredMatch {
  private final ReplicaConfig config;
  private final int entryCount;
  private final long commitIndex;
  private final int lastTerm;
  private final long runningId;
  private final boolean complete;
  private final boolean outdated;
  private final long matchId;
  private final int segmentCount;
  private final @Nullable Instant lastEntryTime;
  private final Set<String> unimportedFeedNames;
  private final List<BlobId> blobs;

  /** Applies the whole log, which must have been signed with {@code signingKey}. */
  public StoredMatch(Path directory, byte[] signingKey) {
    ReadOnlyDisk disk = new ReadOnlyDisk(directory);
    StoredLog stored = StoredLog.openLog(disk);
    MatchState state = new MatchState(stored.log(), new Signer(signingKey));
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
    stored.log().completeDeletions();
    config = stored.config();
    entryCount = stored.entryCount();
    commitIndex = stored.commitIndex();
    lastTerm = stored.lastTerm();
    runningId = stored.runningId();
    complete = stored.complete();
    outdated = stored.outdated();
    matchId = state.getMatchId();
    segmentCount = state.getTotalSegmentCount();
    lastEntryTime =
        state.getLastWallOffsetMs() == MatchEntry.UNKNOWN_WALL_OFFSET_MS
            ? null
            : Instant.ofEpochMilli(state.getLastEntryTimeMs() + state.getLastWallOffsetMs());
    unimportedFeedNames =
        state.getCatalogue().listClips(Clip::isApprovedFeed).stream()
            .map(Clip::name)
            .filter(name -> state.getRecordings().awaitsImport(name))
            .collect(Collectors.toCollection(TreeSet::new));
    blobs =
        stored.blobs().stream()
            .filter(blob -> !disk.isDeleted(blob.getFileName()))
            .distinct()
            .toList();
  }

  public ReplicaConfig getConfig() {
    return config;
  }

  /** Returns whether the log by itself proves that it has every acknowledged change. */
  public boolean isComplete() {
    return complete;
  }

  /** Returns whether {@code other} proves that the match continued after this log's clean end. */
  public boolean isSupersededBy(StoredMatch other) {
    return isComplete() && entryCount < other.commitIndex;
  }

  /** Returns whether this log ends after {@code other}'s, as Raft compares candidates. */
  public boolean isNewerThan(StoredMatch other) {
    int order = Integer.compare(lastTerm, other.lastTerm);
    return order > 0 || (order == 0 && entryCount > other.entryCount);
  }

  /** Returns an id that differs between matches, and between restores of one match. */
  public long getRunningId() {
    return runningId;
  }

  /** Returns the wall-clock time of the last entry, or null if its version has none. */
  public @Nullable Instant findLastEntryTime() {
    return lastEntryTime;
  }

  public int getEntryCount() {
    return entryCount;
  }

  public long getMatchId() {
    return matchId;
  }

  public int getSegmentCount() {
    return segmentCount;
  }

  /** Returns the names of the open fan feeds with pieces outside the log. */
  public Set<String> getUnimportedFeedNames() {
    return unimportedFeedNames;
  }

  /** Returns whether a client has proved that the log lacks acknowledged changes. */
  public boolean isOutdated() {
    return outdated;
  }

  /** Returns the blobs that the match needs, which excludes those of rejected uploads. */
  public List<BlobId> listBlobs() {
    return blobs;
  }
}
