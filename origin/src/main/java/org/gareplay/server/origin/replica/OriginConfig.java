package org.gareplay.server.origin.replica;

import org.gareplay.server.replication.ReplicaConfig;
import org.gareplay.server.replication.StartMode;

/**
 * The settings of one origin replica.
 *
 * @param signingKey the 32-byte Ed25519 private key whose public key the phones pin
 * @param randomSeed must be unpredictable in production, because match and stream ids come from it
 */
@SuppressWarnings("ArrayRecordComponent") // The array keeps the key out of toString.
public record OriginConfig(
    int replicaId,
    int replicaCount,
    byte[] signingKey,
    int playoutDelayMs,
    int generationTargetBytes,
    StartMode startMode,
    long randomSeed,
    int blockEntryCount) {
  public OriginConfig(
      int replicaId,
      int replicaCount,
      byte[] signingKey,
      int playoutDelayMs,
      int generationTargetBytes,
      StartMode startMode,
      long randomSeed) {
    this(
        replicaId,
        replicaCount,
        signingKey,
        playoutDelayMs,
        generationTargetBytes,
        startMode,
        randomSeed,
        ReplicaConfig.BLOCK_ENTRY_COUNT);
  }

  public OriginConfig {
    if (playoutDelayMs < 0 || playoutDelayMs > 600_000) {
      throw new IllegalArgumentException(
          "playout delay is " + playoutDelayMs + " ms, expected 0 to 600000");
    }
  }
}
