package org.gareplay.protocol.wire;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;

/** Growable big-endian writer; the inverse of {@link WireReader}. */
public final class WireWriter {
  private byte[] bytes;
  private int size;

  public WireWriter() {
    this(64);
  }

  public WireWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public int getSize() {
    return size;
  }

  public WireWriter writeBoolean(boolean value) {
    return writeInt8(value ? 1 : 0);
  }

  public WireWriter writeInt8(int value) {
    ensureCapacity(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public WireWriter writeInt16(int value) {
    return writeInt8(value >> 8).writeInt8(value);
  }

  public WireWriter writeInt32(int value) {
    return writeInt16(value >> 16).writeInt16(value);
  }

  public WireWriter writeInt48(long value) {
    return writeInt16((int) (value >> 32)).writeInt32((int) value);
  }

  public WireWriter writeInt64(long value) {
    return writeInt32((int) (value >> 32)).writeInt32((int) value);
  }

  public WireWriter writeFloat32(double value) {
    return writeInt32(Float.floatToIntBits((float) value));
  }

  public WireWriter writeBytes(byte[] value) {
    return writeBytes(value, 0, value.length);
  }

  public WireWriter writeBytes(byte[] value, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(value, offset, bytes, size, length);
    size += length;
    return this;
  }

  public WireWriter writeBlob(byte[] value) {
    return writeInt32(value.length).writeBytes(value);
  }

  public WireWriter writeString(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    if (encoded.length > 255) {
      throw new IllegalArgumentException("string has " + encoded.length + " bytes, limit is 255");
    }
    return writeInt8(encoded.length).writeBytes(encoded);
  }

  public <T> WireWriter writeList(Collection<T> elements, BiConsumer<WireWriter, T> elementWriter) {
    if (elements.size() > 0xffff) {
      throw new IllegalArgumentException(
          "list has " + elements.size() + " elements, limit is 65535");
    }
    writeInt16(elements.size());
    for (T element : elements) {
      elementWriter.accept(this, element);
    }
    return this;
  }

  /** Returns the bytes written so far. Later writes do not change the returned array. */
  public byte[] toByteArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private void ensureCapacity(int length) {
    if (size + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length, 2 * bytes.length));
    }
  }
}
