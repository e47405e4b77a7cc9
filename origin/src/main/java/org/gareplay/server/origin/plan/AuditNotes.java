package org.gareplay.server.origin.plan;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.gareplay.protocol.access.Revocation;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.AuditNote;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.RecordingChange;
import org.jspecify.annotations.Nullable;

/** Describes an operator's command for the audit log. */
public final class AuditNotes {
  private static final int MAX_LISTED_ID_COUNT = 20;

  private AuditNotes() {}

  /** Returns whether {@code command} is recorded even if it changes no other state. */
  public static boolean isAlwaysRecorded(Command command, @Nullable Clip clip) {
    return command instanceof Command.IssueTickets
        || (command instanceof Command.RequestFeedEnd
            && clip != null
            && clip.kind() == Clip.Kind.FAN_FEED
            && clip.isOpen());
  }

  /** Returns {@code change} with the note of {@code command}, if an operator has sent it. */
  public static Change addNote(Change change, @Nullable Actor actor, Command command) {
    return actor == null || isIntermediateStep(command)
        ? change
        : change.withAudit(describeCommand(actor, command, change.clip()));
  }

  /** The audit log gets the issue of these tickets, or the start and the end of this feed. */
  private static boolean isIntermediateStep(Command command) {
    return command instanceof Command.RegisterSeats
        || (command instanceof Command.ChangeRecording recording
            && (recording.change() instanceof RecordingChange.AddPiece
                || recording.change() instanceof RecordingChange.Withhold
                || recording.change() instanceof RecordingChange.Finish));
  }

  /** {@code clip} is the clip after the command, if it has changed one. */
  public static AuditNote describeCommand(Actor actor, Command command, @Nullable Clip clip) {
    String name = actor.name();
    if (command instanceof Command.ClipCommand && clip != null) {
      return new AuditNote(name, getClipAction(command, clip), clip.name(), clip.title());
    } else if (command instanceof Command.DeleteUpload delete) {
      return new AuditNote(name, deriveAction(command), delete.name(), "");
    } else if (command instanceof Command.ChangeRecording recording) {
      RecordingChange change = recording.change();
      boolean published =
          change instanceof RecordingChange.DeleteWithheld deletion && deletion.published();
      return new AuditNote(
          name, published ? "publish_withheld" : deriveAction(change), change.clipName(), "");
    } else if (command instanceof Command.SetStreamTitle retitle) {
      return new AuditNote(name, "rename_stream", retitle.stream(), retitle.title());
    } else if (command instanceof Command.SetStreamFloor floor) {
      return new AuditNote(name, "set_stream_floor", floor.stream(), floor.kbps() + " kbit/s");
    } else if (command instanceof Command.SetStreamStopped stop) {
      return new AuditNote(
          name, stop.stopped() ? "stop_stream" : "resume_stream", stop.stream(), "");
    } else if (command instanceof Command.RemoveStream remove) {
      return new AuditNote(name, "remove_stream", remove.stream(), "");
    } else if (command instanceof Command.RankStreams rank) {
      return new AuditNote(name, "rank_streams", "", String.join(", ", rank.streams()));
    } else if (command instanceof Command.AddAccount add) {
      return new AuditNote(name, "add_operator", add.name(), add.role().getLabel());
    } else if (command instanceof Command.RemoveAccount remove) {
      return new AuditNote(name, "remove_operator", remove.name(), "");
    } else if (command instanceof Command.ConfirmAccount confirm) {
      return new AuditNote(name, "confirm_operator", confirm.name(), "");
    }
    return new AuditNote(name, deriveAction(command), "", describeTickets(command));
  }

  private static String getClipAction(Command command, Clip clip) {
    if (command instanceof Command.Cut) {
      return "cut_clip";
    } else if (command instanceof Command.AddClip) {
      return clip.kind() == Clip.Kind.FAN_FEED ? "start_feed" : "upload_clip";
    } else if (command instanceof Command.ModerateClip moderate) {
      return moderate.approved() ? "approve_clip" : "withdraw_clip";
    } else if (command instanceof Command.SetClipTitle) {
      return "rename_clip";
    } else if (command instanceof Command.SetClipPinned pin) {
      return pin.pinned() ? "pin_clip" : "unpin_clip";
    }
    return deriveAction(command);
  }

  /** Returns the command's type name in snake case, so that no command goes unrecorded. */
  private static String deriveAction(Object command) {
    return command
        .getClass()
        .getSimpleName()
        .replaceAll("(?<=.)[A-Z]", "_$0")
        .toLowerCase(Locale.ROOT);
  }

  private static String describeTickets(Command command) {
    if (command instanceof Command.IssueTickets issue) {
      return describePhoneIds(issue.phoneIds());
    } else if (command instanceof Command.RevokeSeats revoke) {
      return describePhoneIds(revoke.seasonPhoneIds());
    } else if (command instanceof Command.RevokeTickets revoke) {
      return describePhoneIds(revoke.revocations().stream().map(Revocation::phoneId).toList());
    }
    return "";
  }

  private static String describePhoneIds(List<Integer> phoneIds) {
    int unlistedCount = phoneIds.size() - MAX_LISTED_ID_COUNT;
    return phoneIds.stream()
        .limit(MAX_LISTED_ID_COUNT)
        .map(String::valueOf)
        .collect(
            Collectors.joining(
                ", ", "phone ids ", unlistedCount > 0 ? " and " + unlistedCount + " more" : ""));
  }
}
