package org.gareplay.server.replication;

import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Names bulk data that a log entry refers to: a hash of its content, and its file size. */
public record BlobId(long hash, int fileBytes) {
  static final int MAX_FILE_BYTES = 17 << 20;

  static BlobId readFrom(WireReader reader) {
    return new BlobId(reader.readInt64(), reader.readInt32("blob size", 1, MAX_FILE_BYTES));
  }

  WireWriter writeTo(WireWriter writer) {
    return writer.writeInt64(hash).writeInt32(fileBytes);
  }

  public String getFileName() {
    return BlobFiles.getSyncedName(hash);
  }
}
