package org.gareplay.server.fancamera;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Distinguishes a corrupt recording from this replica's lack of resources, for which ffmpeg reports
 * the same errors: no other host can finish a corrupt one either. Thread-safe.
 */
final class RecoveryFailures {
  /** Outlasts a brief shortage that affects every replica. */
  static final int MIN_FAILURE_SECONDS = 60;

  /** What has happened since a recording's first failure on this replica. */
  private static final class History {
    final Set<Integer> hostIds = new HashSet<>();
    int elapsedSeconds;
  }

  private record Key(String feedName, long recordingId) {}

  private final int replicaId;
  private final int replicaCount;
  private final Map<Key, History> histories = new HashMap<>();

  RecoveryFailures(int replicaId, int replicaCount) {
    this.replicaId = replicaId;
    this.replicaCount = replicaCount;
  }

  /** Must be called once a second, with the host of each open feed. */
  synchronized void addSample(Map<String, Integer> hostIdsByFeedName) {
    histories.keySet().removeIf(key -> !hostIdsByFeedName.containsKey(key.feedName()));
    histories.forEach(
        (key, history) -> {
          history.hostIds.add(hostIdsByFeedName.get(key.feedName()));
          history.elapsedSeconds++;
        });
  }

  /** Records a resource error, and returns whether the recording now counts as corrupt. */
  synchronized boolean addFailure(String feedName, long recordingId) {
    History history =
        histories.computeIfAbsent(new Key(feedName, recordingId), key -> new History());
    history.hostIds.add(replicaId);
    return history.hostIds.size() >= replicaCount && history.elapsedSeconds >= MIN_FAILURE_SECONDS;
  }
}
