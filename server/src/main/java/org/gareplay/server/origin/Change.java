package org.gareplay.server.origin;

import org.gareplay.protocol.record.SignedRecord;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The payload of one log entry. The leader signs records before it proposes them, so every replica
 * publishes the same bytes.
 *
 * @param requestId idempotency key: a command's id or a segment's token
 * @param privateKey the new key if {@code record} is a key rotation, otherwise empty
 */
@SuppressWarnings("ArrayRecordComponent") // The array keeps the key out of toString.
record Change(
    long requestId, @Nullable SignedRecord record, @Nullable Clip clip, byte[] privateKey) {
  Change(long requestId, @Nullable SignedRecord record, @Nullable Clip clip) {
    this(requestId, record, clip, new byte[0]);
  }

  static Change parseChange(byte[] bytes, Signer signer) {
    WireReader in = new WireReader(bytes);
    return new Change(
        in.readInt64(),
        in.readBoolean() ? signer.loadRecord(in.readBlob()) : null,
        in.readBoolean() ? Clip.readFrom(in) : null,
        in.readBlob());
  }

  byte[] toBytes() {
    WireWriter writer = new WireWriter().writeInt64(requestId).writeBoolean(record != null);
    if (record != null) {
      writer.writeBlob(record.getBytes());
    }
    writer.writeBoolean(clip != null);
    if (clip != null) {
      clip.writeTo(writer);
    }
    return writer.writeBlob(privateKey).toByteArray();
  }
}
