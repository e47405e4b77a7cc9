package org.gareplay.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.gareplay.protocol.access.TicketRegistry;
import org.gareplay.protocol.record.GenerationCutter;
import org.gareplay.protocol.record.Sha256;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.message.CaptureContext;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.Origin;
import org.gareplay.server.origin.OriginStatus;
import org.gareplay.server.origin.entry.Account;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaStatus;
import org.gareplay.server.storage.StorageFormatException;
import org.gareplay.server.transport.Connection;
import org.gareplay.server.transport.MessageClient;
import org.gareplay.server.transport.MessageHandler;
import org.gareplay.server.transport.MessageServer;
import org.gareplay.server.transport.NodeRunner;
import org.gareplay.server.transport.Role;
import org.gareplay.server.transport.VenueFile;
import org.jspecify.annotations.Nullable;

/** An {@link Origin} on real sockets and files. Thread-safe. */
public final class OriginReplica implements AutoCloseable {
  /** Exceeds the origin's own timeouts; it matters only if the replica's thread hangs. */
  private static final long CALL_TIMEOUT_SECONDS = 120;

  /** How long a stopping replica waits for a peer that the operator stops at the same time. */
  private static final long SEAL_TIMEOUT_MS = 500;

  /** A leader pings ten times a second, and waits 1 s for a witness of the time. */
  private static final long CLOCK_TIMEOUT_MS = 2000;

  private static final long POLL_INTERVAL_MS = 10;

  private final OriginOptions options;
  private final NodeRunner runner;
  private final Set<CompletableFuture<?>> pendingCalls = ConcurrentHashMap.newKeySet();
  private final Origin origin;
  private final Map<Integer, MessageClient> dataLinks = new ConcurrentHashMap<>();

  /** Votes and heartbeats have connections of their own, so that queued video cannot delay them. */
  private final Map<Integer, MessageClient> controlLinks = new ConcurrentHashMap<>();

  /** The operator whose request the current thread serves. */
  @SuppressWarnings("ThreadLocalUsage") // Tests and the demo run several replicas in one process.
  private final ThreadLocal<@Nullable Actor> currentActor = new ThreadLocal<>();

  private volatile @Nullable MessageServer server;
  private volatile boolean clockRunning;

  private OriginReplica(OriginOptions options, NodeRunner runner) throws IOException {
    this.options = options;
    this.runner = runner;
    var unused = runner.getTermination().whenComplete((result, failure) -> failPendingCalls());
    OriginConfig config =
        new OriginConfig(
            options.replicaId(),
            options.venue().origins().size(),
            options.keys().readSigningKey(),
            options.playoutDelayMs(),
            GenerationCutter.LIVE_TARGET_BYTES,
            options.startMode(),
            new SecureRandom().nextLong());
    origin =
        new Origin(config, new Host(), runner.getDisk(), options.hooks().clockUs().getAsLong());
  }

  /** Loads the data directory and starts to listen. Does not wait for the peers. */
  public static OriginReplica start(OriginOptions options) throws IOException {
    NodeRunner runner =
        new NodeRunner(
            "origin-" + options.replicaId(), options.dataDirectory(), options.hooks().clockUs());
    try {
      OriginReplica replica = new OriginReplica(options, runner);
      replica.openConnections();
      runner.startTimer(replica.origin::getNextTimerUs, replica.origin::onTimer);
      return replica;
    } catch (IOException | RuntimeException e) {
      runner.close();
      throw e;
    }
  }

  private void openConnections() throws IOException {
    List<VenueFile.Node> nodes = options.venue().origins();
    server =
        MessageServer.listenForPeers(
            runner.getLoop(),
            nodes.get(options.replicaId()).getMessageAddress(),
            options.keys(),
            EnumSet.of(Role.REPLICA, Role.PUBLISHER, Role.EDGE),
            new MessageHandler() {
              @Override
              public void onMessage(Connection connection, byte[] message) {
                runner.runEvent(nowUs -> dispatchMessage(nowUs, connection, message));
              }

              @Override
              public void onProgress(Connection connection) {
                if (connection.getRole() == Role.PUBLISHER) {
                  onMessage(connection, new OriginMessage.ChunkProgress().toBytes());
                }
              }
            });
    for (int id = 0; id < nodes.size(); id++) {
      if (id != options.replicaId()) {
        dataLinks.put(id, connectToPeer(nodes.get(id)));
        controlLinks.put(id, connectToPeer(nodes.get(id)));
      }
    }
  }

  private MessageClient connectToPeer(VenueFile.Node node) throws IOException {
    return MessageClient.connect(
        runner.getLoop(), node.getMessageAddress(), options.keys(), Role.REPLICA, message -> {});
  }

