package org.gareplay.server.origin.service;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.gareplay.media.CaptureChunk;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.Names;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.PublisherIds;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.SavedSegment;
import org.gareplay.server.origin.entry.SegmentSlot;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.replica.CommitReceipts;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.service.PublisherSession.CompleteSegment;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentBuilder;
import org.gareplay.server.origin.state.SegmentIndex;
import org.gareplay.server.origin.state.StreamHistory;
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
public final class IngestService {
  /** A stream's publisher may be replaced after the leader has served this long without it. */
  static final long PUBLISHER_TIMEOUT_US = 1_000_000;

  /** An uncontested session lasts longer, because one chunk can take seconds on a slow link. */
  private static final long SESSION_TIMEOUT_US = 60_000_000;

  /** A standby that was silent for this long may have shared an outage with the publisher. */
  private static final long STANDBY_OUTAGE_US = 500_000;

  /** After an outage, TCP's backoff or a reconnection can take this long. */
  private static final long RECONNECTION_TIMEOUT_US = 5_000_000;

  /**
   * A publisher that waits for a stream. Both times are {@link MatchTimeService#getServedUs}.
   *
   * @param returnedAtUs when it came back as a standby after an outage or an election, or -1
   */
  private record Candidate(String stream, long returnedAtUs, long heardAtUs) {}

  private final OriginConfig config;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final ClientTransport clients;
  private final CommitScheduler scheduler;
  private final FeedService feed;
  private final CommandService commands;
  private final CommitReceipts receipts;
  private final EntryWriter entries;
  private final Map<String, PublisherSession> sessionsByStream = new TreeMap<>();
  private final Map<Long, Candidate> candidatesById = new TreeMap<>();

  public IngestService(
      Replica replica,
      MatchTimeService time,
      ClientTransport clients,
      EntryWriter entries,
      FeedService feed,
      CommandService commands,
      CommitReceipts receipts) {
    this.entries = entries;
    this.receipts = receipts;
    config = replica.config();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.clients = clients;
    scheduler = new CommitScheduler(replica, time, entries);
    this.feed = feed;
    this.commands = commands;
  }

  public void onLeadershipChanged() {
    sessionsByStream.clear();
    candidatesById.clear();
  }

  public boolean hasPublisher(String stream) {
    PublisherSession session = sessionsByStream.get(stream);
    return (session != null && !isSilent(session, PUBLISHER_TIMEOUT_US))
        || candidatesById.values().stream()
            .anyMatch(candidate -> candidate.stream.equals(stream) && !isSilent(candidate));
  }

  private boolean isSilent(Candidate candidate) {
    return time.getServedUs() - candidate.heardAtUs > STANDBY_OUTAGE_US;
  }

  private boolean isSilent(PublisherSession session, long timeoutUs) {
    return !session.configuring
        && session.getSegmentCount() == 0
        && time.getServedUs() - session.heardAtUs > timeoutUs;
  }

  public List<String> listStreamsOnBackup() {
    return sessionsByStream.values().stream()
        .filter(session -> session.onBackup && !isSilent(session, PUBLISHER_TIMEOUT_US))
        .map(session -> session.stream)
        .toList();
  }

  public void onProbe(Client client, OriginMessage.Probe probe) {
    String stream = Names.checkStreamName(probe.stream());
    sessionsByStream.values().removeIf(session -> isSilent(session, SESSION_TIMEOUT_US));
    candidatesById.values().removeIf(this::isSilent);
    if (probe.state() == OriginMessage.PublisherState.UNSYNCHRONISED) {
      return;
    }
    long servedUs = time.getServedUs();
    PublisherSession session = sessionsByStream.get(stream);
    if (session == null || session.publisherId != probe.publisherId()) {
      Candidate previous = candidatesById.remove(probe.publisherId());
      long returnedAtUs =
          previous != null
              ? previous.returnedAtUs
              : probe.state() == OriginMessage.PublisherState.STANDBY ? servedUs : -1;
      if (!mayTakeOver(session, probe, returnedAtUs)) {
        candidatesById.put(probe.publisherId(), new Candidate(stream, returnedAtUs, servedUs));
        if (session != null) {
          answerStandby(session, client, probe);
          clients.sendMessage(client, new OriginMessage.StandbyNotice());
        }
        return;
      }
      session = new PublisherSession(stream, probe.publisherId(), client);
      sessionsByStream.put(stream, session);
    }
    session.heardAtUs = servedUs;
    session.onBackup = probe.onBackup();
    answerPublisher(session, client, probe);
  }

