package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.CommandResult.Status;
import org.gareplay.server.replication.ReplicaContext;

/** Validates a command against the committed state, and derives the change that it causes. */
final class ChangePlanner {
  private final ReplicaContext context;
  private final MatchState state;
  private final MatchTimeService time;
  private final ClipCutter cutter;
  private final int playoutDelayMs;
  private final Predicate<String> hasPublisher;

  ChangePlanner(Replica replica, MatchTimeService time, Predicate<String> hasPublisher) {
    this.time = time;
    this.hasPublisher = hasPublisher;
    context = replica.context();
    state = replica.state();
    cutter = new ClipCutter(state);
    playoutDelayMs = replica.config().playoutDelayMs();
  }

  /**
   * Returns the change, which repeats the current clip if the command has no effect.
   *
   * @throws CommandException if the command is refused
   */
  Change planChange(long requestId, Command command) {
    if (command instanceof Command.CutClip cut) {
      return cutClip(requestId, cut.name(), cut.title(), cut.stream(), cutter.selectRange(cut));
    } else if (command instanceof Command.CutRecentClip cut) {
      return cutClip(requestId, cut.name(), cut.title(), cut.stream(), cutter.selectRecent(cut));
    } else if (command instanceof Command.AddClip add) {
      return addClip(requestId, add.clip());
    } else if (command instanceof Command.ModerateClip moderate) {
      return moderateClip(requestId, moderate);
    } else if (command instanceof Command.RotateKey rotate) {
      return new Change(
          requestId,
          state.getSigner().signRotation(rotate.privateKey(), time.getNowMs()),
          null,
          rotate.privateKey(),
          null);
    }
    return new Change(requestId, signDirectory(changeStreams(command)), null);
  }

  /** Returns whether the match has not begun or has a different playout delay than configured. */
  boolean isDirectoryOutdated() {
    return state.getDirectoryRecord() == null
        || state.getDirectory().playoutDelayMs() != playoutDelayMs;
  }

  SignedRecord signDirectory(List<Directory.Entry> streams) {
    Directory previous = state.getDirectory();
    long matchId =
        previous.matchId() != 0
            ? previous.matchId()
            : context.getRandom().nextLong(1, Long.MAX_VALUE);
    long version = Math.max(previous.version() + 1, time.getWallClockMs());
    return state
        .getSigner()
        .signRecord(new Directory(version, matchId, playoutDelayMs, streams), time.getNowMs());
  }

  private List<Directory.Entry> changeStreams(Command command) {
    List<Directory.Entry> streams = new ArrayList<>(state.getDirectory().streams());
    if (command instanceof Command.SetStreamStopped stop) {
      Directory.Entry entry = state.getStream(stop.stream());
      if (!stop.stopped() && isUnapprovedFeed(entry.name())) {
        throw new CommandException(
            Status.CONFLICT, "camera \"" + entry.name() + "\" was withdrawn and cannot resume");
      }
      streams.set(
          streams.indexOf(entry),
          new Directory.Entry(entry.streamId(), entry.name(), stop.stopped(), entry.format()));
    } else if (command instanceof Command.RankStreams rank) {
      List<Directory.Entry> ranked = rank.streams().stream().map(state::getStream).toList();
      streams.removeAll(ranked);
      streams.addAll(0, ranked);
    } else if (command instanceof Command.RemoveStream remove) {
      Directory.Entry entry = state.getStream(remove.stream());
      if (!entry.stopped()) {
        throw new CommandException(
            Status.CONFLICT,
            "stream \"" + entry.name() + "\" must be stopped before it is removed");
      }
      if (hasPublisher.test(entry.name())) {
        throw new CommandException(
            Status.CONFLICT, "stream \"" + entry.name() + "\" still has a publisher");
      }
      streams.remove(entry);
    } else {
      configureStream(streams, (Command.ConfigureStream) command);
    }
    return streams;
  }

  private void configureStream(List<Directory.Entry> streams, Command.ConfigureStream command) {
    String name = command.stream();
    Directory.Entry existing = state.getDirectory().findStream(name);
    if (existing != null) {
      streams.set(
          streams.indexOf(existing),
          new Directory.Entry(existing.streamId(), name, existing.stopped(), command.format()));
      return;
    }
    if (isUnapprovedFeed(name)) {
      throw new CommandException(Status.CONFLICT, "fan feed \"" + name + "\" is not approved");
    }
    streams.removeIf(entry -> isUnapprovedFeed(entry.name()));
    if (streams.size() == Directory.MAX_STREAM_COUNT) {
      throw new CommandException(
          Status.CONFLICT,
          "the directory has reached its limit of " + Directory.MAX_STREAM_COUNT + " streams");
    }
    streams.add(new Directory.Entry(drawStreamId(), name, false, command.format()));
  }

