package org.gareplay.server.fancamera;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import org.gareplay.server.api.SegmentFiles;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.runtime.OriginReplica;
import org.jspecify.annotations.Nullable;

/**
 * Commits the bytes of one live recording to the log. Before the feed's approval it commits only
 * full entries, so that small pieces of unmoderated fans cannot fill the log. Thread-safe.
 */
final class RecordingWriter {
  private final OriginReplica replica;
  private final String feedName;
  private final long recordingId;
  private ByteArrayOutputStream uncommitted = new ByteArrayOutputStream();
  private int committedByteCount;
  private boolean checkpointCommitted;
  private boolean closed;

  RecordingWriter(OriginReplica replica, String feedName, long recordingId) {
    this.replica = replica;
    this.feedName = feedName;
    this.recordingId = recordingId;
  }

  /** Bounds the buffer. Must succeed before each {@link #addBytes}. */
  synchronized void commitFullPieces() throws IOException {
    if (!checkpointCommitted) {
      SegmentFiles.checkFreeSpace(
          Files.getFileStore(replica.getOptions().dataDirectory()),
          "a feed",
          FanUpload.MIN_FREE_BYTES);
    }
    while (uncommitted.size() >= AddPiece.MAX_BYTES) {
      commitPiece(null);
    }
  }

  synchronized void addBytes(byte[] bytes) {
    uncommitted.writeBytes(bytes);
  }

  /** Blocks until a majority has all bytes on its disks, and a checkpoint for their recovery. */
  synchronized void commitAll(Checkpoint checkpoint) {
    while (uncommitted.size() > 0 || (!checkpointCommitted && committedByteCount > 0)) {
      commitPiece(checkpoint);
      checkpointCommitted = true;
    }
  }

  /** Waits for a running commit. The log then has every byte that the fan is told it has. */
  synchronized void close() {
    closed = true;
  }

  private void commitPiece(@Nullable Checkpoint checkpoint) {
    if (closed) {
      throw new CommandException(CommandResult.Status.CONFLICT, "the recording has ended");
    }
    byte[] bytes = uncommitted.toByteArray();
    int byteCount = Math.min(bytes.length, AddPiece.MAX_BYTES);
    replica.executeCommand(
        new Command.ChangeRecording(
            new AddPiece(feedName, recordingId, committedByteCount, byteCount, checkpoint),
            replica.getOptions().replicaId(),
            Arrays.copyOf(bytes, byteCount)));
    committedByteCount += byteCount;
    uncommitted = new ByteArrayOutputStream();
    uncommitted.write(bytes, byteCount, bytes.length - byteCount);
  }
}
