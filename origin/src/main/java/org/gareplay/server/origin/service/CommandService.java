package org.gareplay.server.origin.service;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.gareplay.media.StreamFormat;
import org.gareplay.protocol.record.SegmentId;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.server.origin.entry.Actor;
import org.gareplay.server.origin.entry.CaptureInterval;
import org.gareplay.server.origin.entry.Change;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandRequest;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.CommandResult.Status;
import org.gareplay.server.origin.entry.RecordingChange;
import org.gareplay.server.origin.plan.AccessPlanner;
import org.gareplay.server.origin.plan.AccountPlanner;
import org.gareplay.server.origin.plan.AuditNotes;
import org.gareplay.server.origin.plan.ChangePlanner;
import org.gareplay.server.origin.plan.MaintenancePlanner;
import org.gareplay.server.origin.plan.RecordingPlanner;
import org.gareplay.server.origin.plan.StreamPlanner;
import org.gareplay.server.origin.plan.UploadPlanner;
import org.gareplay.server.origin.replica.EntryWriter;
import org.gareplay.server.origin.replica.MatchTimeService;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.PeerMessageKind;
import org.gareplay.server.origin.replica.ReadBarrier;
import org.gareplay.server.origin.replica.Replica;
import org.gareplay.server.origin.state.CaptureTime;
import org.gareplay.server.origin.state.MatchState;
import org.gareplay.server.origin.state.SegmentBuilder;
import org.gareplay.server.replication.ReplicaContext;
import org.gareplay.server.replication.ReplicatedLog;
import org.gareplay.server.storage.StorageFormatException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes each command once, on the leader. {@link CommandSubmitter} reports the result only after
 * this replica has applied the state that it rests on, so a caller reads its own writes.
 */
public final class CommandService {
  private static final int REMEMBERED_REQUEST_COUNT = 20_000;
  private static final long MAINTENANCE_RETRY_INTERVAL_US = 1_000_000;
  private static final Logger logger = LoggerFactory.getLogger(CommandService.class);

  /** A command in the leader's queue. */
  private record QueuedRequest(int replicaId, CommandRequest request) {}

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
  private final AccountPlanner accounts;
  private final RecordingPlanner recordings;
  private final UploadPlanner uploads;
  private final CommandSubmitter submitter;
  private final ReplyCache replies = new ReplyCache();
  private final Map<Long, QueuedRequest> requests = new LinkedHashMap<>();
  private final Set<Long> appliedRequestIds = new LinkedHashSet<>();

  /** The one request that is being replicated, or 0. The next is planned on its outcome. */
  private long committingRequestId;

  private long maintenanceResumesUs;

  public CommandService(
      Replica replica,
      MatchTimeService time,
      EntryWriter entries,
      ReadBarrier barrier,
      long sessionId,
      Predicate<String> hasPublisher) {
    config = replica.config();
    context = replica.context();
    log = replica.log();
    state = replica.state();
    this.time = time;
    this.entries = entries;
    streams = new StreamPlanner(replica, time, hasPublisher);
    uploads = new UploadPlanner(replica, time);
    planner = new ChangePlanner(state, time, streams, uploads);
    maintenance = new MaintenancePlanner(state, time, streams, planner, uploads, hasPublisher);
    access = new AccessPlanner(replica, time);
    recordings = new RecordingPlanner(state, uploads);
    accounts = new AccountPlanner(state.getAccess().getAccounts(), time);
    int replicaId = config.replicaId();
    submitter =
        new CommandSubmitter(replica, barrier, sessionId, request -> onRequest(replicaId, request));
  }

  public void submitCommand(Command command, Consumer<CommandResult> callback) {
    submitCommand(command, null, callback);
  }

  /** The audit log records the change if it has an {@code actor}. */
  public void submitCommand(
      Command command, @Nullable Actor actor, Consumer<CommandResult> callback) {
    submitter.submitCommand(drawRequestId(), command, actor, callback);
  }

  /** Submits a command that reads wait for, so that its answer cannot wait for a read. */
  void submitCarriedCommand(Command command, Consumer<CommandResult> callback) {
    long requestId = drawRequestId();
    submitter.submitCommand(requestId, command, null, callback);
    submitter.skipBarrier(requestId);
  }

