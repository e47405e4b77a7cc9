package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.CommandResult.Status;
import org.jspecify.annotations.Nullable;

/** Validates the commands that change live streams, and signs the next directory. */
final class StreamPlanner {
  /** All names and titles together; the directory then fits in one frame with any formats. */
  private static final int MAX_TEXT_BYTES = Directory.MAX_STREAM_COUNT * Directory.MAX_NAME_BYTES;

  private final SplittableRandom random;
  private final MatchState state;
  private final MatchTimeService time;
  private final int playoutDelayMs;
  private final Predicate<String> hasPublisher;

  StreamPlanner(Replica replica, MatchTimeService time, Predicate<String> hasPublisher) {
    this.time = time;
    this.hasPublisher = hasPublisher;
    random = replica.context().getRandom();
    state = replica.state();
    playoutDelayMs = replica.config().playoutDelayMs();
  }

  /**
   * Returns the change that {@code command} causes.
   *
   * @throws CommandException if the command is refused
   */
  Change planChange(long requestId, Command command) {
    if (command instanceof Command.ConfigureStream configure) {
      return configureStream(requestId, configure);
    }
    SignedRecord record;
    if (command instanceof Command.SetStreamStopped stop) {
      record = stopStream(stop);
    } else if (command instanceof Command.SetStreamTitle retitle) {
      record = replaceStream(state.getStream(retitle.stream()).withTitle(retitle.title()));
    } else if (command instanceof Command.RankStreams rank) {
      record = rankStreams(rank);
    } else {
      record = removeStoppedStream((Command.RemoveStream) command);
    }
    return new Change(requestId, record, null);
  }

  private SignedRecord stopStream(Command.SetStreamStopped command) {
    Directory.Entry entry = state.getStream(command.stream());
    Clip feed = findFeed(entry.name());
    if (!command.stopped() && feed != null && feed.state() == Clip.State.WITHDRAWN) {
      throw new CommandException(
          Status.CONFLICT, "camera \"" + entry.name() + "\" was withdrawn and cannot resume");
    }
    return replaceStream(entry.withStopped(command.stopped()));
  }

  private SignedRecord rankStreams(Command.RankStreams command) {
    List<Directory.Entry> ranked = command.streams().stream().map(state::getStream).toList();
    List<Directory.Entry> streams = copyStreams();
    streams.removeAll(ranked);
    streams.addAll(0, ranked);
    return signDirectory(streams);
  }

  private SignedRecord removeStoppedStream(Command.RemoveStream command) {
    Directory.Entry entry = state.getStream(command.stream());
    if (!entry.stopped()) {
      throw new CommandException(
          Status.CONFLICT, "stream \"" + entry.name() + "\" must be stopped before it is removed");
    }
    if (hasPublisher.test(entry.name())) {
      throw new CommandException(
          Status.CONFLICT, "stream \"" + entry.name() + "\" still has a publisher");
    }
    return removeStream(entry);
  }

  private Change configureStream(long requestId, Command.ConfigureStream command) {
    String name = command.stream();
    Directory.Entry existing = state.getDirectory().findStream(name);
    if (existing != null) {
      return new Change(requestId, replaceStream(existing.withFormat(command.format())), null);
    }
    Clip feed = findFeed(name);
    if (feed != null && feed.state() != Clip.State.PUBLISHED) {
      throw new CommandException(Status.CONFLICT, "fan feed \"" + name + "\" is not approved");
    }
    List<Directory.Entry> streams = copyStreams();
    if (streams.size() == Directory.MAX_STREAM_COUNT) {
      throw new CommandException(
          Status.CONFLICT,
          "the directory has reached its limit of " + Directory.MAX_STREAM_COUNT + " streams");
    }
    int streamId = drawStreamId();
    String title = feed == null ? name : Names.shortenToStreamTitle(feed.title());
    streams.add(new Directory.Entry(streamId, name, false, command.format(), title, false));
    Clip.Content content = new Clip.Content(streamId, command.format(), List.of(), 0);
    return new Change(
        requestId, signDirectory(streams), feed == null ? null : feed.withContent(content));
  }

  @Nullable Clip findFeed(String name) {
    Clip clip = state.getCatalogue().findClip(name);
    return clip != null && clip.kind() == Clip.Kind.FAN_FEED ? clip : null;
  }

  int drawStreamId() {
    int streamId;
    do {
      streamId = random.nextInt(1, Integer.MAX_VALUE);
    } while (state.isPublic(streamId) || state.getSegmentCount(streamId) > 0);
    return streamId;
  }

  /** Returns whether the match has not begun or has a different playout delay than configured. */
  boolean isDirectoryOutdated() {
    return state.getDirectoryRecord() == null
        || state.getDirectory().playoutDelayMs() != playoutDelayMs;
  }

  SignedRecord replaceStream(Directory.Entry entry) {
    List<Directory.Entry> streams = copyStreams();
    streams.set(state.getDirectory().getRank(entry.streamId()), entry);
    return signDirectory(streams);
  }

  SignedRecord removeStream(Directory.Entry entry) {
    List<Directory.Entry> streams = copyStreams();
    streams.remove(entry);
    return signDirectory(streams);
  }

  private List<Directory.Entry> copyStreams() {
    return new ArrayList<>(state.getDirectory().streams());
  }

  SignedRecord signDirectory(List<Directory.Entry> streams) {
    int textBytes = streams.stream().mapToInt(StreamPlanner::countTextBytes).sum();
    if (textBytes > MAX_TEXT_BYTES) {
      throw new CommandException(
          Status.CONFLICT,
          "the streams' names and titles would have %d bytes, limit is %d"
              .formatted(textBytes, MAX_TEXT_BYTES));
    }
    long matchId = state.getDirectory().matchId();
    return signDirectory(matchId != 0 ? matchId : drawMatchId(), streams);
  }

  private SignedRecord signDirectory(long matchId, List<Directory.Entry> streams) {
    long version = Math.max(state.getDirectory().version() + 1, time.getWallClockMs());
    return state
        .getSigner()
        .signRecord(new Directory(version, matchId, playoutDelayMs, streams), time.getNowMs());
  }

  /** Signs the current streams under a new match id, which voids all earlier records. */
  SignedRecord signNewIncarnation() {
    return signDirectory(drawMatchId(), copyStreams());
  }

  private long drawMatchId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  private static int countTextBytes(Directory.Entry entry) {
    return entry.name().length()
        + (entry.title().equals(entry.name()) ? 0 : Names.countBytes(entry.title()));
  }
}
