package org.gareplay.server.origin.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.message.Names;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.MatchState;
import org.jspecify.annotations.Nullable;

/** Validates the commands that change live streams, and signs the next directory. */
public final class StreamPlanner {
  /** All names and titles together; the directory then fits in one frame with any formats. */
  private static final int MAX_TEXT_BYTES = Directory.MAX_STREAM_COUNT * Directory.MAX_NAME_BYTES;

  /**
   * An ended camera keeps its entry this long even if another stream needs it. Phones resolve names
   * in the directory, and may rejoin after 60 s and then take 30 s to recover a segment.
   */
  private static final long MIN_RETENTION_MS = 120_000;

  private final SplittableRandom random;
  private final MatchState state;
  private final MatchTimeService time;
  private final int playoutDelayMs;
  private final Predicate<String> hasPublisher;

  public StreamPlanner(Replica replica, MatchTimeService time, Predicate<String> hasPublisher) {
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
    if (command instanceof Command.RemoveStream remove) {
      return removeStoppedStream(requestId, remove);
    }
    if (command instanceof Command.SetStreamTitle retitle) {
      return renameStream(requestId, retitle);
    }
    SignedRecord record;
    if (command instanceof Command.SetStreamStopped stop) {
      record = stopStream(stop);
    } else if (command instanceof Command.SetStreamFloor floor) {
      record = replaceStream(getListedStream(floor.stream()).withFloor(floor.kbps()));
    } else {
      record = rankStreams((Command.RankStreams) command);
    }
    return new Change(requestId, record, null);
  }

  /** A fan's camera is also listed as a clip, which gets the same title. */
  private Change renameStream(long requestId, Command.SetStreamTitle command) {
    Directory.Entry entry = state.getStream(command.stream()).withTitle(command.title());
    Clip feed = findFeed(entry.name());
    return new Change(
        requestId, replaceStream(entry), feed == null ? null : feed.withTitle(entry.title()));
  }

  private SignedRecord stopStream(Command.SetStreamStopped command) {
    Directory.Entry entry = state.getStream(command.stream());
    Clip feed = findFeed(entry.name());
    if (!command.stopped() && feed != null && feed.state() == Clip.State.WITHDRAWN) {
      throw new CommandException(
          Status.CONFLICT, "camera \"" + entry.name() + "\" was withdrawn and cannot resume");
    }
    Directory.Entry changed = entry.withStopped(command.stopped());
    List<Directory.Entry> streams = placeStream(changed);
    if (state.getDirectory().getRank(entry.streamId()) >= 0 || fitsDirectory(streams)) {
      return replaceStream(changed);
    }
    // An archived camera needs no entry to hide its replays.
    Set<Integer> stoppedIds = copyStoppedIds();
    if (command.stopped()) {
      stoppedIds.add(entry.streamId());
    } else {
      stoppedIds.remove(entry.streamId());
    }
    return signDirectory(state.getDirectory().matchId(), copyStreams(), stoppedIds, 0);
  }

  private Directory.Entry getListedStream(String name) {
    return MatchState.requireStream(name, state.getDirectory().findStream(name));
  }

  private SignedRecord rankStreams(Command.RankStreams command) {
    List<Directory.Entry> ranked = command.streams().stream().map(this::getListedStream).toList();
    List<Directory.Entry> streams = copyStreams();
    streams.removeAll(ranked);
    streams.addAll(0, ranked);
    return signDirectory(streams);
  }

  /** Also ends a fan's open feed, which could otherwise be resumed as a new stream. */
  private Change removeStoppedStream(long requestId, Command.RemoveStream command) {
    Directory.Entry entry = state.getStream(command.stream());
    if (!entry.stopped()) {
      throw new CommandException(
          Status.CONFLICT, "stream \"" + entry.name() + "\" must be stopped before it is removed");
    }
    if (hasPublisher.test(entry.name())) {
      throw new CommandException(
          Status.CONFLICT, "stream \"" + entry.name() + "\" still has a publisher");
    }
    Clip feed = findFeed(entry.name());
    return new Change(
        requestId,
        removeStream(entry),
        feed != null && feed.isOpen()
            ? state.getRecordings().createEndedFeed(feed, "an operator ended the camera")
            : null);
  }

  private Change configureStream(long requestId, Command.ConfigureStream command) {
    String name = command.stream();
    Directory.Entry existing = state.getDirectory().findStream(name);
    if (existing != null) {
      return new Change(requestId, replaceStream(existing.withFormat(command.format())), null);
    }
    Clip feed = findFeed(name);
    Directory.Entry archived = state.findStream(name);
    if (archived != null && (feed == null || command.releasing())) {
      return new Change(requestId, replaceStream(archived.withFormat(command.format())), null);
    }
    if (feed != null && feed.content().streamId() != 0) {
      throw new CommandException(Status.CONFLICT, "fan feed \"" + name + "\" has ended");
    }
    if (feed != null && feed.state() != Clip.State.PUBLISHED) {
      throw new CommandException(Status.CONFLICT, "fan feed \"" + name + "\" is not approved");
    }
    return addStream(requestId, name, command.format(), feed);
  }

  Change addStream(long requestId, String name, StreamFormat format, @Nullable Clip feed) {
    int streamId = drawStreamId();
    String title = feed == null ? name : Names.shortenToStreamTitle(feed.title());
    Directory.Entry entry = new Directory.Entry(streamId, name, false, format, title, false);
    Clip.Content content = new Clip.Content(streamId, format, List.of(), 0);
    return new Change(
        requestId, replaceStream(entry), feed == null ? null : feed.withContent(content));
  }

