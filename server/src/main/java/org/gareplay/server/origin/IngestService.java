package org.gareplay.server.origin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.origin.ClientTransport.Client;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Receives live segments on the leader, relays their generations and saves them.
 *
 * <p>A publisher numbers its chunks, and the leader takes them only in that order; the publisher
 * repeats from the first one missing. Several segments of a stream may be committing at once. They
 * enter the log in order, so the saved ones are always a prefix of the publisher's spool.
 */
final class IngestService {
  /** A stream's publisher may be replaced after this long without a message. */
  private static final long PUBLISHER_TIMEOUT_US = 1_000_000;

  /**
   * No further segment starts to replicate while this much is uncommitted. Overload then delays the
   * acknowledgements, and thereby the publishers, instead of filling the links between replicas.
   */
  private static final int MAX_REPLICATING_BYTES = 8 << 20;

  private static final long NO_SEQUENCE = -1;

  private record CompleteSegment(long token, SegmentBuilder.Result result) {}

  /** The publisher of one stream, and its segments that are not saved yet. */
  private static final class Session {
    final String stream;
    final long publisherId;
    final ArrayDeque<CompleteSegment> waiting = new ArrayDeque<>();
    final ArrayDeque<CompleteSegment> replicating = new ArrayDeque<>();
    Client client;
    long heardAtUs;
    boolean onBackup;
    long nextSequence = NO_SEQUENCE;
    @Nullable SegmentBuilder builder;

    /** An incomplete segment that is known not to be in the log, which saves searching for it. */
    long unsavedToken;

    /** The permanent refusal of the segment at which the session is stalled. */
    OriginMessage.@Nullable Refusal rejection;

    /** Whether the stream's creation or its change of format is being replicated. */
    boolean configuring;

    /** A refused title is not submitted again, so it does not hold up the video. */
    boolean titleSubmitted;

    Session(String stream, long publisherId, Client client) {
      this.stream = stream;
      this.publisherId = publisherId;
      this.client = client;
    }

    @Nullable CompleteSegment getNewestSegment() {
      return waiting.isEmpty() ? replicating.peekLast() : waiting.getLast();
    }

    boolean isCommitting(long token) {
      return waiting.stream().anyMatch(segment -> segment.token == token)
          || replicating.stream().anyMatch(segment -> segment.token == token);
    }

    boolean isExpired(long nowUs) {
      return !configuring && getNewestSegment() == null && nowUs - heardAtUs > PUBLISHER_TIMEOUT_US;
    }
  }

  private final OriginConfig config;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final ClientTransport clients;
  private final EntryWriter entries;
  private final FeedService feed;
  private final CommandService commands;
  private final Map<String, Session> sessionsByStream = new TreeMap<>();
  private int replicatingBytes;

  IngestService(
      Replica replica,
      MatchTimeService time,
      ClientTransport clients,
      EntryWriter entries,
      FeedService feed,
      CommandService commands) {
    config = replica.config();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.clients = clients;
    this.entries = entries;
    this.feed = feed;
    this.commands = commands;
  }

  void onLeadershipChanged() {
    sessionsByStream.clear();
    replicatingBytes = 0;
  }

  boolean hasPublisher(String stream) {
    Session session = sessionsByStream.get(stream);
    return session != null && !session.isExpired(context.getNowUs());
  }

  List<String> listStreamsOnBackup() {
    return sessionsByStream.values().stream()
        .filter(session -> session.onBackup && hasPublisher(session.stream))
        .map(session -> session.stream)
        .toList();
  }

  void onProbe(Client client, OriginMessage.Probe probe) {
    String stream = Names.checkStreamName(probe.stream());
    sessionsByStream.values().removeIf(session -> session.isExpired(context.getNowUs()));
    Session session =
        sessionsByStream.computeIfAbsent(
            stream, name -> new Session(name, probe.publisherId(), client));
    OriginMessage.Refusal refusal;
    if (session.publisherId != probe.publisherId()) {
      refusal =
          new OriginMessage.Refusal(
              probe.oldestToken(), false, "stream \"" + stream + "\" has another publisher");
    } else {
      session.heardAtUs = context.getNowUs();
      session.onBackup = probe.onBackup();
      if (!session.isCommitting(probe.oldestToken())
          && (repeatAcknowledgements(session, client, probe)
              || !configureStream(session, client, probe))) {
        return;
      }
      refusal = admitOldestSegment(session, probe);
    }
    clients.sendMessage(
        client,
        refusal != null
            ? refusal
            : new OriginMessage.ProbeReply(
                probe.attempt(), probe.sentSequence(), session.nextSequence));
  }

