package org.gareplay.server.origin;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.gareplay.media.LayerChunk;
import org.gareplay.protocol.record.Manifest;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.storage.SyncQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One origin replica as a deterministic state machine without sockets, threads or a clock. The
 * driver serialises all calls, passes the server time in microseconds since the epoch, and reads
 * {@link #getNextTimerUs} after each call. Byte arrays are immutable and may be retained.
 *
 * <p>A disk failure is thrown to the driver, which must stop the replica.
 */
public final class Origin {
  private static final Logger logger = LoggerFactory.getLogger(Origin.class);

  private final SyncQueue syncQueue;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final FeedService feed;
  private final CommandService commands;
  private final IngestService ingest;
  private final OriginHost host;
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
            new ReplicaConfig(config.replicaId(), config.replicaCount(), config.startMode()),
            disk,
            syncQueue,
            host,
            random);
    context.setNowUs(nowUs);
    log = new ReplicatedLog(context);
    state = new MatchState(log, new Signer(config.signingKey()));
    Replica replica = new Replica(config, host, context, log, state);
    feed = new FeedService(replica);
    commands = new CommandService(replica, this::hasPublisher);
    ingest = new IngestService(replica, feed, commands);
  }

  /** Handles a message from an authenticated peer. */
  public void onReplicaMessage(long nowUs, int replicaId, byte[] message) {
    handleMessage(nowUs, () -> log.onMessage(replicaId, message, logListener));
  }

  /** Handles a message from an authenticated publisher. */
  public void onPublisherMessage(long nowUs, int connectionId, byte[] bytes) {
    handleMessage(
        nowUs,
        () -> {
          OriginMessage message = OriginMessage.parseMessage(bytes);
          if (message instanceof OriginMessage.Probe probe && log.isLeader()) {
            ingest.onProbe(connectionId, probe);
          } else if (message instanceof OriginMessage.Chunk chunk && log.isLeader()) {
            ingest.onChunk(connectionId, chunk);
          }
        });
  }

  /** Handles a message from an authenticated edge. */
  public void onEdgeMessage(long nowUs, int connectionId, byte[] bytes) {
    handleMessage(
        nowUs,
        () -> {
          OriginMessage message = OriginMessage.parseMessage(bytes);
          if (message instanceof OriginMessage.Subscription subscription) {
            feed.onSubscription(connectionId, subscription);
          } else if (message instanceof OriginMessage.Fetch fetch) {
            feed.onFetch(connectionId, fetch.segment());
          } else if (message instanceof OriginMessage.EdgeMessage edgeMessage) {
            feed.onEdgeMessage(edgeMessage);
          }
        });
  }

  public void onDiskSynced(long nowUs) {
    handleEvent(nowUs, () -> syncQueue.onDiskSynced(nowUs));
  }

  public void onTimer(long nowUs) {
    handleEvent(nowUs, () -> {});
  }

  public long getNextTimerUs() {
    return log.getNextTimerUs();
  }

  /** Executes {@code command} through the leader. {@code callback} must not call this object. */
  public void submitCommand(long nowUs, Command command, Consumer<CommandResult> callback) {
    handleEvent(nowUs, () -> commands.submitCommand(command, callback));
  }

  /**
   * Stores and publishes an operator's clip; each element of {@code segments} is a whole segment.
   */
  public void uploadClip(
      long nowUs,
      String name,
      String title,
      List<LayerChunk> segments,
      Consumer<CommandResult> callback) {
    uploadClip(
        nowUs, new Upload(name, title, Clip.OPERATOR, Clip.State.PUBLISHED, segments), callback);
  }

  public void uploadClip(long nowUs, Upload upload, Consumer<CommandResult> callback) {
    handleEvent(
        nowUs,
        () ->
            commands.submitInOrder(
                upload.createCommands(commands.drawStreamId(), context.getNowMs()).iterator(),
                callback));
  }

  public boolean isLeader() {
    return log.isLeader();
  }

  /**
   * Returns the state that this replica has applied.
   *
   * @throws CommandException while the replica is catching up
   */
  public MatchState getMatch() {
    if (!log.isCaughtUp()) {
      throw new CommandException(
          CommandResult.Status.UNAVAILABLE, "the replica has not caught up with its peers yet");
    }
    return state;
  }

  public OriginStatus getStatus() {
    return new OriginStatus(
        log.getStatus(),
        log.findProblem(),
        state.getTotalSegmentCount(),
        state.getCatalogue().getClipCount(),
        state.getKeyIndex(),
        feed.getSubscriberCount(),
        malformedMessageCount);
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
      commands.advanceCommands();
    } while (log.getNextTimerUs() <= nowUs);
    syncQueue.startPendingSync(nowUs);
  }

  private final class LogListener implements ReplicatedLog.Listener {
    @Override
    public void applyEntry(int index, byte[] payload) {
      Change change = Change.parseChange(payload, state.getSigner());
      state.applyChange(index, change);
      SignedRecord record = change.record();
      Manifest manifest = record != null && record.getBody() instanceof Manifest body ? body : null;
      boolean liveSegment = manifest != null && manifest.deadlineMs() != 0;
      if (!liveSegment) {
        commands.onChangeApplied(change);
      }
      if (record == null) {
        return;
      }
      host.onPublished(record);
      if (manifest == null || liveSegment) {
        feed.pushRecord(record);
      }
      if (liveSegment) {
        ingest.onSegmentSaved(change.requestId(), record);
      }
    }

    @Override
    public void onLeadershipChanged() {
      state.getSigner().clearPendingRotation();
      ingest.onLeadershipChanged();
      commands.onLeadershipChanged();
      feed.onLeadershipChanged();
    }

    @Override
    public void onPeerMessage(int replicaId, WireReader message) {
      commands.onPeerMessage(replicaId, message);
    }
  }
}
