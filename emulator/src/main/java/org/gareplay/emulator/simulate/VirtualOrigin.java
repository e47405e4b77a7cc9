package org.gareplay.emulator.simulate;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.gareplay.emulator.disk.SimulatedDisk;
import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.message.OriginMessage;
import org.gareplay.server.origin.Origin;
import org.gareplay.server.origin.replica.OriginConfig;
import org.gareplay.server.origin.replica.OriginHost;
import org.jspecify.annotations.Nullable;

/** An origin replica with a disk that loses its unsynced writes in a crash. */
final class VirtualOrigin extends VirtualServer<Origin> implements OriginHost, AutoCloseable {
  private final SimulationContext context;
  private final Backbone backbone;
  private final int replicaId;
  private final SimulatedDisk disk = new SimulatedDisk();
  private final Map<Integer, SimulatedDisk.Snapshot> diskCopies = new HashMap<>();
  long fsyncUs;
  boolean areReplicaLinksCut;

  /** The latest message to an edge. All edges receive the same array and share its parsed form. */
  private byte @Nullable [] lastEdgeBytes;

  private @Nullable OriginMessage lastEdgeMessage;

  VirtualOrigin(SimulationContext context, Backbone backbone, int serverId, int replicaId) {
    super(serverId);
    this.context = context;
    this.backbone = backbone;
    this.replicaId = replicaId;
  }

  void startReplica(long timeUs, OriginConfig config, boolean wipe) {
    if (wipe) {
      disk.restoreSnapshot(SimulatedDisk.Snapshot.EMPTY);
    }
    startProcess(timeUs, serverTimeUs -> new Origin(config, this, disk, serverTimeUs));
  }

  void copyDisk(int copyId) {
    diskCopies.put(copyId, disk.takeSnapshot());
  }

  void restoreDisk(int copyId) {
    disk.restoreSnapshot(Objects.requireNonNull(diskCopies.get(copyId)));
  }

  boolean isLeader() {
    Origin origin = getProcess();
    return origin != null && !isPaused() && origin.isLeader();
  }

  @Override
  void crashProcess() {
    super.crashProcess();
    disk.cutPower();
  }

  @Override
  void onTimer(Origin origin, long serverTimeUs) {
    origin.onTimer(serverTimeUs);
  }

  @Override
  long getNextTimerUs(Origin origin) {
    return origin.getNextTimerUs();
  }

  @Override
  public void sendToReplica(int peerId, byte[] message) {
    VirtualOrigin peer = backbone.replicas.get(peerId);
    if (!areReplicaLinksCut && !peer.areReplicaLinksCut) {
      sendMessage(peer, (origin, nowUs) -> origin.onReplicaMessage(nowUs, replicaId, message));
    }
  }

  @Override
  public void sendToClient(int connectionId, byte[] message) {
    VirtualServer<?> client = backbone.servers.get(connectionId);
    if (!client.canReachReplica(replicaId)) {
      return;
    }
    if (client instanceof VirtualPublisher publisher) {
      sendMessage(publisher, (process, nowUs) -> process.onMessage(nowUs, replicaId, message));
    } else if (client instanceof VirtualEdge edge) {
      if (message != lastEdgeBytes || lastEdgeMessage == null) {
        lastEdgeBytes = message;
        lastEdgeMessage = OriginMessage.parseMessage(message);
      }
      OriginMessage parsed = lastEdgeMessage;
      sendMessage(edge, (feed, nowUs) -> feed.onMessage(nowUs, replicaId, parsed));
    }
  }

  @Override
  public void requestDiskSync() {
    scheduleInput(
        getNowUs() + fsyncUs,
        (origin, nowUs) -> {
          disk.completeSync();
          origin.onDiskSynced(nowUs);
        });
  }

  /** Predictable, so that a seed gives the same ciphertext in every run. */
  @Override
  public byte[] drawSecret() {
    return new byte[32];
  }

  @Override
  public long getWallClockOffsetUs() {
    return getWallClockStepUs();
  }

  @Override
  public void onPublished(SignedRecord record) {
    addEffect(timeUs -> context.harness().onPublished(timeUs, record));
  }

  @Override
  public void close() {
    disk.close();
  }
}