  /**
   * Without a session, the stream belongs to the publisher of its last saved segment, unless that
   * ended its feed. That publisher counts as heard at the start of the term.
   */
  private boolean mayTakeOver(
      @Nullable PublisherSession session, OriginMessage.Probe probe, long returnedAtUs) {
    if (session != null && !isSilent(session, PUBLISHER_TIMEOUT_US)) {
      return false;
    }
    SavedSegment latest = getIndex(probe.stream()).getLatest();
    if (session == null
        && (latest == null || latest.last() || latest.publisherId() == probe.publisherId())) {
      return true;
    }
    boolean sharedOutage = returnedAtUs >= (session == null ? 0 : session.heardAtUs);
    return time.getServedUs()
        > (sharedOutage ? returnedAtUs + RECONNECTION_TIMEOUT_US : PUBLISHER_TIMEOUT_US);
  }

  private SegmentIndex getIndex(String name) {
    Directory.Entry stream = state.getDirectory().findStream(name);
    if (stream == null) {
      stream = state.getStreamHistory().findFormerStream(name);
    }
    return stream == null ? new SegmentIndex() : state.getIndex(stream.streamId());
  }

  private void answerPublisher(PublisherSession session, Client client, OriginMessage.Probe probe) {
    long token = probe.oldest().token();
    OriginMessage.Refusal refusal = null;
    if (!session.isCommitting(token)) {
      if (repeatAcknowledgements(client, probe)) {
        return;
      }
      String reason = findDiscardReason(probe.stream(), probe.publisherId(), probe.oldest());
      if (reason != null) {
        session.rejectSegment(token, reason);
        refusal = session.rejection;
      } else if (configureStream(session, client, probe)) {
        refusal = admitOldestSegment(session, probe);
      } else {
        return;
      }
    }
    clients.sendMessage(
        client,
        refusal != null
            ? refusal
            : new OriginMessage.ProbeReply(
                probe.attempt(), probe.sentSequence(), session.nextSequence));
  }

  /** Reduces a second publisher's spool to the video that could still follow the saved segments. */
  private void answerStandby(PublisherSession session, Client client, OriginMessage.Probe probe) {
    long token = probe.oldest().token();
    String reason = null;
    if (!session.isCommitting(token)) {
      if (repeatAcknowledgements(client, probe)) {
        return;
      }
      reason = findDiscardReason(probe.stream(), probe.publisherId(), probe.oldest());
    }
    clients.sendMessage(
        client,
        reason != null
            ? new OriginMessage.Refusal(token, true, reason)
            : new OriginMessage.Refusal(
                token, false, "stream \"" + probe.stream() + "\" has another publisher"));
  }

  /** Acknowledges the publisher's oldest segment and its successors if they are saved already. */
  private boolean repeatAcknowledgements(Client client, OriginMessage.Probe probe) {
    SegmentIndex index = getIndex(probe.stream());
    int firstIndex = findSavedIndex(index, probe.oldest());
    if (firstIndex < 0) {
      return false;
    }
    int streamId = Objects.requireNonNull(index.getLatest()).streamId();
    int endIndex = Math.min(index.getCount(), firstIndex + OriginMessage.MAX_WINDOW_SEGMENT_COUNT);
    for (int segmentIndex = firstIndex; segmentIndex < endIndex; segmentIndex++) {
      SegmentId segment = new SegmentId(streamId, index.getNumber(segmentIndex));
      acknowledgeSegment(client, index.getToken(segmentIndex), segment);
    }
    return true;
  }

  /** Returns -1 if the segment is not saved. The latest segment's successor needs no search. */
  private static int findSavedIndex(SegmentIndex index, OriginMessage.Capture capture) {
    return capture.token() == 0 || index.endsWithToken(capture.previousToken())
        ? -1
        : index.findToken(capture.token());
  }

