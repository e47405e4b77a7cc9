package org.gareplay.protocol.testing;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** Builds radio frames from raw bytes. */
public final class TestFrames {
  private TestFrames() {}

  /** Returns {@code content} followed by its CRC-32. */
  public static byte[] appendChecksum(byte[] content) {
    CRC32 checksum = new CRC32();
    checksum.update(content);
    return ByteBuffer.allocate(content.length + Integer.BYTES)
        .put(content)
        .putInt((int) checksum.getValue())
        .array();
  }
}
