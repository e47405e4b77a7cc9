package org.gareplay.server.storage;

import org.gareplay.protocol.wire.MalformedMessageException;
import org.gareplay.protocol.wire.WireReader;
import org.gareplay.protocol.wire.WireWriter;

/** Signed integers in zigzag LEB128 encoding, which takes one byte from -64 to 63. */
public final class Varints {
  private Varints() {}

  public static void writeVarint(WireWriter out, long value) {
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      out.writeInt8((int) (bits & 0x7f) | 0x80);
    }
    out.writeInt8((int) bits);
  }

  public static long readVarint(WireReader in) {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = in.readUint8();
      bits |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new MalformedMessageException("varint is longer than 10 bytes");
  }
}
