package org.gareplay.server.origin.plan;

import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.KeyRotation;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.state.Catalogue;
import org.gareplay.server.origin.state.FanUpload;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/** Validates a command against the committed state, and derives the change that it causes. */
public final class ChangePlanner {
  private final MatchState state;
  private final Catalogue catalogue;
  private final MatchTimeService time;
  private final StreamPlanner streams;
  private final CutPlanner cuts;
  private final MomentPlanner moments;
  private final AccountPlanner accounts;
  private final UploadPlanner uploads;

  public ChangePlanner(
      MatchState state, MatchTimeService time, StreamPlanner streams, UploadPlanner uploads) {
    this.state = state;
    this.time = time;
    this.streams = streams;
    catalogue = state.getCatalogue();
    cuts = new CutPlanner(state, time);
    this.uploads = uploads;
    moments = new MomentPlanner(state, time);
    accounts = new AccountPlanner(state.getAccess().getAccounts(), time);
  }

  /** Returns false while {@code command} must wait for video. */
  public boolean isDue(Command command) {
    return !(command instanceof Command.CutMoment moment) || moments.isDue(moment);
  }

  /**
   * Returns the change, which repeats the current clip if the command has no effect.
   *
   * @throws CommandException if the command is refused
   */
  public Change planChange(long requestId, Command command) {
    if (command instanceof Command.DeleteUpload delete) {
      return deleteUpload(requestId, delete);
    } else if (command instanceof Command.ModerateClip moderate
        && moderate.approved()
        && uploads.isUntranscoded(moderate.name())) {
      return new Change(requestId, null, getOpenClip(moderate.name()))
          .withRecording(uploads.planApproval(moderate.name()));
    } else if (command instanceof Command.ClipCommand clipCommand) {
      Clip clip = planClip(clipCommand);
      boolean needsStream =
          command instanceof Command.ModerateClip
              && clip.kind() == Clip.Kind.FAN_FEED
              && clip.state() == Clip.State.PUBLISHED
              && clip.content().streamId() == 0
              && state.findStream(clip.name()) == null;
      // An approval creates the stream, so that it fails if the directory has no room.
      return needsStream
          ? streams.addStream(requestId, clip.name(), Clip.Feed.FORMAT, clip)
          : storeClip(requestId, clip);
    } else if (command instanceof Command.AccountCommand accountCommand) {
      return new Change(requestId, null, null).withAccounts(accounts.planAccounts(accountCommand));
    } else if (command instanceof Command.RetireFirstKey retire) {
      return state.getKeyIndex() > 0
          ? Change.NONE
          : planRotation(requestId, retire.privateKey(), KeyRotation.BEFORE_MATCH_MS);
    } else if (command instanceof Command.RotateKey rotate) {
      return planRotation(requestId, rotate.privateKey(), time.getNowMs());
    }
    return streams.planChange(requestId, command);
  }

  private Change deleteUpload(long requestId, Command.DeleteUpload command) {
    UploadChange deletion = uploads.planDeletion(command.name(), command.phoneId());
    Clip clip = catalogue.findClip(command.name());
    return (clip == null
            ? new Change(requestId, null, null)
            : storeClip(requestId, clip.withState(Clip.State.WITHDRAWN)))
        .withRecording(deletion);
  }

  private Change planRotation(long requestId, byte[] privateKey, long signedAtMs) {
    return new Change(
        requestId, state.getSigner().signRotation(privateKey, signedAtMs), null, privateKey, null);
  }

  private Clip planClip(Command.ClipCommand command) {
    if (command instanceof Command.Cut cut) {
      return cuts.planCut(cut);
    } else if (command instanceof Command.CutForFan cut) {
      return cuts.planFanCut(cut);
    } else if (command instanceof Command.CutMoment moment) {
      return moments.planMoment(moment);
    } else if (command instanceof Command.RequestFeedEnd end) {
      return catalogue.getClip(end.name());
    } else if (command instanceof Command.AddClip add) {
      return checkNewClip(add.clip());
    } else if (command instanceof Command.ModerateClip moderate) {
      return moderate.approved()
          ? getOpenClip(moderate.name()).withState(Clip.State.PUBLISHED)
          : catalogue.getClip(moderate.name()).withState(Clip.State.WITHDRAWN);
    } else if (command instanceof Command.RejectClip reject) {
      return rejectClip(reject.name());
    } else if (command instanceof Command.SetClipTitle retitle) {
      return getOpenClip(retitle.name()).withTitle(retitle.title());
    } else if (command instanceof Command.SetClipPinned pin) {
      return pinClip(pin);
    } else if (command instanceof Command.MoveFeed move) {
      return getOpenClip(move.name()).withFeed(new Clip.Feed(move.hostId(), ""));
    }
    return endFeed((Command.EndFeed) command);
  }

