package org.gareplay.emulator.realtime.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.gareplay.emulator.realtime.control.Message;
import org.gareplay.emulator.realtime.control.NodeEvent;
import org.gareplay.media.CaptureChunk;
import org.gareplay.server.api.OriginServer;
import org.gareplay.server.origin.Clip;
import org.gareplay.server.origin.Command;
import org.gareplay.server.origin.Upload;
import org.gareplay.server.replication.StartMode;
import org.gareplay.server.runtime.OriginOptions;

/** Runs the server of {@code gareplay origin}, with the scenario's faults. */
final class OriginService implements NodeService {
  private final NodeContext context;
  private final OriginServer server;
  private final List<CaptureChunk> uploadSegments = new ArrayList<>();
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
    } else if (message instanceof Message.UploadSegment upload) {
      if (upload.index() == 0) {
        uploadSegments.clear();
      }
      uploadSegments.add(upload.segment());
      if (uploadSegments.size() == upload.count()) {
        server
            .getReplica()
            .uploadClip(
                new Upload(
                    upload.name(),
                    upload.name(),
                    Clip.OPERATOR,
                    Clip.State.PUBLISHED,
                    upload.format(),
                    List.copyOf(uploadSegments)));
      }
    }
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
