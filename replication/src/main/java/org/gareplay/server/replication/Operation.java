package org.gareplay.server.replication;

import io.microraft.model.log.LogEntry;
import org.gareplay.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The content of a log entry. Once it is written, the payload stays only on disk. */
final class Operation {
  static final int MAX_PAYLOAD_BYTES = 12_000;

  /** An index that the proposer knew to be committed. */
  final long knownCommitIndex;

  final @Nullable BlobId blob;

  /** The replica to exclude or {@link Exclusions#NONE}; null if the entry changes no exclusion. */
  final @Nullable Integer excludedId;

  byte @Nullable [] payload;

  Operation(long knownCommitIndex, @Nullable BlobId blob, byte[] payload) {
    this(knownCommitIndex, blob, null, payload);
  }

  Operation(
      long knownCommitIndex, @Nullable BlobId blob, @Nullable Integer excludedId, byte[] payload) {
    WireReader.checkRange("entry size", payload.length, 0, MAX_PAYLOAD_BYTES);
    this.knownCommitIndex = knownCommitIndex;
    this.blob = blob;
    this.excludedId = excludedId;
    this.payload = payload;
  }

  static Operation fromEntry(LogEntry entry) {
    return (Operation) entry.getOperation();
  }
}