  /** Acknowledges the publisher's oldest segment and its successors if they are saved already. */
  private boolean repeatAcknowledgements(
      Session session, Client client, OriginMessage.Probe probe) {
    Directory.Entry stream = state.getDirectory().findStream(session.stream);
    if (stream == null || probe.oldestToken() == 0 || probe.oldestToken() == session.unsavedToken) {
      return false;
    }
    SegmentIndex index = state.getIndex(stream.streamId());
    int firstIndex = index.findToken(probe.oldestToken());
    if (firstIndex < 0) {
      session.unsavedToken = probe.oldestToken();
      return false;
    }
    int endIndex = Math.min(index.getCount(), firstIndex + OriginMessage.MAX_WINDOW_SEGMENT_COUNT);
    for (int segmentIndex = firstIndex; segmentIndex < endIndex; segmentIndex++) {
      SegmentId segment = new SegmentId(stream.streamId(), index.getNumber(segmentIndex));
      clients.sendMessage(
          client,
          new OriginMessage.Acknowledgement(
              index.getToken(segmentIndex), state.signManifests(segment).get(0)));
    }
    return true;
  }

  /** Returns whether the stream exists as the probe describes it; if not, starts to make it so. */
  private boolean configureStream(Session session, Client client, OriginMessage.Probe probe) {
    Directory.Entry stream = state.getDirectory().findStream(session.stream);
    OriginMessage.Title title = probe.title();
    Command command;
    if (stream == null || !stream.format().equals(probe.format())) {
      command = new Command.ConfigureStream(session.stream, probe.format());
    } else if (!session.titleSubmitted
        && !title.text().isEmpty()
        && (title.replacing() || !state.getStreamHistory().wasTitled(stream.streamId()))) {
      command = new Command.SetStreamTitle(session.stream, title.text());
    } else {
      return !session.configuring;
    }
    if (!session.configuring) {
      session.configuring = true;
      session.titleSubmitted |= command instanceof Command.SetStreamTitle;
      commands.submitCommand(
          command,
          result -> {
            session.configuring = false;
            if (!result.isOk()) {
              clients.sendMessage(
                  client, new OriginMessage.Refusal(probe.oldestToken(), false, result.message()));
            }
          });
    }
    return false;
  }

  /** Aligns the session with the publisher's oldest segment, and returns its refusal, if any. */
  private OriginMessage.@Nullable Refusal admitOldestSegment(
      Session session, OriginMessage.Probe probe) {
    long token = probe.oldestToken();
    if (session.isCommitting(token)) {
      return null;
    }
    if (session.rejection != null && session.rejection.segmentToken() == token) {
      return session.rejection;
    }
    if (session.nextSequence < probe.oldestSequence()) {
      session.nextSequence = probe.oldestSequence();
      session.builder = null;
    }
    if (token == 0) {
      return null;
    }
    if (state.getStream(session.stream).stopped()) {
      rejectSegment(session, token, "an operator stopped stream \"" + session.stream + "\"");
      return session.rejection;
    }
    String problem = log.findSpaceProblem(true);
    return problem == null ? null : new OriginMessage.Refusal(token, false, problem);
  }

  void onChunk(Client client, OriginMessage.Chunk message) {
    Session session = sessionsByStream.get(message.stream());
    Directory.Entry stream = state.getDirectory().findStream(message.stream());
    if (session == null || stream == null || session.publisherId != message.publisherId()) {
      return;
    }
    session.client = client;
    session.heardAtUs = context.getNowUs();
    if (message.sequence() != session.nextSequence
        || !state.getAccess().canEncrypt(time.getNowMs())
        || stream.stopped()
        || !stream.format().equals(message.format())
        || session.waiting.size() + session.replicating.size()
            >= OriginMessage.MAX_WINDOW_SEGMENT_COUNT
        || log.findSpaceProblem(true) != null) {
      return;
    }
    try {
      addChunk(session, stream.streamId(), message);
      session.nextSequence++;
    } catch (IllegalArgumentException e) {
      rejectSegment(session, message.token(), String.valueOf(e.getMessage()));
    }
  }

