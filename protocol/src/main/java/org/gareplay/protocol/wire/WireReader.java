package org.gareplay.protocol.wire;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Bounds-checked big-endian reader. Every failure is a {@link MalformedMessageException}. */
public final class WireReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public WireReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  /** Reads {@code bytes} from index {@code position} up to, but excluding, {@code limit}. */
  public WireReader(byte[] bytes, int position, int limit) {
    this.bytes = bytes;
    this.position = position;
    this.limit = limit;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Advances by {@code length} bytes and returns the previous position. */
  public int skipBytes(int length) {
    if (length < 0 || length > getRemaining()) {
      throw new MalformedMessageException(
          "field length " + length + " exceeds the remaining " + getRemaining() + " bytes");
    }
    position += length;
    return position - length;
  }

  public boolean readBoolean() {
    return readUint8() != 0;
  }

  public int readInt8() {
    return bytes[skipBytes(1)];
  }

  public int readUint8() {
    return readInt8() & 0xff;
  }

  public int readUint16() {
    int start = skipBytes(2);
    return (bytes[start] & 0xff) << 8 | (bytes[start + 1] & 0xff);
  }

  public int readInt32() {
    return readUint16() << 16 | readUint16();
  }

  /** Reads an int32 and rejects values outside {@code minimum..maximum}. */
  public int readInt32(String field, int minimum, int maximum) {
    return checkRange(field, readInt32(), minimum, maximum);
  }

  public long readInt48() {
    return (long) (short) readUint16() << 32 | (readInt32() & 0xffffffffL);
  }

  public long readInt64() {
    return (long) readInt32() << 32 | (readInt32() & 0xffffffffL);
  }

  public double readFloat32() {
    return Float.intBitsToFloat(readInt32());
  }

  public byte[] readBytes(int length) {
    int start = skipBytes(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Reads bytes with an int32 length prefix. */
  public byte[] readBlob() {
    return readBytes(readInt32());
  }

  /** Reads UTF-8 text with a uint8 length prefix. */
  public String readString() {
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(readBytes(readUint8())))
          .toString();
    } catch (CharacterCodingException e) {
      throw new MalformedMessageException("string is not valid UTF-8: " + e.getMessage());
    }
  }

  /** Reads a list with a uint16 count prefix of at most {@code maxCount}. */
  public <T> List<T> readList(int maxCount, Function<WireReader, T> elementReader) {
    int count = checkRange("list size", readUint16(), 0, maxCount);
    List<T> elements = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.apply(this));
    }
    return elements;
  }

  /** Returns {@code value}, or rejects the message if it is outside {@code minimum..maximum}. */
  public static int checkRange(String field, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new MalformedMessageException(
          field + " is " + value + ", expected " + minimum + " to " + maximum);
    }
    return value;
  }
}
