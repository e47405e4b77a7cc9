package org.gareplay.server.replication;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;

/**
 * Drives one MicroRaft node, and filters its messages to add five guarantees:
 *
 * <ul>
 *   <li>No vote, acknowledgement or commit index leaves before the writes behind it are durable.
 *   <li>An uncommitted entry enters the log only after its blob is durable.
 *   <li>A replica that lost data supports no candidate that may lack that data.
 *   <li>A leader whose log contradicts a committed entry stops the replica, and replaces nothing.
 *   <li>A leader sends no entries to an {@linkplain Exclusions excluded} replica.
 * </ul>
 *
 * <p>MicroRaft holds only the latest entries. Its snapshots are empty: a follower that would get
 * one gets the earlier entries from the log's file instead.
 */
final class RaftDriver implements Transport, StateMachine {
  /** Below this free space the log accepts only the entries that let other replicas continue. */
  static final long MIN_FREE_BYTES = 4 << 20;

  /** Below this free space the log accepts no entries, so that votes can still be written. */
  static final long VOTE_RESERVED_BYTES = 64 << 10;

  private static final long HEARTBEAT_INTERVAL_MS = 100;
  private static final long LEADER_TIMEOUT_MS = 500;
  private static final long ELECTION_TIMEOUT_MS = 150;

  private final ReplicaContext context;
  private final LogStore store;
  private final PeerMonitor peers;
  private final PeerLogs peerLogs;
  private final ReplicaHealth health;
  private final BlobStore blobs;
  private final RaftScheduler scheduler;
  private final RaftNodeImpl node;

  /** MicroRaft starts with the entries after this committed one. */
  private final long restoredIndex;

  /**
   * This replica starts no election before this time. Replicas that start together would otherwise
   * split their first vote, and a voter would depose the candidate that it has just elected.
   */
  private long earliestElectionUs;

  /**
   * Whether this replica has granted a pre-vote to a lower id since its own request. Two requests
   * that cross are both granted, and their candidates would split the vote.
   */
  private boolean preVoteAbandoned;

  private long sentCommitIndex;
  private boolean proposalRefused;

  /** Up to this index, the entries of the latest request are committed and need no blob yet. */
  private long leaderCommitIndex;

  /** The leader's latest request, while the blob of its first new entry is not durable. */
  private @Nullable AppendEntriesRequest blockedRequest;

  /** The end of the request that is being handled, which is all that its answer may confirm. */
  private long requestEndIndex;

  /** A failure inside a callback, which MicroRaft would only log. */
  private @Nullable RuntimeException failure;

  @SuppressWarnings("FutureReturnValueIgnored") // runDueTasks checks the node's status instead.
  RaftDriver(
      ReplicaContext context,
      LogStore store,
      PeerMonitor peers,
      PeerLogs peerLogs,
      ReplicaHealth health,
      BlobStore blobs) {
    this.context = context;
    this.store = store;
    this.peers = peers;
    this.peerLogs = peerLogs;
    this.health = health;
    this.blobs = blobs;
    scheduler = new RaftScheduler(context);
    earliestElectionUs =
        context.getNowUs() + context.getConfig().replicaId() * ELECTION_TIMEOUT_MS * 1000;
    int blockEntryCount = context.getConfig().blockEntryCount();
    restoredIndex = Math.max(0, store.getCommitIndex() - 1) / blockEntryCount * blockEntryCount;
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(RaftCodec.GROUP_ID)
                .setRestoredState(restoreState(context.getConfig(), store, restoredIndex))
                .setConfig(
                    createConfig(
                        (int) Math.max(blockEntryCount, store.getLastIndex() - restoredIndex)))
                .setExecutor(scheduler)
                .setClock(scheduler.getClock())
                .setRandom(new Random(context.getRandom().nextLong()))
                .setStore(store)
                .setTransport(this)
                .setStateMachine(this)
                .build();
    node.start();
  }

