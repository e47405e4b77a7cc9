package org.gareplay.server.origin.plan;

import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.RecordingChange.Checkpoint;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.Recordings;
import org.gareplay.server.origin.state.StoredRecording;
import org.gareplay.server.origin.state.WithheldFeedSegments;
import org.gareplay.server.publisher.WithheldFiles;
import org.jspecify.annotations.Nullable;

/** Validates the commands that change recordings. Pieces that the log holds are never replaced. */
public final class RecordingPlanner {
  private final MatchState state;
  private final Recordings recordings;
  private final UploadPlanner uploads;

  public RecordingPlanner(MatchState state, UploadPlanner uploads) {
    this.state = state;
    recordings = state.getRecordings();
    this.uploads = uploads;
  }

  /**
   * Returns null if the command has no effect. The blob of a returned piece is the end of the
   * command's bytes.
   *
   * @throws CommandException if the command is refused
   */
  public @Nullable RecordingChange planChange(Command.ChangeRecording command) {
    RecordingChange change = command.change();
    if (change instanceof UploadChange step) {
      return uploads.planChange(step);
    }
    String name = change.clipName();
    if (change instanceof RecordingChange.Withhold withhold) {
      return addsVideo(name, withhold.token(), command.bytes()) ? change : null;
    }
    if (change instanceof RecordingChange.DeleteWithheld deletion) {
      return state.getWithheldSegments().containsSegment(name, deletion.token()) ? change : null;
    }
    boolean fromHost = command.hostId() != Command.ChangeRecording.ANY_HOST;
    if (fromHost && state.getCatalogue().getClip(name).feed().hostId() != command.hostId()) {
      throw new CommandException(Status.CONFLICT, "feed \"" + name + "\" has another host");
    }
    if (change instanceof AddPiece piece) {
      uploads.onPieceReceived(name);
      if (recordings.isFinished(name, piece.recordingId())
          || (fromHost && recordings.isSealed(name, piece.recordingId()))) {
        throw new CommandException(
            Status.CONFLICT, "recording " + piece.recordingId() + " takes no more pieces");
      }
      AddPiece planned = planPiece(piece);
      if (planned != null) {
        uploads.checkPiece(planned);
      }
      return planned;
    }
    if (change instanceof RecordingChange.Finish finish) {
      return recordings.isFinished(name, finish.recordingId()) ? null : change;
    }
    if (change instanceof RecordingChange.MarkImported imported) {
      return recordings.awaitsImport(name, imported.replicaId()) ? change : null;
    }
    return state.getCatalogue().getClip(name).isOpen() ? change : null;
  }

  /**
   * Each transcoder of a recording produces the same tokens, and one that was interrupted leaves
   * only the start of its last segment.
   */
  private boolean addsVideo(String feedName, long token, byte[] file) {
    WithheldFeedSegments withheld = state.getWithheldSegments();
    if (state.findSavedDurationMs(feedName, token) > 0) {
      return false;
    }
    if (!withheld.containsSegment(feedName, token)) {
      return !withheld.wasWithheld(feedName, token);
    }
    return withheld.isFileLost(feedName, token)
        || WithheldFiles.parseDurationMs(file, feedName)
            > WithheldFiles.parseDurationMs(withheld.readFile(feedName, token), feedName);
  }

  private @Nullable AddPiece planPiece(AddPiece piece) {
    StoredRecording stored = recordings.getRecording(piece.clipName(), piece.recordingId());
    if (piece.offset() > stored.byteCount()) {
      throw new CommandException(
          Status.CONFLICT,
          "offset %d is beyond the %d stored bytes".formatted(piece.offset(), stored.byteCount()));
    }
    int newByteCount = Math.max(0, piece.offset() + piece.byteCount() - stored.byteCount());
    Checkpoint checkpoint = piece.checkpoint();
    boolean advances =
        checkpoint != null
            && (stored.checkpoint() == null
                || checkpoint.positionMs() > stored.checkpoint().positionMs());
    return newByteCount == 0 && !advances
        ? null
        : new AddPiece(
            piece.clipName(),
            piece.recordingId(),
            stored.byteCount(),
            newByteCount,
            advances ? checkpoint : stored.checkpoint());
  }
}