  /** Returns why unsaved video must never be saved, or null if it may be. */
  private @Nullable String findDiscardReason(
      String stream, long publisherId, OriginMessage.Capture capture) {
    if (capture.token() == 0) {
      return null;
    }
    long endMs = findEndMs(capture);
    boolean timed = endMs != MatchClock.UNKNOWN && !followsSavedVideo(stream, publisherId, capture);
    Directory.Entry entry = state.findStream(stream);
    if ((entry != null && entry.stopped())
        || (timed && wasCapturedInStop(stream, capture, endMs))) {
      return "an operator stopped stream \"" + stream + "\"";
    }
    SegmentIndex index = getIndex(stream);
    SavedSegment latest = index.getLatest();
    boolean superseded =
        timed
            && latest != null
            && latest.publisherId() != publisherId
            && endMs < latest.capturedAtMs()
            && !index.endsWithToken(capture.previousToken())
            && !isFanFeed(stream);
    return superseded ? "another publisher saved later video of stream \"" + stream + "\"" : null;
  }

  /**
   * If wall clocks stepped, a jump that the publisher missed has the wrong size, and {@code endMs}
   * leaves it out. The converted time is then exact for a capture after the jump.
   */
  private boolean wasCapturedInStop(String stream, OriginMessage.Capture capture, long endMs) {
    StreamHistory history = state.getStreamHistory();
    long convertedMs = capture.convertedMs();
    return history.wasStopped(stream, endMs - capture.durationMs(), endMs)
        || (state.getClockJumps().hasOutageEnd(endMs, convertedMs)
            && history.wasStopped(stream, convertedMs - capture.durationMs(), convertedMs));
  }

  /**
   * Returns whether the order of one spool proves that {@code capture} follows the saved video and
   * each stop. That overrules a capture time that only wall clocks provide.
   */
  private boolean followsSavedVideo(
      String stream, long publisherId, OriginMessage.Capture capture) {
    SavedSegment latest = getIndex(stream).getLatest();
    PublisherSession session = sessionsByStream.get(stream);
    return capture.recordedMs() == MatchClock.UNKNOWN
        && latest != null
        && session != null
        && session.publisherId == publisherId
        && PublisherIds.continuesRun(publisherId, latest.publisherId())
        && !state.getStreamHistory().wasStopped(stream, latest.capturedAtMs(), Long.MAX_VALUE);
  }

  /** Returns the match time at the end of {@code capture}, or {@link MatchClock#UNKNOWN}. */
  private long findEndMs(OriginMessage.Capture capture) {
    return Math.min(state.getClockJumps().findEndMs(capture), time.getNowMs());
  }

  /** The publishers of a fan's feed hold different parts of it, whatever their capture times. */
  private boolean isFanFeed(String stream) {
    Clip clip = state.getCatalogue().findClip(stream);
    return clip != null && clip.kind() == Clip.Kind.FAN_FEED;
  }

