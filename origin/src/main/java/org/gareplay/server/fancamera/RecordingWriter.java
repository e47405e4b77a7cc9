package org.gareplay.server.fancamera;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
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
  private final BooleanSupplier approved;
  private ByteArrayOutputStream uncommitted = new ByteArrayOutputStream();
  private int committedByteCount;
  private boolean checkpointCommitted;
  private boolean closed;

  RecordingWriter(
      OriginReplica replica, String feedName, long recordingId, BooleanSupplier approved) {
    this.replica = replica;
    this.feedName = feedName;
    this.recordingId = recordingId;
    this.approved = approved;
  }

  /** Bounds the buffer. Must succeed before each {@link #addBytes}. */
  synchronized void commitFullPieces() throws IOException {
    if (!approved.getAsBoolean()) {
      FeedSpace.checkUnapprovedSpace(replica);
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
