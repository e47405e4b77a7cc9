package org.gareplay.server.replication;

import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.gareplay.server.storage.Disk;
import org.gareplay.server.storage.SyncQueue;

/** The injected clock, disk, transport and randomness that the parts of one replica share. */
public final class ReplicaContext {
  private final ReplicaConfig config;
  private final Disk disk;
  private final SyncQueue syncQueue;
  private final PeerTransport transport;
  private final SplittableRandom random;
  private final List<DataChannel> dataChannels;
  private DiskExecutor diskExecutor = DiskExecutor.DIRECT;
  private long nowUs;

  public ReplicaContext(
      ReplicaConfig config,
      Disk disk,
      SyncQueue syncQueue,
      PeerTransport transport,
      SplittableRandom random) {
    this.config = config;
    this.disk = disk;
    this.syncQueue = syncQueue;
    this.transport = transport;
    this.random = random;
    dataChannels =
        IntStream.range(0, config.replicaCount())
            .mapToObj(id -> new DataChannel(transport, id))
            .toList();
  }

  public void setDiskExecutor(DiskExecutor diskExecutor) {
    this.diskExecutor = diskExecutor;
  }

  /** Passes the result or the exception of {@code task}, which may run on any thread. */
  <T> void runDiskTask(
      Supplier<T> task, Consumer<T> onResult, Consumer<RuntimeException> onFailure) {
    AtomicReference<Runnable> completion = new AtomicReference<>();
    diskExecutor.runTask(
        () -> {
          try {
            T result = task.get();
            completion.set(() -> onResult.accept(result));
          } catch (RuntimeException e) {
            completion.set(() -> onFailure.accept(e));
          }
        },
        () -> Objects.requireNonNull(completion.get()).run());
  }

  public void setNowUs(long nowUs) {
    this.nowUs = nowUs;
  }

  public long getNowUs() {
    return nowUs;
  }

  public long getNowMs() {
    return nowUs / 1000;
  }

  public SplittableRandom getRandom() {
    return random;
  }

  public long getSyncDurationUs() {
    return syncQueue.getSyncDurationUs(nowUs);
  }

  long getRunningSyncDurationUs() {
    return syncQueue.getRunningSyncDurationUs(nowUs);
  }

  /** See {@link SyncQueue#estimateSyncDurationUs}. */
  public long estimateSyncDurationUs() {
    return syncQueue.estimateSyncDurationUs(nowUs);
  }

  public ReplicaConfig getConfig() {
    return config;
  }

  Disk getDisk() {
    return disk;
  }

  void runAfterSync(Runnable action) {
    syncQueue.runAfterSync(action);
  }

  void sendToReplica(int replicaId, byte[] message) {
    getDataChannel(replicaId).sendMessage(message);
  }

  boolean isConnectionRefused(int replicaId) {
    return transport.isConnectionRefused(replicaId);
  }

  DataChannel getDataChannel(int replicaId) {
    return dataChannels.get(replicaId);
  }

  void sendControlToReplica(int replicaId, byte[] message) {
    transport.sendControlToReplica(replicaId, message);
  }
}