  private Clip checkNewClip(Clip clip) {
    FanUpload upload = state.getUploads().findUpload(clip.name());
    if (upload == null) {
      catalogue.checkNameIsFree(clip.name());
    }
    FeedPlanner.checkFeedLimit(catalogue, clip);
    Clip planned = upload == null ? clip : uploads.planResult(clip);
    if (!clip.listSegments().stream().allMatch(state::isSaved)) {
      throw new CommandException(
          Status.INVALID, "clip \"" + clip.name() + "\" has unsaved segments");
    }
    return planned;
  }

  private Clip rejectClip(String name) {
    Clip clip = catalogue.getClip(name);
    if (catalogue.wasApproved(name) || state.getUploads().isTranscoding(name)) {
      throw new CommandException(
          Status.CONFLICT, "clip \"" + name + "\" has been approved meanwhile");
    }
    return clip.withState(Clip.State.WITHDRAWN);
  }

  private Clip getOpenClip(String name) {
    Clip clip = catalogue.getClip(name);
    if (!clip.isOpen()) {
      throw new CommandException(
          Status.CONFLICT,
          "clip \""
              + name
              + (clip.state() == Clip.State.ENDED ? "\" has ended" : "\" was withdrawn"));
    }
    return clip;
  }

  private Clip pinClip(Command.SetClipPinned command) {
    Clip clip = catalogue.getClip(command.name());
    if (command.pinned() && !clip.pinned()) {
      if (!clip.isReplay()) {
        throw new CommandException(
            Status.CONFLICT, "clip \"" + clip.name() + "\" is not a published replay");
      }
      if (catalogue.listClips(Clip::pinned).size() >= Catalogue.MAX_PINNED_COUNT) {
        throw new CommandException(
            Status.CONFLICT,
            Catalogue.MAX_PINNED_COUNT + " replays are pinned already; unpin one first");
      }
    }
    return clip.withPinned(command.pinned());
  }

  /** Has no effect if the feed has moved to another replica meanwhile. */
  private Clip endFeed(Command.EndFeed command) {
    Clip clip = catalogue.getClip(command.name());
    return clip.isOpen() && clip.feed().hostId() == command.feed().hostId()
        ? state.getRecordings().createEndedFeed(clip, command.feed().endReason())
        : clip;
  }

  /** Returns the change that stores {@code clip} and tells the phones what they need to know. */
  Change storeClip(long requestId, Clip clip) {
    Clip previous = catalogue.findClip(clip.name());
    SignedRecord record = null;
    if (previous != null && clip.kind() == Clip.Kind.FAN_FEED) {
      record = updateFeedStream(previous, clip);
    } else if (!clip.equals(previous)
        && (clip.isReplay() || (previous != null && previous.isReplay()))) {
      record = signClipEntry(clip);
    }
    return new Change(requestId, record, clip);
  }

  /** Stopping the stream hides a withdrawn camera and its replays at once. */
  private @Nullable SignedRecord updateFeedStream(Clip previous, Clip feed) {
    Directory.Entry stream = state.getDirectory().findStream(feed.name());
    if (stream == null) {
      return null;
    }
    if (feed.state() == Clip.State.WITHDRAWN && !stream.stopped()) {
      return streams.replaceStream(stream.withStopped(true));
    }
    return feed.title().equals(previous.title())
        ? null
        : streams.replaceStream(stream.withTitle(Names.shortenToStreamTitle(feed.title())));
  }

  SignedRecord signClipEntry(Clip clip) {
    ClipEntry entry =
        clip.toEntry(
            state.getDirectory().matchId(),
            catalogue.getLastSequence() + 1,
            catalogue.getOrdinal(clip.name()));
    return state.getSigner().signRecord(entry, time.getNowMs());
  }
}
