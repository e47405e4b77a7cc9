package org.gareplay.server.origin;

import java.util.Map;
import java.util.TreeMap;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Receives live segments on the leader, relays their generations and saves them. */
final class IngestService {
  /** A stream's publisher may be replaced after this long without a message. */
  private static final long PUBLISHER_TIMEOUT_US = 1_000_000;

  /**
   * A commit can be faster than expected, so a deadline can exceed the publication time plus the
   * playout delay by this much.
   */
  private static final long MAX_COMMIT_ALLOWANCE_MS = 20;

  /** The publisher of one stream, and the segment that it is sending. */
  private static final class Session {
    long publisherId;
    int connectionId;
    long heardAtUs;
    long segmentToken;
    @Nullable SegmentBuilder builder;

    /** Whether the stream's creation or the complete segment is being replicated. */
    boolean committing;
  }

  private final OriginConfig config;
  private final OriginHost host;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final FeedService feed;
  private final CommandService commands;
  private final Map<String, Session> sessionsByStream = new TreeMap<>();

  IngestService(Replica replica, FeedService feed, CommandService commands) {
    config = replica.config();
    host = replica.host();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.feed = feed;
    this.commands = commands;
  }

  void onLeadershipChanged() {
    sessionsByStream.clear();
  }

  boolean hasPublisher(String stream) {
    removeExpiredSessions();
    return sessionsByStream.containsKey(stream);
  }

  private void removeExpiredSessions() {
    long oldestUs = context.getNowUs() - PUBLISHER_TIMEOUT_US;
    sessionsByStream
        .values()
        .removeIf(session -> !session.committing && session.heardAtUs < oldestUs);
  }

  void onProbe(int connectionId, OriginMessage.Probe probe) {
    OriginMessage.IngestPosition position = probe.position();
    Session session = admitPublisher(connectionId, position);
    if (session != null) {
      int receivedCount = session.builder == null ? 0 : session.builder.getChunkCount();
      sendMessage(
          connectionId,
          new OriginMessage.ProbeReply(probe.attempt(), position.chunkIndex(), receivedCount));
    }
  }

  void onChunk(int connectionId, OriginMessage.Chunk message) {
    Session session = admitPublisher(connectionId, message.position());
    SegmentBuilder builder = session == null ? null : session.builder;
    if (session == null
        || builder == null
        || builder.getChunkCount() != message.position().chunkIndex()) {
      return;
    }
    try {
      builder.addChunk(
          message.chunk(),
          (generation, content) ->
              feed.pushGeneration(
                  state
                      .getSigner()
                      .signRecord(new GenerationAnnouncement(generation), context.getNowMs()),
                  content));
    } catch (IllegalArgumentException e) {
      refuseSegment(session, true, String.valueOf(e.getMessage()));
      return;
    }
    if (message.chunk().endOfSegment()) {
      session.committing = true;
      long capturedAtMs = context.getNowMs() - message.ageMs();
      builder.replicateContent(
          log,
          blob -> {
            Manifest manifest =
                builder.createManifest(
                    capturedAtMs, chooseDeadlineMs(builder.getSegment()), message.endOfFeed());
            SignedRecord record = state.getSigner().signRecord(manifest, context.getNowMs());
            log.proposeEntry(new Change(session.segmentToken, record, null).toBytes(), blob);
          });
    }
  }

  /** The deadline is part of the entry, so it rests on the expected time of publication. */
  private long chooseDeadlineMs(SegmentId segment) {
    long deadlineMs =
        context.getNowMs()
            + Math.min(MAX_COMMIT_ALLOWANCE_MS, context.estimateSyncDurationUs() / 1000)
            + config.playoutDelayMs();
    return segment.number() == 0
        ? deadlineMs
        : Math.max(
            deadlineMs,
            state.readManifest(new SegmentId(segment.streamId(), segment.number() - 1)).deadlineMs()
                + 1);
  }

  void onSegmentSaved(long segmentToken, SignedRecord manifest) {
    for (Session session : sessionsByStream.values()) {
      if (session.committing && session.segmentToken == segmentToken) {
        session.committing = false;
        session.builder = null;
        sendMessage(
            session.connectionId, new OriginMessage.Acknowledgement(segmentToken, manifest));
      }
    }
  }

  /** Returns the publisher's session if it may send chunks now; otherwise answers it as needed. */
  private @Nullable Session admitPublisher(
      int connectionId, OriginMessage.IngestPosition position) {
    String stream = Names.checkStreamName(position.stream());
    removeExpiredSessions();
    Session session = sessionsByStream.get(stream);
    if (session == null) {
      session = new Session();
      session.publisherId = position.publisherId();
      sessionsByStream.put(stream, session);
    } else if (session.publisherId != position.publisherId()) {
      sendMessage(
          connectionId,
          new OriginMessage.Refusal(
              position.segmentToken(), false, "stream \"" + stream + "\" has another publisher"));
      return null;
    }
    session.connectionId = connectionId;
    session.heardAtUs = context.getNowUs();
    if (session.committing) {
      return null;
    }
    if (session.segmentToken != position.segmentToken()) {
      session.segmentToken = position.segmentToken();
      session.builder = null;
    }
    Directory.Entry entry = state.getDirectory().findStream(stream);
    if (entry == null) {
      createStream(session, stream);
      return null;
    }
    return session.segmentToken == 0 || admitSegment(session, entry) ? session : null;
  }

  private boolean admitSegment(Session session, Directory.Entry stream) {
    SegmentIndex index = state.getIndex(stream.streamId());
    int savedNumber = session.builder == null ? index.findNumber(session.segmentToken) : -1;
    if (savedNumber >= 0) {
      SignedRecord manifest =
          state.readManifestRecord(new SegmentId(stream.streamId(), savedNumber));
      sendMessage(
          session.connectionId, new OriginMessage.Acknowledgement(session.segmentToken, manifest));
      return false;
    }
    String problem =
        stream.stopped()
            ? "an operator stopped stream \"" + stream.name() + "\""
            : log.findSpaceProblem(true);
    if (problem != null) {
      refuseSegment(session, stream.stopped(), problem);
      return false;
    }
    if (session.builder == null) {
      session.builder =
          new SegmentBuilder(
              new SegmentId(stream.streamId(), index.getCount()), config.generationTargetBytes());
    }
    return true;
  }

  private void createStream(Session session, String stream) {
    session.committing = true;
    commands.submitCommand(
        new Command.CreateStream(stream),
        result -> {
          session.committing = false;
          if (!result.isOk()) {
            refuseSegment(session, false, result.message());
          }
        });
  }

  private void refuseSegment(Session session, boolean permanent, String reason) {
    session.builder = null;
    sendMessage(
        session.connectionId, new OriginMessage.Refusal(session.segmentToken, permanent, reason));
  }

  private void sendMessage(int connectionId, OriginMessage message) {
    host.sendToClient(connectionId, message.toBytes());
  }
}
