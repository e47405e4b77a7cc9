package org.gareplay.media;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One ISO base media box in a buffer, with a bounds-checked cursor over its payload. */
final class Box {
  static final int HEADER_BYTES = 8;

  final String type;
  final int start;
  final int end;
  private final byte[] bytes;
  private int position;

  private Box(byte[] bytes, int start, int limit) {
    if (limit - start < HEADER_BYTES) {
      throw new MalformedMediaException("truncated box header at offset " + start);
    }
    int size = ByteBuffer.wrap(bytes).getInt(start);
    if (size < HEADER_BYTES || size > limit - start) {
      throw new MalformedMediaException("invalid box size " + size + " at offset " + start);
    }
    this.bytes = bytes;
    this.start = start;
    type = readType(bytes, start);
    end = start + size;
    position = start + HEADER_BYTES;
  }

  /** Returns the top-level boxes, which must cover {@code bytes} exactly. */
  static List<Box> parseBoxes(byte[] bytes) {
    return parseBoxes(bytes, 0, bytes.length);
  }

  private static List<Box> parseBoxes(byte[] bytes, int start, int end) {
    List<Box> boxes = new ArrayList<>();
    int offset = start;
    while (offset < end) {
      Box box = new Box(bytes, offset, end);
      boxes.add(box);
      offset = box.end;
    }
    return boxes;
  }

  static String readType(byte[] bytes, int boxOffset) {
    return new String(bytes, boxOffset + 4, 4, StandardCharsets.ISO_8859_1);
  }

  /** Returns matching boxes after the cursor, which passes over any fields that precede them. */
  List<Box> getChildren(String childType) {
    List<Box> children = parseBoxes(bytes, position, end);
    children.removeIf(child -> !child.type.equals(childType));
    return children;
  }

  Box getChild(String childType) {
    List<Box> children = getChildren(childType);
    if (children.size() != 1) {
      throw new MalformedMediaException(
          type + " box has " + children.size() + " " + childType + " boxes, expected 1");
    }
    return children.get(0);
  }

  Box skipBytes(int count) {
    if (count > end - position) {
      throw new MalformedMediaException("truncated " + type + " box at offset " + start);
    }
    position += count;
    return this;
  }

  byte[] readRemainingBytes() {
    int offset = position;
    position = end;
    return Arrays.copyOfRange(bytes, offset, end);
  }

  int readInt32() {
    return ByteBuffer.wrap(bytes).getInt(skipBytes(4).position - 4);
  }

  long readInt64() {
    return ByteBuffer.wrap(bytes).getLong(skipBytes(8).position - 8);
  }

  /** Consumes a full box's version and flags, and returns the version. */
  int readVersion() {
    return readInt32() >>> 24;
  }
}
