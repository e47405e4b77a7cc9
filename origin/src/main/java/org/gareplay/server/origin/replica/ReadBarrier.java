package org.gareplay.server.origin.replica;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.state.AccessState;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Proves that this replica has applied every entry that was committed before a given moment.
 *
 * <p>A round is one exchange between the leader and a follower of the same term. They are a
 * majority, so no later leader existed when the round began, and the leader's applied index covers
 * all that was acknowledged by then. Concurrent waiters share a round. No clock is trusted.
 *
 * <p>After all replicas restart, their disks may be old copies, which only a client's {@linkplain
 * CommitReceipts receipt} reveals. No waiter passes before running clients can have shown theirs.
 */
public final class ReadBarrier {
  /** A replica that has not been current for this long is unhealthy. */
  private static final long MAX_LAG_US = 3_000_000;

  /** Counted from when the replica was last current. It outlasts an election. */
  private static final long TIMEOUT_US = 5_000_000;

  private static final long MIN_TIMEOUT_US = 1_000_000;
  private static final long IDLE_INTERVAL_US = 500_000;
  private static final long RETRY_INTERVAL_US = 50_000;
  private static final int MAX_CONFIRMATION_COUNT = 1000;
  private static final int UNKNOWN_INDEX = -1;

  /** Covers a client's longest reconnection delay, its handshake and two heartbeats. */
  private static final int RECEIPT_PING_COUNT = 15;

  private record Waiter(long roundNumber, long deadlineUs, Consumer<CommandResult> callback) {}

  /** The request and its reply. The leader fills in {@code logIndex}. */
  private record Round(long sessionId, long number, long startUs, int logIndex) {
    static Round readFrom(WireReader in) {
      return new Round(in.readInt64(), in.readInt64(), in.readInt64(), in.readInt32());
    }

    void writeTo(WireWriter out) {
      out.writeInt64(sessionId).writeInt64(number).writeInt64(startUs).writeInt32(logIndex);
    }
  }

  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final AccessState access;
  private final MatchTimeService time;
  private final long sessionId;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  /** Answered rounds whose log index is not applied yet. */
  private final ArrayDeque<Round> confirmations = new ArrayDeque<>();

  private long startedNumber;
  private long startedAtUs;
  private long answeredNumber;
  private long passedNumber;
  private long currentAtUs;

  /** Whether a leader of this log has waited for receipts, or has begun the match. */
  private boolean receiptsAwaited;

  /** {@code sessionId} must differ from that of each earlier start of the replica. */
  public ReadBarrier(Replica replica, MatchTimeService time, long sessionId) {
    this.time = time;
    context = replica.context();
    log = replica.log();
    access = replica.state().getAccess();
    this.sessionId = sessionId;
    currentAtUs = context.getNowUs();
    startedAtUs = currentAtUs - IDLE_INTERVAL_US;
  }

  /** Reports {@code OK} once the replica is current, or {@code UNAVAILABLE} at the timeout. */
  public void awaitCurrent(Consumer<CommandResult> callback) {
    long deadlineUs = Math.max(context.getNowUs() + MIN_TIMEOUT_US, currentAtUs + TIMEOUT_US);
    waiters.add(new Waiter(startedNumber + 1, deadlineUs, callback));
  }

  public boolean isLagging() {
    return context.getNowUs() - currentAtUs > MAX_LAG_US;
  }

  public String describeLag() {
    return "lagging: a majority last confirmed this replica's state %d s ago"
        .formatted((context.getNowUs() - currentAtUs) / 1_000_000);
  }

  /** Starts a round if one is due, and returns whether a waiter has completed. */
  public boolean advanceWaiters() {
    receiptsAwaited |=
        log.isLeader() && (!access.hasKeys() || time.getPingCount() > RECEIPT_PING_COUNT);
    if (log.isCaughtUp() && isRoundDue()) {
      startRound();
    }
    while (!confirmations.isEmpty() && confirmations.element().logIndex <= log.getAppliedIndex()) {
      Round round = confirmations.remove();
      passedNumber = round.number;
      currentAtUs = round.startUs;
    }
    boolean completed = false;
    for (CommandResult result = findResult(); result != null; result = findResult()) {
      waiters.remove().callback.accept(result);
      completed = true;
    }
    return completed;
  }

  /** Returns the result of the oldest waiter, or null if there is none yet. */
  private @Nullable CommandResult findResult() {
    Waiter waiter = waiters.peek();
    if (waiter == null) {
      return null;
    }
    if (!log.isCaughtUp() || access.hasCarriedAccess()) {
      return CommandResult.NOT_CAUGHT_UP;
    }
    if (waiter.roundNumber <= passedNumber && receiptsAwaited && log.hasAppliedRestores()) {
      return new CommandResult(CommandResult.Status.OK, "");
    }
    return context.getNowUs() < waiter.deadlineUs
        ? null
        : new CommandResult(CommandResult.Status.UNAVAILABLE, describeLag());
  }

  /** The replicas' status messages provide the timer for this. */
  private boolean isRoundDue() {
    Waiter newest = waiters.peekLast();
    boolean needed = newest != null && newest.roundNumber > answeredNumber;
    return (needed && answeredNumber == startedNumber)
        || context.getNowUs() - startedAtUs
            >= (needed || isLagging() || !receiptsAwaited ? RETRY_INTERVAL_US : IDLE_INTERVAL_US);
  }

  private void startRound() {
    int leaderId = log.getLeaderId();
    if (leaderId < 0 || (leaderId == context.getConfig().replicaId() && !log.isLeader())) {
      return;
    }
    startedAtUs = context.getNowUs();
    Round round = addLeaderIndex(new Round(sessionId, ++startedNumber, startedAtUs, UNKNOWN_INDEX));
    Consumer<WireWriter> request =
        out ->
            round.writeTo(PeerMessageKind.BARRIER_REQUEST.writeTo(out).writeInt32(log.getTerm()));
    if (context.getConfig().replicaCount() == 1) {
      confirmRound(round);
    } else if (log.isLeader()) {
      log.broadcastControlMessage(request);
    } else {
      log.sendControlMessage(leaderId, request);
    }
  }

  private Round addLeaderIndex(Round round) {
    return log.isLeader()
        ? new Round(round.sessionId, round.number, round.startUs, log.getAppliedIndex())
        : round;
  }

  public void onPeerRequest(int replicaId, WireReader in) {
    int term = in.readInt32();
    Round round = addLeaderIndex(Round.readFrom(in));
    // The peer may have missed a revocation of the previous match that this replica carries.
    if (term == log.getTerm() && round.logIndex != UNKNOWN_INDEX && !access.hasCarriedAccess()) {
      log.sendControlMessage(
          replicaId,
          out ->
              round.writeTo(
                  PeerMessageKind.BARRIER_REPLY.writeTo(out).writeBoolean(receiptsAwaited)));
    }
  }

  public void onPeerReply(WireReader in) {
    boolean peerAwaitedReceipts = in.readBoolean();
    Round round = Round.readFrom(in);
    receiptsAwaited |= peerAwaitedReceipts && round.sessionId == sessionId;
    confirmRound(round);
  }

  private void confirmRound(Round round) {
    if (round.sessionId == sessionId
        && round.number > answeredNumber
        && round.number <= startedNumber
        && confirmations.size() < MAX_CONFIRMATION_COUNT) {
      answeredNumber = round.number;
      confirmations.removeIf(earlier -> earlier.logIndex >= round.logIndex);
      confirmations.add(round);
    }
  }
}
