package org.gareplay.server.origin.service;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandRequest;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.replica.OriginHost;
import org.gareplay.server.origin.replica.PeerMessageKind;
import org.gareplay.server.origin.replica.ReadBarrier;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Sends this replica's commands to the leader until each has its one outcome.
 *
 * <p>A command succeeds when this replica applies its log entry. A reply without an entry counts
 * only from the term of the latest copy: that leader's log shows whether an earlier copy took
 * effect, and it answers all copies of its own term alike. A follower's request proves that the
 * leader still had a majority; the leader's own commands pass the {@link ReadBarrier} for that.
 */
final class CommandSubmitter {
  static final int MAX_PENDING_COUNT = 1000;

  private static final long RETRY_INTERVAL_US = 500_000;
  private static final long TIMEOUT_US = 10_000_000;
  private static final int NO_TERM = -1;

  private static final class Submission {
    final long sequence;
    final Command command;
    final @Nullable Actor actor;
    final Consumer<CommandResult> callback;
    final long deadlineUs;
    boolean barrierNeeded = true;
    int sentTerm = NO_TERM;
    long retryUs;
    @Nullable CommandResult result;
    int resultLogIndex;

    Submission(
        long sequence,
        Command command,
        @Nullable Actor actor,
        Consumer<CommandResult> callback,
        long deadlineUs) {
      this.sequence = sequence;
      this.command = command;
      this.actor = actor;
      this.callback = callback;
      this.deadlineUs = deadlineUs;
    }
  }

  private final OriginHost host;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final ReadBarrier barrier;
  private final long sessionId;
  private final Consumer<CommandRequest> localLeader;
  private final Map<Long, Submission> submissions = new LinkedHashMap<>();
  private long nextSequence;

  /** {@code localLeader} receives the requests while this replica leads. */
  CommandSubmitter(
      Replica replica, ReadBarrier barrier, long sessionId, Consumer<CommandRequest> localLeader) {
    host = replica.host();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.barrier = barrier;
    this.sessionId = sessionId;
    this.localLeader = localLeader;
  }

  void submitCommand(
      long requestId, Command command, @Nullable Actor actor, Consumer<CommandResult> callback) {
    if (submissions.size() >= MAX_PENDING_COUNT) {
      callback.accept(
          new CommandResult(
              Status.UNAVAILABLE, "the replica has " + MAX_PENDING_COUNT + " commands pending"));
    } else {
      submissions.put(
          requestId,
          new Submission(
              nextSequence++, command, actor, callback, context.getNowUs() + TIMEOUT_US));
    }
  }

  /** Lets the local leader answer {@code requestId} while the replica serves no reads. */
  void skipBarrier(long requestId) {
    Submission submission = submissions.get(requestId);
    if (submission != null) {
      submission.barrierNeeded = false;
    }
  }

  void onLeadershipChanged() {
    submissions.values().forEach(submission -> submission.sentTerm = NO_TERM);
  }

  void onChangeApplied(Change change) {
    Submission submission = submissions.get(change.requestId());
    if (submission == null) {
      return;
    }
    String message = change.clip() == null ? "" : change.clip().name();
    submission.result =
        new CommandResult(
            Status.OK,
            submission.command instanceof Command.RotateKey
                ? Integer.toString(state.getKeyIndex())
                : message,
            state.getAccess().listRevocationsAt(log.getAppliedIndex()));
  }

  void onPeerReply(CommandRequest.Reply reply) {
    Submission submission = submissions.get(reply.requestId());
    // Terms only increase, so no copy was sent in a later term than the current one.
    if (submission != null && submission.result == null && reply.term() == log.getTerm()) {
      submission.result = reply.result();
      submission.resultLogIndex = reply.logIndex();
    }
  }

  void onLocalReply(CommandRequest.Reply reply) {
    Submission submission = submissions.get(reply.requestId());
    if (submission != null && !submission.barrierNeeded) {
      onPeerReply(reply);
      return;
    }
    barrier.awaitCurrent(
        result -> {
          if (result.isOk()) {
            onPeerReply(reply);
          }
        });
  }

  void sendDueRequests() {
    submissions.forEach(this::sendDueRequest);
  }

  private void sendDueRequest(long requestId, Submission submission) {
    int leaderId = log.getLeaderId();
    if (submission.result != null
        || leaderId < 0
        || (log.getTerm() == submission.sentTerm && !isRetryDue(submission, leaderId))) {
      return;
    }
    submission.sentTerm = log.getTerm();
    submission.retryUs = context.getNowUs() + RETRY_INTERVAL_US;
    long oldestSequence = submissions.values().iterator().next().sequence;
    CommandRequest request =
        new CommandRequest(
            requestId,
            log.getTerm(),
            sessionId,
            submission.sequence,
            oldestSequence,
            submission.command,
            submission.actor);
    if (leaderId == context.getConfig().replicaId()) {
      localLeader.accept(request);
      return;
    }
    try {
      log.sendPeerMessage(
          leaderId, out -> request.writeTo(PeerMessageKind.COMMAND_REQUEST.writeTo(out)));
    } catch (IllegalArgumentException e) {
      submission.result =
          new CommandResult(Status.UNAVAILABLE, "the command cannot be encoded: " + e.getMessage());
    }
  }

  /** On a slow link, copies of a command's video would grow the queue without limit. */
  private boolean isRetryDue(Submission submission, int leaderId) {
    if (submission.command.hasBlob() && host.hasQueuedData(leaderId)) {
      submission.retryUs = context.getNowUs() + RETRY_INTERVAL_US;
    }
    return context.getNowUs() >= submission.retryUs;
  }

  /** Completes at most one submission, because its callback may submit another. */
  boolean completeSubmission() {
    for (Iterator<Submission> iterator = submissions.values().iterator(); iterator.hasNext(); ) {
      Submission submission = iterator.next();
      CommandResult result =
          log.getAppliedIndex() >= submission.resultLogIndex ? submission.result : null;
      if (result != null || context.getNowUs() >= submission.deadlineUs) {
        iterator.remove();
        submission.callback.accept(
            result != null
                ? result
                : new CommandResult(
                    Status.UNAVAILABLE,
                    "no majority of the origin replicas answered within %d s; the change may still take effect"
                        .formatted(TIMEOUT_US / 1_000_000)));
        return true;
      }
    }
    return false;
  }
}
