package org.gareplay.server.origin;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.gareplay.media.CaptureChunk;
import org.gareplay.media.Layers;
import org.gareplay.media.StreamFormat;
import org.gareplay.server.origin.entry.Clip;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandException;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.origin.entry.Upload;
import org.gareplay.server.origin.entry.UploadChange;
import org.gareplay.server.origin.service.UploadDispatcher;
import org.gareplay.server.origin.state.FanUpload;

/**
 * Runs each replica's {@link UploadDispatcher} in virtual time. A closed job still submits its
 * result, as one does whose replica is cut off, so only the leader's checks keep it out of the log.
 */
final class VirtualTranscoders {
  static final StreamFormat PREVIEW_FORMAT = new StreamFormat(2000, 2000, List.of(800));
  static final StreamFormat FULL_FORMAT = StreamFormat.BASIC;

  private static final long POLL_INTERVAL_US = 100_000;
  private static final int MAX_JOB_COUNT = 2;

  enum Outcome {
    SUCCESS,
    FAILURE,
    INVALID_FILE,
    REPLICA_CRASH
  }

  /** Each job that has started, oldest first. */
  final List<Job> jobs = new ArrayList<>();

  Function<FanUpload, Outcome> outcomeSelector = upload -> Outcome.SUCCESS;
  long jobDurationMs = 1000;

  /** The replica whose jobs fail at once. */
  int failingReplicaId = UploadChange.Claim.NO_REPLICA;

  private final VirtualCluster cluster;
  private final ReplicaHost[] hosts = new ReplicaHost[3];

  VirtualTranscoders(VirtualCluster cluster) {
    this.cluster = cluster;
    pollDispatchers();
  }

  private void pollDispatchers() {
    cluster.scheduleEvent(cluster.nowUs + POLL_INTERVAL_US, this::pollDispatchers);
    for (VirtualCluster.Node node : cluster.nodes.subList(0, hosts.length)) {
      if (hosts[node.id] == null || hosts[node.id].origin != node.origin) {
        hosts[node.id] = new ReplicaHost(node);
      }
      node.scheduleCall(cluster.nowUs, hosts[node.id]::dispatchJobs);
    }
  }

  static List<Command> createResult(FanUpload upload, int streamId) {
    boolean approved = upload.stage() == FanUpload.Stage.TRANSCODING;
    CaptureChunk segment = new CaptureChunk(Layers.createChunk(new byte[2000], 1000, 2000, true));
    List<Command> commands = new ArrayList<>();
    new Upload(
            upload.getName(),
            upload.start().title(),
            upload.start().phoneId(),
            approved ? Clip.State.PUBLISHED : Clip.State.PENDING,
            approved ? FULL_FORMAT : PREVIEW_FORMAT,
            List.of(segment, segment))
        .createClaimedCommands(streamId, 0)
        .forEachRemaining(commands::add);
    return commands;
  }

  private final class ReplicaHost implements UploadDispatcher.Host {
    final VirtualCluster.Node node;
    final Origin origin;
    final UploadDispatcher dispatcher;
    int jobCount;

    ReplicaHost(VirtualCluster.Node node) {
      this.node = node;
      origin = node.origin;
      dispatcher = new UploadDispatcher(node.id, this);
    }

    void dispatchJobs() {
      try {
        if (origin.isClockRunning()) {
          dispatcher.dispatchJobs(
              () -> origin.getMatch().getUploads().listUploads(), origin.getMatchTimeMs());
        }
      } catch (CommandException ignored) {
        // The replica is catching up.
      }
    }

    @Override
    public UploadDispatcher.Job reserveJob(FanUpload upload) {
      if (jobCount == MAX_JOB_COUNT) {
        return null;
      }
      jobCount++;
      return new Job(this);
    }

    @Override
    public boolean isLagging() {
      return origin.isLagging();
    }

    @Override
    public CompletableFuture<CommandResult> submitCommand(Command command) {
      CompletableFuture<CommandResult> result = new CompletableFuture<>();
      origin.submitCommand(node.getLocalUs(), command, result::complete);
      return result;
    }
  }

  final class Job implements UploadDispatcher.Job {
    final int replicaId;
    boolean closed;
    private final ReplicaHost host;
    private final int streamId;
    private final CompletableFuture<String> end = new CompletableFuture<>();

    private Job(ReplicaHost host) {
      this.host = host;
      replicaId = host.node.id;
      streamId = host.origin.drawStreamId();
    }

    @Override
    public int getStreamId() {
      return streamId;
    }

    @Override
    public CompletableFuture<String> startJob(FanUpload claimed) {
      jobs.add(this);
      if (replicaId == failingReplicaId) {
        return CompletableFuture.completedFuture("ffmpeg cannot start");
      }
      host.node.scheduleCall(cluster.nowUs + 1000 * jobDurationMs, () -> finishJob(claimed));
      return end;
    }

    private void finishJob(FanUpload upload) {
      switch (outcomeSelector.apply(upload)) {
        case SUCCESS -> submitCommands(createResult(upload, streamId).iterator());
        case FAILURE -> end.complete("ffmpeg was killed");
        case INVALID_FILE ->
            submitCommands(
                List.<Command>of(
                        new Command.ChangeRecording(
                            new UploadChange.Refuse(upload.getName(), streamId, "no video")))
                    .iterator());
        case REPLICA_CRASH -> cluster.crashNode(replicaId);
      }
    }

    private void submitCommands(Iterator<Command> commands) {
      host.origin.submitCommand(
          host.node.getLocalUs(),
          commands.next(),
          result -> {
            if (result.isOk() && commands.hasNext()) {
              host.node.scheduleCall(cluster.nowUs, () -> submitCommands(commands));
            } else {
              end.complete(result.message());
            }
          });
    }

    @Override
    public void closeJob() {
      closed = true;
      host.jobCount--;
    }
  }
}
