package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.gareplay.emulator.harness.SyntheticClip;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;
import org.gareplay.server.origin.entry.Command;
import org.gareplay.server.origin.entry.CommandResult;
import org.gareplay.server.originserver.OriginServer;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;

/** Runs the server of {@code gareplay origin}, with the scenario's faults. */
final class OriginService implements NodeService {
  private final NodeContext context;
  private final OriginServer server;
  private final Map<SyntheticClip, CompletableFuture<String>> uploads = new HashMap<>();
  private final DiskCopies diskCopies;
  private volatile long wallClockErrorUs;
  private volatile Message.SetOriginFaults faults = new Message.SetOriginFaults(false, 0);

  OriginService(NodeContext context) throws IOException {
    this.context = context;
    NodeProcess.Options options = context.options;
    diskCopies = new DiskCopies(options.dataDirectory());
    Integer diskCopyId = context.configuration.diskCopyId();
    if (diskCopyId != null) {
      diskCopies.restoreCopy(diskCopyId);
    }
    OriginOptions.Hooks hooks =
        new OriginOptions.Hooks(
            context::getServerTimeUs,
            () -> wallClockErrorUs,
            record ->
                context.addEvent(
                    new NodeEvent.Published(context.getTrueTimeUs(), record.getBytes())),
            () -> faults.replicaLinksCut(),
            () -> faults.fsyncUs());
    server =
        OriginServer.start(
            new OriginOptions(
                context.configuration.venue(),
                options.keys(),
                options.id().index(),
                options.dataDirectory(),
                context.configuration.playoutDelayMs(),
                options.incarnation() == 0 ? StartMode.NEW_CLUSTER : StartMode.NORMAL,
                hooks));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The harness retries until a clip is published.
  public void onMessage(Message message) throws IOException {
    if (message instanceof Message.SetOriginFaults update) {
      faults = update;
    } else if (message instanceof Message.SetWallClockError update) {
      wallClockErrorUs = update.errorUs();
    } else if (message instanceof Message.CopyDisk copy) {
      diskCopies.saveCopy(copy.copyId());
    } else if (message instanceof Message.CutClip clip) {
      server
          .getReplica()
          .submitCommand(
              new Command.CutClip(
                  clip.name(), clip.name(), clip.stream(), clip.first(), clip.last()));
    } else if (message instanceof Message.RankStreams rank) {
      server.getReplica().submitCommand(new Command.RankStreams(rank.names()));
    } else if (message instanceof Message.UploadClip upload) {
      uploads.compute(
          upload.clip(),
          (clip, attempt) ->
              attempt == null || attempt.isCompletedExceptionally() ? startUpload(clip) : attempt);
    }
  }

  /** Creates the video on another thread, because this one reports to the medium. */
  private CompletableFuture<String> startUpload(SyntheticClip clip) {
    return CompletableFuture.supplyAsync(clip::createUpload)
        .thenCompose(server.getReplica()::uploadClip)
        .thenApply(CommandResult::requireOk);
  }

  @Override
  public void onTick() {
    context.sendMessage(new Message.Leadership(server.getReplica().isLeader()));
  }

  @Override
  public void close() {
    server.close();
  }
}
