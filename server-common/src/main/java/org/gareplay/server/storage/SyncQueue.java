package org.gareplay.server.storage;

import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Group commit: runs actions, in order, once the writes that preceded them are durable. */
public final class SyncQueue {
  private final Disk disk;
  private final Runnable syncRequester;
  private @Nullable ArrayDeque<Runnable> runningSyncActions;
  private @Nullable ArrayDeque<Runnable> nextSyncActions;
  private long syncStartUs;
  private long lastDurationUs = -1;

  /** A sync covers many files. These describe the fsync calls of the running sync and the last. */
  private int syncedFileCount;

  private long fsyncStartUs;
  private long maxFsyncDurationUs;
  private long lastFsyncDurationUs = -1;

  /** The duration of the sync before the last, or -1 if there was none. */
  private long previousDurationUs = -1;

  /** {@code syncRequester} must cause {@link Disk#completeSync}, then {@link #onDiskSynced}. */
  public SyncQueue(Disk disk, Runnable syncRequester) {
    this.disk = disk;
    this.syncRequester = syncRequester;
  }

  /** Runs {@code action} after a sync that covers all writes so far. */
  public void runAfterSync(Runnable action) {
    if (nextSyncActions == null) {
      nextSyncActions = new ArrayDeque<>();
    }
    nextSyncActions.add(action);
  }

  /** Starts a sync if one is needed and none is running. Call it at the end of each event. */
  public void startPendingSync(long nowUs) {
    if (runningSyncActions != null && disk.getSyncedFileCount() != syncedFileCount) {
      finishFsyncs(nowUs);
    }
    if (runningSyncActions == null && nextSyncActions != null) {
      runningSyncActions = nextSyncActions;
      nextSyncActions = null;
      syncStartUs = nowUs;
      fsyncStartUs = nowUs;
      maxFsyncDurationUs = 0;
      disk.beginSync();
      syncRequester.run();
    }
  }

  private void finishFsyncs(long nowUs) {
    maxFsyncDurationUs = Math.max(maxFsyncDurationUs, nowUs - fsyncStartUs);
    syncedFileCount = disk.getSyncedFileCount();
    fsyncStartUs = nowUs;
  }

  public void onDiskSynced(long nowUs) {
    ArrayDeque<Runnable> actions =
        Objects.requireNonNull(runningSyncActions, "no sync was requested");
    runningSyncActions = null;
    previousDurationUs = lastDurationUs;
    lastDurationUs = nowUs - syncStartUs;
    finishFsyncs(nowUs);
    lastFsyncDurationUs = maxFsyncDurationUs;
    actions.forEach(Runnable::run);
  }

  /**
   * Returns the longest fsync of the last sync, or the running one's duration if that is longer.
   */
  public long getSyncDurationUs(long nowUs) {
    return Math.max(lastFsyncDurationUs, getRunningSyncDurationUs(nowUs));
  }

  /** Returns the duration of the running fsync, or 0 if no sync is running. */
  public long getRunningSyncDurationUs(long nowUs) {
    return runningSyncActions == null ? 0 : nowUs - fsyncStartUs;
  }

  /**
   * Predicts the duration of the next sync. A single long sync is ignored: it may have measured a
   * pause of this process or one stall of the disk.
   */
  public long estimateSyncDurationUs(long nowUs) {
    long durationUs =
        Math.max(lastDurationUs, runningSyncActions == null ? 0 : nowUs - syncStartUs);
    return previousDurationUs < 0 ? durationUs : Math.min(durationUs, previousDurationUs);
  }
}
