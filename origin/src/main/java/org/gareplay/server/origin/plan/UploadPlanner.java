package org.gareplay.server.origin.plan;

import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.FanUploads;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/**
 * Validates the steps of fans' uploads. Each method throws a {@link CommandException} to refuse.
 */
final class UploadPlanner {
  private final MatchState state;
  private final FanUploads uploads;

  UploadPlanner(MatchState state) {
    this.state = state;
    uploads = state.getUploads();
  }

  /** Returns null if {@code change} has no effect. */
  @Nullable UploadChange planChange(UploadChange change) {
    if (change instanceof UploadChange.Start start) {
      return planStart(start);
    }
    FanUpload upload = uploads.findUpload(change.clipName());
    boolean current =
        upload != null
            && ((change instanceof UploadChange.Claim claim
                    && upload.needsTranscoder()
                    && upload.claim().streamId() == claim.previousStreamId())
                || (change instanceof UploadChange.Refuse refuse
                    && upload.stage() == (refuse.streamId() == 0 ? Stage.RECEIVING : Stage.CHECKING)
                    && upload.claim().streamId() == refuse.streamId()));
    if (!current) {
      throw createChangedError(change.clipName());
    }
    return change;
  }

  private @Nullable UploadChange planStart(UploadChange.Start start) {
    if (uploads.findUpload(start.clipName()) != null
        || state.getCatalogue().findClip(start.clipName()) != null) {
      return null;
    }
    FanUpload latest = uploads.findLatestUpload(start.phoneId());
    if (latest != null && latest.stage() == Stage.CHECKING) {
      throw new CommandException(Status.CONFLICT, "the ticket's previous upload is being checked");
    }
    return start;
  }

  /** Accepts any piece of a feed. {@code piece} has only the bytes that the log lacks. */
  void checkPiece(AddPiece piece) {
    FanUpload upload = uploads.findUpload(piece.clipName());
    if (upload == null) {
      return;
    }
    int remainingBytes = upload.start().sizeBytes() - piece.offset();
    if (piece.byteCount() > remainingBytes) {
      throw new CommandException(
          Status.INVALID,
          "the piece ends beyond the upload's %d bytes".formatted(upload.start().sizeBytes()));
    }
    if (piece.byteCount() < Math.min(remainingBytes, AddPiece.MIN_UPLOAD_BYTES)) {
      throw new CommandException(
          Status.INVALID,
          "a piece must add at least %d bytes, unless it is the last"
              .formatted(AddPiece.MIN_UPLOAD_BYTES));
    }
  }

  /** Returns the clip that has the segments of {@code result}, which a claim has stored. */
  Clip planResult(FanUpload upload, Clip result) {
    Clip pending = state.getCatalogue().findClip(result.name());
    int streamId = result.content().streamId();
    boolean claimed = upload.claim().streamId() == streamId;
    if (upload.stage() == Stage.CHECKING && pending == null && claimed) {
      return result;
    }
    if (upload.stage() == Stage.TRANSCODING
        && pending != null
        && result.state() == Clip.State.PUBLISHED
        && (claimed || pending.content().streamId() == streamId)) {
      return pending.withContent(result.content()).withState(Clip.State.PUBLISHED);
    }
    throw createChangedError(result.name());
  }

  /** Returns whether the clip's segments are only its preview. */
  boolean isUntranscoded(String name) {
    FanUpload upload = uploads.findUpload(name);
    return upload != null && upload.stage().compareTo(Stage.PENDING) >= 0;
  }

  /** Returns null if the upload is approved already. */
  @Nullable UploadChange planApproval(String name) {
    return uploads.isTranscoding(name) ? null : new UploadChange.Approve(name);
  }

  /** Returns null if the upload has no video left. To any other ticket, it does not exist. */
  @Nullable UploadChange planDeletion(String name, int phoneId) {
    FanUpload upload = uploads.findUpload(name);
    Clip clip = state.getCatalogue().findClip(name);
    Integer ownerId =
        clip != null
            ? (clip.kind() == Clip.Kind.UPLOAD ? Integer.valueOf(clip.phoneId()) : null)
            : (upload != null ? Integer.valueOf(upload.start().phoneId()) : null);
    if (ownerId == null || (phoneId != Clip.OPERATOR && phoneId != ownerId)) {
      throw new CommandException(Status.NOT_FOUND, "upload \"" + name + "\" does not exist");
    }
    return clip == null || state.isSaved(clip.firstSegment())
        ? new UploadChange.Delete(name)
        : null;
  }

  private static CommandException createChangedError(String name) {
    return new CommandException(Status.CONFLICT, "upload \"" + name + "\" has changed meanwhile");
  }
}
