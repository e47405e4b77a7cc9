package org.gareplay.server.origin.replica;

import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.server.replication.DiskExecutor;
import org.gareplay.server.replication.PeerTransport;

/**
 * The facilities that an {@link Origin} uses. No method blocks or calls back, unless it says so.
 */
public interface OriginHost extends PeerTransport {
  /** Sends to a publisher or an edge in order. The message may be lost silently. */
  void sendToClient(int connectionId, byte[] message);

  /** Asks for {@code Disk.completeSync}, then {@link Origin#onDiskSynced}. One runs at a time. */
  void requestDiskSync();

  /**
   * Runs {@code task} on another thread, and then passes {@code callback} to {@link
   * Origin#onDiskTaskDone}. The default runs both at once, which suits a simulated disk.
   */
  default void runDiskTask(Runnable task, Runnable callback) {
    DiskExecutor.DIRECT.runTask(task, callback);
  }

  /** Returns 32 bytes from a secure generator, from which a new match derives its content keys. */
  byte[] drawSecret();

  /** Returns the wall-clock time minus the monotonic time that the driver passes as nowUs. */
  default long getWallClockOffsetUs() {
    return 0;
  }

  /**
   * Reports a committed record, possibly more than once. The leader reports the manifests of live
   * segments; every replica reports directories, clip entries and rotations.
   */
  default void onPublished(SignedRecord record) {}

  /** Returns the shell command that started this replica, for advice to the operator. */
  default String getStartCommand() {
    return "gareplay origin";
  }
}