  private void dispatchMessage(long nowUs, Connection connection, byte[] message) {
    if (connection.getRole() == Role.PUBLISHER) {
      origin.onPublisherMessage(nowUs, connection.getId(), message);
    } else if (connection.getRole() == Role.EDGE) {
      origin.onEdgeMessage(nowUs, connection.getId(), message);
    } else if (message.length > 0 && !options.hooks().peerLinksCut().getAsBoolean()) {
      origin.onReplicaMessage(nowUs, message[0], Arrays.copyOfRange(message, 1, message.length));
    }
  }

  /** Does not block. */
  public TicketRegistry getTickets() {
    return origin.getTickets();
  }

  /** Does not block. */
  public @Nullable Account findAccount(Sha256 tokenHash) {
    return origin.getAccounts().findAccount(tokenHash);
  }

  /** Attributes the current thread's next commands to {@code actor}, or to nobody if it is null. */
  public void setCurrentActor(@Nullable Actor actor) {
    currentActor.set(actor);
  }

  public OriginOptions getOptions() {
    return options;
  }

  /** The future completes on the event loop, so dependent actions must not block. */
  public CompletableFuture<CommandResult> submitCommand(Command command) {
    Actor actor = currentActor.get();
    return callOrigin(
        (nowUs, result) -> origin.submitCommand(nowUs, command, actor, result::complete));
  }

  public CompletableFuture<CommandResult> uploadClip(Upload upload) {
    return callOrigin((nowUs, result) -> origin.uploadClip(nowUs, upload, result::complete));
  }

  /** Blocks; returns the time on which all current replicas agree. */
  public long getMatchTimeMs() {
    awaitClock();
    return NodeRunner.<Long>awaitResult(
        callOrigin((nowUs, result) -> result.complete(origin.getMatchTimeMs())));
  }

  /** Blocks; see {@link Origin#getWallTimeMs}. */
  public long getWallTimeMs() {
    awaitClock();
    return NodeRunner.<Long>awaitResult(
        callOrigin((nowUs, result) -> result.complete(origin.getWallTimeMs(nowUs))));
  }

  /** A restarted follower can be current before the leader's first ping has started its clock. */
  private void awaitClock() {
    long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(CLOCK_TIMEOUT_MS);
    while (!clockRunning) {
      if (NodeRunner.<Boolean>awaitResult(
          callOrigin((nowUs, result) -> result.complete(origin.isClockRunning())))) {
        clockRunning = true;
      } else if (System.nanoTime() - deadlineNs > 0) {
        throw new CommandException(
            CommandResult.Status.UNAVAILABLE, "the replica has not measured the match time yet");
      } else {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
      }
    }
  }

  /** Blocks; see {@link Origin#findCaptureContext}. */
  public CaptureContext findCaptureContext(String stream, long maxAgeMs) {
    return NodeRunner.<CaptureContext>awaitResult(
        callOrigin(
            (nowUs, result) -> result.complete(origin.findCaptureContext(stream, maxAgeMs))));
  }

  /** Blocks; returns an unused stream id for {@link Upload#createCommands}. */
  public int drawStreamId() {
    return queryMatch(match -> origin.drawStreamId());
  }

  /**
   * Blocks until {@code command} has taken effect, and returns the result's message.
   *
   * @throws CommandException if it failed
   */
  public String executeCommand(Command command) {
    return awaitSuccess(command).message();
  }

  /** Like {@link #executeCommand}, but returns the whole result. */
  public CommandResult awaitSuccess(Command command) {
    CommandResult result = NodeRunner.awaitResult(submitCommand(command));
    result.requireOk();
    return result;
  }

  /**
   * Blocks until {@link #queryMatch} sees every change that was committed before this call.
   *
   * @throws CommandException if the replica cannot prove that in time
   */
  public void awaitCurrent() {
    NodeRunner.<CommandResult>awaitResult(
            callOrigin((nowUs, result) -> origin.awaitCurrent(nowUs, result::complete)))
        .requireOk();
  }

  /** Blocks; see {@link Origin#listStoringReplicaIds}. */
  public Set<Integer> listStoringReplicaIds() {
    return NodeRunner.<Set<Integer>>awaitResult(
        callOrigin((nowUs, result) -> result.complete(origin.listStoringReplicaIds())));
  }

  /** Blocks; see {@link Origin#isLagging}. */
  public boolean isLagging() {
    return NodeRunner.<Boolean>awaitResult(
        callOrigin((nowUs, result) -> result.complete(origin.isLagging())));
  }

  /**
   * Runs {@code query} on the event loop and waits for it. Its result must be immutable. The state
   * is only as recent as the last {@link #awaitCurrent}.
   *
   * @throws CommandException while the replica is catching up
   */
  public <T> T queryMatch(Function<MatchState, T> query) {
    return queryAfterPrefetch((match, reader) -> reader.run(), query);
  }

