package org.gareplay.server.fancamera;

import java.util.Set;
import java.util.stream.IntStream;

/**
 * Judges which replicas can host a feed. One whose disk is full or hangs still sends status
 * messages, so reachability is not enough. Thread-safe.
 */
final class ReplicaMonitor {
  /** Outlasts a slow sync, which must not make a fan start a new recording. */
  private static final int MAX_DEGRADED_SECONDS = 3;

  private final int replicaId;

  /** For each replica, the consecutive samples in which it could not store a file. */
  private final int[] degradedSeconds;

  ReplicaMonitor(int replicaId, int replicaCount) {
    this.replicaId = replicaId;
    degradedSeconds = new int[replicaCount];
  }

  /** Must be called once a second, with the replicas that can store a file now. */
  synchronized void addSample(Set<Integer> healthyIds) {
    for (int id = 0; id < degradedSeconds.length; id++) {
      degradedSeconds[id] = healthyIds.contains(id) ? 0 : degradedSeconds[id] + 1;
    }
  }

  /** Returns whether this replica's disk has reached the log's reserve. */
  synchronized boolean isDiskFull() {
    return degradedSeconds[replicaId] > 0;
  }

  /** Returns whether this replica should take over from the peer, although that is reachable. */
  synchronized boolean isDegraded(int peerId) {
    return !isDiskFull()
        && peerId < degradedSeconds.length
        && degradedSeconds[peerId] > MAX_DEGRADED_SECONDS;
  }

  /** Returns the next healthy peer in cyclic order, so that handovers reach each one, or -1. */
  synchronized int findHealthyPeerId() {
    return IntStream.range(1, degradedSeconds.length)
        .map(distance -> (replicaId + distance) % degradedSeconds.length)
        .filter(id -> degradedSeconds[id] == 0)
        .findFirst()
        .orElse(-1);
  }
}
