package org.gareplay.media;

/** Reads the syntax elements of an H.264 NAL unit's payload (ITU-T H.264, section 7.2). */
final class BitReader {
  private static final int MAX_CODE_PREFIX_BITS = 30;

  private final byte[] bytes;
  private final int end;
  private int offset;
  private int zeroByteCount;
  private int currentByte;
  private int remainingBitCount;

  /** Starts after the header of the NAL unit at {@code unit}. */
  BitReader(byte[] bytes, ByteRange unit) {
    this.bytes = bytes;
    offset = unit.offset() + 1;
    end = unit.getEnd();
  }

  boolean readFlag() {
    if (remainingBitCount == 0) {
      currentByte = readPayloadByte();
      remainingBitCount = 8;
    }
    return (currentByte >> --remainingBitCount & 1) != 0;
  }

  int readBits(int bitCount) {
    int value = 0;
    for (int index = 0; index < bitCount; index++) {
      value = value << 1 | (readFlag() ? 1 : 0);
    }
    return value;
  }

  /** Reads an unsigned exponential Golomb code of at most {@code maxValue}. */
  int readCode(int maxValue) {
    int prefixBits = 0;
    while (prefixBits < MAX_CODE_PREFIX_BITS && !readFlag()) {
      prefixBits++;
    }
    int value = (1 << prefixBits) - 1 + readBits(prefixBits);
    if (value > maxValue) {
      throw new MalformedMediaException("H.264 syntax element " + value + " exceeds " + maxValue);
    }
    return value;
  }

  /** Skips emulation prevention bytes. */
  private int readPayloadByte() {
    if (offset >= end) {
      throw new MalformedMediaException("truncated NAL unit that ends at offset " + end);
    }
    int value = bytes[offset++] & 0xff;
    boolean escape = value == 3 && zeroByteCount >= 2;
    zeroByteCount = value == 0 ? zeroByteCount + 1 : 0;
    return escape ? readPayloadByte() : value;
  }
}