  /**
   * Like {@link #queryMatch}, for a query that reads a file. {@code prefetcher} reads that in the
   * background, as {@link MatchState#prefetchSegment} does, so the loop does not wait for the disk.
   */
  public <T> T queryAfterPrefetch(
      BiConsumer<MatchState, Runnable> prefetcher, Function<MatchState, T> query) {
    return NodeRunner.awaitResult(
        callOrigin(
            (nowUs, result) -> {
              Runnable reader =
                  () -> runQuery(result, () -> result.complete(query.apply(origin.getMatch())));
              runQuery(result, () -> prefetcher.accept(origin.getMatch(), reader));
            }));
  }

  /** Passes an exception to {@code result}. Only a failure of the disk also stops the replica. */
  private static void runQuery(CompletableFuture<?> result, Runnable query) {
    try {
      query.run();
    } catch (UncheckedIOException | StorageFormatException e) {
      result.completeExceptionally(e);
      throw e;
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  /** Blocks; must not be called from a hook. */
  public OriginStatus getStatus() {
    return NodeRunner.awaitResult(
        callOrigin((nowUs, result) -> result.complete(origin.getStatus())));
  }

  /** Blocks; must not be called from a hook. */
  public boolean isLeader() {
    return getStatus().replica().role() == ReplicaStatus.Role.LEADER;
  }

  /** Blocks until {@link #close}, or throws the failure that stopped the replica. */
  public void awaitTermination() {
    NodeRunner.awaitResult(runner.getTermination());
  }

  private <T> CompletableFuture<T> callOrigin(BiConsumer<Long, CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCalls.add(result);
    @SuppressWarnings("CollectionUndefinedEquality") // Futures are compared by identity.
    var unused = result.whenComplete((value, failure) -> pendingCalls.remove(result));
    if (runner.getTermination().isDone()) {
      failPendingCalls();
    } else {
      runner.submitRequest(nowUs -> call.accept(nowUs, result));
    }
    return result.orTimeout(CALL_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void failPendingCalls() {
    for (CompletableFuture<?> call : pendingCalls) {
      call.completeExceptionally(
          new CommandException(CommandResult.Status.UNAVAILABLE, "the replica has stopped"));
    }
  }

  @Override
  public void close() {
    try {
      stopReplication();
    } catch (ExecutionException | TimeoutException ignored) {
      // The replica has failed or is closed already. Its log stays unsealed.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      runner.close();
    }
  }

  private void stopReplication() throws ExecutionException, InterruptedException, TimeoutException {
    runner.submitEvent(origin::stopReplication);
    for (long waitedMs = 0; waitedMs < SEAL_TIMEOUT_MS; waitedMs += POLL_INTERVAL_MS) {
      CompletableFuture<Boolean> pending =
          callOrigin((nowUs, result) -> result.complete(origin.isSealPending()));
      if (!pending.get(SEAL_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
        return;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
  }

  private final class Host implements OriginHost {
    @Override
    public byte[] drawSecret() {
      byte[] secret = new byte[32];
      new SecureRandom().nextBytes(secret);
      return secret;
    }

    @Override
    public void sendToReplica(int replicaId, byte[] message) {
      sendToPeer(dataLinks.get(replicaId), message);
    }

    @Override
    public void sendControlToReplica(int replicaId, byte[] message) {
      sendToPeer(controlLinks.get(replicaId), message);
    }

    @Override
    public boolean hasQueuedData(int replicaId) {
      MessageClient peer = dataLinks.get(replicaId);
      return peer != null && peer.hasQueuedData();
    }

    @Override
    public boolean isConnectionRefused(int replicaId) {
      MessageClient peer = controlLinks.get(replicaId);
      return peer != null && peer.isRefused();
    }

    @Override
    public String getStartCommand() {
      return options.startCommand();
    }

    private void sendToPeer(@Nullable MessageClient peer, byte[] message) {
      if (peer != null && peer.isConnected() && !options.hooks().peerLinksCut().getAsBoolean()) {
        peer.sendMessage(
            new WireWriter(1 + message.length)
                .writeInt8(options.replicaId())
                .writeBytes(message)
                .toByteArray());
      }
    }

    @Override
    public void sendToClient(int connectionId, byte[] message) {
      MessageServer listener = server;
      if (listener != null) {
        listener.sendMessage(connectionId, message);
      }
    }

    @Override
    public void requestDiskSync() {
      runner.requestSync(options.hooks().minSyncUs().getAsLong(), origin::onDiskSynced);
    }

    @Override
    public void runDiskTask(Runnable task, Runnable callback) {
      runner.submitRead(task, nowUs -> origin.onDiskTaskDone(nowUs, callback));
    }

    @Override
    public long getWallClockOffsetUs() {
      return options.hooks().wallClockOffsetUs().getAsLong();
    }

    @Override
    public void onPublished(SignedRecord record) {
      options.hooks().publicationListener().accept(record);
    }
  }
}