  @Nullable Clip findFeed(String name) {
    Clip clip = state.getCatalogue().findClip(name);
    return clip != null && clip.kind() == Clip.Kind.FAN_FEED ? clip : null;
  }

  public int drawStreamId() {
    int streamId;
    do {
      streamId = random.nextInt(1, Integer.MAX_VALUE);
    } while (state.isPublic(streamId) || state.getSegmentCount(streamId) > 0);
    return streamId;
  }

  /** Returns whether the match has not begun or has a different playout delay than configured. */
  public boolean isDirectoryOutdated() {
    return state.getDirectoryRecord() == null
        || state.getDirectory().playoutDelayMs() != playoutDelayMs;
  }

  /** Replaces the stream's entry or adds it last, and archives ended cameras to make room. */
  private List<Directory.Entry> placeStream(Directory.Entry entry) {
    List<Directory.Entry> streams = copyStreams();
    int rank = state.getDirectory().getRank(entry.streamId());
    if (rank < 0) {
      streams.add(entry);
    } else {
      streams.set(rank, entry);
    }
    Iterator<Directory.Entry> expired =
        streams.stream()
            .filter(other -> !other.equals(entry) && canArchive(other, MIN_RETENTION_MS))
            .sorted(Comparator.comparingLong(this::getEndedMs).reversed())
            .toList()
            .iterator();
    while (expired.hasNext() && !fitsDirectory(streams)) {
      streams.remove(expired.next());
    }
    return streams;
  }

  private static boolean fitsDirectory(List<Directory.Entry> streams) {
    return streams.size() <= Directory.MAX_STREAM_COUNT
        && countTextBytes(streams) <= MAX_TEXT_BYTES;
  }

  SignedRecord replaceStream(Directory.Entry entry) {
    List<Directory.Entry> streams = placeStream(entry);
    if (streams.size() > Directory.MAX_STREAM_COUNT) {
      throw new CommandException(
          Status.CONFLICT,
          "the directory has reached its limit of %d streams; an ended camera counts for %d s"
              .formatted(Directory.MAX_STREAM_COUNT, MIN_RETENTION_MS / 1000));
    }
    return signDirectory(streams);
  }

  /** A stream that the operator stopped stays in the directory, because that hides its replays. */
  boolean canArchive(Directory.Entry entry, long retentionMs) {
    Clip feed = findFeed(entry.name());
    return !entry.stopped()
        && getEndedMs(entry) >= retentionMs
        && (feed == null || !feed.isOpen())
        && !hasPublisher.test(entry.name());
  }

  private long getEndedMs(Directory.Entry entry) {
    return state.getStreamHistory().getEndedMs(entry.streamId(), time.getNowMs());
  }

  SignedRecord removeStream(Directory.Entry entry) {
    List<Directory.Entry> streams = copyStreams();
    streams.remove(entry);
    Set<Integer> stoppedIds = copyStoppedIds();
    int removedId = stoppedIds.remove(entry.streamId()) ? entry.streamId() : 0;
    return signDirectory(state.getDirectory().matchId(), streams, stoppedIds, removedId);
  }

  private Set<Integer> copyStoppedIds() {
    return new LinkedHashSet<>(state.getDirectory().stoppedIds());
  }

  private List<Directory.Entry> copyStreams() {
    return new ArrayList<>(state.getDirectory().streams());
  }

  public SignedRecord signDirectory(List<Directory.Entry> streams) {
    int textBytes = countTextBytes(streams);
    if (textBytes > MAX_TEXT_BYTES) {
      throw new CommandException(
          Status.CONFLICT,
          "the streams' names and titles would have %d bytes, limit is %d"
              .formatted(textBytes, MAX_TEXT_BYTES));
    }
    long matchId = state.getDirectory().matchId();
    return signDirectory(matchId != 0 ? matchId : drawMatchId(), streams, copyStoppedIds(), 0);
  }

  private SignedRecord signDirectory(
      long matchId, List<Directory.Entry> streams, Set<Integer> stoppedIds, int removedId) {
    streams.forEach(entry -> stoppedIds.remove(entry.streamId()));
    long version = Math.max(state.getDirectory().version() + 1, time.getWallClockMs());
    Directory directory =
        new Directory(
            version, matchId, playoutDelayMs, streams, List.copyOf(stoppedIds), removedId);
    try {
      return state.getSigner().signRecord(directory, time.getNowMs());
    } catch (IllegalArgumentException e) {
      throw new CommandException(
          Status.CONFLICT,
          "the directory is full (" + e.getMessage() + "); remove a stream or shorten a title");
    }
  }

  /** Signs the current streams under a new match id, which voids all earlier records. */
  public SignedRecord signNewIncarnation() {
    long matchId =
        (state.getDirectory().matchId() & Directory.ORIGINAL_MATCH_MASK)
            | (drawMatchId() & ~Directory.ORIGINAL_MATCH_MASK);
    return signDirectory(matchId, copyStreams(), copyStoppedIds(), 0);
  }

  private long drawMatchId() {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  private static int countTextBytes(List<Directory.Entry> streams) {
    return streams.stream().mapToInt(StreamPlanner::countTextBytes).sum();
  }

  private static int countTextBytes(Directory.Entry entry) {
    return entry.name().length()
        + (entry.title().equals(entry.name()) ? 0 : Names.countBytes(entry.title()));
  }
}