  /** Returns whether the stream exists as the probe describes it; if not, starts to make it so. */
  private boolean configureStream(
      PublisherSession session, Client client, OriginMessage.Probe probe) {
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
                  client,
                  new OriginMessage.Refusal(probe.oldest().token(), false, result.message()));
            }
          });
    }
    return false;
  }

  /** Aligns the session with the publisher's oldest segment, and returns its refusal, if any. */
  private OriginMessage.@Nullable Refusal admitOldestSegment(
      PublisherSession session, OriginMessage.Probe probe) {
    long token = probe.oldest().token();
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
    String problem = log.findSpaceProblem(true);
    return problem == null ? null : new OriginMessage.Refusal(token, false, problem);
  }

  public void onChunkProgress(Client client) {
    for (PublisherSession session : sessionsByStream.values()) {
      if (session.client.equals(client)) {
        session.heardAtUs = time.getServedUs();
      }
    }
  }

  public void onChunk(Client client, OriginMessage.Chunk message) {
    PublisherSession session = sessionsByStream.get(message.stream());
    Directory.Entry stream = state.getDirectory().findStream(message.stream());
    if (session == null || stream == null || session.publisherId != message.publisherId()) {
      return;
    }
    session.client = client;
    session.heardAtUs = time.getServedUs();
    if (message.sequence() != session.nextSequence
        || !state.getAccess().canEncrypt(time.getNowMs())
        || stream.stopped()
        || !stream.format().equals(message.format())
        || session.getSegmentCount() >= OriginMessage.MAX_WINDOW_SEGMENT_COUNT
        || log.findSpaceProblem(true) != null) {
      return;
    }
    if (session.builder == null && isDuplicate(session, stream.streamId(), message)) {
      // A delayed probe set this position. The publisher's next probe corrects it.
      session.nextSequence = PublisherSession.NO_SEQUENCE;
      return;
    }
    String reason = findDiscardReason(session.stream, session.publisherId, message.capture());
    if (reason != null) {
      session.rejectSegment(message.capture().token(), reason);
      return;
    }
    try {
      addChunk(session, stream.streamId(), message);
      session.nextSequence++;
    } catch (IllegalArgumentException e) {
      session.rejectSegment(message.capture().token(), String.valueOf(e.getMessage()));
    }
  }

  private boolean isDuplicate(PublisherSession session, int streamId, OriginMessage.Chunk message) {
    return session.isCommitting(message.capture().token())
        || findSavedIndex(state.getIndex(streamId), message.capture()) >= 0;
  }

  private void addChunk(PublisherSession session, int streamId, OriginMessage.Chunk message) {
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
      long endMs = findEndMs(message.capture());
      long capturedAtMs = endMs == MatchClock.UNKNOWN ? builder.getSlot().getEndMs() : endMs;
      session.builder = null;
      session.waiting.add(
          new CompleteSegment(
              message.capture().token(),
              builder.finishSegment(
                  nowMs,
                  Math.min(nowMs, capturedAtMs),
                  /* live= */ true,
                  message.endOfFeed(),
                  session.publisherId),
              context.getNowUs()));
      startReplication();
    }
  }

  /** Numbers the segment that starts with {@code message}. */
  private SegmentSlot chooseSlot(
      PublisherSession session, int streamId, OriginMessage.Chunk message) {
    SegmentIndex index = state.getIndex(streamId);
    CompleteSegment newest = session.getNewestSegment();
    SavedSegment previous = newest == null ? index.getLatest() : newest.result().segment();
    boolean keyFrame = message.chunk().keyFrame();
    if (!keyFrame
        && (previous == null
            || message.capture().previousToken()
                != (newest == null ? index.getToken(index.getCount() - 1) : newest.token()))) {
      throw new IllegalArgumentException(
          "segment has no key frame, and its predecessor was not saved");
    }
    int segmentMs = message.format().segmentMs();
    long endMs = findEndMs(message.capture());
    boolean timed = endMs != MatchClock.UNKNOWN;
    long startMs = (timed ? endMs : time.getNowMs()) - message.chunk().getDurationMs();
    if (previous == null) {
      return SegmentSlot.startSchedule(0, -1, startMs, segmentMs);
    }
    // A camera resumes with a key frame, so a delay within a group of pictures is only jitter.
    int toleranceMs = keyFrame ? 0 : state.getDirectory().playoutDelayMs() / 2;
    SegmentSlot last = previous.slot();
    SegmentSlot next = last.getNext(timed ? startMs : last.getEndMs(), toleranceMs, segmentMs);
    return state.getClockJumps().hasOutageEnd(last.getEndMs(), next.getEndMs())
        ? next.reserveSkippedNumbers(last)
        : next;
  }

  public void startReplication() {
    scheduler.startReplication(sessionsByStream.values());
  }

  public void onSegmentPublished(SegmentId segment) {
    for (PublisherSession session : sessionsByStream.values()) {
      CompleteSegment oldest = session.replicating.peek();
      if (oldest != null && oldest.result().segment().getId().equals(segment)) {
        session.published.add(session.replicating.remove());
      }
    }
    startReplication();
  }

  public void acknowledgePublishedSegments() {
    for (PublisherSession session : sessionsByStream.values()) {
      while (!session.published.isEmpty()) {
        CompleteSegment oldest = session.published.element();
        if (!acknowledgeSegment(
            session.client, oldest.token(), oldest.result().segment().getId())) {
          break;
        }
        session.published.remove();
      }
    }
  }

  /** Returns false, and sends nothing, while another leader could still change the deadline. */
  private boolean acknowledgeSegment(Client client, long token, SegmentId segment) {
    if (!entries.isDeadlineFinal(segment)) {
      return false;
    }
    clients.sendMessage(
        client,
        new OriginMessage.Acknowledgement(
            token, state.signManifests(segment).get(0), receipts.issueReceipt()));
    return true;
  }
}
