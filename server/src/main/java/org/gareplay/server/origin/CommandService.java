package org.gareplay.server.origin;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.origin.CommandResult.Status;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Executes each command once. The submitting replica retries at the leader until it gets a result,
 * and reports that only after it has applied the change itself, so a caller reads its own writes.
 */
final class CommandService {
  private static final long RETRY_INTERVAL_US = 500_000;
  private static final long TIMEOUT_US = 10_000_000;
  private static final int MAX_PENDING_COUNT = 1000;
  private static final int REMEMBERED_REQUEST_COUNT = 20_000;

  /** A command that was submitted on this replica. */
  private static final class Submission {
    final Command command;
    final Consumer<CommandResult> callback;
    final long deadlineUs;
    int leaderId = -1;
    long retryUs;
    @Nullable CommandResult result;
    int resultLogIndex;

    Submission(Command command, Consumer<CommandResult> callback, long deadlineUs) {
      this.command = command;
      this.callback = callback;
      this.deadlineUs = deadlineUs;
    }
  }

  /** A command in the leader's queue. */
  private record Request(int replicaId, Command command) {}

  private final OriginConfig config;
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final MatchState state;
  private final MatchTimeService time;
  private final EntryWriter entries;
  private final StreamPlanner streams;
  private final ChangePlanner planner;
  private final MaintenancePlanner maintenance;
  private final AccessPlanner access;
  private final Map<Long, Submission> submissions = new LinkedHashMap<>();
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** The clip name, or an empty string, of each recently applied request. */
  private final Map<Long, String> appliedRequests = new LinkedHashMap<>();

  /** The one request that is being replicated, or 0. The next is planned on its outcome. */
  private long committingRequestId;

  CommandService(
      Replica replica, MatchTimeService time, EntryWriter entries, Predicate<String> hasPublisher) {
    config = replica.config();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.entries = entries;
    streams = new StreamPlanner(replica, time, hasPublisher);
    planner = new ChangePlanner(state, time, streams);
    maintenance = new MaintenancePlanner(state, time, streams, planner, hasPublisher);
    access = new AccessPlanner(replica, time);
  }

  void submitCommand(Command command, Consumer<CommandResult> callback) {
    if (submissions.size() >= MAX_PENDING_COUNT) {
      callback.accept(
          new CommandResult(
              Status.UNAVAILABLE, "the replica has " + MAX_PENDING_COUNT + " commands pending"));
    } else {
      submissions.put(
          drawRequestId(), new Submission(command, callback, context.getNowUs() + TIMEOUT_US));
    }
  }

  /**
   * Submits {@code commands} one after another, and reports the first failure or the last result.
   */
  void submitInOrder(Iterator<Command> commands, Consumer<CommandResult> callback) {
    submitCommand(
        commands.next(),
        result -> {
          if (result.isOk() && commands.hasNext()) {
            submitInOrder(commands, callback);
          } else {
            callback.accept(result);
          }
        });
  }

  int drawStreamId() {
    return streams.drawStreamId();
  }

  private long drawRequestId() {
    return context.getRandom().nextLong() | 1;
  }

  void onPeerRequest(int replicaId, WireReader in) {
    onRequest(in.readInt64(), new Request(replicaId, Command.readFrom(in)));
  }

  void onPeerReply(WireReader in) {
    onReply(
        in.readInt64(),
        in.readInt32(),
        new CommandResult(Status.valueOf(in.readString()), in.readString()));
  }

  void onLeadershipChanged() {
    maintenance.onLeadershipChanged();
    requests.clear();
    committingRequestId = 0;
    submissions.values().forEach(submission -> submission.leaderId = -1);
  }

  void onChangeApplied(Change change) {
    if (change.requestId() == 0 || (change.segment() != null && change.segment().live())) {
      return;
    }
    maintenance.onStateChanged();
    appliedRequests.put(change.requestId(), change.clip() == null ? "" : change.clip().name());
    if (appliedRequests.size() > REMEMBERED_REQUEST_COUNT) {
      appliedRequests.remove(appliedRequests.keySet().iterator().next());
    }
    if (change.requestId() == committingRequestId) {
      committingRequestId = 0;
    }
  }

  /** Forwards, executes and completes commands as far as is possible now. */
  void advanceCommands() {
    do {
      submissions.forEach(this::forwardSubmission);
      if (time.canPropose()) {
        executeRequests();
      }
    } while (completeSubmission());
  }

  private void forwardSubmission(long requestId, Submission submission) {
    int leaderId = log.getLeaderId();
    if (submission.result != null
        || leaderId < 0
        || (leaderId == submission.leaderId && context.getNowUs() < submission.retryUs)) {
      return;
    }
    submission.leaderId = leaderId;
    submission.retryUs = context.getNowUs() + RETRY_INTERVAL_US;
    if (leaderId == config.replicaId()) {
      onRequest(requestId, new Request(leaderId, submission.command));
    } else {
      log.sendPeerMessage(
          leaderId,
          writer ->
              submission.command.writeTo(
                  PeerMessageKind.COMMAND_REQUEST.writeTo(writer).writeInt64(requestId)));
    }
  }