  /**
   * Submits {@code commands} one after another, and reports the first failure or the last result.
   */
  public void submitInOrder(Iterator<Command> commands, Consumer<CommandResult> callback) {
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

  public int drawStreamId() {
    return streams.drawStreamId();
  }

  private long drawRequestId() {
    return context.getRandom().nextLong() | 1;
  }

  /** See {@link Change#isRequested}. */
  private long drawMaintenanceId() {
    return (context.getRandom().nextLong() | 2) & ~1L;
  }

  public void onPeerRequest(int replicaId, WireReader in) {
    onRequest(replicaId, CommandRequest.readFrom(in));
  }

  public void onPeerReply(WireReader in) {
    submitter.onPeerReply(CommandRequest.Reply.readFrom(in));
  }

  public void onLeadershipChanged() {
    maintenance.onLeadershipChanged();
    requests.clear();
    committingRequestId = 0;
    submitter.onLeadershipChanged();
  }

  public void onChangeApplied(Change change) {
    if (change.requestId() == 0 || (change.segment() != null && change.segment().live())) {
      return;
    }
    maintenance.onStateChanged();
    submitter.onChangeApplied(change);
    appliedRequestIds.add(change.requestId());
    if (appliedRequestIds.size() > REMEMBERED_REQUEST_COUNT) {
      appliedRequestIds.remove(appliedRequestIds.iterator().next());
    }
    if (change.requestId() == committingRequestId) {
      committingRequestId = 0;
    }
  }

  /** Forwards, executes and completes commands as far as is possible now. */
  public void advanceCommands() {
    do {
      submitter.sendDueRequests();
      if (time.canPropose()) {
        executeRequests();
      }
    } while (submitter.completeSubmission());
  }

  private void onRequest(int replicaId, CommandRequest request) {
    if (log.getLeaderId() == config.replicaId()
        && request.term() == log.getTerm()
        && requests.size() < config.replicaCount() * CommandSubmitter.MAX_PENDING_COUNT) {
      replies.onRequest(request);
      requests.put(request.id(), new QueuedRequest(replicaId, request));
    }
  }

  private void executeRequests() {
    long restoreId = log.findRecordableRestoreId();
    if (committingRequestId == 0 && restoreId != 0 && log.findSpaceProblem(false) == null) {
      proposeChange(
          new Change(restoreId, streams.signNewIncarnation(), null)
              .withAccess(access.planNewKeys()));
    }
    if (committingRequestId == 0
        && (streams.isDirectoryOutdated() || access.needsDirectory())
        && log.findSpaceProblem(false) == null) {
      proposeChange(
          new Change(
                  drawMaintenanceId(), streams.signDirectory(state.getDirectory().streams()), null)
              .withAccess(access.planFirstKey()));
    }
    if (committingRequestId == 0 && access.isReleaseDue() && log.findSpaceProblem(false) == null) {
      proposeChange(new Change(drawMaintenanceId(), null, null).withAccess(access.planRelease()));
    }
    if (committingRequestId == 0 && context.getNowUs() >= maintenanceResumesUs) {
      proposeDueMaintenance();
    }
    QueuedRequest next;
    while (committingRequestId == 0 && (next = findNextRequest()) != null) {
      requests.remove(next.request.id());
      executeRequest(next.replicaId, next.request);
    }
  }

  private void proposeDueMaintenance() {
    try {
      Change due = maintenance.pollChange(this::drawMaintenanceId);
      if (due != null && log.findSpaceProblem(false) == null) {
        proposeChange(due);
      }
    } catch (RuntimeException e) {
      reportPlanningFailure("a maintenance change", e);
      maintenanceResumesUs = context.getNowUs() + MAINTENANCE_RETRY_INTERVAL_US;
    }
  }

  /**
   * Planning changes no state, so its failure must not stop this leader, nor the next one that gets
   * the same command. A failure of the disk does stop the replica, and is thrown again.
   */
  private static void reportPlanningFailure(String subject, RuntimeException failure) {
    if (failure instanceof UncheckedIOException || failure instanceof StorageFormatException) {
      throw failure;
    }
    logger.error("Cannot plan {}", subject, failure);
  }

  private boolean isDue(Command command) {
    try {
      return planner.isDue(command);
    } catch (RuntimeException e) {
      reportPlanningFailure(command.getClass().getSimpleName(), e);
      return true;
    }
  }

  /**
   * Commands with video yield to all others. A stream's removal waits until a new leader would have
   * heard the stream's publisher, and an operator's command until the log has each suspension.
   */
  private @Nullable QueuedRequest findNextRequest() {
    boolean publishersKnown = time.getServedUs() > PublisherArbiter.PUBLISHER_TIMEOUT_US;
    QueuedRequest firstWithBlob = null;
    for (QueuedRequest queued : requests.values()) {
      Command command = queued.request.command();
      if (queued.request.actor() != null && !state.getAccess().getAccounts().isSettled()) {
        continue;
      }
      if (command.hasBlob()) {
        firstWithBlob = firstWithBlob == null ? queued : firstWithBlob;
      } else if ((publishersKnown || !(command instanceof Command.RemoveStream))
          && isDue(command)) {
        return queued;
      }
    }
    return firstWithBlob;
  }

  private void executeRequest(int replicaId, CommandRequest request) {
    if (request.term() != log.getTerm()
        || replies.isCompleted(request)
        || appliedRequestIds.contains(request.id())) {
      return;
    }
    CommandRequest.Reply reply = replies.findReply(request);
    if (reply == null) {
      CommandResult result;
      try {
        result = executeCommand(request.id(), request.command(), request.actor());
      } catch (CommandException e) {
        result = e.toResult();
      } catch (RuntimeException e) {
        reportPlanningFailure(request.command().getClass().getSimpleName(), e);
        committingRequestId = 0;
        // No client discards its data after this status.
        result = new CommandResult(Status.UNAVAILABLE, "the leader cannot plan the command: " + e);
      }
      if (result == null) {
        return;
      }
      reply = new CommandRequest.Reply(request.id(), request.term(), log.getAppliedIndex(), result);
      replies.putReply(request, reply);
    }
    sendReply(replicaId, reply);
  }

  /** Returns the result of a command without effect, or null if a change was proposed. */
  private @Nullable CommandResult executeCommand(
      long requestId, Command command, @Nullable Actor actor) {
    if (actor != null) {
      accounts.checkActor(actor);
    }
    if (command instanceof Command.StoreSegments store) {
      checkSpace(/* withBlob= */ true);
      storeSegments(requestId, store);
      return null;
    }
    if (command instanceof Command.ChangeRecording recording) {
      return changeRecording(requestId, recording, actor);
    }
    Change change =
        command instanceof Command.TicketCommand tickets
            ? new Change(requestId, null, null).withAccess(access.planChange(tickets))
            : planner.planChange(requestId, command);
    Clip clip = change.clip();
    if (change.record() == null
        && change.access() == null
        && change.recording() == null
        && change.accounts().isEmpty()
        && (actor == null || !AuditNotes.isAlwaysRecorded(command, clip))
        && (clip == null || clip.equals(state.getCatalogue().findClip(clip.name())))) {
      // Thousands of fans may ask for the same replay; only the first request writes to the log.
      return new CommandResult(Status.OK, clip == null ? "" : clip.name());
    }
    checkSpace(/* withBlob= */ false);
    proposeChange(AuditNotes.addNote(change, actor, command));
    return null;
  }

  private @Nullable CommandResult changeRecording(
      long requestId, Command.ChangeRecording command, @Nullable Actor actor) {
    RecordingChange planned = recordings.planChange(command);
    if (planned == null) {
      return new CommandResult(Status.OK, "");
    }
    Change change =
        AuditNotes.addNote(
            new Change(requestId, null, null).withRecording(planned), actor, command);
    int byteCount = planned.byteCount();
    checkSpace(/* withBlob= */ byteCount > 0);
    if (byteCount == 0) {
      proposeChange(change);
    } else {
      committingRequestId = requestId;
      byte[] bytes = command.bytes();
      // Equal pieces need files of their own, because they are deleted separately.
      log.replicateBlob(
          requestId + byteCount,
          List.of(Arrays.copyOfRange(bytes, bytes.length - byteCount, bytes.length)),
          blob -> entries.proposeChange(change, blob));
    }
    return null;
  }

  private void checkSpace(boolean withBlob) {
    String problem = log.findCommandSpaceProblem(withBlob);
    if (problem != null) {
      throw new CommandException(Status.DISK_FULL, problem);
    }
  }

  private void proposeChange(Change change) {
    entries.proposeChange(change, null);
    committingRequestId = change.requestId();
  }

  /** Proposes one entry per segment. Only the last completes the request. */
  private void storeSegments(long requestId, Command.StoreSegments command) {
    uploads.checkSegments(command);
    SegmentId first = command.first();
    // An earlier leader may have committed the first segments of this request.
    int storedCount = state.getSegmentCount(first.streamId()) - first.number();
    if (state.isPublic(first.streamId())
        || storedCount < 0
        || storedCount >= command.chunks().size()) {
      throw new CommandException(Status.CONFLICT, first + " is not the next segment of an upload");
    }
    List<SegmentBuilder.Result> results =
        IntStream.range(storedCount, command.chunks().size())
            .mapToObj(index -> buildSegment(command, index))
            .toList();
    committingRequestId = requestId;
    for (int index = 0; index < results.size(); index++) {
      SegmentBuilder.Result result = results.get(index);
      long changeId = index == results.size() - 1 ? requestId : drawMaintenanceId();
      result.replicateContents(
          log, blob -> entries.proposeChange(new Change(changeId, result.segment()), blob));
    }
  }

  private SegmentBuilder.Result buildSegment(Command.StoreSegments command, int index) {
    long nowMs = time.getNowMs();
    StreamFormat format = command.format();
    int number = command.first().number() + index;
    SegmentBuilder builder =
        new SegmentBuilder(
            command.first().streamId(),
            new CaptureInterval(number, number - 1, 0, format.segmentMs()),
            format,
            config.generationTargetBytes(),
            state.getAccess().getActiveKey(nowMs),
            context.getRandom());
    try {
      builder.addChunk(command.chunks().get(index), (generation, content) -> {});
    } catch (IllegalArgumentException e) {
      throw new CommandException(Status.INVALID, String.valueOf(e.getMessage()));
    }
    return builder.finishSegment(
        nowMs,
        CaptureTime.createExact(nowMs),
        /* live= */ false,
        command.last() && index == command.chunks().size() - 1,
        /* publisherId= */ 0);
  }

  private void sendReply(int replicaId, CommandRequest.Reply reply) {
    if (replicaId == config.replicaId()) {
      submitter.onLocalReply(reply);
    } else {
      log.sendControlMessage(
          replicaId, out -> reply.writeTo(PeerMessageKind.COMMAND_REPLY.writeTo(out)));
    }
  }
}
