package org.gareplay.server.replication;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The identity of one replica among {@code replicaCount}.
 *
 * @param blockEntryCount the number of log entries that are compacted together
 */
public record ReplicaConfig(
    int replicaId, int replicaCount, StartMode startMode, int blockEntryCount) {
  /** Compacting this many entries holds the replica's thread for about 2 ms. */
  public static final int BLOCK_ENTRY_COUNT = 1024;

  public ReplicaConfig(int replicaId, int replicaCount, StartMode startMode) {
    this(replicaId, replicaCount, startMode, BLOCK_ENTRY_COUNT);
  }

  public ReplicaConfig {
    checkReplicaId(replicaId, replicaCount);
  }

  public static void checkReplicaId(int replicaId, int replicaCount) {
    if (replicaCount != 1 && replicaCount != 3) {
      throw new IllegalArgumentException("replica count is " + replicaCount + ", expected 1 or 3");
    }
    if (replicaId < 0 || replicaId >= replicaCount) {
      throw new IllegalArgumentException(
          "replica id is " + replicaId + ", expected 0 to " + (replicaCount - 1));
    }
  }

  List<Integer> getPeerIds() {
    return IntStream.range(0, replicaCount).filter(id -> id != replicaId).boxed().toList();
  }
}
