package org.gareplay.server.origin.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Discontinuity;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.record.GenerationAnnouncement;
import org.gareplay.protocol.record.GenerationInfo;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.server.message.Names;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.message.OriginMessage.Refusal;
import org.gareplay.server.message.PublisherReport;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.replica.CommitReceipts;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.service.PublisherSession.CompleteSegment;
import org.gareplay.server.origin.state.CaptureTime;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentBuilder;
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
  private final OriginConfig config;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final ClientTransport clients;
  private final CommitScheduler scheduler;
  private final EdgeFeedService feed;
  private final PublisherArbiter arbiter;
  private final AdmissionPolicy policy;
  private final StreamConfigurer configurer;
  private final SegmentNumbering numbering;
  private final SegmentAcknowledger acknowledger;
  private final WithheldReports withheldReports;
  private final SkipReports skipReports = new SkipReports();

  public IngestService(
      Replica replica,
      MatchTimeService time,
      ClientTransport clients,
      EntryWriter entries,
      EdgeFeedService feed,
      CommandService commands,
      CommitReceipts receipts,
      boolean previousMatchRetired) {
    config = replica.config();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.clients = clients;
    scheduler = new CommitScheduler(replica, time, entries);
    this.feed = feed;
    withheldReports = new WithheldReports(log, time, entries);
    arbiter = new PublisherArbiter(state, time);
    policy = new AdmissionPolicy(state, time, previousMatchRetired);
    configurer = new StreamConfigurer(state, clients, commands);
    numbering = new SegmentNumbering(state, time);
    acknowledger = new SegmentAcknowledger(state, clients, feed, receipts);
  }

  public void onLeadershipChanged() {
    arbiter.onLeadershipChanged();
  }

  public boolean hasPublisher(String stream) {
    return arbiter.hasPublisher(stream);
  }

  public List<String> listStreamsOnBackup() {
    return arbiter.listStreamsOnBackup();
  }

  public IngestStatus getStatus() {
    long nowMs = time.getNowMs();
    return new IngestStatus(
        skipReports.mergeDroppedVideo(state.getDrops().listDroppedVideo(nowMs), nowMs),
        Stream.concat(
                withheldReports.listRecords().stream(),
                state.getWithheldSegments().listCounts().stream())
            .toList());
  }

  public void onEntryApplied(MatchEntry entry) {
    if (entry.withheld() != null) {
      withheldReports.applyCount(entry.withheld());
    }
  }

  public void onProbe(Client client, OriginMessage.Probe probe) {
    Names.checkStreamName(probe.stream());
    PublisherReport report = probe.report();
    // The host of a fan's camera moves the withheld segments themselves into the log.
    if ((state.isFanFeed(probe.stream()) || withheldReports.recordReport(probe.stream(), report))
        && report.confirmationRequested()) {
      clients.sendMessage(client, new OriginMessage.ReportConfirmation(report.withheldCount()));
    }
    arbiter.removeSilentPublishers();
    // The reply to this probe's heartbeat lets the publisher convert its capture times.
    boolean unsynchronised =
        probe.oldest().token() != 0
            && !state.getClockJumps().isCurrentSample(probe.sampledMs(), time.getNowMs());
    if (unsynchronised || probe.state() == OriginMessage.PublisherState.IDLE) {
      return;
    }
    PublisherSession session = arbiter.claimStream(client, probe);
    if (session == null) {
      return;
    }
    if (session.publisherId == probe.publisherId()) {
      skipReports.recordReport(
          probe.stream(), probe.publisherId(), report.skippedMs(), time.getNowMs());
      answerPublisher(session, client, probe);
    } else {
      answerStandby(session, client, probe);
      clients.sendMessage(client, new OriginMessage.StandbyNotice());
    }
  }

  private void answerPublisher(PublisherSession session, Client client, OriginMessage.Probe probe) {
    Refusal refusal = null;
    if (!session.isCommitting(probe.oldest().token())) {
      if (acknowledger.repeatAcknowledgements(client, probe)) {
        return;
      }
      refusal =
          policy.findRefusal(
              probe.stream(), probe.publisherId(), probe.oldest(), /* standby= */ false);
      if (refusal != null) {
        session.rejectSegment(refusal);
      } else if (configurer.configureStream(session, client, probe)) {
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
    Refusal refusal = null;
    if (!session.isCommitting(token)) {
      if (acknowledger.repeatAcknowledgements(client, probe)) {
        return;
      }
      refusal =
          policy.findRefusal(
              probe.stream(), probe.publisherId(), probe.oldest(), /* standby= */ true);
    }
    clients.sendMessage(
        client,
        refusal != null
            ? refusal
            : new Refusal(
                token,
                Refusal.Action.RETRY,
                "stream \"" + probe.stream() + "\" has another publisher"));
  }

  /** Aligns the session with the publisher's oldest segment, and returns its refusal, if any. */
  private @Nullable Refusal admitOldestSegment(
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
    return problem == null ? null : new Refusal(token, Refusal.Action.RETRY, problem);
  }

  public void onChunkProgress(Client client) {
    for (PublisherSession session : arbiter.getSessions()) {
      if (session.client.equals(client)) {
        session.heardAtUs = time.getServedUs();
      }
    }
  }

  public void onChunk(Client client, OriginMessage.Chunk message) {
    PublisherSession session = arbiter.findSession(message.stream());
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
    Refusal refusal =
        policy.findRefusal(
            session.stream, session.publisherId, message.capture(), /* standby= */ false);
    if (refusal != null) {
      session.rejectSegment(refusal);
      return;
    }
    try {
      addChunk(session, stream.streamId(), message);
    } catch (RuntimeException e) {
      // The fault is the origin's, so the publisher keeps the segment, and sends it again.
      session.builder = null;
      session.nextSequence = PublisherSession.NO_SEQUENCE;
      throw e;
    }
    if (message.chunk().isEndOfSegment()) {
      startReplication();
    }
  }

  private static void discardSegment(
      PublisherSession session, OriginMessage.Chunk message, String reason) {
    session.rejectSegment(new Refusal(message.capture().token(), Refusal.Action.DISCARD, reason));
  }

  private boolean isDuplicate(PublisherSession session, int streamId, OriginMessage.Chunk message) {
    return session.isCommitting(message.capture().token())
        || acknowledger.isSaved(streamId, message.capture());
  }

  private void addChunk(PublisherSession session, int streamId, OriginMessage.Chunk message) {
    long nowMs = time.getNowMs();
    CaptureChunk chunk = message.chunk();
    SegmentBuilder builder = session.builder;
    if (builder == null) {
      if (!numbering.isDecodable(session, streamId, message)) {
        discardSegment(
            session, message, "segment has no key frame, and its predecessor was not saved");
        return;
      }
      builder =
          new SegmentBuilder(
              streamId,
              numbering.chooseInterval(session, streamId, message),
              message.format(),
              config.generationTargetBytes(),
              state.getAccess().getActiveKey(nowMs),
              context.getRandom());
      session.builder = builder;
      if (!numbering.followsLatestSegment(session, streamId, message)) {
        builder.addDiscontinuity(Discontinuity.AT_START);
      }
    }
    CaptureTime captured = state.getClockJumps().findCaptureTime(message.capture());
    builder.addTiming(chunk, captured, message.timing());
    Map<GenerationInfo, byte[]> contentsByGeneration = new LinkedHashMap<>();
    try {
      builder.addChunk(chunk, contentsByGeneration::put);
    } catch (IllegalArgumentException e) {
      discardSegment(session, message, String.valueOf(e.getMessage()));
      return;
    }
    session.nextSequence++;
    contentsByGeneration.forEach(
        (generation, content) ->
            feed.pushGeneration(
                new GenerationAnnouncement(generation, chunk.keyFrame(), chunk.isEndOfSegment()),
                nowMs,
                content));
    if (chunk.isEndOfSegment()) {
      session.builder = null;
      session.waiting.add(
          new CompleteSegment(
              message.capture().token(),
              builder.finishSegment(
                  nowMs, captured, /* live= */ true, message.endOfFeed(), session.publisherId),
              context.getNowUs()));
    }
  }

  public void startReplication() {
    scheduler.startReplication(arbiter.getSessions());
  }

  public void onSegmentPublished(SegmentId segment) {
    for (PublisherSession session : arbiter.getSessions()) {
      CompleteSegment oldest = session.replicating.peek();
      if (oldest != null && oldest.result().segment().getId().equals(segment)) {
        scheduler.endReplication(session, arbiter.getSessions());
      }
    }
    startReplication();
  }

  public void acknowledgePublishedSegments() {
    arbiter.getSessions().forEach(acknowledger::acknowledgePublishedSegments);
  }
}
