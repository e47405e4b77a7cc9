package org.gareplay.server.replication;

/** Keeps reads that may wait for the disk off the replica's thread. */
public interface DiskExecutor {
  /** Runs both at once, which suits a simulated disk. */
  DiskExecutor DIRECT =
      (task, callback) -> {
        task.run();
        callback.run();
      };

  /** Runs {@code task} on any thread, and then {@code callback} as an event of the replica. */
  void runTask(Runnable task, Runnable callback);
}
