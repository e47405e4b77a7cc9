package org.gareplay.server.replication;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A Raft log of small entries, each of which may refer to a large blob. An entry is applied only
 * when it and its blob are durable on a majority. Call {@link #runDueTasks} after each event.
 */
public final class ReplicatedLog {
  /** The start of the only problems with which a leader still saves video. */
  public static final String COPYING_PROBLEM = "catching up";

  private static final Logger logger = LoggerFactory.getLogger(ReplicatedLog.class);

  /** No video is accepted from this size of the log on. Its indexes then take about 450 MiB. */
  private static final int MAX_ENTRY_COUNT = 5_000_000;

  private static final int MAX_COMMAND_ENTRY_COUNT = 5_020_000;

  /** Saved video is served only while the leader can log the time and release keys. */
  private static final int MAX_MAINTENANCE_ENTRY_COUNT = 5_090_000;

  /** Twice the segments that all publishers can have in flight. */
  public static final int MAX_LOADED_NOTE_COUNT = 1024;

  private static final long WAIT_WARNING_INTERVAL_US = 10_000_000;

  /** Writes or applies the summaries of one block of the {@link CompactedLog}, in order. */
  public interface SummaryCodec {
    /**
     * Returns false, and writes nothing, if a restart must apply the entry itself. The blob of an
     * entry with a summary must never be deleted.
     */
    boolean writeSummary(byte[] payload, WireWriter out);

    /** Has the same effect as {@link Listener#applyEntry}. */
    void applySummary(int index, WireReader in);
  }

  /** The application. It may call the log from these methods. */
  public interface Listener {
    /** Called once for each committed entry, in order, from the first again after a restart. */
    void applyEntry(int index, byte[] payload);

    SummaryCodec createSummaryCodec();

    /** Entries that were proposed before this call and are not applied may or may not commit. */
    void onLeadershipChanged();

    void onPeerMessage(int replicaId, WireReader message);

    /** Returns the shell command that started this replica. */
    String getStartCommand();
  }

  private final ReplicaContext context;
  private final LogStore store;
  private final LeaderProgress progress;
  private final PeerMonitor peers;
  private final RestartRecovery recovery;
  private final ReplicaHealth health;
  private final PendingRestores restores;
  private final StatusExchange statuses;
  private final BlobStore blobs;
  private final BlobCollector collector;
  private final BlobScrubber scrubber;
  private final LogCompactor compactor;
  private final PendingEntries pending;
  private final ReplicaProblems problems;
  private @Nullable RaftDriver raft;
  private int appliedIndex;
  private int exemptEntryCount;
  private int prefetchedIndex;
  private byte @Nullable [] prefetchedFile;
  private boolean stopped;
  private boolean sealed;
  private boolean outdated;
  private long nextWaitWarningUs;

  /** Whether the replica has once had every file that a reachable peer has. */
  private boolean filesCopied;

  /** Whether the replica has once had every file that any peer has. */
  private boolean filesRepaired;

  /** The term in which this replica leads and has applied all earlier entries, or 0. */
  private int leaderTerm;

  public ReplicatedLog(ReplicaContext context) {
    this.context = context;
    store = new LogStore(context);
    progress = new LeaderProgress(context, store);
    peers = new PeerMonitor(context);
    recovery = new RestartRecovery(context, store, peers);
    health = new ReplicaHealth(context, store, peers, progress);
    restores = new PendingRestores(context, peers);
    statuses = new StatusExchange(context, store, peers, recovery, health, restores);
    BlobReferences references = new BlobReferences();
    blobs = new BlobStore(context, peers, references);
    collector = new BlobCollector(context, store, blobs, references);
    scrubber = new BlobScrubber(context, store, blobs, references);
    compactor = new LogCompactor(context, store, blobs);
    pending = new PendingEntries(context, store, recovery.getLogs(), health, blobs);
    problems = new ReplicaProblems(context, store, peers, recovery, pending);
    outdated = DirectoryMarkers.isOutdated(context.getDisk());
    nextWaitWarningUs = context.getNowUs() + WAIT_WARNING_INTERVAL_US;
  }

  public void onMessage(int replicaId, byte[] message, Listener listener) {
    WireReader reader = new WireReader(message);
    PeerMessageType type = PeerMessageType.readFrom(reader);
    if (type == PeerMessageType.STATUS) {
      statuses.onStatus(replicaId, reader);
    } else if (type == PeerMessageType.BLOB_REQUEST && !peers.isForeign(replicaId)) {
      // A file has its own checksum, so even a replica that waits for its peers can serve it.
      blobs.onBlobRequest(replicaId, reader);
    } else if (raft != null && !peers.isForeign(replicaId) && !isRetired()) {
      switch (type) {
        case RAFT -> raft.onMessage(replicaId, reader);
        case BLOB -> blobs.onBlob(replicaId, reader);
        case BLOB_ABSENT -> blobs.onBlobAbsent(replicaId, reader);
        case BLOB_BARRIER_REQUEST -> collector.onRequest(replicaId, reader);
        case BLOB_BARRIER_ANSWER -> collector.onAnswer(reader);
        default -> listener.onPeerMessage(replicaId, reader);
      }
    }
  }

  public void runDueTasks(Listener listener) {
    statuses.sendDueStatus();
    if (outdated) {
      if (raft != null) {
        leaveRaft(listener);
      }
      return;
    }
    if (stopped) {
      sealFinalLog();
      return;
    }
    if (appliedIndex == 0) {
      store
          .getCompactedLog()
          .replayEntries(
              listener::createSummaryCodec,
              index -> appliedIndex = index,
              index -> applyOperation(store.readOperation(index), listener));
    }
    if (recovery.tryJoin() || pending.dropBlockingEntries(raft != null && raft.isLeader())) {
      raft = new RaftDriver(context, store, peers, recovery.getLogs(), health, blobs);
    }
    RaftDriver driver = raft;
    if (driver == null) {
      if (context.getNowUs() >= nextWaitWarningUs) {
        nextWaitWarningUs = context.getNowUs() + WAIT_WARNING_INTERVAL_US;
        logger.warn(
            "Replica {} is {}",
            context.getConfig().replicaId(),
            findProblem(listener.getStartCommand()));
      }
      return;
    }
    do {
      driver.runDueTasks();
      updateLeadership(driver, listener);
      applyEntries(driver.getCommitIndex(), listener);
      // The compacted entries alone may cover the peers' logs, but not this replica's own.
      if (appliedIndex == 0 || driver.hasLearnedCommit()) {
        updateRecovery();
      }
      updateLeadership(driver, listener);
      if (isLeader()) {
        driver.proposeDueExclusion();
      }
    } while (driver.getNextTimerUs() <= context.getNowUs());
    progress.updateProblem(driver.isLeader(), isLeader());
    blobs.continueRepair();
    collector.runDueStep(
        driver.isLeader() && !isLeader() ? -1 : driver.getLeaderId(), appliedIndex, isCaughtUp());
    if (collector.hasLoadedReferences()) {
      scrubber.runDueStep(appliedIndex);
    }
    compactor.runDueStep(appliedIndex, listener::createSummaryCodec);
  }

  /** Leaves Raft for good. The replica keeps exchanging its status, to learn if it may seal. */
  public void stopReplication(Listener listener) {
    stopped = true;
    if (!outdated) {
      statuses.announceStop();
    }
    leaveRaft(listener);
    completeDeletions();
  }

  private void leaveRaft(Listener listener) {
    raft = null;
    leaderTerm = 0;
    listener.onLeadershipChanged();
  }

  /** Ends this directory's part in the match, because it provably lacks committed entries. */
  public void markOutdated() {
    logger.error("Refusing to continue: {}", ReplicaProblems.OUTDATED);
    outdated = true;
    leaderTerm = 0;
    context.getDisk().appendBytes(DirectoryMarkers.OUTDATED_FILE, new byte[] {1});
    context.runAfterSync(() -> {});
  }

  private void sealFinalLog() {
    if (!sealed && recovery.hasFinalLog()) {
      sealed = true;
      store.writeSeal();
    }
  }

  /** Returns whether the stopped replica still waits to hear that a peer has stopped too. */
  public boolean isSealPending() {
    return !sealed && recovery.isCaughtUp() && !peers.getReachablePeerIds().isEmpty();
  }

  private void applyEntries(long commitIndex, Listener listener) {
    store.visitEntries(
        appliedIndex + 1,
        commitIndex,
        entry -> {
          appliedIndex++;
          applyOperation(Operation.fromEntry(entry), listener);
        });
  }

  private void applyOperation(Operation operation, Listener listener) {
    if (operation.blob != null) {
      blobs.onEntryApplied(operation.blob);
    }
    byte[] payload = Objects.requireNonNull(operation.payload);
    try {
      if (payload.length > 0) {
        listener.applyEntry(appliedIndex, payload);
      }
    } catch (MalformedMessageException | IllegalArgumentException e) {
      throw new StorageFormatException(
          "origin log entry " + appliedIndex + " cannot be applied: " + e.getMessage());
    }
  }

  private void updateRecovery() {
    if (!recovery.isCaughtUp()
        && recovery.getLogs().coversPeerLogs(store.getPosition(appliedIndex))) {
      if (!store.isTrusted()) {
        store.setTrusted(true);
      }
      if (appliedIndex > 0) {
        statuses.announceCaughtUp();
      }
    }
    if (recovery.isCaughtUp() && !filesRepaired) {
      filesRepaired = blobs.isRepaired() || context.getConfig().replicaCount() == 1;
      filesCopied |= filesRepaired || !blobs.isFetching();
    }
  }

  private void updateLeadership(RaftDriver driver, Listener listener) {
    boolean ready = driver.isLeader() && store.getPosition(appliedIndex).term() == driver.getTerm();
    int term = ready ? driver.getTerm() : 0;
    if (term != leaderTerm) {
      leaderTerm = term;
      logger.info(
          "Replica {} {} in term {}",
          context.getConfig().replicaId(),
          ready ? "became the leader" : "stopped leading",
          driver.getTerm());
      listener.onLeadershipChanged();
    }
  }

  public long getNextTimerUs() {
    return Math.min(
        statuses.getNextTimerUs(),
        raft == null
            ? Long.MAX_VALUE
            : Math.min(raft.getNextTimerUs(), collector.getNextTimerUs()));
  }

  /** Returns whether this replica leads and has applied every entry of the earlier terms. */
  public boolean isLeader() {
    return leaderTerm != 0;
  }

  /** See {@link LeaderProgress#markConfirmed}. */
  public void markLeadershipConfirmed() {
    progress.markConfirmed();
  }

  public int getTerm() {
    return store.getTerm();
  }

  /** Returns -1 if no leader is known. */
  public int getLeaderId() {
    return raft == null ? -1 : raft.getLeaderId();
  }

  /**
   * Returns whether the replica has applied all that its peers had when it started, and its match
   * is not retired. It may still be copying blobs.
   */
  public boolean isCaughtUp() {
    return recovery.isCaughtUp() && !isRetired() && !outdated;
  }

  private boolean isRetired() {
    return !recovery.listRetiringPeerIds().isEmpty();
  }

  /**
   * Returns whether this replica has seen a majority lose its logs at a time when {@code index}
   * existed. Later entries that they had committed may then be gone without a trace.
   */
  public boolean mayLackEntriesAfter(int index) {
    return index <= recovery.getLogs().getLastIndexAtMajorityLoss();
  }

  public int getReplicaCount() {
    return context.getConfig().replicaCount();
  }

  LogStore getStore() {
    return store;
  }

  public int getAppliedIndex() {
    return appliedIndex;
  }

  /** Returns why this replica cannot help to publish now and what ends that, or null if it can. */
  public @Nullable String findProblem(String startCommand) {
    if (stopped) {
      return "stopping";
    }
    if (outdated) {
      return ReplicaProblems.OUTDATED;
    }
    String waitReason = problems.findWaitReason(raft != null, startCommand);
    if (waitReason != null) {
      return waitReason;
    }
    if (getLeaderId() < 0) {
      return "no leader: a majority of the replicas must be reachable";
    }
    String spaceProblem = findSpaceProblem(true);
    if (spaceProblem != null) {
      return spaceProblem;
    }
    return filesCopied || progress.getProblem() != null ? progress.getProblem() : COPYING_PROBLEM;
  }

  /** Returns the peers that can store a blob now, and this replica unless its disk is full. */
  public Set<Integer> listStoringReplicaIds() {
    return health.listStoringReplicaIds();
  }

  /** Returns why the leader has no space for another entry, or null if it has. */
  public @Nullable String findSpaceProblem(boolean withBlob) {
    return findSpaceProblem(withBlob, MAX_MAINTENANCE_ENTRY_COUNT);
  }

  /** Like {@link #findSpaceProblem(boolean)}, but leaves room for the leader's own entries. */
  public @Nullable String findCommandSpaceProblem(boolean withBlob) {
    return findSpaceProblem(withBlob, MAX_COMMAND_ENTRY_COUNT);
  }

  private @Nullable String findSpaceProblem(boolean withBlob, int maxCountWithoutBlob) {
    int maxCount = withBlob ? MAX_ENTRY_COUNT : maxCountWithoutBlob;
    if (store.getLastIndex() - exemptEntryCount >= maxCount) {
      return "the log has reached its limit of "
          + maxCount
          + " entries; start a new match in new data directories";
    }
    boolean needsSpace = withBlob || context.getDisk().getFreeBytes() < RaftDriver.MIN_FREE_BYTES;
    List<Integer> fullReplicaIds = needsSpace ? health.findFullReplicas() : List.of();
    return fullReplicaIds.isEmpty()
        ? null
        : "disk full on origin replicas "
            + fullReplicaIds
            + ": less than "
            + (ReplicaHealth.RESERVED_BYTES >> 20)
            + " MiB or "
            + ReplicaHealth.RESERVED_INODE_COUNT
            + " inodes free";
  }

  /**
   * Stores the concatenation of {@code parts} on all replicas. Calls {@code proposer} once it is
   * durable here, unless the leadership changes first. Proposers run in the order of the calls.
   */
  public void replicateBlob(long hash, List<byte[]> parts, Consumer<BlobId> proposer) {
    int term = leaderTerm;
    BlobId id = blobs.replicateBlob(hash, parts);
    context.runAfterSync(
        () -> {
          if (leaderTerm == term) {
            proposer.accept(id);
          }
        });
  }

  /** Appends an entry. Only the leader may call this. */
  public void proposeEntry(byte[] payload, @Nullable BlobId blob) {
    Objects.requireNonNull(raft).proposeEntry(payload, blob);
  }

  /**
   * Appends records that are not replicated to the log's file, where they share its syncs. Calls
   * {@code onDurable} after the sync, or never if the disk is full or hung.
   */
  public void writeNotes(List<byte[]> notes, Runnable onDurable) {
    if (context.getDisk().getFreeBytes() >= RaftDriver.VOTE_RESERVED_BYTES
        && !store.isBacklogFull()) {
      notes.forEach(store::writeNote);
      store.runWhenDurable(onDurable);
    }
  }

  /** Returns the last {@link #MAX_LOADED_NOTE_COUNT} notes of earlier runs, oldest first. */
  public List<byte[]> listLoadedNotes() {
    return store.listLoadedNotes();
  }

  /** Exempts the entry that is being applied from the limits. At most every second one may be. */
  public void exemptAppliedEntry() {
    exemptEntryCount++;
  }

  /** Returns a checksum of all entries up to the applied {@code index}. */
  public int getPrefixChecksum(int index) {
    return store.getPrefixChecksum(index);
  }

  public byte[] readPayload(int index) {
    return store.readPayload(index);
  }

  /** Returns the blob of an applied entry, or null while it is being repaired. */
  public @Nullable WireReader readBlob(int index) {
    return prefetchedFile != null && index == prefetchedIndex
        ? BlobFiles.openValidFile(prefetchedFile)
        : blobs.readBlob(getBlobId(index));
  }

  /**
   * Reads an applied entry and its blob in the background, and then calls {@code reader}. Within
   * that call, {@link #readBlob} does not wait for the disk unless the file is new or not intact.
   */
  public void prefetchBlob(int index, Runnable reader) {
    Supplier<Map<Integer, BlobId>> idReader = store.createBlobIdReader(index, index);
    context.runDiskTask(
        () -> Optional.ofNullable(idReader.get().get(index)).map(blobs::readSyncedFile),
        file -> {
          prefetchedIndex = index;
          prefetchedFile = file.orElse(null);
          try {
            reader.run();
          } finally {
            prefetchedFile = null;
          }
        },
        failure -> reader.run());
  }

  /**
   * Returns whether the blob for which {@link #readBlob} returned null is missing or corrupt on
   * every replica. A file that cannot be read now is only unavailable.
   */
  public boolean isBlobLost(int index) {
    return blobs.isLostEverywhere(getBlobId(index));
  }

  /** Deletes the blob of an applied entry. Only a few files are unlinked in each event. */
  public void deleteBlob(int index) {
    collector.deleteBlob(getBlobId(index));
  }

  /** Unlinks all files of {@link #deleteBlob} now. */
  public void completeDeletions() {
    collector.runDeletions(Integer.MAX_VALUE);
  }

  private BlobId getBlobId(int index) {
    return Objects.requireNonNull(store.readOperation(index).blob);
  }

  /** Names the committed data set. Replicas of different data sets ignore each other. */
  public void setDataSetId(long dataSetId) {
    store.setDataSetId(dataSetId);
  }

  /** Returns the id of a restore, here or on a peer, that no applied entry records, or 0. */
  public long findPendingRestoreId() {
    return restores.findPendingRestoreId();
  }

  /** Keeps every leader from recording this replica's restore while {@code condition} holds. */
  public void deferOwnRestore(BooleanSupplier condition) {
    restores.deferOwnRestore(condition);
  }

  /** Like {@link #findPendingRestoreId}, but returns 0 while that restore is deferred. */
  public long findRecordableRestoreId() {
    return restores.findRecordableRestoreId();
  }

  /** Unlike {@link #findPendingRestoreId}, this needs no status of the restored replica. */
  public boolean hasAppliedRestores() {
    return findPendingRestoreId() == 0 && !restores.isPendingRestore(store.getState().restoreId());
  }

  public void markRestoreApplied(long restoreId) {
    restores.markRestoreApplied(restoreId);
  }

  public void sendPeerMessage(int replicaId, Consumer<WireWriter> messageWriter) {
    context.sendToReplica(replicaId, createPeerMessage(messageWriter));
  }

  /** Sends a small peer message that does not wait behind blobs. */
  public void sendControlMessage(int replicaId, Consumer<WireWriter> messageWriter) {
    context.sendControlToReplica(replicaId, createPeerMessage(messageWriter));
  }

  public void broadcastControlMessage(Consumer<WireWriter> messageWriter) {
    context.getConfig().getPeerIds().forEach(id -> sendControlMessage(id, messageWriter));
  }

  private static byte[] createPeerMessage(Consumer<WireWriter> messageWriter) {
    WireWriter writer = PeerMessageType.APPLICATION.startMessage();
    messageWriter.accept(writer);
    return writer.toByteArray();
  }

  /** Returns the disk space for blobs that this replica commits as the leader. */
  public long getMajorityFreeBytes() {
    return health.getMajorityFreeBytes();
  }

  public ReplicaStatus getStatus() {
    return new ReplicaStatus(
        context.getConfig().replicaId(),
        getRole(),
        getLeaderId(),
        store.getTerm(),
        appliedIndex,
        peers.getReachablePeerIds(),
        blobs.getMissingCount(),
        compactor.getUncheckedCount(),
        context.getDisk().getFreeBytes(),
        context.getDisk().getFreeInodeCount(),
        blobs.getForecast().estimateSecondsUntilFull(),
        context.getSyncDurationUs());
  }

  private ReplicaStatus.Role getRole() {
    if (raft == null) {
      return ReplicaStatus.Role.WAITING_FOR_PEERS;
    }
    if (isLeader()) {
      return ReplicaStatus.Role.LEADER;
    }
    return filesRepaired ? ReplicaStatus.Role.FOLLOWER : ReplicaStatus.Role.CATCHING_UP;
  }
}