  /** Stalls the session until the publisher has discarded the segment. */
  private static void rejectSegment(Session session, long token, String reason) {
    session.rejection = new OriginMessage.Refusal(token, true, reason);
    session.nextSequence = NO_SEQUENCE;
    session.builder = null;
  }

  private void addChunk(Session session, int streamId, OriginMessage.Chunk message) {
    long nowMs = time.getNowMs();
    CaptureChunk chunk = message.chunk();
    SegmentBuilder builder = session.builder;
    if (builder == null) {
      builder =
          new SegmentBuilder(
              streamId,
              chooseSlot(session, streamId, message),
              message.format(),
              config.generationTargetBytes(),
              state.getAccess().getActiveKey(nowMs),
              context.getRandom());
      session.builder = builder;
    }
    builder.addChunk(
        chunk,
        (generation, content) ->
            feed.pushGeneration(
                state
                    .getSigner()
                    .signRecord(
                        new GenerationAnnouncement(
                            generation, chunk.keyFrame(), chunk.isEndOfSegment()),
                        nowMs),
                content));
    if (chunk.isEndOfSegment()) {
      long capturedAtMs =
          message.capturedAtMs() == MatchClock.UNKNOWN
              ? builder.getSlot().getEndMs()
              : message.capturedAtMs();
      session.builder = null;
      session.unsavedToken = 0;
      session.waiting.add(
          new CompleteSegment(
              message.token(),
              builder.finishSegment(
                  nowMs, Math.min(nowMs, capturedAtMs), /* live= */ true, message.endOfFeed())));
      startReplication();
    }
  }

  /** Numbers the segment that starts with {@code message}. */
  private SegmentSlot chooseSlot(Session session, int streamId, OriginMessage.Chunk message) {
    SegmentIndex index = state.getIndex(streamId);
    CompleteSegment newest = session.getNewestSegment();
    SavedSegment previous = newest == null ? index.getLatest() : newest.result.segment();
    boolean keyFrame = message.chunk().keyFrame();
    if (!keyFrame
        && (previous == null
            || message.previousToken()
                != (newest == null ? index.getToken(index.getCount() - 1) : newest.token))) {
      throw new IllegalArgumentException(
          "segment has no key frame, and its predecessor was not saved");
    }
    int segmentMs = message.format().segmentMs();
    boolean timed = message.capturedAtMs() != MatchClock.UNKNOWN;
    long startMs =
        Math.min(time.getNowMs(), timed ? message.capturedAtMs() : Long.MAX_VALUE)
            - message.chunk().getDurationMs();
    if (previous == null) {
      return SegmentSlot.startSchedule(0, -1, startMs, segmentMs);
    }
    // A camera resumes with a key frame, so a delay within a group of pictures is only jitter.
    int toleranceMs = keyFrame ? 0 : state.getDirectory().playoutDelayMs() / 2;
    return previous
        .slot()
        .getNext(timed ? startMs : previous.slot().getEndMs(), toleranceMs, segmentMs);
  }

  /**
   * Under overload, the streams at the top of the directory are saved first. A segment that was cut
   * short waits for the end of its interval, so that no deadline precedes the signed schedule.
   */
  void startReplication() {
    List<Session> sessions = new ArrayList<>(sessionsByStream.values());
    sessions.removeIf(session -> session.waiting.isEmpty());
    sessions.sort(
        Comparator.comparingInt(
            session ->
                state
                    .getDirectory()
                    .getRank(session.waiting.element().result.segment().streamId())));
    for (Session session : sessions) {
      while (!session.waiting.isEmpty()
          && replicatingBytes < MAX_REPLICATING_BYTES
          && session.waiting.element().result.segment().slot().getEndMs() <= time.getNowMs()) {
        CompleteSegment segment = session.waiting.remove();
        session.replicating.add(segment);
        replicatingBytes += segment.result.byteCount();
        segment.result.replicateContents(
            log,
            blob ->
                entries.proposeChange(new Change(segment.token, segment.result.segment()), blob));
      }
    }
  }

  void onSegmentPublished(long token, SignedRecord manifest) {
    for (Session session : sessionsByStream.values()) {
      if (!session.replicating.isEmpty() && session.replicating.element().token == token) {
        replicatingBytes -= session.replicating.remove().result.byteCount();
        clients.sendMessage(session.client, new OriginMessage.Acknowledgement(token, manifest));
      }
    }
    startReplication();
  }
}
