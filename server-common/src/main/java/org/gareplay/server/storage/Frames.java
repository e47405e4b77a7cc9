package org.gareplay.server.storage;

import java.util.zip.CRC32C;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The unit of every stored file: int32 length, int32 CRC-32C of the payload, non-empty payload. */
public final class Frames {
  public static final int HEADER_BYTES = 8;

  private Frames() {}

  public static byte[] encodeFrame(byte[] payload) {
    return new WireWriter(HEADER_BYTES + payload.length)
        .writeInt32(payload.length)
        .writeInt32(computeChecksum(payload, 0, payload.length))
        .writeBytes(payload)
        .toByteArray();
  }

  /** Returns a reader of the payload at {@code offset}, or null if the frame is torn or corrupt. */
  public static @Nullable WireReader openFrame(byte[] bytes, int offset, int maxPayloadBytes) {
    if (bytes.length - offset <= HEADER_BYTES) {
      return null;
    }
    WireReader header = new WireReader(bytes, offset, bytes.length);
    int length = header.readInt32();
    int checksum = header.readInt32();
    int start = header.getPosition();
    boolean valid =
        length > 0
            && length <= Math.min(maxPayloadBytes, header.getRemaining())
            && checksum == computeChecksum(bytes, start, length);
    return valid ? new WireReader(bytes, start, start + length) : null;
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
