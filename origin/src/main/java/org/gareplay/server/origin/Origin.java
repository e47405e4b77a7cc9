package org.gareplay.server.origin;

import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.record.Directory;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.MatchClock;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.entry.AccessBackup;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.CarriedAccess;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.EntrySummaries;
import org.gareplay.server.origin.entry.LaterRestrictions;
import org.gareplay.server.origin.entry.MatchEntry;
import org.gareplay.server.origin.entry.Signer;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.replica.ClientTransport;
import org.gareplay.server.origin.replica.ClientTransport.Client;
import org.gareplay.server.origin.replica.CommitReceipts;
import org.gareplay.server.origin.replica.DeadlineReplicator;
import org.gareplay.server.origin.replica.DeadlineStore;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.replica.PeerMessageKind;
import org.gareplay.server.origin.replica.ReadBarrier;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.service.CarriedAccessService;
import org.gareplay.server.origin.service.CommandService;
import org.gareplay.server.origin.service.EdgeFeedService;
import org.gareplay.server.origin.service.FanCutService;
import org.gareplay.server.origin.service.IngestService;
import org.gareplay.server.origin.service.PublicationService;
import org.gareplay.server.origin.state.AccountState;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SectorPeaks;
import org.gareplay.server.origin.state.UploadProblems;
import org.gareplay.server.replication.DirectoryMarkers;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.storage.SyncQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One origin replica as a deterministic state machine without sockets, threads or a clock. The
 * driver serialises all calls, passes a monotonic time in microseconds since the epoch, and reads
 * {@link #getNextTimerUs} after each call. Byte arrays are immutable and may be retained.
 *
 * <p>A disk failure is thrown to the driver, which must stop the replica.
 */
public final class Origin {
  private static final Logger logger = LoggerFactory.getLogger(Origin.class);

  private final OriginHost host;
  private final SyncQueue syncQueue;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final CommitReceipts receipts;
  private final ClientTransport clients;
  private final SectorPeaks peaks = new SectorPeaks();
  private final AccessBackup accessBackup;
  private final EntryWriter entries;
  private final DeadlineReplicator deadlines;
  private final PublicationService publications;
  private final EdgeFeedService feed;
  private final ReadBarrier barrier;
  private final CommandService commands;
  private final CarriedAccessService carriedAccess;
  private final FanCutService fanCuts;
  private final IngestService ingest;
  private final ReplicatedLog.Listener logListener = new LogListener();
  private long malformedMessageCount;

  /**
   * Loads the replica's state from {@code disk}. The host is first called from {@link #onTimer}.
   *
   * @throws StorageFormatException if the stored data cannot be used
   */
  public Origin(OriginConfig config, OriginHost host, Disk disk, long nowUs) {
    this.host = host;
    syncQueue = new SyncQueue(disk, host::requestDiskSync);
    // Request ids and incarnations must differ between replicas and restarts, even with one seed.
    SplittableRandom random =
        new SplittableRandom(
            new SplittableRandom(config.randomSeed()).nextLong() + 4 * nowUs + config.replicaId());
    context =
        new ReplicaContext(
            new ReplicaConfig(
                config.replicaId(),
                config.replicaCount(),
                config.startMode(),
                config.blockEntryCount()),
            disk,
            syncQueue,
            host,
            random);
    context.setNowUs(nowUs);
    context.setDiskExecutor(host::runDiskTask);
    log = new ReplicatedLog(context);
    state = new MatchState(log, new Signer(config.signingKey()));
    CarriedAccess carried = CarriedAccess.readFile(disk);
    state.getAccess().setCarriedAccess(carried, LaterRestrictions.readFile(disk));
    Replica replica = new Replica(config, host, context, log, state);
    DeadlineStore deadlineStore = new DeadlineStore(replica);
    time = new MatchTimeService(replica, deadlineStore);
    receipts = new CommitReceipts(replica, time);
    clients = new ClientTransport(replica);
    accessBackup = new AccessBackup(disk, carried.resetPhoneIds());
    entries = new EntryWriter(replica, time, peaks, accessBackup);
    deadlines = new DeadlineReplicator(replica, time, deadlineStore);
    feed = new EdgeFeedService(replica, time, clients);
    long sessionId = random.nextLong();
    barrier = new ReadBarrier(replica, time, sessionId);
    commands = new CommandService(replica, time, entries, barrier, sessionId, this::hasPublisher);
    fanCuts = new FanCutService(commands, replica.state(), clients);
    carriedAccess = new CarriedAccessService(replica, commands);
    ingest =
        new IngestService(
            replica,
            time,
            clients,
            entries,
            feed,
            commands,
            receipts,
            !DirectoryMarkers.readRetiredIds(disk).isEmpty());
    publications =
        new PublicationService(replica, time, entries, deadlines, feed, ingest::onSegmentPublished);
  }

  /** Handles a message from an authenticated peer. */
  public void onReplicaMessage(long nowUs, int replicaId, byte[] message) {
    handleMessage(nowUs, () -> log.onMessage(replicaId, message, logListener));
  }

  /** Handles a message from an authenticated publisher. */
  public void onPublisherMessage(long nowUs, int connectionId, byte[] bytes) {
    handleMessage(nowUs, () -> dispatchPublisherMessage(getLocalClient(connectionId), bytes));
  }

  /** Handles a message from an authenticated edge. */
  public void onEdgeMessage(long nowUs, int connectionId, byte[] bytes) {
    handleMessage(nowUs, () -> dispatchEdgeMessage(getLocalClient(connectionId), bytes));
  }

  private Client getLocalClient(int connectionId) {
    return new Client(context.getConfig().replicaId(), connectionId);
  }

  private void dispatchPublisherMessage(Client client, byte[] bytes) {
    OriginMessage message = OriginMessage.parseMessage(bytes);
    if (message instanceof OriginMessage.Probe probe) {
      if (answerHeartbeat(PeerMessageKind.FROM_PUBLISHER, client, probe.heartbeat(), bytes)) {
        ingest.onProbe(client, probe);
      }
    } else if (message instanceof OriginMessage.Chunk chunk && confirmPath(client, bytes)) {
      ingest.onChunk(client, chunk);
    } else if (message instanceof OriginMessage.ChunkProgress && confirmPath(client, bytes)) {
      ingest.onChunkProgress(client);
    }
  }

  /**
   * Shows a publisher that its path works, because its probes wait behind chunks on a slow link.
   * Returns false if the message is for another replica to answer.
   */
  private boolean confirmPath(Client client, byte[] message) {
    if (!time.isServing()) {
      clients.forwardToLeader(PeerMessageKind.FROM_PUBLISHER, client, message);
      return false;
    }
    clients.sendMessage(
        client, time.createReply(MatchClock.UNKNOWN, OriginMessage.CommitReceipt.NONE));
    return true;
  }

  private void dispatchEdgeMessage(Client client, byte[] bytes) {
    OriginMessage message = OriginMessage.parseMessage(bytes);
    if (message instanceof OriginMessage.Subscription subscription) {
      answerHeartbeat(PeerMessageKind.FROM_EDGE, client, subscription.heartbeat(), bytes);
      feed.onSubscription(client, subscription, barrier.isLagging());
    } else if (message instanceof OriginMessage.Fetch fetch && clients.isLocal(client)) {
      feed.onFetch(client.connectionId(), fetch.segment());
    } else if (message instanceof OriginMessage.CutBatch batch) {
      fanCuts.onBatch(client, batch);
    } else if (message instanceof OriginMessage.SectorPeak peak) {
      peaks.storePeak(peak);
      clients.forwardToLeader(PeerMessageKind.FROM_EDGE, client, bytes);
    } else if (message instanceof OriginMessage.PeakRequest request) {
      peaks.listPeaks(request.sector()).forEach(peak -> clients.sendMessage(client, peak));
    } else if (message instanceof OriginMessage.EdgeMessage edgeMessage) {
      if (log.isLeader()) {
        feed.onEdgeMessage(client, edgeMessage);
      } else {
        clients.forwardToLeader(PeerMessageKind.FROM_EDGE, client, bytes);
      }
    }
  }

  /** Returns whether this replica has answered as the leader. */
  private boolean answerHeartbeat(
      PeerMessageKind kind, Client client, OriginMessage.Heartbeat heartbeat, byte[] message) {
    time.onWitness(heartbeat.witnessUs());
    if (!time.isServing()) {
      if (heartbeat.relayRequested()) {
        clients.forwardToLeader(kind, client, message);
      }
      return false;
    }
    if (!receipts.checkReceipt(heartbeat.receipt())) {
      return false;
    }
    clients.sendMessage(client, time.createReply(heartbeat.sentUs(), receipts.issueReceipt()));
    return true;
  }

  public void onDiskSynced(long nowUs) {
    handleEvent(nowUs, () -> syncQueue.onDiskSynced(nowUs));
  }

  /** Runs the callback of {@link OriginHost#runDiskTask}. */
  public void onDiskTaskDone(long nowUs, Runnable callback) {
    handleMessage(nowUs, callback);
  }

  public void onTimer(long nowUs) {
    handleEvent(nowUs, () -> {});
  }

  public long getNextTimerUs() {
    return Math.min(log.getNextTimerUs(), time.getNextTimerUs());
  }

  /** Executes {@code command} through the leader. {@code callback} must not call this object. */
  public void submitCommand(long nowUs, Command command, Consumer<CommandResult> callback) {
    submitCommand(nowUs, command, null, callback);
  }

  /** Executes an operator's command, if {@code actor} is not null, and records it as theirs. */
  public void submitCommand(
      long nowUs, Command command, @Nullable Actor actor, Consumer<CommandResult> callback) {
    handleEvent(
        nowUs,
        () -> {
          if (command instanceof Command.CutForFan cut && actor == null) {
            fanCuts.submitCut(cut, callback);
          } else {
            commands.submitCommand(command, actor, callback);
          }
        });
  }

  public void uploadClip(long nowUs, Upload upload, Consumer<CommandResult> callback) {
    handleEvent(
        nowUs,
        () ->
            commands.submitInOrder(
                upload.createCommands(commands.drawStreamId(), time.getWallClockMs()), callback));
  }

  /** Until this is true, the replica's times are only those of its own clock. */
  public boolean isClockRunning() {
    return time.isClockRunning();
  }

  public long getMatchTimeMs() {
    return time.getNowMs();
  }

  /** Returns the wall-clock time of the median replica at {@code nowUs}. */
  public long getWallTimeMs(long nowUs) {
    context.setNowUs(nowUs);
    return time.getWallClockMs() - time.getWallClockSkewMs();
  }

  /** Returns whether {@code stream} is stopped, or was within the latest {@code durationMs}. */
  public boolean wasStoppedWithin(String stream, long durationMs) {
    Directory.Entry entry = state.getDirectory().findStream(stream);
    return (entry != null && entry.stopped())
        || state
            .getStreamHistory()
            .wasStopped(stream, time.getNowMs() - durationMs, Long.MAX_VALUE);
  }

  /**
   * Returns the context of video that was captured at most {@code maxAgeMs} ago. Its log index
   * precedes the end of each stop that may overlap the capture.
   */
  public CaptureContext findCaptureContext(String stream, long maxAgeMs) {
    return new CaptureContext(
        CaptureContext.Source.CURRENT_RUN,
        state.getDirectory().matchId(),
        wasStoppedWithin(stream, maxAgeMs) ? 0 : log.getAppliedIndex());
  }

  /** Returns an unused stream id for {@link Upload#createCommands}. */
  public int drawStreamId() {
    return commands.drawStreamId();
  }

  /**
   * Begins a graceful stop. While {@link #isSealPending}, the driver should keep calling for a
   * moment: if a peer stops too, the log is marked as complete, which a backup requires.
   */
  public void stopReplication(long nowUs) {
    handleEvent(nowUs, () -> log.stopReplication(logListener));
  }

  public boolean isSealPending() {
    return log.isSealPending();
  }

  public boolean isLeader() {
    return log.isLeader();
  }

  /**
   * Reports {@code OK} once {@link #getMatch} includes every change that was committed before this
   * call, and otherwise {@code UNAVAILABLE}. {@code callback} may only read this object.
   */
  public void awaitCurrent(long nowUs, Consumer<CommandResult> callback) {
    handleEvent(nowUs, () -> barrier.awaitCurrent(callback));
  }

  /** See {@link ReplicatedLog#listStoringReplicaIds}. */
  public Set<Integer> listStoringReplicaIds() {
    return log.listStoringReplicaIds();
  }

  /** Returns whether no majority has confirmed this replica's state for several seconds. */
  public boolean isLagging() {
    return barrier.isLagging();
  }

  /**
   * Returns the state that this replica has applied, which may be old; see {@link #awaitCurrent}.
   *
   * @throws CommandException while the replica is catching up
   */
  public MatchState getMatch() {
    if (!log.isCaughtUp()) {
      CommandResult.NOT_CAUGHT_UP.requireOk();
    }
    return state;
  }

  /** Returns the tickets as far as this replica has applied the log. Any thread may call this. */
  public TicketRegistry getTickets() {
    return state.getAccess().getTickets();
  }

  /** Returns the accounts as far as this replica has applied the log. Any thread may call this. */
  public AccountState getAccounts() {
    return state.getAccess().getAccounts();
  }

  public OriginStatus getStatus() {

    return new OriginStatus(
        log.getStatus(),
        findProblem(),
        state.getTotalSegmentCount(),
        state.getCatalogue().getClipCount(),
        state.getKeyIndex(),
        feed.getSubscriberCount(),
        malformedMessageCount,
        time.getWallClockSkewMs(),
        ingest.listStreamsOnBackup(),
        UploadProblems.listProblems(state, time.getNowMs(), log.getStatus().freeBytes()),
        ingest.getStatus());
  }

  private @Nullable String findProblem() {
    String problem = log.findProblem(host.getStartCommand());
    if (problem != null) {
      return problem;
    }
    if (barrier.isLagging()) {
      return barrier.describeLag();
    }
    if (!log.hasAppliedRestores()) {
      return "the match has not begun yet: it waits for the restored replica; if that has lost its"
          + " data, restore the backup again";
    }
    return state.getAccess().isReady() ? null : "the match has not begun yet";
  }

  private boolean hasPublisher(String stream) {
    return ingest.hasPublisher(stream);
  }

  private void handleMessage(long nowUs, Runnable handler) {
    handleEvent(
        nowUs,
        () -> {
          try {
            handler.run();
          } catch (StorageFormatException e) {
            throw e;
          } catch (MalformedMessageException | IllegalArgumentException e) {
            if (Long.bitCount(++malformedMessageCount) == 1) {
              logger.warn(
                  "Dropped malformed message {}: {}", malformedMessageCount, e.getMessage());
            }
          }
        });
  }

  private void handleEvent(long nowUs, Runnable handler) {
    context.setNowUs(nowUs);
    handler.run();
    do {
      log.runDueTasks(logListener);
      time.runDueTasks();
      ingest.startReplication();
      deadlines.advanceRounds();
      publications.publishChanges();
      ingest.acknowledgePublishedSegments();
      carriedAccess.submitDueCommand();
      commands.advanceCommands();
      entries.proposeDueEntries();
    } while (barrier.advanceWaiters() || getNextTimerUs() <= nowUs);
    if (log.isCaughtUp() && log.hasAppliedRestores()) {
      accessBackup.writeDueFrame(syncQueue);
    }
    syncQueue.startPendingSync(nowUs);
  }

  private final class LogListener implements ReplicatedLog.Listener {
    @Override
    public void applyEntry(int index, byte[] payload) {
      applyEntry(index, MatchEntry.parseEntry(payload, state.getSigner()));
    }

    @Override
    public ReplicatedLog.SummaryCodec createSummaryCodec() {
      return new EntrySummaries(this::applyEntry);
    }

    private void applyEntry(int index, MatchEntry entry) {
      state.applyEntry(index, entry);
      accessBackup.addChange(entry.change());
      entry.peaks().forEach(peaks::applyPeak);
      ingest.onEntryApplied(entry);
      receipts.onChangeApplied(index, entry.change());
      commands.onChangeApplied(entry.change());
      publications.onChangeApplied(index, entry.change());
    }

    @Override
    public void onLeadershipChanged() {
      time.onLeadershipChanged();
      entries.onLeadershipChanged();
      deadlines.onLeadershipChanged();
      ingest.onLeadershipChanged();
      commands.onLeadershipChanged();
      publications.onLeadershipChanged();
    }

    @Override
    public String getStartCommand() {
      return host.getStartCommand();
    }

    @Override
    public void onPeerMessage(int replicaId, WireReader in) {
      switch (PeerMessageKind.readFrom(in)) {
        case COMMAND_REQUEST -> commands.onPeerRequest(replicaId, in);
        case COMMAND_REPLY -> commands.onPeerReply(in);
        case BARRIER_REQUEST -> barrier.onPeerRequest(replicaId, in);
        case BARRIER_REPLY -> barrier.onPeerReply(in);
        case PING -> time.onPing(replicaId, in);
        case PONG -> time.onPong(replicaId, in);
        case CLOCK_SAMPLE -> time.onClockSample(in);
        case DEADLINE_PROPOSAL -> deadlines.onProposal(replicaId, in);
        case DEADLINE_STORED -> deadlines.onProposalStored(in);
        case FROM_PUBLISHER ->
            dispatchPublisherMessage(new Client(replicaId, in.readInt32()), in.readBlob());
        case FROM_EDGE -> dispatchEdgeMessage(new Client(replicaId, in.readInt32()), in.readBlob());
        case TO_CLIENTS -> clients.deliverRelayedMessage(in);
      }
    }
  }
}
