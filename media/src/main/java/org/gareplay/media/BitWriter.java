package org.gareplay.media;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;

/** Writes the syntax elements of one H.264 NAL unit (ITU-T H.264, section 7.2). */
final class BitWriter {
  private final ByteArrayOutputStream unit = new ByteArrayOutputStream();
  private int zeroByteCount;
  private int currentByte;
  private int bitCount;

  BitWriter(int header) {
    unit.write(header);
  }

  BitWriter writeBits(int value, int valueBitCount) {
    for (int shift = valueBitCount - 1; shift >= 0; shift--) {
      currentByte = (currentByte << 1 | (value >> shift & 1)) & 0xff;
      if (++bitCount % 8 == 0) {
        writePayloadByte(currentByte);
      }
    }
    return this;
  }

  /** Writes an unsigned exponential Golomb code. The signed code of 0 equals the unsigned one. */
  BitWriter writeCode(int value) {
    int valueBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(value + 1);
    return writeBits(0, valueBitCount - 1).writeBits(value + 1, valueBitCount);
  }

  /** Appends the trailing bits, and returns the unit with its length prefix. */
  byte[] finishUnit() {
    writeBits(1, 1).writeBits(0, -bitCount & 7);
    return ByteBuffer.allocate(NalUnits.LENGTH_BYTES + unit.size())
        .putInt(unit.size())
        .put(unit.toByteArray())
        .array();
  }

  /** Inserts emulation prevention bytes. */
  private void writePayloadByte(int value) {
    if (zeroByteCount == 2 && value <= 3) {
      unit.write(3);
      zeroByteCount = 0;
    }
    unit.write(value);
    zeroByteCount = value == 0 ? zeroByteCount + 1 : 0;
  }
}