  /** {@code snapshotInterval} also sets how many entries MicroRaft can hold. */
  private static RaftConfig createConfig(int snapshotInterval) {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(HEARTBEAT_INTERVAL_MS * RaftScheduler.CLOCK_RATE / 1000)
        .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT_MS * RaftScheduler.CLOCK_RATE / 1000)
        .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_MS * RaftScheduler.CLOCK_RATE)
        .setAppendEntriesRequestBatchSize(RaftCodec.MAX_BATCH_SIZE)
        .setCommitCountToTakeSnapshot(snapshotInterval)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE)
        .build();
  }

  private static RestoredRaftState restoreState(
      ReplicaConfig config, LogStore store, long restoredIndex) {
    List<RaftEndpoint> members =
        IntStream.range(0, config.replicaCount())
            .<RaftEndpoint>mapToObj(ReplicaEndpoint::new)
            .toList();
    int votedReplicaId = store.getVotedReplicaId();
    RaftGroupMembersView membersView =
        RaftCodec.MODELS
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(members)
            .setVotingMembers(members)
            .build();
    return new RestoredRaftState(
        RaftCodec.MODELS
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(members.get(config.replicaId()))
            .setVoting(true)
            .build(),
        membersView,
        RaftCodec.MODELS
            .createRaftTermPersistentStateBuilder()
            .setTerm(store.getTerm())
            .setVotedFor(votedReplicaId < 0 ? null : new ReplicaEndpoint(votedReplicaId))
            .build(),
        restoredIndex == 0
            ? null
            : RaftCodec.MODELS
                .createSnapshotEntryBuilder()
                .setIndex(restoredIndex)
                .setTerm(store.getPosition(restoredIndex).term())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(membersView)
                .build(),
        store.readEntries(restoredIndex + 1, store.getLastIndex()));
  }

  /** Returns whether a leader has advanced the commit index since this node started. */
  boolean hasLearnedCommit() {
    return getCommitIndex() > restoredIndex;
  }

  int getTerm() {
    return node.getTerm().getTerm();
  }

  /** Returns -1 if no leader is known. */
  int getLeaderId() {
    return ReplicaEndpoint.getReplicaId(node.getLeaderEndpoint());
  }

  boolean isLeader() {
    return getLeaderId() == context.getConfig().replicaId();
  }

  /** Returns the last index that is durable on a majority. MicroRaft counts our copy too early. */
  long getCommitIndex() {
    return Math.min(node.state().commitIndex(), store.getDurableIndex());
  }

  void proposeEntry(byte[] payload, @Nullable BlobId blob) {
    replicateOperation(new Operation(store.getCommitIndex(), blob, payload));
  }

  /**
   * Callers rely on an entry being applied unless the leadership ends. MicroRaft refuses one while
   * {@link RaftConfig#getMaxPendingLogEntryCount} are uncommitted, or its log is full, so each
   * failure within the term must end it too.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles every failure.
  private void replicateOperation(Operation operation) {
    int term = getTerm();
    node.replicate(operation)
        .whenComplete((result, error) -> proposalRefused |= error != null && term == getTerm());
  }

  /** Excludes a lost replica, or includes one that has returned. Only the leader may call this. */
  void proposeDueExclusion() {
    Integer excludedId = store.findSettledExcludedId();
    int lostId = health.findLostId();
    if (excludedId == null || context.getDisk().getFreeBytes() < VOTE_RESERVED_BYTES) {
      return;
    }
    if (excludedId == Exclusions.NONE
        ? lostId != Exclusions.NONE
        : excludedId == context.getConfig().replicaId() || peers.hasReturned(excludedId)) {
      int nextId = excludedId == Exclusions.NONE ? lostId : Exclusions.NONE;
      replicateOperation(new Operation(store.getCommitIndex(), null, nextId, new byte[0]));
    }
  }

  long getNextTimerUs() {
    return scheduler.getNextTimerUs();
  }

  void runDueTasks() {
    if (blockedRequest != null && blockedRequest.getTerm() < getTerm()) {
      blockedRequest = null;
    }
    if (blockedRequest != null && countAcceptableEntries(blockedRequest) > 0) {
      onAppendRequest(blockedRequest);
    }
    if (isLeader() && health.shouldAvoidLeadership()) {
      node.toFollower(getTerm());
    }
    scheduler.runDueTasks();
    if (proposalRefused && isLeader()) {
      node.toFollower(getTerm());
    }
    proposalRefused = false;
    if (getLeaderId() >= 0) {
      scheduler.resetElectionBackoff();
      // The election is over.
      earliestElectionUs = Math.min(earliestElectionUs, context.getNowUs());
    }
    store.advanceCommitIndex(getCommitIndex());
    if (isLeader() && getCommitIndex() > sentCommitIndex) {
      // The local fsync finished last, after MicroRaft had already announced the commit.
      sentCommitIndex = getCommitIndex();
      node.broadcastAppendEntriesRequest();
    }
    if (failure != null) {
      throw failure;
    }
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      throw new UncheckedIOException(
          new IOException("the replica stopped because it cannot write its log"));
    }
  }

  void onMessage(int replicaId, WireReader reader) {
    long senderLastIndex = RaftCodec.readIndex(reader);
    long senderCommitIndex = RaftCodec.readIndex(reader);
    RaftMessage message = RaftCodec.readMessage(reader, new ReplicaEndpoint(replicaId));
    if (message instanceof AppendEntriesRequest request) {
      if (!store.acceptRestoreId(reader.readInt64())) {
        return;
      }
      checkLeaderLog(request, reader.readInt32());
      leaderCommitIndex = senderCommitIndex;
      onAppendRequest(request);
    } else if (message instanceof AppendEntriesFailureResponse response) {
      node.handle(rewindFollower(response, senderLastIndex));
    } else if (message instanceof PreVoteResponse && message.getTerm() > getTerm() + 1) {
      // MicroRaft ignores this term, and peers that support only this log never campaign to show
      // it.
      node.toFollower(message.getTerm());
    } else if (isSupportable(message)
        && !(message instanceof PreVoteResponse && preVoteAbandoned)) {
      node.handle(message);
    }
  }

  /**
   * Throws if the leader's history is not this replica's. That needs a majority that lost data, and
   * such a majority may also reuse a term, which only {@code previousChecksum} reveals.
   */
  private void checkLeaderLog(AppendEntriesRequest request, int previousChecksum) {
    if (request.getTerm() < getTerm()) {
      return;
    }
    long previousIndex = request.getPreviousLogIndex();
    // Every log shares the empty prefix.
    if (previousIndex > 0 && previousIndex <= store.getLastIndex()) {
      boolean sameTerm = store.getPosition(previousIndex).term() == request.getPreviousLogTerm();
      if (sameTerm
          ? store.getPrefixChecksum(previousIndex) != previousChecksum
          : previousIndex <= store.getCommitIndex()) {
        throw createDivergenceError(request, previousIndex);
      }
    }
    for (LogEntry entry : request.getLogEntries()) {
      if (entry.getIndex() <= store.getCommitIndex()
          && store.getPosition(entry.getIndex()).term() != entry.getTerm()) {
        throw createDivergenceError(request, entry.getIndex());
      }
    }
  }

  private static StorageFormatException createDivergenceError(RaftMessage request, long index) {
    return new StorageFormatException(
        ("the log of leader %s contradicts this replica's at index %d, because other replicas ran"
                + " on old disks; this data directory may hold the only copy of"
                + " acknowledged data, so keep it and restart on an empty one")
            .formatted(request.getSender().getId(), index));
  }

  /** Returns false for the request of a candidate that may lack entries that this replica lost. */
  private boolean isSupportable(RaftMessage message) {
    if (message instanceof PreVoteRequest request) {
      return peerLogs.coversPeerLogs(
          new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
    }
    return !(message instanceof VoteRequest request)
        || peerLogs.coversPeerLogs(
            new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
  }

  private void onAppendRequest(AppendEntriesRequest request) {
    int count = countAcceptableEntries(request);
    boolean blocked = count == 0 && !request.getLogEntries().isEmpty();
    if (!request.getLogEntries().isEmpty()) {
      blockedRequest = blocked ? request : null;
    }
    // Without its sequence number a request is a heartbeat: the leader keeps waiting for the
    // answer.
    node.handle(
        RaftCodec.copyRequest(request)
            .setLogEntries(request.getLogEntries().subList(0, count))
            .setFlowControlSequenceNumber(blocked ? 0 : request.getFlowControlSequenceNumber())
            .build());
    requestEndIndex = request.getPreviousLogIndex() + count;
    scheduler.runDueTasks();
  }

  /** A follower uses its reserved space only if the leader cannot commit with the other one. */
  private int countAcceptableEntries(AppendEntriesRequest request) {
    if (request.getLogEntries().isEmpty()) {
      return 0;
    }
    boolean required =
        !peers.isHeardWith(
            ReplicaEndpoint.getReplicaId(request.getSender()), PeerStatus.Flag.THIRD_ACCEPTS_BLOBS);
    long spareBytes =
        context.getDisk().getFreeBytes() - (required ? VOTE_RESERVED_BYTES : MIN_FREE_BYTES);
    int count = 0;
    for (LogEntry entry : request.getLogEntries()) {
      if (!store.containsEntry(entry)) {
        BlobId blob = Operation.fromEntry(entry).blob;
        spareBytes -= LogReader.MAX_RECORD_BYTES;
        if (spareBytes < 0
            || (blob != null
                && entry.getIndex() > leaderCommitIndex
                && !blobs.ensureDurable(blob, required))) {
          break;
        }
      }
      count++;
    }
    return count;
  }

  /**
   * MicroRaft steps back one entry per round trip, and never behind an acknowledged entry. This
   * jumps to the end of the follower's log, also if the follower has lost acknowledged entries.
   */
  private RaftMessage rewindFollower(
      AppendEntriesFailureResponse response, long followerLastIndex) {
    if (!isLeader() || response.getTerm() != getTerm()) {
      return response;
    }
    FollowerState follower = node.state().leaderState().getFollowerState(response.getSender());
    if (response.getExpectedNextIndex() != follower.nextIndex()) {
      return response;
    }
    long nextIndex = Math.min(follower.nextIndex() - 1, followerLastIndex + 1);
    if (nextIndex <= follower.matchIndex()) {
      follower.matchIndex(0);
    }
    follower.nextIndex(nextIndex + 1);
    return RaftCodec.createAppendFailure(
        response.getSender(),
        response.getTerm(),
        nextIndex + 1,
        response.getFlowControlSequenceNumber());
  }

  @Override
  public void send(RaftEndpoint target, RaftMessage message) {
    if (message instanceof InstallSnapshotRequest request) {
      sendStoredEntries(target, request);
      return;
    }
    if (message instanceof AppendEntriesRequest request) {
      if (ReplicaEndpoint.getReplicaId(target) == store.findBlockedId()) {
        return;
      }
      // The followers may sync an entry while the leader does.
      sentCommitIndex = getCommitIndex();
      sendNow(target, RaftCodec.copyRequest(request).setCommitIndex(sentCommitIndex).build());
      if (!request.getLogEntries().isEmpty()) {
        sendNow(target, RaftCodec.createHeartbeat(request.getSender(), request.getTerm()));
      }
      return;
    }
    if (!isSupportable(message) || (message instanceof PreVoteRequest && !mayStartElection())) {
      return;
    }
    if (message instanceof PreVoteRequest) {
      preVoteAbandoned = false;
    } else if (message instanceof PreVoteResponse response && response.isGranted()) {
      preVoteAbandoned |= ReplicaEndpoint.getReplicaId(target) < context.getConfig().replicaId();
    } else if (message instanceof VoteResponse response && response.isGranted()) {
      earliestElectionUs =
          context.getNowUs() + ELECTION_TIMEOUT_MS * 1000 + scheduler.getVoteDurationUs();
    }
    if (message instanceof AppendEntriesSuccessResponse && !store.isDurable()) {
      // Acknowledges nothing, but keeps a slow disk from looking like a lost connection.
      sendNow(target, RaftCodec.createAppendSuccess(message.getSender(), message.getTerm(), 0, 0));
    }
    RaftMessage limited = limitAcknowledgement(message);
    store.runWhenDurable(() -> sendNow(target, limited));
  }

  /** Sends what MicroRaft would send in place of {@code snapshot} if it still had the entries. */
  private void sendStoredEntries(RaftEndpoint target, InstallSnapshotRequest snapshot) {
    if (ReplicaEndpoint.getReplicaId(target) == store.findBlockedId()) {
      return;
    }
    FollowerState follower = node.state().leaderState().getFollowerState(target);
    long previousIndex = follower.nextIndex() - 1;
    boolean probing = previousIndex > 0 && follower.matchIndex() == 0;
    // MicroRaft counts its own copy of a later entry only once it has sent that itself.
    long lastIndex =
        probing
            ? previousIndex
            : Math.min(snapshot.getSnapshotIndex(), previousIndex + RaftCodec.MAX_BATCH_SIZE);
    try {
      send(
          target,
          RaftCodec.copyRequest(RaftCodec.createHeartbeat(snapshot.getSender(), snapshot.getTerm()))
              .setPreviousLogTerm(store.getPosition(previousIndex).term())
              .setPreviousLogIndex(previousIndex)
              .setFlowControlSequenceNumber(snapshot.getFlowControlSequenceNumber())
              .setLogEntries(store.readEntries(previousIndex + 1, lastIndex))
              .build());
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  /**
   * MicroRaft answers a request that starts below its commit index with that index, unchecked.
   * After a fork, the leader has other entries there, or none.
   */
  private RaftMessage limitAcknowledgement(RaftMessage message) {
    return message instanceof AppendEntriesSuccessResponse response
        ? RaftCodec.createAppendSuccess(
            response.getSender(),
            response.getTerm(),
            Math.min(response.getLastLogIndex(), requestEndIndex),
            response.getFlowControlSequenceNumber())
        : message;
  }

  private boolean mayStartElection() {
    return context.getNowUs() >= earliestElectionUs && !health.shouldAvoidLeadership();
  }

  private void sendNow(RaftEndpoint target, RaftMessage message) {
    try {
      int replicaId = ReplicaEndpoint.getReplicaId(target);
      if (message instanceof AppendEntriesRequest request && !request.getLogEntries().isEmpty()) {
        // Entries stay behind their blobs, which the follower would otherwise request again.
        context
            .getDataChannel(replicaId)
            .sendUnlessQueued(
                new LogPosition(request.getTerm(), request.getPreviousLogIndex()),
                () -> encodeMessage(message));
      } else {
        context.sendControlToReplica(replicaId, encodeMessage(message));
      }
    } catch (RuntimeException e) {
      failure = e;
    }
  }

  private byte[] encodeMessage(RaftMessage message) {
    WireWriter writer = PeerMessageType.RAFT.startMessage();
    writer.writeInt32(store.getLastIndex()).writeInt32((int) store.getCommitIndex());
    RaftCodec.writeMessage(writer, message, store);
    if (message instanceof AppendEntriesRequest request) {
      writer.writeInt64(store.getState().restoreId());
      writer.writeInt32(store.getPrefixChecksum(request.getPreviousLogIndex()));
    }
    return writer.toByteArray();
  }

  @Override
  public boolean isReachable(RaftEndpoint endpoint) {
    return true;
  }

  @Override
  public Object getNewTermOperation() {
    return new Operation(store.getCommitIndex(), null, new byte[0]);
  }

  /** Does nothing: {@link ReplicatedLog} applies entries up to {@link #getCommitIndex}. */
  @Override
  public Object runOperation(long commitIndex, Object operation) {
    return operation;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {}

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {}
}