  int drawStreamId() {
    int streamId;
    do {
      streamId = context.getRandom().nextInt(1, Integer.MAX_VALUE);
    } while (state.isPublic(streamId) || state.getSegmentCount(streamId) > 0);
    return streamId;
  }

  private boolean isUnapprovedFeed(String name) {
    Clip clip = state.getCatalogue().findClip(name);
    return clip != null
        && clip.kind() == Clip.Kind.FAN_FEED
        && clip.state() != Clip.State.PUBLISHED;
  }

  private Change cutClip(
      long requestId, String requestedName, String title, String stream, Clip.Content content) {
    int first = content.runs().get(0).firstNumber();
    ClipEntry.Run lastRun = content.runs().get(content.runs().size() - 1);
    int last = lastRun.firstNumber() + lastRun.count() - 1;
    String name = requestedName.isEmpty() ? stream + "-" + first + "-" + last : requestedName;
    Clip existing = state.getCatalogue().findClip(name);
    if (existing != null
        && existing.state() == Clip.State.PUBLISHED
        && existing.content().equals(content)) {
      boolean retitled = !title.isEmpty() && !title.equals(existing.title());
      Clip clip = retitled ? existing.withTitle(title) : existing;
      return new Change(requestId, retitled ? signClipEntry(clip) : null, clip);
    }
    return addClip(
        requestId,
        new Clip(
            name,
            title.isEmpty() ? stream + " at " + formatStartTime(content.streamId(), first) : title,
            Clip.Kind.CUT,
            Clip.State.PUBLISHED,
            Clip.OPERATOR,
            time.getWallClockMs(),
            content));
  }

  /** Returns the minutes and seconds from the start of the stream to segment {@code number}. */
  private String formatStartTime(int streamId, int number) {
    long seconds =
        Math.round(
            (state.readDescription(new SegmentId(streamId, number)).capturedAtMs()
                    - state.readDescription(new SegmentId(streamId, 0)).capturedAtMs())
                / 1000.0);
    return String.format(Locale.ROOT, "%d:%02d", seconds / 60, seconds % 60);
  }

  private Change addClip(long requestId, Clip clip) {
    Clip existing = state.getCatalogue().findClip(clip.name());
    if (existing != null) {
      throw new CommandException(
          Status.CONFLICT,
          "clip \""
              + clip.name()
              + (existing.state() == Clip.State.WITHDRAWN
                  ? "\" was withdrawn"
                  : "\" already exists"));
    }
    if (!clip.listSegments().stream().allMatch(state::isSaved)) {
      throw new CommandException(
          Status.INVALID, "clip \"" + clip.name() + "\" has unsaved segments");
    }
    boolean announced = clip.state() == Clip.State.PUBLISHED && clip.kind() != Clip.Kind.FAN_FEED;
    return new Change(requestId, announced ? signClipEntry(clip) : null, clip);
  }

  private Change moderateClip(long requestId, Command.ModerateClip command) {
    Clip previous = state.getCatalogue().getClip(command.name());
    if (command.approved() && previous.state() == Clip.State.WITHDRAWN) {
      throw new CommandException(Status.CONFLICT, "clip \"" + command.name() + "\" was withdrawn");
    }
    Clip clip =
        previous.withState(command.approved() ? Clip.State.PUBLISHED : Clip.State.WITHDRAWN);
    SignedRecord record = null;
    if (command.approved() != (previous.state() == Clip.State.PUBLISHED)) {
      if (clip.kind() != Clip.Kind.FAN_FEED) {
        record = signClipEntry(clip);
      } else if (!command.approved() && state.getDirectory().findStream(clip.name()) != null) {
        record = signDirectory(changeStreams(new Command.SetStreamStopped(clip.name(), true)));
      }
    }
    return new Change(requestId, record, clip);
  }

  private SignedRecord signClipEntry(Clip clip) {
    ClipEntry entry =
        new ClipEntry(
            state.getDirectory().matchId(),
            state.getCatalogue().getLastSequence() + 1,
            clip.name(),
            clip.title(),
            clip.state() == Clip.State.WITHDRAWN,
            clip.durationMs(),
            clip.content().format(),
            clip.content().streamId(),
            clip.content().runs());
    return state.getSigner().signRecord(entry, time.getNowMs());
  }
}