  /** Completes at most one submission, because its callback may submit another. */
  private boolean completeSubmission() {
    for (Iterator<Submission> iterator = submissions.values().iterator(); iterator.hasNext(); ) {
      Submission submission = iterator.next();
      CommandResult result = submission.result;
      if ((result != null && log.getAppliedIndex() >= submission.resultLogIndex)
          || context.getNowUs() >= submission.deadlineUs) {
        iterator.remove();
        submission.callback.accept(
            result != null
                ? result
                : new CommandResult(
                    Status.UNAVAILABLE,
                    "no majority of the origin replicas answered within "
                        + TIMEOUT_US / 1_000_000
                        + " s"));
        return true;
      }
    }
    return false;
  }

  private void onRequest(long requestId, Request request) {
    if (log.getLeaderId() == config.replicaId()
        && requests.size() < config.replicaCount() * MAX_PENDING_COUNT) {
      requests.putIfAbsent(requestId, request);
    }
  }

  private void executeRequests() {
    long restoreId = log.findPendingRestoreId();
    if (committingRequestId == 0 && restoreId != 0 && log.findSpaceProblem(false) == null) {
      proposeChange(
          new Change(restoreId, streams.signNewIncarnation(), null)
              .withAccess(access.planNewKeys()));
    }
    if (committingRequestId == 0
        && (streams.isDirectoryOutdated() || access.needsDirectory())
        && log.findSpaceProblem(false) == null) {
      proposeChange(
          new Change(drawRequestId(), streams.signDirectory(state.getDirectory().streams()), null)
              .withAccess(access.planFirstKey()));
    }
    if (committingRequestId == 0 && access.isReleaseDue() && log.findSpaceProblem(false) == null) {
      proposeChange(new Change(drawRequestId(), null, null).withAccess(access.planRelease()));
    }
    Change due = committingRequestId == 0 ? maintenance.pollChange(this::drawRequestId) : null;
    if (due != null && log.findSpaceProblem(false) == null) {
      proposeChange(due);
    }
    while (committingRequestId == 0 && !requests.isEmpty()) {
      Map.Entry<Long, Request> request = requests.entrySet().iterator().next();
      CommandResult result;
      try {
        result = executeCommand(request.getKey(), request.getValue().command);
      } catch (CommandException e) {
        result = e.toResult();
      }
      if (result != null) {
        sendReply(request.getValue().replicaId, request.getKey(), result);
        requests.remove(request.getKey());
      }
    }
  }

  /** Returns the result, or null if a change was proposed. The request then runs again. */
  private @Nullable CommandResult executeCommand(long requestId, Command command) {
    String clipName = appliedRequests.get(requestId);
    if (clipName != null) {
      return new CommandResult(Status.OK, clipName);
    }
    String problem = log.findSpaceProblem(command instanceof Command.StoreSegment);
    if (problem != null) {
      return new CommandResult(Status.DISK_FULL, problem);
    }
    if (command instanceof Command.StoreSegment store) {
      storeSegment(requestId, store);
      return null;
    }
    if (command instanceof Command.RevokeTickets revoke) {
      proposeChange(new Change(requestId, null, null).withAccess(access.planRevocations(revoke)));
      return null;
    }
    Change change = planner.planChange(requestId, command);
    Clip clip = change.clip();
    if (change.record() == null
        && clip != null
        && clip.equals(state.getCatalogue().findClip(clip.name()))) {
      // Thousands of fans may ask for the same replay; only the first request writes to the log.
      return new CommandResult(Status.OK, clip.name());
    }
    proposeChange(change);
    return null;
  }

  private void proposeChange(Change change) {
    committingRequestId = change.requestId();
    entries.proposeChange(change, null);
  }

  private void storeSegment(long requestId, Command.StoreSegment command) {
    SegmentId segment = command.segment();
    if (state.isPublic(segment.streamId())
        || segment.number() != state.getSegmentCount(segment.streamId())) {
      throw new CommandException(
          Status.CONFLICT, segment + " is not the next segment of an upload");
    }
    long nowMs = time.getNowMs();
    StreamFormat format = command.format();
    SegmentSlot slot =
        new SegmentSlot(segment.number(), segment.number() - 1, 0, format.segmentMs());
    SegmentBuilder builder =
        new SegmentBuilder(
            segment.streamId(),
            slot,
            format,
            config.generationTargetBytes(),
            state.getAccess().getActiveKey(nowMs),
            context.getRandom());
    try {
      builder.addChunk(command.chunk(), (generation, content) -> {});
    } catch (IllegalArgumentException e) {
      throw new CommandException(Status.INVALID, String.valueOf(e.getMessage()));
    }
    committingRequestId = requestId;
    SegmentBuilder.Result result =
        builder.finishSegment(nowMs, nowMs, /* live= */ false, command.last());
    result.replicateContents(
        log, blob -> entries.proposeChange(new Change(requestId, result.segment()), blob));
  }

  private void sendReply(int replicaId, long requestId, CommandResult result) {
    if (replicaId == config.replicaId()) {
      onReply(requestId, log.getAppliedIndex(), result);
    } else {
      log.sendPeerMessage(
          replicaId,
          writer ->
              PeerMessageKind.COMMAND_REPLY
                  .writeTo(writer)
                  .writeInt64(requestId)
                  .writeInt32(log.getAppliedIndex())
                  .writeString(result.status().name())
                  .writeString(result.message()));
    }
  }

  private void onReply(long requestId, int logIndex, CommandResult result) {
    Submission submission = submissions.get(requestId);
    if (submission != null && submission.result == null) {
      submission.result = result;
      submission.resultLogIndex = result.isOk() ? logIndex : 0;
    }
  }
}
