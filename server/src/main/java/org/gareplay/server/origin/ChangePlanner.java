package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gareplay.protocol.record.ClipEntry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.CommandResult.Status;
import org.gareplay.server.replication.ReplicaContext;

/** Validates a command against the committed state, and derives the change that it causes. */
final class ChangePlanner {
  private final ReplicaContext context;
  private final MatchState state;
  private final int playoutDelayMs;
  private final Predicate<String> hasPublisher;

  ChangePlanner(Replica replica, Predicate<String> hasPublisher) {
    this.hasPublisher = hasPublisher;
    context = replica.context();
    state = replica.state();
    playoutDelayMs = replica.config().playoutDelayMs();
  }

  /**
   * Returns the change, which repeats the current clip if the command has no effect.
   *
   * @throws CommandException if the command is refused
   */
  Change planChange(long requestId, Command command) {
    if (command instanceof Command.CutClip cut) {
      return cutClip(requestId, cut);
    } else if (command instanceof Command.CutRecentClip cut) {
      return cutClip(requestId, resolveRange(cut));
    } else if (command instanceof Command.AddClip add) {
      return addClip(requestId, add.clip());
    } else if (command instanceof Command.ModerateClip moderate) {
      return moderateClip(requestId, moderate);
    } else if (command instanceof Command.RotateKey rotate) {
      return new Change(
          requestId,
          state.getSigner().signRotation(rotate.privateKey(), context.getNowMs()),
          null,
          rotate.privateKey());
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
    long version = Math.max(previous.version() + 1, context.getNowMs());
    return state
        .getSigner()
        .signRecord(new Directory(version, matchId, playoutDelayMs, streams), context.getNowMs());
  }

  private List<Directory.Entry> changeStreams(Command command) {
    List<Directory.Entry> streams = new ArrayList<>(state.getDirectory().streams());
    if (command instanceof Command.SetStreamStopped stop) {
      Directory.Entry entry = state.getStream(stop.stream());
      Clip clip = state.getCatalogue().findClip(entry.name());
      if (!stop.stopped()
          && clip != null
          && clip.kind() == Clip.Kind.FAN_FEED
          && clip.state() == Clip.State.WITHDRAWN) {
        throw new CommandException(
            Status.CONFLICT, "camera \"" + entry.name() + "\" was withdrawn and cannot resume");
      }
      streams.set(
          streams.indexOf(entry),
          new Directory.Entry(entry.streamId(), entry.name(), stop.stopped()));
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
      addStream(streams, ((Command.CreateStream) command).stream());
    }
    return streams;
  }

  private void addStream(List<Directory.Entry> streams, String name) {
    if (state.getDirectory().findStream(name) != null) {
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
    streams.add(new Directory.Entry(drawStreamId(), name, false));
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

  private Command.CutClip resolveRange(Command.CutRecentClip cut) {
    int streamId = state.getStream(cut.stream()).streamId();
    int count = state.getSegmentCount(streamId);
    if (count == 0) {
      throw new CommandException(
          Status.NOT_FOUND, "stream \"" + cut.stream() + "\" has no segments yet");
    }
    int first = count;
    int durationMs = 0;
    while (first > 0
        && durationMs < cut.durationMs()
        && count - first < ClipEntry.MAX_SEGMENT_COUNT) {
      durationMs += state.readManifest(new SegmentId(streamId, --first)).durationMs();
    }
    return new Command.CutClip(cut.name(), cut.title(), cut.stream(), first, count - 1);
  }

  private Change cutClip(long requestId, Command.CutClip cut) {
    if (cut.first() < 0
        || cut.last() < cut.first()
        || cut.last() - cut.first() >= ClipEntry.MAX_SEGMENT_COUNT) {
      throw new CommandException(
          Status.INVALID,
          "first is %d and last is %d, expected a range of 1 to %d segments"
              .formatted(cut.first(), cut.last(), ClipEntry.MAX_SEGMENT_COUNT));
    }
    int streamId = state.getStream(cut.stream()).streamId();
    if (cut.last() >= state.getSegmentCount(streamId)) {
      throw new CommandException(
          Status.NOT_FOUND,
          "last is %d, but stream \"%s\" has only %d segments"
              .formatted(cut.last(), cut.stream(), state.getSegmentCount(streamId)));
    }
    String name =
        cut.name().isEmpty() ? cut.stream() + "-" + cut.first() + "-" + cut.last() : cut.name();
    SegmentId firstSegment = new SegmentId(streamId, cut.first());
    int count = cut.last() - cut.first() + 1;
    Clip existing = state.getCatalogue().findClip(name);
    if (existing != null
        && existing.state() == Clip.State.PUBLISHED
        && existing.firstSegment().equals(firstSegment)
        && existing.segmentCount() == count) {
      boolean retitled = !cut.title().isEmpty() && !cut.title().equals(existing.title());
      Clip clip = retitled ? existing.withTitle(cut.title()) : existing;
      return new Change(requestId, retitled ? signClipEntry(clip) : null, clip);
    }
    int startSeconds = cut.first() * (Manifest.NOMINAL_DURATION_MS / 1000);
    String title =
        cut.title().isEmpty()
            ? String.format(
                Locale.ROOT, "%s at %d:%02d", cut.stream(), startSeconds / 60, startSeconds % 60)
            : cut.title();
    int durationMs =
        IntStream.rangeClosed(cut.first(), cut.last())
            .map(number -> state.readManifest(new SegmentId(streamId, number)).durationMs())
            .sum();
    return addClip(
        requestId,
        new Clip(
            name,
            title,
            Clip.Kind.CUT,
            Clip.State.PUBLISHED,
            Clip.OPERATOR,
            context.getNowMs(),
            durationMs,
            firstSegment,
            count));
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
    if (clip.segmentCount() > ClipEntry.MAX_SEGMENT_COUNT
        || !clip.listSegments().stream().allMatch(state::isSaved)) {
      throw new CommandException(
          Status.INVALID,
          "clip \""
              + clip.name()
              + "\" needs at most "
              + ClipEntry.MAX_SEGMENT_COUNT
              + " segments, all saved");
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
            clip.firstSegment(),
            clip.segmentCount());
    return state.getSigner().signRecord(entry, context.getNowMs());
  }
}
