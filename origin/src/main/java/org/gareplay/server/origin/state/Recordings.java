package org.gareplay.server.origin.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * The recordings that wait for a transcoder, and the video that each open feed has lost. Each piece
 * is a blob of the log, which checksums, replicates and repairs it.
 */
public final class Recordings {
  private static final class Pieces {
    final List<Integer> logIndexes = new ArrayList<>();
    int byteCount;
    @Nullable Checkpoint checkpoint;
  }

  private static final class ClipState {
    final int firstLogIndex;
    final SortedMap<Long, Pieces> piecesByRecordingId = new TreeMap<>();
    final Set<Long> finishedIds = new HashSet<>();

    /** The recordings of former hosts. */
    final Set<Long> sealedIds = new HashSet<>();

    /** Null unless the feed was approved in an entry up to version 4. */
    @Nullable Set<Integer> importedReplicaIds;

    long lostMs;
    boolean truncated;
    boolean possibleLoss;

    ClipState(int firstLogIndex) {
      this.firstLogIndex = firstLogIndex;
    }
  }

  private final ReplicatedLog log;
  private final Map<String, ClipState> statesByClipName = new HashMap<>();

  Recordings(ReplicatedLog log) {
    this.log = log;
  }

  void applyClip(int logIndex, @Nullable Clip previous, Clip clip) {
    if (clip.kind() != Clip.Kind.FAN_FEED) {
      return;
    }
    if (!clip.isOpen()) {
      closeClip(clip.name());
      return;
    }
    openClip(logIndex, clip.name());
    if (previous != null && previous.feed().hostId() != clip.feed().hostId()) {
      ClipState state = getState(clip.name());
      state.sealedIds.addAll(state.piecesByRecordingId.keySet());
    }
  }

  void openClip(int logIndex, String clipName) {
    statesByClipName.putIfAbsent(clipName, new ClipState(logIndex));
  }

  /** Deletes the clip's recordings. */
  void closeClip(String clipName) {
    ClipState state = statesByClipName.remove(clipName);
    if (state != null) {
      state.piecesByRecordingId.values().forEach(this::deleteBlobs);
    }
  }

  void applyChange(int logIndex, RecordingChange change) {
    ClipState state = getState(change.clipName());
    if (change instanceof RecordingChange.AddPiece piece) {
      Pieces pieces =
          state.piecesByRecordingId.computeIfAbsent(piece.recordingId(), id -> new Pieces());
      assert piece.offset() == pieces.byteCount;
      if (piece.byteCount() > 0) {
        pieces.logIndexes.add(logIndex);
        pieces.byteCount += piece.byteCount();
      }
      pieces.checkpoint = piece.checkpoint();
    } else if (change instanceof RecordingChange.Finish finish) {
      deleteBlobs(state.piecesByRecordingId.getOrDefault(finish.recordingId(), new Pieces()));
      state.piecesByRecordingId.remove(finish.recordingId());
      state.finishedIds.add(finish.recordingId());
      state.lostMs += finish.lostMs();
      state.truncated |= finish.truncated();
    } else if (change instanceof RecordingChange.MarkPossibleLoss) {
      state.possibleLoss = true;
    } else if (state.importedReplicaIds == null) {
      state.importedReplicaIds = new HashSet<>();
    } else if (change instanceof RecordingChange.MarkImported imported) {
      state.importedReplicaIds.add(imported.replicaId());
    }
  }

  private void deleteBlobs(Pieces pieces) {
    pieces.logIndexes.forEach(log::deleteBlob);
  }

  private ClipState getState(String clipName) {
    ClipState state = statesByClipName.get(clipName);
    if (state == null) {
      throw new CommandException(
          CommandResult.Status.CONFLICT, "clip \"" + clipName + "\" has no open recording");
    }
    return state;
  }

  /** Returns the unfinished recordings of a clip, oldest first. */
  public List<StoredRecording> listRecordings(String clipName) {
    return statesByClipName.containsKey(clipName)
        ? getState(clipName).piecesByRecordingId.keySet().stream()
            .map(id -> getRecording(clipName, id))
            .toList()
        : List.of();
  }

  /** Returns an empty recording if the log has no piece of it. */
  public StoredRecording getRecording(String clipName, long id) {
    Pieces pieces = getState(clipName).piecesByRecordingId.getOrDefault(id, new Pieces());
    return new StoredRecording(
        clipName, id, pieces.byteCount, pieces.logIndexes.size(), pieces.checkpoint);
  }

  public boolean isFinished(String clipName, long id) {
    return getState(clipName).finishedIds.contains(id);
  }

  /** Returns whether the feed has moved to another replica since the recording began. */
  public boolean isSealed(String clipName, long id) {
    return getState(clipName).sealedIds.contains(id);
  }

  /** See {@link ReplicatedLog#prefetchBlob}. */
  public void prefetchPiece(StoredRecording recording, int pieceIndex, Runnable reader) {
    log.prefetchBlob(getLogIndex(recording, pieceIndex), reader);
  }

  /** Returns null while the piece's file is being repaired, or if it is lost. */
  public byte @Nullable [] readPiece(StoredRecording recording, int pieceIndex) {
    WireReader blob = log.readBlob(getLogIndex(recording, pieceIndex));
    return blob == null ? null : blob.readBytes(blob.getRemaining());
  }

  /** Returns whether no replica has the file for which {@link #readPiece} returned null. */
  public boolean isPieceLost(StoredRecording recording, int pieceIndex) {
    return log.isBlobLost(getLogIndex(recording, pieceIndex));
  }

  private int getLogIndex(StoredRecording recording, int pieceIndex) {
    Pieces pieces = getState(recording.clipName()).piecesByRecordingId.get(recording.id());
    if (pieces == null) {
      throw new CommandException(
          CommandResult.Status.CONFLICT, "recording " + recording.id() + " is finished");
    }
    return pieces.logIndexes.get(pieceIndex);
  }

  /** Returns whether any replica may hold pieces of the feed outside the log. */
  public boolean awaitsImport(String clipName) {
    return IntStream.range(0, log.getReplicaCount()).anyMatch(id -> awaitsImport(clipName, id));
  }

  public boolean awaitsImport(String clipName, int replicaId) {
    ClipState state = statesByClipName.get(clipName);
    return state != null
        && state.importedReplicaIds != null
        && !state.importedReplicaIds.contains(replicaId);
  }

  /** Returns whether the feed needs a {@link RecordingChange.MarkPossibleLoss}. */
  public boolean hasUnmarkedPossibleLoss(String clipName) {
    ClipState state = statesByClipName.get(clipName);
    return state != null && !state.possibleLoss && log.mayLackEntriesAfter(state.firstLogIndex);
  }

  /** Returns the successor of an open feed, whose end reason also names each loss. */
  public Clip createEndedFeed(Clip feed, String reason) {
    String endReason = reason + describeLoss(getState(feed.name()));
    return feed.withState(Clip.State.ENDED)
        .withFeed(new Clip.Feed(feed.feed().hostId(), endReason));
  }

  private static String describeLoss(ClipState state) {
    long lostMs = state.lostMs;
    boolean truncated = state.truncated;
    for (Pieces pieces : state.piecesByRecordingId.values()) {
      if (pieces.checkpoint != null) {
        lostMs += pieces.checkpoint.lostMs();
        truncated = true;
      }
    }
    return (lostMs > 0 ? "; " + lostMs / 1000.0 + " s of its video were not saved" : "")
        + (truncated ? "; its last video was not saved" : "")
        + (state.possibleLoss ? "; two servers lost their disks, so video may be missing" : "");
  }
}
