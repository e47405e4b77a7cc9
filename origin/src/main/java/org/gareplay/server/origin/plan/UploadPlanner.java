package org.gareplay.server.origin.plan;

import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange.AddPiece;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.FanUpload.Stage;
import org.gareplay.server.origin.state.FanUploads;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.UploadLimits;
import org.jspecify.annotations.Nullable;

/**
 * Decides the steps of fans' uploads on the leader. Each method throws a {@link CommandException}
 * to refuse.
 */
public final class UploadPlanner {
  /** An approved upload that has failed this often waits for another approval. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Replica replica;
  private final MatchState state;
  private final MatchTimeService time;
  private final FanUploads uploads;
  private final UploadTimeouts timeouts;

  public UploadPlanner(Replica replica, MatchTimeService time) {
    this.replica = replica;
    this.time = time;
    state = replica.state();
    uploads = state.getUploads();
    timeouts = new UploadTimeouts(replica, time);
  }

  void onLeadershipChanged() {
    timeouts.onLeadershipChanged();
  }

  /** Returns the next change that time causes, or null. */
  @Nullable UploadChange pollChange() {
    UploadChange change = timeouts.pollChange();
    return change instanceof UploadChange.Release ? planChange(change) : change;
  }

  /** Returns null if {@code change} has no effect. */
  @Nullable UploadChange planChange(UploadChange change) {
    UploadChange planned;
    if (change instanceof UploadChange.Start start) {
      planned = planStart(start);
    } else if (change instanceof UploadChange.Claim claim) {
      planned = planClaim(claim);
    } else if (change instanceof UploadChange.Release release) {
      planned = planRelease(release);
    } else if (change instanceof UploadChange.Refuse refuse
        && getClaimedUpload(refuse.clipName(), refuse.streamId()).stage() == Stage.CHECKING) {
      planned = refuse;
    } else {
      throw createChangedError(change.clipName());
    }
    if (planned != null) {
      timeouts.markUploadActive(change.clipName());
    }
    return planned;
  }

  /** No name is used twice, so a delayed request cannot enter or revive an upload. */
  private @Nullable UploadChange planStart(UploadChange.Start start) {
    if (uploads.findStart(start.clipName()) != null
        || state.getCatalogue().findClip(start.clipName()) != null) {
      return null;
    }
    UploadLimits.findStartRefusal(state, start.phoneId(), start.sizeBytes(), time.getNowMs())
        .ifPresent(UploadPlanner::throwRefusal);
    return start;
  }

  private @Nullable UploadChange planClaim(UploadChange.Claim claim) {
    if (claim.previousStreamId() != 0) {
      getClaimedUpload(claim.clipName(), claim.streamId());
      timeouts.markClaimRenewed(claim.clipName());
      return null;
    }
    FanUpload upload = uploads.findUpload(claim.clipName());
    if (upload == null
        || !upload.needsTranscoder()
        || upload.isClaimed()
        // A release deletes the stream's segments.
        || state.isPublic(claim.streamId())
        || state.getSegmentCount(claim.streamId()) > 0
        || timeouts.getIdleMs(claim.clipName()) < upload.getRetryDelayMs()) {
      throw createChangedError(claim.clipName());
    }
    timeouts.markClaimRenewed(claim.clipName());
    return claim;
  }

  private UploadChange planRelease(UploadChange.Release release) {
    FanUpload upload = getClaimedUpload(release.clipName(), release.streamId());
    return new UploadChange.Release(
        release.clipName(),
        release.streamId(),
        release.abandoned(),
        upload.stage() == Stage.TRANSCODING && upload.attemptCount() >= MAX_ATTEMPT_COUNT,
        release.reason());
  }

  private FanUpload getClaimedUpload(String name, int streamId) {
    FanUpload upload = uploads.findUpload(name);
    if (upload == null || !upload.isClaimed() || upload.claim().streamId() != streamId) {
      throw createChangedError(name);
    }
    return upload;
  }

  /** A transcoder's segments count only under its current claim. */
  public void checkSegments(Command.StoreSegments command) {
    if (!command.claimedName().equals(Command.StoreSegments.UNCLAIMED)) {
      getClaimedUpload(command.claimedName(), command.first().streamId());
    }
    timeouts.markStreamActive(command.first().streamId());
  }

  /** Any piece shows that the fan still sends, also an empty, repeated or refused one. */
  void onPieceReceived(String name) {
    FanUpload upload = uploads.findUpload(name);
    if (upload != null && upload.stage() == Stage.RECEIVING) {
      timeouts.markUploadActive(name);
    }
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
    UploadLimits.findPieceRefusal(state, upload).ifPresent(UploadPlanner::throwRefusal);
    checkDiskSpace(
        upload.storedBytes() == 0
            ? UploadLimits.sumRequiredBytes(state, upload)
            : piece.byteCount());
  }

  /** Live video needs a majority, so uploads leave the reserve on one. */
  private void checkDiskSpace(long uploadBytes) {
    long requiredBytes = uploadBytes + FanUpload.MIN_FREE_BYTES;
    if (replica.log().getMajorityFreeBytes() < requiredBytes) {
      throw new CommandException(
          Status.DISK_FULL, "disk full: the upload needs " + (requiredBytes >> 20) + " MiB free");
    }
  }

  private static void throwRefusal(UploadLimits.Refusal refusal) {
    throw new CommandException(Status.LIMIT_REACHED, refusal.message());
  }

  /** Returns the clip that has the segments of {@code result}, which a claim has stored. */
  Clip planResult(Clip result) {
    FanUpload upload = getClaimedUpload(result.name(), result.content().streamId());
    Clip pending = state.getCatalogue().findClip(result.name());
    if (upload.stage() == Stage.CHECKING
        && pending == null
        && result.state() == Clip.State.PENDING) {
      return result;
    }
    if (upload.stage() == Stage.TRANSCODING
        && pending != null
        && result.state() == Clip.State.PUBLISHED) {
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
