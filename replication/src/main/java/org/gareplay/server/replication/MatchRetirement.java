package org.gareplay.server.replication;

import java.util.List;
import org.gareplay.server.replication.PeerStatus.Flag;
import org.gareplay.server.storage.Disk;

/**
 * Decides which peers hold a match that this replica must ignore.
 *
 * <p>After {@code match new}, a peer's match may be the retired one, any older one, or one that
 * began since. The replica copies it only if it was never retired here, and either runs, was just
 * restored, or succeeded the same retired match. Each restore counts as another match.
 */
final class MatchRetirement {
  private final Disk disk;
  private final LogStore store;
  private final List<Long> retiredIds;
  private boolean awaitingNewMatch;
  private long acceptedId;

  MatchRetirement(Disk disk, LogStore store) {
    this.disk = disk;
    this.store = store;
    retiredIds = DirectoryMarkers.readRetiredIds(disk);
    awaitingNewMatch = disk.getSize(DirectoryMarkers.RETIRED_FILE) > 0;
  }

  /** Returns the match that preceded this directory's, or 0. */
  long getLastRetiredId() {
    return retiredIds.isEmpty() ? 0 : retiredIds.get(retiredIds.size() - 1);
  }

  /** Returns whether this replica must ignore the sender of {@code status}. */
  boolean checkForeign(PeerStatus status) {
    long runningId = status.runningId();
    if (runningId == 0 || store.getDataSetId() != 0) {
      return runningId != 0 && runningId != store.getState().getRunningId();
    }
    boolean current =
        status.flags().contains(Flag.RESTORED)
            || status.flags().contains(Flag.CAUGHT_UP)
            || status.retiredId() == getLastRetiredId();
    if (current && !isRetired(status)) {
      acceptedId = runningId;
    }
    return awaitingNewMatch && runningId != acceptedId;
  }

  /** Returns whether this replica waits for a successor of the sender's match. */
  boolean isRetired(PeerStatus status) {
    return awaitingNewMatch && store.getDataSetId() == 0 && retiredIds.contains(status.runningId());
  }

  void onCaughtUp() {
    if (awaitingNewMatch && disk.getSize(DirectoryMarkers.RETIRED_FILE) > 0) {
      disk.renameFile(DirectoryMarkers.RETIRED_FILE, DirectoryMarkers.HISTORY_FILE);
    }
    awaitingNewMatch = false;
  }
}
